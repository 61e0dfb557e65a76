"""Tells whether a task uses any of the user's own modules that its process had imported before.

An `import` of a loaded module calls no hook, but it does read an attribute. So for the task's time
the modules have another class, and the first use of any gives them all their own back. A fork
counts as a use, and so does an object of theirs that an earlier task has left on the worker.
"""

from __future__ import annotations

import copyreg
import os
import sys
import threading
from collections.abc import Callable, Set
from itertools import islice
from operator import getitem
from types import ModuleType
from typing import Any

from slackwater import program
from slackwater.protocol.slots import Outcome
from slackwater.task import worker
from slackwater.task.process.belongings import MOST_MEMBERS, package_of, search

MOST_GROUPS = 1_000  # that are remembered
_LABELS = "__file__", "__name__"  # which `inspect` reads of every module, as for numba

Run = Callable[[], Outcome | None]

_lock = threading.RLock()  # as a plugin's thread may use one
_watched: list[ModuleType] = []  # empty once one has been used


class _Watched(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        if name not in _LABELS:
            _release()
        return ModuleType.__getattribute__(self, name)

    def __setattr__(self, name: str, value: Any) -> None:
        _release()
        setattr(self, name, value)


class Uses:
    def __init__(self) -> None:
        self._groups: dict[int, bool] = {}  # whether any task of each has used one
        self._is_used = True
        self._has_leftovers = True  # the task before may have left something of theirs

    def run(self, group: int, names: Set[str], task: Run) -> Outcome | None:
        if group not in self._groups and len(self._groups) >= MOST_GROUPS:
            self._groups.clear()
        if not (self._groups.get(group) or (self._has_leftovers and _is_on_worker(names))):
            if self._has_leftovers:
                program.forget_functions()  # a loaded one would read no attribute
            _watch([sys.modules[each] for each in names if each in sys.modules])
        try:
            return task()
        finally:
            self._groups[group] = self._is_used = not _watched
            _release()

    def note_use(self) -> None:
        _release()

    def end_task(self) -> bool:
        """False if it is known that no task of its group has used any here."""
        self._has_leftovers, self._is_used = self._is_used, True
        return self._has_leftovers


def note_for_later() -> Callable[[], None] | None:
    """What to call at each use of a value that has just been loaded, unless it has none of them."""
    return None if _watched else _release


def _is_on_worker(names: Set[str]) -> bool:
    """As after `get_worker().model = Model()`."""
    packages = {each.partition(".")[0] for each in names}
    members = islice(search([worker.current], 0), MOST_MEMBERS)
    return any(package_of(value) in packages for _, _, value, _ in members)


def _watch(modules: list[ModuleType]) -> None:
    if all(type(each) is ModuleType for each in modules):
        with _lock:
            _watched.extend(modules)
            for each in modules:
                ModuleType.__setattr__(each, "__class__", _Watched)


def _release() -> None:
    with _lock:
        for each in _watched:
            ModuleType.__setattr__(each, "__class__", ModuleType)
        _watched.clear()


def _reduce(module: ModuleType) -> tuple[Any, ...]:
    """A pickler has taken its class already, so it is given the module again."""
    _release()
    return getitem, ((module,), 0)


copyreg.pickle(_Watched, _reduce)
os.register_at_fork(before=_release)  # nothing tells what the child uses
