"""What pandas' objects mean: see `meanings`.

Their pickles have caches, blocks and private fields, which vary with a process's past and with
pandas' version. These reducers go by what a user can see.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import Any

from xxhash import xxh3_64, xxh3_64_digest

from slackwater.serialization import storing
from slackwater.serialization.canonical import Reducer

_TILE_ROWS, _TILE_CELLS = 32, 1 << 15
_CACHES = "_cache", "_readonly"


def _is_pandas_own(value: Any) -> bool:
    return type(value).__module__.partition(".")[0] == "pandas"


def _kind(value: Any) -> Any:
    """pandas moves its classes between modules."""
    return type(value).__name__ if _is_pandas_own(value) else type(value)


def _columns(manager: Any) -> list[Any]:
    """A column of plain numbers is given as a digest, since a wide frame has thousands."""
    columns: list[Any] = [None] * len(manager.items)
    for block in manager.blocks:
        places, cells = block.mgr_locs.as_array.tolist(), block.values
        if storing.is_array(type(cells)) and (code := storing.dtype_code(cells.dtype)):
            found: Iterable[Any] = zip(repeat(code), _digests(cells))
        else:
            found = map(manager.iget_values, places)
        for place, column in zip(places, found, strict=True):
            columns[place] = column
    return columns


def _digests(cells: Any) -> Iterator[bytes]:
    """Of each row. Those with gaps are copied a tile at a time, which stays in the cache."""
    if cells.strides[1] == cells.itemsize:
        yield from map(xxh3_64_digest, cells.view("B"))
        return
    for first in range(0, len(cells), _TILE_ROWS):
        rows = cells[first : first + _TILE_ROWS]
        digests, width = [xxh3_64() for _ in rows], _TILE_CELLS // len(rows)
        for start in range(0, cells.shape[1], width):
            tile = rows[:, start : start + width].copy().view("B")
            for digest, row in zip(digests, tile, strict=True):
                digest.update(row)
        yield from (each.digest() for each in digests)


def table(table: Any, columns_of: Reducer = _columns) -> Any:
    manager = table._mgr
    columns = [table.name, manager.array] if table.ndim == 1 else columns_of(manager)
    own = [] if _is_pandas_own(table) else [getattr(table, each, None) for each in table._metadata]
    notes = table.attrs, table.flags.allows_duplicate_labels, own
    return tuple, (_kind(table), table.axes, columns, notes)


def _index(index: Any) -> Any:
    import pandas as pd

    if not _is_pandas_own(index):
        return NotImplemented
    labels: Any
    if isinstance(index, pd.MultiIndex):
        labels = list(index.levels), list(index.codes)
    elif isinstance(index, pd.RangeIndex):
        labels = index.start, index.stop, index.step
    else:
        labels = index.array, getattr(index, "freqstr", None)
    return tuple, (_kind(index), list(index.names), labels)


def _array(array: Any) -> Any:
    import numpy as np
    import pandas as pd

    arrays = pd.arrays
    if not _is_pandas_own(array):
        return _without_caches(array)
    parts: Any
    if isinstance(array, arrays.IntegerArray | arrays.FloatingArray | arrays.BooleanArray):
        # To ask its dtype would fill a cache that is in the bytes of the process's later results.
        parts = array.to_numpy(array._data.dtype, na_value=0), array.isna()
    elif isinstance(array, arrays.DatetimeArray | arrays.TimedeltaArray | arrays.PeriodArray):
        parts = array.asi8
    elif isinstance(array, arrays.ArrowExtensionArray):
        parts = array.__arrow_array__()
    elif isinstance(array, arrays.NumpyExtensionArray):
        parts = np.asarray(array)
    elif isinstance(array, arrays.IntervalArray):
        parts = array.left, array.right
    elif isinstance(array, pd.Categorical):
        parts = array.codes
    elif isinstance(array, arrays.SparseArray):
        parts = len(array), array.sp_index.to_int_index().indices, array.sp_values
    else:
        return _without_caches(array)
    return tuple, (array.dtype, parts)


def _dtype(dtype: Any) -> Any:
    if not _is_pandas_own(dtype):
        return _without_caches(dtype)
    if dtype.name == "category":
        return tuple, (dtype.categories, bool(dtype.ordered))
    return tuple, (str(dtype), getattr(dtype, "storage", None))


def _without_caches(value: Any) -> Any:
    """For another library's extension of pandas."""

    def cleaned(state: Any) -> Any:
        if type(state) is dict:
            return {name: each for name, each in sorted(state.items()) if name not in _CACHES}
        if type(state) is tuple:  # whose dict is left out while it is empty
            return [each for each in map(cleaned, state) if type(each) is not dict or each]
        return state

    reduced = value.__reduce_ex__(5)
    if type(reduced) is not tuple:
        return reduced
    rebuild, arguments, state, *rest = (*reduced, None) if len(reduced) == 2 else reduced
    return rebuild, arguments, cleaned(state) or None, *rest[:2]


REDUCERS: dict[tuple[str, str], Reducer] = {
    ("pandas", "NDFrame"): table,
    ("pandas", "Index"): _index,
    ("pandas", "ExtensionArray"): _array,
    ("pandas", "ExtensionDtype"): _dtype,
}
