"""Undoes what a task did to a loaded value's dicts and lists, and so to its objects' attributes.

A task that has kept a part of the value, as in a global, expects its changes to last. So nothing
is undone while any member has more references than it had.
"""

from __future__ import annotations

import ctypes
import weakref
from typing import Any

from slackwater.task.live.kinds import SCALARS
from slackwater.task.live.native import library

OUTERMOST = 1_000  # members, whose weak references are counted too


class Undoing:
    def __init__(self, containers: list[Any], members: list[Any]) -> None:
        """`members` are all the objects through which a container can be reached."""
        self._native = library()
        self._containers, self._members = containers, members
        self.items: list[Any] = []
        self._ends = (ctypes.c_int64 * (len(containers) + 1))()
        self._native.undo_note_items(containers, self.items, self._ends)
        self._references: Any = None

    def note_references(self) -> None:
        """Comes before the value is lent, once its loader has let go of it."""
        if self._references is None:
            self._references = (ctypes.c_int64 * len(self._members))()
            self._weak_references = self._count_weak_references()
            self._native.undo_note_references(self._members, self._references)

    def has_changes(self) -> bool:
        return self._find_changed(0) >= 0

    def is_referred_to(self) -> bool:
        return (
            self._references is None
            or bool(self._native.undo_has_new_references(self._members, self._references))
            or self._count_weak_references() > self._weak_references
        )

    def undo(self) -> bool:
        """False if that has failed half way."""
        at = -1
        try:
            while (at := self._find_changed(at + 1)) >= 0:
                self._put_back(self._containers[at], self._ends[at], self._ends[at + 1])
        except Exception:  # a key's own methods have run
            return False
        return not (self.has_changes() or self.is_referred_to())

    def _put_back(self, container: Any, start: int, end: int) -> None:
        same = self._native.undo_match(container, self.items, start, end, True)
        rest = self.items[start + same : end]
        if issubclass(type(container), list):
            list.__setitem__(container, slice(same, None), rest)
        elif SCALARS.issuperset(map(type, rest[::2])):  # another key's hash may have changed
            for _ in range(dict.__len__(container) - same // 2):
                dict.popitem(container)
            dict.update(container, zip(rest[::2], rest[1::2], strict=True))

    def _find_changed(self, start: int) -> int:
        return int(self._native.undo_find_changed(self._containers, self.items, self._ends, start))

    def _count_weak_references(self) -> int:
        return sum(map(weakref.getweakrefcount, self._members[:OUTERMOST]))
