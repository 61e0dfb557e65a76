"""Chooses each row's partition just as Dask does, but sooner. Stored tasks name this module.

pandas makes an object of each text to hash it, and passes over a column of numbers a dozen times.
"""

from __future__ import annotations

from functools import cache
from types import FunctionType
from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe import multi
from dask.dataframe.dask_expr._shuffle import AssignPartitioningIndex
from dask.dataframe.dispatch import hash_object_dispatch
from dask.dataframe.shuffle import partitioning_index
from pandas.core.util.hashing import _default_hash_key, combine_hash_arrays, hash_array

from slackwater.exchange.keys import is_arrow_text, text_of
from slackwater.exchange.native import call

AT_ONCE = 1 << 15  # rows, which then stay in the cache from pass to pass
_KEY = np.frombuffer(_default_hash_key.encode(), np.uint64)


def assign_labels(*args: Any) -> Any:
    return _assign(*args)


def split_partition(*args: Any) -> Any:
    return _split(*args)


def _labels(frame: Any, count: int) -> Any:
    if type(frame) is not pd.DataFrame or frame.empty:
        return partitioning_index(frame, count)
    return _series(frame, np.min_scalar_type(-count - 1), np.uint64(count))


def _hashes(frame: Any, index: bool) -> Any:
    if type(frame) is not pd.DataFrame or frame.empty or index:
        return hash_object_dispatch(frame, index=index)
    return _series(frame, np.uint64)


def _series(frame: Any, dtype: Any, modulus: Any = None) -> Any:
    columns = [_unmixed(each._values) for _, each in frame.items()]
    whole = np.empty(len(frame), dtype)
    for start in range(0, len(frame), AT_ONCE):
        rows = slice(start, start + AT_ONCE)
        own = (each[rows] if is_done else hash_array(each[rows]) for each, is_done in columns)
        hashes = combine_hash_arrays(own, len(columns))
        whole[rows] = hashes - hashes // modulus * modulus if modulus else hashes  # as % is slow
    return pd.Series(whole, frame.index, copy=False)


def _unmixed(values: Any) -> tuple[Any, bool]:
    """Numbers for `hash_array`, or else, with True, their hashes."""
    if isinstance(values, np.ndarray) and values.dtype.kind in "biuf":
        return values, False
    if is_arrow_text(values) and _is_as_pandas(values.dtype) and (found := _sipped(values)):
        return found
    return hash_array(values), True


def _sipped(values: Any) -> tuple[Any, bool] | None:
    text, nulls = text_of(values)
    if not text.data.all():  # some versions of pandas end a text at a zero byte
        return None
    hashes = np.empty(len(text), np.uint64)
    call("sip_text", len(text), text.offsets, text.data, _KEY, hashes)
    if nulls is None:
        return hashes, False
    return np.where(nulls, np.iinfo(np.uint64).max, hash_array(hashes)), True


@cache
def _is_as_pandas(dtype: Any) -> bool:
    """Other sources of a shuffle may be hashed by pandas, so a change there would lose matches."""
    sample = pd.array(["", "é", None, "longer than a word"], dtype)
    return bool((found := _sipped(sample)) and (found[0] == hash_array(sample)).all())


def _with(function: Any, **names: Any) -> Any:
    return FunctionType(function.__code__, function.__globals__ | names)


_assign = _with(AssignPartitioningIndex.operation, partitioning_index=_labels)
_split = _with(multi._split_partition, hash_object_dispatch=_hashes)
