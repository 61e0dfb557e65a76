"""Dataframes as rows, and back: the same outputs as Dask's "tasks" shuffle gives.

A frame's *form* is all but its data: labels, dtypes, categories. Sources whose form is the expected
one send only data. A frame with a column that has no flat form is cut by pandas instead, and each
piece is pickled.
"""

from __future__ import annotations

import pickle
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.former.exchange.rows import Column, Fixed, Objects, Rows, Text, chunks, chunks_of
from slackwater.serialization import deserialize, serialize

KEPT, DROPPED = -1, 0  # what becomes of the index
PICKLED = b"pickled"  # as a layout
_MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)


class _NotFlat(Exception):
    pass


@dataclass(slots=True)
class Form:
    """An empty frame, and the index's levels as a frame of their own if the index is sent."""

    frame: Any
    levels: Any


def cut(
    frame: Any, by: str, meta: Any, index: int, piece: int = 0, only: list[int] | None = None
) -> Rows:
    """The column `by` has each row's output. It is not sent, since the join can tell it.

    `index` is KEPT, DROPPED, or a number of pieces. This source is then part of `piece`, and the
    rows of each piece of an output are numbered from 0. Only rows for the outputs `only` are sent.
    """
    if only is not None:
        frame = frame[frame[by].isin(only)]
    return _cut(frame, np.asarray(frame[by]), by, meta, index, piece)


def cut_by_digit(
    frame: Any, by: str, meta: Any, index: int, piece: int, modulus: int, step: int, base: int
) -> Rows:
    """For one stage of several. The column `by` is sent."""
    labels = np.asarray(frame[by], np.intp) % modulus // step % base
    return _cut(frame, labels, None, meta, index, piece)


def join(runs: list[Rows], by: str | None, meta: Any, index: int, output: int) -> Any:
    frames, meta = [], _with_pieces(meta, index, 0)
    for run in runs:
        if run.layout == PICKLED:
            frames += [deserialize(chunk, copy=True) for chunk in chunks_of([run])]
        elif run.count or not frames:
            form = Form(*pickle.loads(run.layout)) if run.layout else _form(meta, index)
            frames.append(_rebuild(run, form, by, output))
    filled = [frame for frame in frames if len(frame)] or frames[:1] or [meta]
    whole = filled[0]
    if len(filled) > 1:
        from dask.dataframe.dispatch import concat

        whole = concat(filled, uniform=True)
    if index != KEPT:
        whole.index = pd.RangeIndex(len(whole)) if index == DROPPED else _numbered(whole.index)
    return whole


def cut_evenly(frame: Any, count: int) -> Rows:
    ends = pairwise(np.linspace(0, len(frame), count + 1).astype(int))
    return chunks(range(count), (serialize(frame.iloc[start:end]).tobytes() for start, end in ends))


def open_piece(runs: list[Rows]) -> Any:
    return deserialize(next(chunks_of(runs)), copy=True)


def _cut(frame: Any, labels: Any, by: str | None, meta: Any, index: int, piece: int) -> Rows:
    frame, meta = _with_pieces(frame, index, piece), _with_pieces(meta, index, 0)
    try:
        if not _is_plain(frame) or (index == KEPT and _keeps_frequency(frame.index, labels)):
            raise _NotFlat
        arrays = [column.array for name, column in frame.items() if by is None or name != by]
        if index != DROPPED:
            arrays += [level.array for level in _levels(frame.index)]
        columns = [column for array in arrays for column in _flatten(array)]
    except _NotFlat:
        return _cut_by_pandas(frame, labels)
    layout = b""
    if not _is_like(frame, meta, index):
        form = _form(frame, index)
        layout = pickle.dumps((form.frame, form.levels), 5)
    return Rows(len(frame), columns, labels, layout)


def _with_pieces(frame: Any, index: int, piece: int) -> Any:
    """Where rows will be numbered by piece, their piece travels as their index."""
    if index in (KEPT, DROPPED):
        return frame
    return frame.set_axis(pd.Index(np.full(len(frame), piece, np.min_scalar_type(index))))


def _numbered(pieces: Any) -> Any:
    starts = np.flatnonzero(np.diff(np.asarray(pieces), prepend=np.array([-1])))
    if len(starts) <= 1:
        return pd.RangeIndex(len(pieces))
    lengths = np.diff(starts, append=len(pieces))
    return pd.Index(np.arange(len(pieces)) - np.repeat(starts, lengths))


def _is_plain(frame: Any) -> bool:
    plain = type(frame) is pd.DataFrame and frame.flags.allows_duplicate_labels
    return plain and not frame.attrs and not isinstance(frame.columns, pd.MultiIndex)


def _keeps_frequency(index: Any, labels: Any) -> bool:
    """Times keep their `freq` if they are still evenly spaced once sorted by output."""
    if not isinstance(index, pd.DatetimeIndex | pd.TimedeltaIndex) or index.freq is None:
        return False
    return index.take(np.argsort(labels, kind="stable")).freq is not None


def _is_like(frame: Any, meta: Any, index: int) -> bool:
    if not (_is_plain(meta) and frame.columns.identical(meta.columns)):
        return False
    if frame.columns.dtype != meta.columns.dtype or not _same_dtypes(frame.dtypes, meta.dtypes):
        return False
    return index == DROPPED or (
        frame.index.names == meta.index.names
        and isinstance(frame.index, pd.MultiIndex) == isinstance(meta.index, pd.MultiIndex)
        and _same_dtypes(*([each.dtype for each in _levels(f.index[:0])] for f in (frame, meta)))
    )


def _form(frame: Any, index: int) -> Form:
    empty = frame.take([]) if len(frame) else frame.copy(deep=False)
    if index == DROPPED:
        empty.index = pd.RangeIndex(0)
        return Form(empty, None)
    levels = pd.DataFrame(dict(enumerate(map(_as_series, _levels(empty.index)))))
    if isinstance(empty.index, pd.MultiIndex):
        empty.index = empty.index.remove_unused_levels()
    return Form(empty, levels)


def _as_series(index: Any) -> Any:
    return pd.Series(index.array, dtype=index.dtype, copy=False)


def _levels(index: Any) -> list[Any]:
    return [index.get_level_values(level) for level in range(index.nlevels)]


def _same_dtypes(one: Any, other: Any) -> bool:
    return len(one) == len(other) and all(map(_same_dtype, one, other))


def _same_dtype(one: Any, other: Any) -> bool:
    if type(one) is not type(other):
        return False
    if isinstance(one, pd.CategoricalDtype):  # `==` would ignore the order of the categories
        alike = one.categories.dtype == other.categories.dtype and one.ordered == other.ordered
        return bool(alike and one.categories.identical(other.categories))
    return bool(one == other and str(one) == str(other))


def _arrow_text(dtype: Any) -> bool:
    if isinstance(dtype, pd.StringDtype):
        return bool(dtype.storage != "python")
    names = ("string", "large_string", "binary", "large_binary")
    return isinstance(dtype, pd.ArrowDtype) and str(dtype.pyarrow_dtype) in names


def _arrow_width(dtype: Any) -> int:
    """The bytes in each value of an Arrow type that has a fixed number of them; otherwise 0."""
    if not isinstance(dtype, pd.ArrowDtype):
        return 0
    import pyarrow as pa

    kind = dtype.pyarrow_dtype
    return kind.bit_width // 8 if pa.types.is_primitive(kind) or pa.types.is_decimal(kind) else 0


def _flatten(array: Any) -> list[Column]:
    dtype = array.dtype
    if isinstance(dtype, pd.CategoricalDtype):
        return [Fixed(array.codes)]
    if isinstance(array, _MASKED):
        return [Fixed(array.to_numpy(dtype.numpy_dtype, na_value=0)), Fixed(array.isna())]
    if isinstance(
        array, pd.arrays.DatetimeArray | pd.arrays.TimedeltaArray | pd.arrays.PeriodArray
    ):
        return [Fixed(array.asi8)]
    if _arrow_text(dtype) or _arrow_width(dtype):
        return _flatten_arrow(array)
    if isinstance(array, pd.arrays.NumpyExtensionArray):  # Python's own strings too
        values = np.asarray(array)
        return [Objects(values) if values.dtype.hasobject else Fixed(values)]
    raise _NotFlat


def _flatten_arrow(array: Any) -> list[Column]:
    """The values, and then whether each is missing."""
    import pyarrow as pa

    values, width = array.__arrow_array__(), _arrow_width(array.dtype)
    values = values if width else values.cast(pa.large_binary())
    values = values.chunk(0) if values.num_chunks == 1 else values.combine_chunks()
    buffers, start, count = values.buffers(), values.offset, len(values)
    missing = Fixed(np.asarray(array.isna()))
    if width:
        data = np.frombuffer(buffers[1] or b"", np.uint8, count * width, start * width)
        return [Fixed(data.reshape(count, width)), missing]
    offsets = np.frombuffer(buffers[1], np.int64, count + 1, 8 * start)
    return [Text(offsets, buffers[2] or b""), missing]


def _unflatten(columns: Iterator[Any], empty: Any, count: int) -> Any:
    """Takes as many columns as `_flatten` made of an array like `empty`."""
    dtype, first = empty.dtype, next(columns)
    if isinstance(dtype, pd.CategoricalDtype):
        return pd.Categorical.from_codes(first.view(empty.codes.dtype), dtype=dtype, validate=False)
    if isinstance(empty, _MASKED):
        return type(empty)(first.view(dtype.numpy_dtype), next(columns).view(bool))
    if isinstance(empty, pd.arrays.PeriodArray):
        return pd.arrays.PeriodArray(first.view(np.int64), dtype=dtype)
    if isinstance(dtype, pd.DatetimeTZDtype):
        naive = pd.array(first.view(f"M8[{dtype.unit}]"), copy=False)
        return naive.tz_localize("UTC").tz_convert(dtype.tz)
    if _arrow_text(dtype) or _arrow_width(dtype):
        return _unflatten_arrow(first, next(columns).view(bool), empty, count)
    if isinstance(dtype, pd.StringDtype):
        return pd.array(first.values, dtype=dtype, copy=False)
    return first.values if isinstance(first, Objects) else first.view(np.asarray(empty).dtype)


def _unflatten_arrow(column: Any, missing: Any, empty: Any, count: int) -> Any:
    import pyarrow as pa

    kind = empty.__arrow_array__().type
    valid = pa.py_buffer(np.packbits(~missing, bitorder="little")) if missing.any() else None
    if isinstance(column, Fixed):
        values = pa.Array.from_buffers(kind, count, [valid, pa.py_buffer(column.view(np.uint8))])
    else:
        wide = pa.large_string() if "string" in str(kind) else pa.large_binary()
        buffers = [valid, pa.py_buffer(column.offsets), pa.py_buffer(column.data)]
        values = pa.Array.from_buffers(wide, count, buffers).cast(kind)
    return empty.dtype.__from_arrow__(pa.chunked_array([values]))


def _rebuild(run: Rows, form: Form, by: str | None, output: int) -> Any:
    columns, count, series = iter(run.columns), run.count, {}

    def unflattened(empty: Any) -> Any:
        return _unflatten(columns, empty.array, count)

    for place, (name, empty) in enumerate(form.frame.items()):
        is_sent = by is None or name != by
        values = unflattened(empty) if is_sent else np.full(count, output, empty.dtype)
        # Left to itself, pandas would look through objects for strings or dates.
        is_object = isinstance(values, np.ndarray) and values.dtype.hasobject
        series[place] = pd.Series(values, dtype=object, copy=False) if is_object else values
    frame = pd.DataFrame(series, copy=False)
    frame.columns = form.frame.columns
    if form.levels is not None:
        levels = [
            pd.Index(unflattened(empty), dtype=empty.dtype, copy=False, tupleize_cols=False)
            for _, empty in form.levels.items()
        ]
        several = isinstance(form.frame.index, pd.MultiIndex)
        index = pd.MultiIndex.from_arrays(levels) if several else levels[0]
        index.names = form.frame.index.names
        # Concatenating is where pandas looks through an index of objects for a better dtype.
        frame.index = index.append([]) if count and index.dtype == object else index
    return frame


def _cut_by_pandas(frame: Any, labels: Any) -> Rows:
    order = np.argsort(labels, kind="stable")
    outputs, starts = np.unique(labels[order], return_index=True)
    index = frame.index.take(order)  # as a whole, which decides whether it has a `freq`
    ends = pairwise([*starts, len(order)])
    pieces = (frame.take(order[start:end]).set_axis(index[start:end]) for start, end in ends)
    rows = chunks(outputs.tolist(), (serialize(piece).tobytes() for piece in pieces))
    rows.layout = PICKLED
    return rows
