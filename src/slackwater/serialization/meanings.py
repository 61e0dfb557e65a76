"""A digest of what a value is, by which two runs of a task are compared when their bytes differ.

Equal values are often pickled differently. Pickle notes which equal parts are one object, libraries
pickle their caches, Arrow keeps its chunks, and some bytes were never set. A *meaning* is the hash
of a pickle that has none of that, and is never loaded.

A library is imported here only when one of its objects is at hand.
"""

from __future__ import annotations

import contextlib
import functools
import pickle
import sys
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

from xxhash import xxh3_64

from slackwater.config.limits import MIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import arrow, canonical, frames, masks, sets, values, views

FOLLOWS_FROM_INPUTS = 1  # the meaning of what Slackwater's own code makes of its inputs alone
MOST_GROWTH = 64  # of a pickle, when it repeats the parts that are one object

_PIECE_BYTES = MIB
# Whether equal objects of these packages are one object depends on what their process did before.
_BY_VALUE = frozenset({"numpy", "pandas", "pyarrow", "dateutil", "pytz", "builtins"})


def serialize_result(value: Any, dense: bool = False) -> values.Serialized:
    """A task's result, with its meaning unless equal values always have equal bytes."""
    stored = values.serialize(value, dense)
    if not stored.meaning:
        stored.meaning = meaning_of(value, stored.size, stored.has_sets)
    return stored


def meaning_of(value: Any, size: int, has_sets: bool = False) -> int:
    """0 if the bytes will do, or nothing better can be had. `size` is about how many there are."""
    kind = type(value)
    if kind is values.Packed:
        return int(value.meaning)
    if kind in values.SCALARS or (kind.__module__ == "numpy" and _is_plain_numpy(value)):
        return 0
    with contextlib.suppress(Exception):
        return _digest(value, _Budget(MOST_GROWTH * size + MIB), has_sets)
    with contextlib.suppress(Exception):  # its lists or dicts are in a loop, or much repeated
        return _digest(value, None, has_sets)
    return 0


def _is_plain_numpy(value: Any) -> bool:
    is_data = values.is_array(type(value)) or isinstance(value, sys.modules["numpy"].generic)
    return is_data and values.dtype_code(value.dtype) is not None


class _Budget:
    def __init__(self, size: int) -> None:
        self._left = size

    def spend(self, size: int) -> None:
        self._left -= size
        if self._left < 0:
            raise MemoryError  # after which no other pickler is tried


def _digest(value: Any, budget: _Budget | None, has_sets: bool) -> int:
    output = values.dump(value, lambda: _Hashing(budget), has_sets)
    return as_checksum(output.digest.intdigest())


class _Hashing(values.Output):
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
        if values.is_array(kind):
            return self._array(value)
        if isinstance(value, type | FunctionType):
            if (reduced := usual(value)) is NotImplemented or len(reduced) < 3:
                return reduced
            # A class that goes by value has a random name for cloudpickle's own use.
            made_of = (value.__name__, value.__bases__) if isinstance(value, type) else reduced[1]
            return self._again(value) or (tuple, made_of, reduced[2])
        reducer, is_by_value = _treatment(kind)
        if not is_by_value and getattr(value, "__dict__", None) and (again := self._again(value)):
            return again
        reduced = reducer(value)
        return usual(value) if reduced is NotImplemented else reduced

    def _again(self, value: Any) -> Any:
        """What stands for an object that has been met before, which may be within itself."""
        if id(value) in self._met:
            return id, (self._met[id(value)][0],)
        self._met[id(value)] = len(self._met), value
        return None

    def _array(self, array: Any) -> Any:
        dtype = values.dtype_code(array.dtype) or array.dtype
        items, places = array, None
        if array.ndim > 1 and array.size and not array.flags.c_contiguous and views.has_core(array):
            items, places = views.core_of(array)
        if array.dtype.hasobject:
            return tuple, (array.shape, dtype, places, items.tolist())
        for piece in _pieces(items) if array.nbytes else ():
            data = piece.view("B")
            self.write(
                canonical.without_padding(data, dtype) if canonical.is_padded(piece.dtype) else data
            )
        return tuple, (array.shape, dtype, places)


def _pieces(array: Any) -> Iterator[Any]:
    """Its items in order, in short flat arrays with no gaps."""
    count = max(_PIECE_BYTES // array.itemsize, 1)
    if array.ndim < 2 or array.flags.c_contiguous:
        flat = array.reshape(-1)
        return (flat[at : at + count].ravel() for at in range(0, len(flat), count))
    if (rows := count // array[0].size) == 0:
        return (piece for row in array for piece in _pieces(row))
    return (array[at : at + rows].ravel() for at in range(0, len(array), rows))


@functools.lru_cache(maxsize=1024)
def _treatment(kind: type) -> tuple[canonical.Reducer, bool]:
    """How to reduce an object of this type, and whether its identity is of no account."""
    names = canonical.names_of(kind)
    reducer = next((reducer for name, reducer in _REDUCERS.items() if name in names), None)
    if reducer is None:
        reducer = functools.partial(_as_stored, canonical.reducer_for(kind))
    return reducer, str(kind.__module__).partition(".")[0] in _BY_VALUE


def _as_stored(stored: canonical.Reducer | None, value: Any) -> Any:
    """Less the function that sets its state, for which pickle would write the object again."""
    reduced = NotImplemented if stored is None else stored(value)
    return reduced[:5] if type(reduced) is tuple else reduced


def _masked_array(array: Any) -> Any:
    import numpy as np

    if masks.reduce(array) is NotImplemented:
        return NotImplemented
    view = array.view()  # asking for the fill value sets it
    shown = np.asarray(view if array.dtype.hasobject else view.filled(np.zeros((), array.dtype)))
    own = {name: each for name, each in vars(array).items() if not name.startswith("_")}
    return tuple, (type(array), shown, array.mask, view.fill_value, array.hardmask, own)


def _random_state(state: Any) -> Any:
    """An object that was given no seed refers to its process's generator."""
    is_global = state is sys.modules["numpy.random"].mtrand._rand
    return (tuple, ("numpy.random",)) if is_global else NotImplemented


def _spline(spline: Any) -> Any:
    """FITPACK fills only the first part of its arrays, and two of them are its working space."""
    state = dict(vars(spline))
    knots, coefficients, degree = state["_eval_args"]
    state["_eval_args"] = knots, coefficients[: len(knots) - degree - 1], degree
    state["_data"] = [each for at, each in enumerate(state["_data"]) if at not in (8, 9, 11, 12)]
    return tuple, (type(spline), state)


def _task_state(state: Any) -> Any:
    """Prefect wraps each task's value in a record of when it ran, and under which ids."""
    is_record = ("prefect", "ResultRecord") in canonical.names_of(type(state.data))
    value = state.data.result if is_record else state.data
    return tuple, (state.type.value, state.message, value)


_REDUCERS: dict[tuple[str, str], canonical.Reducer] = {
    ("numpy", "MaskedArray"): _masked_array,
    ("numpy", "RandomState"): _random_state,
    **frames.REDUCERS,
    ("prefect", "State"): _task_state,
    ("pyarrow", "Array"): lambda array: (tuple, (array.type, arrow.digest_of([array]))),
    ("pyarrow", "ChunkedArray"): lambda a: (list, (a.type, arrow.digest_of(a.iterchunks()))),
    ("scipy", "UnivariateSpline"): _spline,
    ("slackwater", "Packed"): lambda packed: (int, (packed.meaning or packed.checksum(),)),
    ("slackwater", "Timing"): lambda _: (float, ()),
    # It holds pickles, whose bytes may make equal sources look unlike. Both views are right.
    ("slackwater", "Survey"): lambda _: (int, (FOLLOWS_FROM_INPUTS,)),
}
