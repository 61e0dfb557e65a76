"""Tells whether a task uses any of the user's own modules that its process had imported before.

An `import` of a loaded module calls no hook, but it does read an attribute. So for the task's time
the modules have another class, and the first read of any gives them all their own back.
"""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable, Iterable
from types import ModuleType
from typing import Any

from slackwater import program
from slackwater.protocol.slots import Outcome

MOST_GROUPS = 1_000  # that are remembered

Run = Callable[[], Outcome | None]

_lock = threading.RLock()  # as a plugin's thread may use one
_watched: list[ModuleType] = []  # empty once one has been used


class _Watched(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        _release()
        return ModuleType.__getattribute__(self, name)


class Uses:
    def __init__(self) -> None:
        self._groups: dict[int, bool] = {}  # whether any task of each has used one
        self._is_used = True

    def run(self, group: int, names: Iterable[str], task: Run) -> Outcome | None:
        if group not in self._groups:
            if len(self._groups) >= MOST_GROUPS:
                self._groups.clear()
            self._groups[group] = False
            program.forget_functions()  # a loaded one would read no attribute
        modules = [] if self._groups[group] else [sys.modules[e] for e in names if e in sys.modules]
        if all(type(each) is ModuleType for each in modules):
            with _lock:
                _watched.extend(modules)
                for each in modules:
                    each.__class__ = _Watched
        try:
            return task()
        finally:
            self._groups[group] = self._is_used = not _watched
            _release()

    def note_use(self) -> None:
        _release()

    def end_task(self) -> bool:
        """False if it is known that no task of its group has used any here."""
        is_used, self._is_used = self._is_used, True
        return is_used


def _release() -> None:
    with _lock:
        for each in _watched:
            each.__class__ = ModuleType
        _watched.clear()
