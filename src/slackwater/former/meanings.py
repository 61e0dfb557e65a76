"""A result's meaning as state folders 1 to 4 record it: the hash of a second pickle."""

from __future__ import annotations

import contextlib
import pickle
from collections.abc import Callable
from types import FunctionType
from typing import Any

from xxhash import xxh3_64

from slackwater.config.limits import MIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import frames, meanings, picklers, sets, storing

MOST_GROWTH = 64  # of a pickle, when it repeats the parts that are one object


def meaning_of(value: Any, size: int, has_sets: bool) -> int:
    with contextlib.suppress(Exception):
        return _digest(value, _Budget(MOST_GROWTH * size + MIB), has_sets)
    with contextlib.suppress(Exception):  # its lists or dicts are in a loop, or much repeated
        return _digest(value, None, has_sets)
    return 0


class _Budget:
    def __init__(self, size: int) -> None:
        self._left = size

    def spend(self, size: int) -> None:
        self._left -= size
        if self._left < 0:
            raise MemoryError  # after which no other pickler is tried


def _digest(value: Any, budget: _Budget | None, has_sets: bool) -> int:
    output = picklers.dump(value, lambda: _Hashing(budget), has_sets)
    return as_checksum(output.digest.intdigest())


class _Hashing(picklers.Output):
    """With a budget, the pickler repeats all that it meets again, except users' objects."""

    def __init__(self, budget: _Budget | None) -> None:
        self.digest, self._budget = xxh3_64(), budget
        self.repeats_objects = budget is not None
        self._met: dict[int, tuple[int, Any]] = {}

    def write(self, data: Any) -> None:
        self.digest.update(data)
        if self._budget:
            self._budget.spend(memoryview(data).nbytes)

    def take(self, buffer: pickle.PickleBuffer) -> None:
        self.write(buffer.raw())

    def order(self, members: Any) -> list[Any] | None:
        """Objects that hash by their address are in another order in each process."""
        with contextlib.suppress(TypeError):
            return sets.sorted_if_unstable(members)
        return (
            sorted(_digest(each, self._budget, False) for each in members) if self._budget else None
        )

    def reduce(self, value: Any, usual: Callable[[Any], Any]) -> Any:
        kind: Any = type(value)
        if storing.is_array(kind):
            return self._array(value)
        if isinstance(value, type | FunctionType):
            if (reduced := usual(value)) is NotImplemented or len(reduced) < 3:
                return reduced
            # A class that goes by value has a random name for cloudpickle's own use.
            made_of = (value.__name__, value.__bases__) if isinstance(value, type) else reduced[1]
            return self._again(value) or (tuple, made_of, reduced[2])
        reducer, is_by_value = meanings.reducer_for(kind)
        if not is_by_value and getattr(value, "__dict__", None) and (again := self._again(value)):
            return again
        if reducer is frames.table:
            return frames.table(value, _columns)
        reduced = NotImplemented if reducer is None else reducer(value)
        if type(reduced) is tuple:  # for a function that sets its state, pickle would repeat it
            return reduced[:5]
        return usual(value) if reduced is NotImplemented else reduced

    def _again(self, value: Any) -> Any:
        """What stands for an object that has been met before, which may be within itself."""
        if id(value) in self._met:
            return id, (self._met[id(value)][0],)
        self._met[id(value)] = len(self._met), value
        return None

    def _array(self, array: Any) -> Any:
        dtype, items, places = meanings.layout_of(array)
        if array.dtype.hasobject:
            return tuple, (array.shape, dtype, places, items.tolist())
        for data in meanings.data_of(items):
            self.write(data)
        return tuple, (array.shape, dtype, places)


def _columns(manager: Any) -> list[Any]:
    return list(map(manager.iget_values, range(len(manager.items))))
