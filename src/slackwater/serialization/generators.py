"""Pickles random generators so that a task process learns of those that it loads.

Each task gets a copy of its arguments, so tasks that share a generator would all draw the same
numbers. task/draws.py finds that out.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

MOST_REMEMBERED = 1024

# It is called with each generator that is loaded, and its name, or 0 if it has none.
on_load: ContextVar[Callable[[Any, int], None] | None] = ContextVar("on_load", default=None)
_salt: ContextVar[int | None] = ContextVar("salt", default=None)
_sent: dict[int, tuple[Any, int]] = {}  # by id; an entry keeps its generator alive


class Naming:
    """Within it, one generator has one name in all its pickles, and an equal one has another.

    Dask keeps generators in its collections, which may be computed any number of times. So the
    names that are given for `one_graph` are not used again.
    """

    def __init__(self, one_graph: bool) -> None:
        self._salt = _new_name() if one_graph else 0

    def __enter__(self) -> None:
        self._before = _salt.set(self._salt)

    def __exit__(self, *_: object) -> None:
        _salt.reset(self._before)


def reduce(generator: Any) -> Any:
    reduced = generator.__reduce_ex__(5)
    if len(reduced) != 3 or reduced[2] is None or not hasattr(generator, "__setstate__"):
        return NotImplemented  # a subclass that has its own way
    name = 0
    if (salt := _salt.get()) is not None:
        entry = _sent[id(generator)] = _sent.pop(id(generator), (generator, _new_name()))
        if len(_sent) > MOST_REMEMBERED:
            _sent.pop(next(iter(_sent)), None)
        name = entry[1] ^ salt
    return *reduced[:2], (reduced[2], name), None, None, restore


def restore(generator: Any, state_and_name: tuple[Any, int]) -> None:
    """Stored results name this function."""
    state, name = state_and_name
    generator.__setstate__(state)
    if note := on_load.get():
        note(generator, name)


def _new_name() -> int:
    return int.from_bytes(os.urandom(8))
