"""A series' `isin` and `map`, with its values looked up in an `Index`. Stored tasks name these."""

from __future__ import annotations

from contextlib import suppress
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange.index import Index
from slackwater.exchange.keys import UnlikeKeysError, keys_of

LEAST_VALUES = 64  # pandas hashes fewer in no time


def index_of_values(values: Any) -> Index | None:
    """None if there is a null among them, since each type has its own rule for those."""
    with suppress(UnlikeKeysError):
        if len(array := _array(values)) >= LEAST_VALUES:
            index = Index.of([array])
            return None if any(index.has_nulls) else index
    return None


def isin(series: Any, values: Any, index: Index | None) -> Any:
    with suppress(UnlikeKeysError):
        if index and _has_rows(series):
            found, dtype = index.groups([series._values]) >= 0, series.iloc[:0].isin([]).dtype
            return pd.Series(found, series.index, dtype, copy=False).__finalize__(series, "isin")
    return series.isin(values)


def index_of_mapper(mapper: Any) -> Index | None:
    """None if pandas needs no hash table, or has rules for it: for null or repeated labels."""
    with suppress(UnlikeKeysError):
        if type(mapper) is pd.Series and type(mapper.index) is pd.Index:
            index = Index.of(keys_of(mapper, None))
            return None if index.most_matches > 1 or mapper.index.hasnans else index
    return None


def map_values(series: Any, mapper: Any, na_action: Any, index: Index | None) -> Any:
    """Each type has a `map` of its own, so only the look-up within that is replaced."""
    if not (index and _has_rows(series)):
        return series.map(mapper, na_action)

    def get_indexer(keys: Any) -> Any:
        with suppress(UnlikeKeysError):
            return index.groups([keys])
        return mapper.index.get_indexer(keys)

    own = mapper.copy(deep=False)
    own.index = mapper.index.view()
    own.index.get_indexer = get_indexer
    # To ignore nulls, pandas would copy the mapper without its null labels, of which it has none.
    is_plain = isinstance(series.dtype, np.dtype | pd.StringDtype)
    return series.map(own, None if is_plain and na_action == "ignore" else na_action)


def _has_rows(series: Any) -> bool:
    return type(series) is pd.Series and not series.empty


def _array(values: Any) -> Any:
    if type(values) in (pd.Series, pd.Index):
        return values._values
    if type(values) is np.ndarray and values.ndim == 1 and values.dtype.kind in "iufUO":
        return values.astype(object) if values.dtype.kind == "U" else values
    if type(values) in (list, tuple, set, frozenset):
        kinds = set(map(type, values))
        with suppress(OverflowError):
            if kinds in ({int}, {str}):
                return np.fromiter(values, np.int64 if int in kinds else object, len(values))
    raise UnlikeKeysError
