"""Says how each object in a value is pickled, and which of its memory goes out of band."""

from __future__ import annotations

import math
import pickle
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from slackwater.config.limits import KIB
from slackwater.serialization import (
    attributes,
    canonical,
    cells,
    fields,
    gaps,
    masks,
    overlaps,
    owners,
    sentinels,
    set_tables,
    sets,
    views,
)
from slackwater.serialization.picklers import Output, in_former_way

# Set for a task from state folders 1 to 4, which have meanings of another kind: see `former`.
former_meaning: ContextVar[Callable[[Any, int, bool], int] | None] = ContextVar(
    "former_meaning", default=None
)
# Set too for one that 0.1 finished, which stored arrays in full, and left the rest to pickle.
in_first_way = ContextVar("in_first_way", default=False)

IN_BAND_BYTES = 256  # a smaller array isn't worth its padding
_LONG_RUN = 64 * KIB
WRITABLE = bytearray()


def is_of_a_release() -> bool:
    """Whether the running task is from state folders 1 to 4, which have its result's checksum."""
    return in_former_way.get() or former_meaning.get() is not None


def is_array(kind: type) -> bool:
    return kind.__name__ == "ndarray" and kind.__module__ == "numpy"


def bytes_of(array: Any) -> memoryview:
    """An array's bytes in C order, even if its type (datetime64) has no buffer format."""
    return memoryview(array.ravel().view("B"))


def _runs_of(array: Any) -> list[memoryview]:
    """Its bytes in C order. Long runs of them, as in a trimmed block, are not copied."""
    run = array
    while run.ndim > 1 and not run.flags.c_contiguous:
        run = run[0]
    if run is array or not run.flags.c_contiguous or run.nbytes < _LONG_RUN:
        return [bytes_of(array)]
    return [part for each in array for part in _runs_of(each)]


def _strides_of_a_copy(array: Any) -> list[int]:
    return [array.itemsize * math.prod(array.shape[axis + 1 :]) for axis in range(array.ndim)]


def dtype_code(dtype: Any) -> str | None:
    """A short string that says all there is to say about a dtype without padding, if one does."""
    plain = dtype.kind in "biufcmMSU" and type(dtype).__module__ == "numpy.dtypes"
    plain = plain and dtype.itemsize and not canonical.is_padded(dtype)
    return dtype.str if plain and dtype.metadata is None and dtype.names is None else None


class Storing(Output):
    def __init__(
        self,
        write: Callable[[Any], object],
        dense: bool,
        can_be_pickled: Callable[[Any], bool],
        masked: canonical.Reducer | None = None,
        first: canonical.Reducer | None = None,
    ) -> None:
        self._write, self._first, self._can_be_pickled = write, first, can_be_pickled
        self.buffers: list[list[memoryview]] = []  # each in parts
        self.has_former_meaning = False
        self.kinds: set[type] = set()
        self._is_former, self._dense, self._masked = in_former_way.get(), dense, masked
        self.names_nans = not self._is_former
        self._is_first = self._is_former and in_first_way.get()
        self._arrays: dict[int, list[memoryview]] = {}  # by the id of the buffer that stands in
        # See `attributes`, `overlaps` and `owners`.
        self.mends_pickles = not (is_of_a_release() or views.keeps_fewer.get())
        self.owners = owners.Owners()
        self.met_arrays: list[Any] = []
        self.hosts: list[overlaps.Host] = []
        self.moves: gaps.Moves = {}
        self._cores: set[int] = set()  # the ids of the arrays that stand in for views

    def write(self, data: Any) -> None:
        self._write(data)

    def stand_in(self, members: Any) -> tuple[Any, ...] | None:
        if self._is_former or not sets.have_own_hashes(members):
            return super().stand_in(members)
        table = set_tables.table_of(members)
        return table and (list(members), table)

    def take(self, buffer: pickle.PickleBuffer) -> None:
        self.buffers.append(self._arrays.pop(id(buffer), []) or [buffer.raw()])

    def reduce(self, value: Any, usual: canonical.Reducer) -> Any:
        if self._first is not None and (reduced := self._first(value)) is not NotImplemented:
            return reduced
        kind: Any = type(value)
        if kind is object:
            return sentinels.reduce(value)
        self.kinds.add(kind)
        if self.mends_pickles and (name := sentinels.name_in_dataclasses(value)):
            return name
        is_error = self.mends_pickles and issubclass(kind, BaseException)
        if is_error and (reduced := fields.without_init(value)) is not NotImplemented:
            return reduced
        reducer = self._reduce_array if is_array(kind) else canonical.reducer_for(kind)
        if self._is_first and not is_array(kind):
            reducer = None
        if self._is_former and reducer is masks.reduce:
            self.has_former_meaning, reducer = True, self._masked
        if self._is_former and reducer is canonical.reduce_block:
            reducer = None
        role = owners.role_of(kind) if self.mends_pickles else None
        if role and (reduced := self.owners.reduce(value, role)) is not NotImplemented:
            return reduced
        lacks_attributes = self.mends_pickles and attributes.are_left_out(kind)
        if reducer is None and self._first is None and not (role or lacks_attributes):
            self.leave_to_pickle(kind)
        reduced = NotImplemented if reducer is None else reducer(value)
        if lacks_attributes:
            reduced = attributes.added_to(reduced, value, self._can_be_pickled)
        return usual(value) if reduced is NotImplemented else reduced

    def _buffer_of(self, parts: list[memoryview]) -> pickle.PickleBuffer:
        """Pickle marks read-only buffers as such, so it is shown a writable stand-in."""
        self._arrays[id(buffer := pickle.PickleBuffer(WRITABLE))] = parts
        return buffer

    def _spaced(self, rows: Any) -> canonical.Call | None:
        code, gap = dtype_code(rows.dtype), memoryview(bytes(rows.itemsize))
        if code is None or len(runs := _runs_of(rows)) < len(rows):
            return None
        data = self._buffer_of([*(part for run in runs for part in (run, gap)), gap])
        return canonical.Call(type(rows), ((rows.size + len(rows) + 1,), code, data, 0, None))

    def _reduce_view(self, array: Any) -> Any:
        reduced = NotImplemented
        if not (self._is_former or self._dense or array.flags.c_contiguous):
            reduced = views.reduce_view(array, self._spaced)
        if reduced is NotImplemented and array.nbytes > IN_BAND_BYTES and not all(array.strides):
            reduced = NotImplemented if self._is_first else views.reduce_broadcast(array)
        if reduced is not NotImplemented:
            self._cores.add(id(views.core_in(reduced)))
        return reduced

    def _reduce_shared(self, array: Any) -> Any:
        if self._dense or id(array) in self._cores or id(array) in self.owners.arrays:
            return NotImplemented
        self.met_arrays.append(array)
        if not (self.hosts or self.moves):
            return NotImplemented
        dtype = dtype_code(array.dtype) or array.dtype
        return gaps.reduce(array, dtype, self.moves) or overlaps.reduce(array, dtype, self.hosts)

    def _reduce_array(self, array: Any) -> Any:
        for reducer in (self._reduce_shared, self._reduce_view):
            if (reduced := reducer(array)) is not NotImplemented:
                return reduced
        if array.dtype.hasobject and not is_of_a_release():
            return cells.reduce(array)
        if array.dtype.hasobject or not array.dtype.itemsize:
            return NotImplemented
        dense, strides = array, None
        if not array.flags.c_contiguous:
            # Keeping the axes' order in memory keeps sums of floats the same to the last bit.
            axes = list(range(array.ndim))
            # An axis that was added with None has no stride, but repeats nothing.
            if all(array.strides if self._is_former else array.squeeze().strides):
                axes.sort(key=lambda axis: -abs(array.strides[axis]))
            dense = array.transpose(axes)
            steps = dense.strides if dense.flags.c_contiguous else _strides_of_a_copy(dense)
            strides = tuple(steps[axes.index(axis)] for axis in range(array.ndim))
        if canonical.is_padded(array.dtype):
            dense = canonical.without_padding(bytes_of(dense), array.dtype)
        data: Any
        if array.nbytes <= IN_BAND_BYTES:
            data = bytearray(dense.tobytes())
        else:
            data = self._buffer_of(_runs_of(dense))
        dtype = dtype_code(array.dtype) or array.dtype
        return type(array), (array.shape, dtype, data, 0, strides)
