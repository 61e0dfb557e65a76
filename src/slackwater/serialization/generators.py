"""Pickles random generators so that a task process learns of those that it loads.

Each task gets a copy of its arguments, so tasks that share a generator would all draw the same
numbers. task/data/draws.py finds that out.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from contextvars import ContextVar
from functools import cached_property
from typing import Any

MOST_REMEMBERED = 1024

# It is called with each generator that is loaded, and its name, or 0 if it has none.
on_load: ContextVar[Callable[[Any, int], None] | None] = ContextVar("on_load", default=None)
_naming: ContextVar[Naming | None] = ContextVar("naming", default=None)
# By id: each generator, which its entry keeps alive, its name, and the key of its first task.
_sent: dict[int, tuple[Any, int, Any]] = {}


class Naming:
    """Within it, one generator has one name in all its pickles, and an equal one has another.

    A collection may be computed any number of times, and fusing renames its tasks. So a
    generator that comes again gets a name for this graph only, unless a new delayed call takes it.
    """

    def __init__(self) -> None:
        self.task: Any = None  # of a graph: the one whose arguments are being pickled
        self.step: Any = None  # the graph's key for that task, or for the one that it is part of
        self._names: dict[int, int] = {}  # by each generator's own

    @cached_property
    def _salt(self) -> int:
        return _new_name()

    def __enter__(self) -> None:
        self._before = _naming.set(self)

    def __exit__(self, *_: object) -> None:
        _naming.reset(self._before)

    def name_of(self, generator: Any) -> int:
        task = self.task
        if task is not None and getattr(task.func, "__module__", "") == "dask.array.random":
            return 0  # Dask gives each block its own, and may copy its task under another key
        known, key = _sent.pop(id(generator), None), task and self.step
        _, name, first = _sent[id(generator)] = known or (generator, _new_name(), key)
        if len(_sent) > MOST_REMEMBERED:
            _sent.pop(next(iter(_sent)), None)
        is_new_call = type(key) is type(first) is str and key != first
        is_again = known and task is not None and not is_new_call
        return self._names.setdefault(name, name ^ self._salt if is_again else name)


def reduce(generator: Any) -> Any:
    reduced = generator.__reduce_ex__(5)
    if len(reduced) != 3 or reduced[2] is None or not hasattr(generator, "__setstate__"):
        return NotImplemented  # a subclass that has its own way
    name = 0 if (naming := _naming.get()) is None else naming.name_of(generator)
    return *reduced[:2], (reduced[2], name), None, None, restore


def restore(generator: Any, state_and_name: tuple[Any, int]) -> None:
    """Stored results name this function."""
    state, name = state_and_name
    generator.__setstate__(state)
    if note := on_load.get():
        note(generator, name)


def _new_name() -> int:
    return int.from_bytes(os.urandom(8))
