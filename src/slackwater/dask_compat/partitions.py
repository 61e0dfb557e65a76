"""A bag's partitions may be iterators, which have to be drained to leave their process.

On one machine, the task that takes one sees each item as it is when it is yielded, and whatever
it keeps goes on changing with the generator. So a generator may reuse one list for every item, or
yield a list and fill it afterwards. The changes are recorded, and replayed in that task.
"""

from __future__ import annotations

import operator
from collections import deque
from collections.abc import Iterator, MutableSequence
from copy import deepcopy
from itertools import chain
from types import ModuleType
from typing import Any

import numpy as np
from dask.core import istask
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.serialization.fields import fields_of, restore
from slackwater.serialization.values import fingerprint

_LAZY = frozenset({"builtins", "itertools", "dask", "toolz", "cytoolz"})  # nothing but iterators
_FIXED = frozenset({int, float, str, bytes, type(None), ModuleType})
_CONTAINERS = (list, dict, set, deque)
_PICKLING = "__reduce_ex__", "__reduce__", "__getstate__"


def install(module: Any) -> None:
    divert(module.Bag.to_delayed, _to_delayed)


def _to_delayed(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Nothing else would tell that these values are partitions."""
    parts = original(*args, **kwargs)
    if not (parts and is_on()):
        return parts
    tasks, name = dict(parts[0].dask), f"drained-{parts[0].key[0]}"
    tasks |= {each.key: (copied, tasks[each.key]) for each in parts if istask(tasks[each.key])}
    graph = HighLevelGraph.from_collections(name, tasks)
    return [Delayed(each.key, graph, layer=name) for each in parts]


def listed(partition: Any) -> Any:
    """For an output, whose items Dask itself would only put in a list."""
    return iter(list(partition)) if _must_drain(partition) else partition


def copied(partition: Any) -> Any:
    """For a later task."""
    if not _must_drain(partition):
        return partition
    items, seen = [], []
    latest: dict[int, _State] = {}
    for item in partition:
        items.append(item)
        seen.append(_look(item, latest))
    last = {number: state.renewed() for number, state in latest.items()}
    changes = {
        at: [(state.owner, state.saved, last[id(state.owner)].saved) for state in differing]
        for at, states in enumerate(seen)
        if (differing := [state for state in states if state is not last[id(state.owner)]])
    }
    return Replay(items, changes) if changes else iter(items)


def _must_drain(value: Any) -> bool:
    """An iterator that is more than that, such as a file in memory, is kept as it is if it can."""
    if not isinstance(value, Iterator) or type(value) is Replay:
        return False
    return type(value).__module__.partition(".")[0] in _LAZY or fingerprint(value) is None


class Replay:
    """Its items' objects are in their last states, but for those of the item just yielded."""

    def __init__(self, items: list[Any], changes: dict[int, list[tuple[Any, Any, Any]]]) -> None:
        self._items, self._changes, self._at = items, changes, -1

    def __iter__(self) -> Replay:
        return self

    def __next__(self) -> Any:
        for owner, _, last in self._changes.get(self._at, ()):
            _restore(owner, last)
        self._at += 1
        if self._at >= len(self._items):
            raise StopIteration
        for owner, then, _ in self._changes.get(self._at, ()):
            _restore(owner, then)
        return self._items[self._at]


class _State:
    """What one object held at some moment: its members or, if those can't be had, a copy of it."""

    __slots__ = ("digest", "owner", "saved")

    def __init__(self, owner: Any) -> None:
        self.owner, self.digest = owner, None
        if (members := _members(owner)) is not None:
            self.saved: Any = members
        else:
            self.digest = fingerprint(owner)
            self.saved = _Whole(owner, self.digest)

    def renewed(self) -> _State:
        """Itself, if the object has not changed."""
        if type(self.saved) is _Whole:
            is_same = fingerprint(self.owner) == self.digest
        else:
            now = _members(self.owner) or ()
            is_same = len(now) == len(self.saved) and all(map(operator.is_, now, self.saved))
        return self if is_same else _State(self.owner)


class _Whole:
    def __init__(self, value: Any, digest: int | None) -> None:
        try:
            self.value = None if digest is None else deepcopy(value)
        except TypeError:  # such as a dict's view, which only shows another object
            self.value = None


def _look(item: Any, latest: dict[int, _State]) -> list[_State]:
    """The present states of an item's objects that can change."""
    states, stack, visited = [], [item], set()
    while stack:
        each = stack.pop()
        if type(each) in _FIXED or id(each) in visited:
            continue
        visited.add(id(each))
        if isinstance(each, tuple | frozenset):
            stack += each
            continue
        if callable(each) or _is_a_value(each):
            continue
        known = latest.get(id(each))
        state = latest[id(each)] = _State(each) if known is None else known.renewed()
        states.append(state)
        if type(state.saved) is tuple:
            stack += state.saved
    return states


def _is_a_value(value: Any) -> bool:
    """Such as a date, which is hashed by what it holds, and so never changes."""
    hasher: object = type(value).__hash__
    return hasher not in (None, object.__hash__) and not hasattr(value, "__dict__")


def _members(value: Any) -> tuple[Any, ...] | None:
    """Of a container or a plain instance. A mapping's keys and values alternate."""
    if not isinstance(value, _CONTAINERS):
        kind = type(value)
        is_plain = all(getattr(kind, each) is getattr(object, each) for each in _PICKLING)
        if not (is_plain and hasattr(value, "__dict__")):
            return None
        value = vars(value)
    return tuple(chain.from_iterable(value.items()) if isinstance(value, dict) else value)


def _restore(owner: Any, saved: Any) -> None:
    if type(saved) is _Whole:
        _become(owner, deepcopy(saved.value))
        return
    held: Any = owner if isinstance(owner, _CONTAINERS) else vars(owner)
    held.clear()
    if isinstance(held, dict):
        for key, value in zip(saved[::2], saved[1::2], strict=True):
            held[key] = value
    else:
        (held.update if isinstance(held, set) else held.extend)(saved)


def _become(owner: Any, value: Any) -> None:
    if value is None:
        return
    if isinstance(owner, np.ndarray):
        owner[...] = value
    elif isinstance(owner, MutableSequence):
        owner[:] = value
    elif hasattr(owner, "__dict__"):
        vars(owner).clear()
        vars(owner).update(vars(value))
    else:
        restore(owner, fields_of(value))
