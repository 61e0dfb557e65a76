"""A dataframe as flat columns, and back. Only for frames that come back exactly as they were.

A frame's *form* is all but its data: labels, dtypes, categories. Sources whose form is the expected
one send only data.
"""

from __future__ import annotations

import pickle
from collections.abc import Container, Iterator
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import sharing
from slackwater.exchange.rows import Column, Fixed, Objects, Rows, Text
from slackwater.serialization import canonical, in_former_way

_MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)
_TIMES = (pd.arrays.DatetimeArray, pd.arrays.TimedeltaArray, pd.arrays.PeriodArray)
_IN_NUMPY = (pd.arrays.NumpyExtensionArray, pd.arrays.StringArray)


def is_flat(frame: Any, with_index: bool) -> bool:
    """Whether the frame has a flat form, and concatenating its like only puts rows end to end."""
    if not _is_plain(frame) or (with_index and is_inferred(frame.index)):
        return False
    return all(
        type(array) in _MASKED + _TIMES + _IN_NUMPY
        or type(array) is pd.Categorical
        or _arrow_text(array.dtype)
        or _arrow_width(array.dtype)
        for array in _arrays(frame, None, with_index)
    )


def is_inferred(index: Any) -> bool:
    """Whether pandas looks at this index's values to choose the types of a concatenation."""
    return bool(index.dtype == object)  # as a MultiIndex's is


def has_negative_zero(floats: Any) -> bool:
    parts = np.asarray(floats.dropna(), complex).view(float)
    return bool(np.signbit(parts[parts == 0]).any())


def flatten(frame: Any, by: str | None, with_index: bool) -> list[Column]:
    """Leaves out the column `by`."""
    return [column for array in _arrays(frame, by, with_index) for column in _flatten(array)]


def layout_of(frame: Any, meta: Any, with_index: bool) -> bytes:
    """The frame's form, or nothing if it is that of `meta`."""
    return b"" if _is_like(frame, meta, with_index) else pickle.dumps(_form(frame, with_index), 5)


def empty_frame(layout: bytes, meta: Any, with_index: bool) -> Any:
    """With its source's blocks, which a pickled form has already."""
    form, groups = sharing.read(layout)
    empty = _read_form(form, meta, with_index)[0]
    return empty if form else sharing.regrouped(empty, groups)


def rebuild(
    run: Rows,
    by: str | None,
    meta: Any,
    with_index: bool,
    output: int,
    is_joined: bool,
    in_rows: Container[int],
) -> Any:
    """Empties `run`. The column `by` is filled with `output`.

    The output `is_joined` if Dask would concatenate it from several pieces.
    """
    layout, groups = sharing.read(run.layout)
    form, levels = _read_form(layout, meta, with_index)
    groups = sharing.concatenated(groups, form.dtypes) if groups and is_joined else groups
    columns: Iterator[Any] = (run.columns.pop(0) for _ in range(len(run.columns)))
    count = run.count
    is_cut_out = count == 1 and not is_joined and not in_former_way.get()
    empty_block = _with_gaps if is_cut_out else np.empty
    blocks = sharing.Blocks(groups, list(form.dtypes), count, empty_block, in_rows)
    for place, (name, empty) in enumerate(form.items()):
        if by is not None and name == by:
            blocks.put(place, np.full(count, output, empty.dtype))
        elif place in blocks.shared and blocks.shared[place].flags.c_contiguous:
            next(columns).join_in(blocks.shared[place])
        else:
            blocks.put(place, _unflatten(columns, empty.array, count))
    frame = blocks.frame()
    frame.columns = form.columns
    if levels is not None:
        indexes = [
            pd.Index(_unflatten(columns, each.array, count), each.dtype, False, tupleize_cols=False)
            for _, each in levels.items()
        ]
        # Only blocks that version 0.2 stored have a MultiIndex or objects here.
        several = isinstance(form.index, pd.MultiIndex)
        index = pd.MultiIndex.from_arrays(indexes) if several else indexes[0]
        if is_joined and not several and is_inferred(index):
            index = index.append([])
        frame.index = index.set_names(form.index.names)
    if run.columns:
        raise ValueError("a piece has more columns than its form promises")
    return frame


def _with_gaps(shape: tuple[int, int], dtype: Any) -> Any:
    """As a row that was cut out of several. A merge repeats one without gaps row by row."""
    return np.empty((shape[0], shape[1] + 1), dtype)[:, :-1]


def _arrays(frame: Any, by: str | None, with_index: bool) -> list[Any]:
    arrays = [column.array for name, column in frame.items() if by is None or name != by]
    return [*arrays, frame.index.array] if with_index else arrays


def _is_plain(frame: Any) -> bool:
    plain = type(frame) is pd.DataFrame and frame.flags.allows_duplicate_labels
    return plain and not frame.attrs and not isinstance(frame.columns, pd.MultiIndex)


def _is_like(frame: Any, meta: Any, with_index: bool) -> bool:
    if not (_is_plain(frame) and _is_plain(meta) and frame.columns.identical(meta.columns)):
        return False
    if frame.columns.dtype != meta.columns.dtype:
        return False
    if not all(map(same_dtype, frame.dtypes, meta.dtypes)):
        return False
    return not with_index or (
        not is_inferred(frame.index)
        and frame.index.names == meta.index.names
        and same_dtype(frame.index.dtype, meta.index.dtype)
    )


def _form(frame: Any, with_index: bool) -> tuple[Any, Any]:
    """An empty frame, and its index as the column of another if that is sent flat."""
    empty = frame.take([])
    if not with_index:
        return empty.reset_index(drop=True), None
    if is_inferred(empty.index):
        return empty, None
    return empty, pd.DataFrame({0: _as_column(empty.index)})


def _read_form(layout: bytes, meta: Any, with_index: bool) -> tuple[Any, Any]:
    if layout:
        return pickle.loads(layout)  # type: ignore[no-any-return]
    empty, levels = _form(meta, with_index)
    if with_index and levels is None:  # version 0.2 sent every level of any index flat
        indexes = map(empty.index.get_level_values, range(empty.index.nlevels))
        levels = pd.DataFrame(dict(enumerate(map(_as_column, indexes))))
    return empty, levels


def _as_column(index: Any) -> Any:
    return pd.Series(index.array, dtype=index.dtype)


def same_dtype(one: Any, other: Any) -> bool:
    if one is other or type(one) is not type(other):
        return one is other
    if isinstance(one, pd.CategoricalDtype):  # `==` would ignore the order of the categories
        alike = same_dtype(one.categories.dtype, other.categories.dtype)
        alike &= one.ordered == other.ordered and one.categories.identical(other.categories)
        if alike and one.categories.dtype == object:  # 1, 1.0 and True are equal
            return list(map(repr, one.categories)) == list(map(repr, other.categories))
        return bool(alike)
    zones = (type(getattr(each, "tz", None)) for each in (one, other))
    return bool(one == other and str(one) == str(other) and len(set(zones)) == 1)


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
    is_fixed = pa.types.is_primitive(kind) or pa.types.is_decimal(kind)
    return kind.bit_width // 8 if is_fixed and not pa.types.is_null(kind) else 0


def _type_of_codes(dtype: Any) -> Any:
    """The usual one. An empty group-by has codes of one byte, however many its categories."""
    return pd.Categorical.from_codes(np.empty(0, np.int8), dtype=dtype, validate=False).codes.dtype


def _flatten(array: Any) -> list[Column]:
    dtype = array.dtype
    if isinstance(dtype, pd.CategoricalDtype):
        return [Fixed(array.codes.astype(_type_of_codes(dtype), copy=False))]
    if isinstance(array, _MASKED):
        return [Fixed(array.to_numpy(dtype.numpy_dtype, na_value=0)), Fixed(array.isna())]
    if isinstance(array, _TIMES):
        return [Fixed(array.asi8)]
    if _arrow_text(dtype) or _arrow_width(dtype):
        return _flatten_arrow(array)
    values = np.asarray(array)  # Python's own strings too
    return [Objects(values) if values.dtype.hasobject else Fixed(values)]


def _flatten_arrow(array: Any) -> list[Column]:
    """The values, and then whether each is missing."""
    import pyarrow as pa

    values, width = array.__arrow_array__(), _arrow_width(array.dtype)
    values = values if width else values.cast(pa.large_binary())
    values = values.chunk(0) if values.num_chunks == 1 else values.combine_chunks()
    buffers, start, count = values.buffers(), values.offset, len(values)
    missing = Fixed(np.asarray(values.is_null()))
    if width:
        data = np.frombuffer(buffers[1] or b"", np.uint8, count * width, start * width)
        return [Fixed(data.reshape(count, width)), missing]
    offsets = np.frombuffer(buffers[1], np.int64, count + 1, 8 * start)
    return [Text(offsets, buffers[2] or b""), missing]


def _unflatten(columns: Iterator[Any], empty: Any, count: int) -> Any:
    """Takes as many columns as `_flatten` made of an array like `empty`."""
    dtype, first = empty.dtype, next(columns)
    if isinstance(dtype, pd.CategoricalDtype):
        codes = first.view(_type_of_codes(dtype))
        return pd.Categorical.from_codes(codes, dtype=dtype, validate=False)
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

    def valid(rows: slice) -> Any:
        bits = np.packbits(~missing[rows], bitorder="little")
        return pa.py_buffer(bits) if missing[rows].any() else None

    kind = empty.__arrow_array__().type
    if isinstance(column, Fixed):
        buffers = [valid(slice(count)), pa.py_buffer(column.view(np.uint8))]
        chunks = [pa.Array.from_buffers(kind, count, buffers)]
    else:
        wide, chunks = pa.large_string() if "string" in str(kind) else pa.large_binary(), []
        for rows in [slice(0, count)] if kind == wide else _short_runs(column.offsets):
            offsets = column.offsets[rows.start : rows.stop + 1]
            data = pa.py_buffer(column.data[offsets[0] : offsets[-1]])
            buffers = [valid(rows), pa.py_buffer(offsets - offsets[0] if rows.start else offsets)]
            chunks.append(
                pa.Array.from_buffers(wide, len(offsets) - 1, [*buffers, data]).cast(kind)
            )
    return empty.dtype.__from_arrow__(pa.chunked_array(chunks))


def _short_runs(offsets: Any) -> Iterator[slice]:
    """Rows whose text fits one chunk with 32-bit offsets."""
    start, count = 0, len(offsets) - 1
    while (
        stop := offsets.searchsorted(offsets[start] + canonical.MOST_IN_CHUNK, "right") - 1
    ) < count:
        yield slice(start, start := max(stop, start + 1))
    yield slice(start, count)
