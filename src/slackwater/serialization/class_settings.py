"""Fails a script's function that returns nothing, and has only overwritten settings of a class.

No later task would see them. Any other change may be to a cache or a counter, which a task that
returns no instance may keep: see journal/bugs/class-change-without-an-instance-is-lost.md.
"""

from __future__ import annotations

import dis
import functools
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType
from typing import Any

from slackwater.serialization import class_data, contents, tallies
from slackwater.serialization.class_parts import METHODS, Parts
from slackwater.serialization.class_versions import ledgers
from slackwater.serialization.tables import SCALARS


class Settings:
    """Of the classes that the task has loaded, just before it calls a function."""

    def __init__(self, function: Any) -> None:
        self._function, self._began = _unwrapped(function), class_data.sendings
        is_scripts = type(self._function) is FunctionType and not contents.has_name(self._function)
        kinds = filter(_is_checked, list(class_data.met)) if is_scripts else ()
        self._before = {kind: _settings_of(kind) for kind in kinds}

    def refuse_changes(self) -> None:
        for kind, before in self._before.items():
            if not before or class_data.sent_at.get(kind, 0) > self._began:  # to its own tasks
                continue
            now = class_data.parts_of(kind).values
            if not (assigned := {part for part in before if now.get(part) is not before[part]}):
                continue
            changed, overwritten = class_data.note_changes(kind).changed(), self._overwritten(kind)
            names = {part.rpartition(" ")[2] for part in changed}
            if changed and assigned.issuperset(changed) and names <= overwritten:
                raise class_data.ClassChanged.of(kind, changed)

    def _overwritten(self, kind: type) -> set[str]:
        """The names that some function assigns, and none both reads and assigns, as a counter's."""
        reached = Parts(kind, {**vars(kind), "": self._function}).values[METHODS]
        assigned, updated = set[str](), set[str]()
        for code in _codes_in(reached):
            stores = _names(code, "STORE_ATTR", "STORE_GLOBAL")
            assigned |= stores
            updated |= stores & _names(code, "LOAD_ATTR", "LOAD_METHOD", "LOAD_GLOBAL")
        return assigned - updated


def _unwrapped(function: Any) -> Any:
    if isinstance(function, functools.partial):
        return _unwrapped(function.func)
    if type(function) is MethodType:
        return function.__func__
    return type(function).__call__ if type(function) in class_data.met else function


def _is_checked(kind: type) -> bool:
    return not (class_data.is_task_local(kind) or tallies.is_former(ledgers[kind].stamp))


def _settings_of(kind: type) -> dict[str, Any]:
    """Its numbers, text and flags, but for those that are unset, as a cache is at first."""
    values = class_data.parts_of(kind).values.items()
    return {n: v for n, v in values if type(v) in SCALARS and v is not None and v is not False}


def _codes_in(objects: Any) -> Iterator[CodeType]:
    for each in objects:
        if type(each) is CodeType:
            yield each
            yield from _codes_in(each.co_consts)


def _names(code: CodeType, *operations: str) -> set[str]:
    return {each.argval for each in dis.get_instructions(code) if each.opname in operations}
