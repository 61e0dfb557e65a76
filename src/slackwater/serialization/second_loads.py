"""Keeps a value that is loaded again, for its classes' sake, from needing twice its memory.

The second load uses the first one's methods, and those keep their globals alive. So the methods
that a load is unlikely to call are taken away, with their globals. If it wants one after all, both
loads are made again.
"""

from __future__ import annotations

import contextlib
import gc
from collections.abc import Callable, Iterator, Mapping
from types import CodeType
from typing import Any, NoReturn, TypeVar

from slackwater.serialization import contents
from slackwater.serialization.class_data import Arrival
from slackwater.serialization.class_parts import METHODS, Parts, is_declaration, methods_of

T = TypeVar("T")

_SMALL = CodeType, int, float, type(None)
_NOT_FOR_LOADS = "__init__", "__call__"


class _Absent:
    """Stands for a method that has been taken away."""

    is_wanted = False

    def __get__(self, *_: Any) -> NoReturn:
        self.is_wanted = True
        raise LookupError


def loaded_again(load: Callable[[], T], early: set[type], arrivals: dict[type, Arrival]) -> T:
    """The first load used the `early` classes before they were whole."""
    made = [each for kind, each in arrivals.items() if kind in early and each.is_taken]
    methods = {each.kind: list(methods_of(each.attributes)) for each in made}
    if not _take_away(made, arrivals.keys() - methods.keys(), absent := _Absent()):
        return load()
    gc.collect()
    try:
        value = load()
        if not absent.is_wanted:
            return value
        del value
    except Exception:  # a real fault shows below
        pass
    for kind, names in methods.items():
        for name in names:
            type.__delattr__(kind, name)
    with contextlib.suppress(Exception):
        load()
    return load()


def _take_away(made: list[Arrival], others: set[type], absent: _Absent) -> bool:
    """False if that would free nothing."""
    methods = {each.kind: methods_of(each.attributes) for each in made}
    for each in made:
        each.attributes = {}
    names = {n for own in methods.values() for n in own if is_declaration(n)} - {*_NOT_FOR_LOADS}
    while True:
        needed = [Parts(kind, _only(own, names)) for kind, own in methods.items()]
        named = {name for parts in needed for name in _names_in(parts.values[METHODS])}
        if named <= names:
            break
        names |= named
    needed += [Parts(kind, vars(kind)) for kind in others]
    kept = {part for parts in needed for part in parts.values}
    spare = [
        (kind, name, parts)
        for kind, own in methods.items()
        for name in own.keys() - names
        if _has_data(parts := Parts(kind, {name: own[name]}))
    ]
    for kind, name, parts in spare:
        type.__setattr__(kind, name, absent)
        for part in parts.values.keys() - kept:
            parts.delete_global(part)
    return bool(spare)


def _only(methods: Mapping[str, Any], names: set[str]) -> dict[str, Any]:
    return {name: each for name, each in methods.items() if name in names}


def _has_data(parts: Parts) -> bool:
    """In its globals, closure or defaults."""
    held = [each for name, each in parts.values.items() if name != METHODS] + parts.values[METHODS]
    return not all(isinstance(each, _SMALL) or contents.has_name(each) for each in held)


def _names_in(objects: Any) -> Iterator[str]:
    for each in objects:
        if type(each) is CodeType:
            yield from each.co_names
            yield from _names_in(each.co_consts)
