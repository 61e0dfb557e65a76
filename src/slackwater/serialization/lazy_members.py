"""Finds the attributes in which an Enum's properties keep their results, and watches them be set.

Such a property reads the attribute, and need not assign it. So it counts as a cached property.
"""

from __future__ import annotations

import dis
import enum
import functools
import sys
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType
from typing import Any

_JUMPS = frozenset(dis.hasjrel)


def names_in(attributes: Iterable[Any]) -> set[str]:
    """Given the attributes of the class and its bases."""
    return {name for each in attributes if (code := _getter(each)) for name in _kept_by(code)}


@functools.cache
def watch(note: Callable[[Any, str, Any], None]) -> None:
    """`note` is told whenever such a property fills a member's empty attribute."""

    def assign(member: Any, name: str, value: Any) -> None:
        was_empty, caller = vars(member).get(name) is None, sys._getframe(1).f_code
        super(enum.Enum, member).__setattr__(name, value)
        if was_empty and name in caller.co_names:
            attributes = (each for base in type(member).__mro__ for each in vars(base).values())
            if any(_getter(each) is caller for each in attributes) and name in _kept_by(caller):
                note(member, name, value)

    enum.Enum.__setattr__ = assign  # type: ignore[method-assign]


def _getter(attribute: Any) -> CodeType | None:
    is_in_python = type(attribute) is property and type(attribute.fget) is FunctionType
    return attribute.fget.__code__ if is_in_python else None


@functools.lru_cache(maxsize=1024)
def _kept_by(code: CodeType) -> set[str]:
    """The attributes that it reads, and assigns where a jump or a return may pass that over."""
    steps = list(dis.get_instructions(code))
    read = {each.argval for each in steps if each.opname == "LOAD_ATTR"}
    skippable, has_returned, furthest = set(), False, -1
    for step in steps:
        if step.opname == "STORE_ATTR" and (has_returned or furthest > step.offset):
            skippable.add(step.argval)
        has_returned |= step.opname == "RETURN_VALUE"
        furthest = max(furthest, step.argval if step.opcode in _JUMPS else -1)
    return skippable & read
