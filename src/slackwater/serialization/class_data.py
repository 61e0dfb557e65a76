"""Keeps a load from rewinding a class that this process sent by value.

cloudpickle keeps one class for all the pickles of it, and each load sets its attributes again. That
undoes changes to its data, and leaves its methods with copies of their globals. So the class leaves
with a stamp, which other processes pass on: a digest of each data attribute, and one of all its
methods. What comes back as it left is no news.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from slackwater.serialization import contents, registries
from slackwater.serialization.tables import SCALARS

Stamp = dict[str, bytes]
Setter = Callable[[type, Any], Any]

_METHODS = ""  # their name in a stamp


class Returned(NamedTuple):
    """One of this process's classes, in a value that is being loaded."""

    kind: type
    methods: dict[str, Any]  # copies that came back as they left, and have not been set
    data: dict[str, Any]  # likewise
    others: list[Any]  # attributes that have been


_is_task_process = False
_own: weakref.WeakSet[type] = weakref.WeakSet()
_passed_on: weakref.WeakKeyDictionary[type, Stamp] = weakref.WeakKeyDictionary()
_returned: ContextVar[list[Returned]] = ContextVar("returned")


def own_no_class() -> None:
    """For a task process, where each task is to see a class as it was sent to that task."""
    global _is_task_process
    _is_task_process = True


def setter(usual: Setter, kind: type, attributes: dict[str, Any]) -> Setter:
    """What is to set the attributes as the class is loaded, in place of cloudpickle's `usual`."""
    stamp = _passed_on.get(kind)
    if stamp is None and not _is_task_process:
        _own.add(kind)
        parts = {name: each for name, each in attributes.items() if _is_data(name, each)}
        parts[_METHODS] = _methods(attributes)
        stamp = {name: digest for name, each in parts.items() if (digest := contents.digest(each))}
    return functools.partial(set_attributes, usual, stamp) if stamp else usual


def set_attributes(usual: Setter, stamp: Stamp, kind: type, state: Any) -> None:
    """Stored values name this function.

    Data that is alike on both sides is replaced, since the objects that come with the class may be
    compared with it by identity.
    """
    attributes, slots = state
    if kind not in _own:
        _passed_on[kind] = stamp
        usual(kind, state)
        return
    own, methods, returned = vars(kind), _methods(attributes), _returned.get(None)
    if returned is None or contents.digest(methods) != stamp.get(_METHODS, b""):
        methods = {}
    news = {
        name: each
        for name, each in attributes.items()
        if name not in methods
        if name not in stamp
        or (name in own and contents.digest(own[name]) == stamp[name])
        or contents.digest(each) != stamp[name]
    }
    usual(kind, (news, slots))
    if returned is not None:
        data = {name: attributes[name] for name in attributes.keys() - news.keys() - methods.keys()}
        others = [each for name, each in news.items() if not _is_declaration(name)]
        returned.append(Returned(kind, methods, data, [*others, *_methods(news).values()]))


@contextlib.contextmanager
def loading() -> Iterator[list[Returned]]:
    """Gives the list for `settle`."""
    token = _returned.set(returned := list[Returned]())
    try:
        yield returned
    finally:
        _returned.reset(token)


def settle(returned: list[Returned], value: Any) -> None:
    """Sees to the objects that `value` shares with attributes that have not been set."""
    roots = [value, *[each.others for each in returned]]
    _settle_methods(returned, roots)
    _settle_data(returned, roots)


def _settle_data(returned: list[Returned], roots: list[Any]) -> None:
    kept = [(vars(one.kind).get(name), each) for one in returned for name, each in one.data.items()]
    if entries := [entry for own, copy in kept for entry in registries.entries(own, copy)]:
        loaded = {id(each.copy) for each in entries}.intersection(map(id, contents.within(roots)))
        if shared := [each for each in entries if id(each.copy) in loaded]:
            registries.adopt(shared, [own for own, _ in kept])


def _settle_methods(returned: list[Returned], roots: list[Any]) -> None:
    """Sets the copies of methods after all if they share an object, such as a sentinel, with what
    was loaded. The originals would not know it."""
    copies = [method for each in returned for method in each.methods.values()]
    if not (brought := _objects_in(copies)):
        return
    originals = [vars(each.kind).get(name) for each in returned for name in each.methods]
    shared = brought.keys() - map(id, contents.within(originals))
    if shared and not shared.isdisjoint(map(id, contents.within(roots))):
        for kind, methods, *_ in returned:
            for name, method in methods.items():
                setattr(kind, name, method)


def _objects_in(methods: list[Any]) -> dict[int, Any]:
    """By id, those that they could tell from a copy."""
    found: list[Any] = []
    for each in contents.within(methods):
        if type(each) not in SCALARS:
            found.append(each)
        if type(each) is FunctionType and _tests_identity(each.__code__):
            found += contents.within(contents.globals_of(each))
    return {id(each): each for each in found}


def _tests_identity(code: CodeType) -> bool:
    inner = (each for each in code.co_consts if type(each) is CodeType)
    return dis.opmap["IS_OP"] in code.co_code[::2] or any(map(_tests_identity, inner))


def _methods(attributes: Any) -> dict[str, Any]:
    return {name: each for name, each in attributes.items() if contents.functions_of(each)}


def _is_data(name: str, value: Any) -> bool:
    return not _is_declaration(name) and not hasattr(type(value), "__get__")


def _is_declaration(name: str) -> bool:
    return name == "_abc_impl" or (name.startswith("__") and name.endswith("__"))
