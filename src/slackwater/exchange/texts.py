"""Numbers and sorts a column of Arrow's strings, as Arrow would: see journal/text-kernels.md.

Each gives None where pandas is to do the work.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from slackwater.exchange import index
from slackwater.exchange.keys import Text, is_arrow_text, text_of
from slackwater.exchange.native import call

SAMPLED, LEAST_DISTINCT = 8192, 3000  # with fewer, Arrow's own table stays in the cache
ITEM_BYTES = 12  # of a row that is being sorted


def factorize(values: Any, use_na_sentinel: bool = True) -> tuple[Any, Any] | None:
    if not values._hasna:
        return _numbered(values)
    if not (use_na_sentinel and (found := _numbered(values[is_valid := ~values.isna()]))):
        return None
    groups = np.full(len(values), -1, np.intp)
    groups[is_valid] = found[0]
    return groups, found[1]


def unique(values: Any) -> Any:
    found = factorize(values, False)
    return found and found[1]


def value_counts(values: Any, dropna: bool = True) -> Any:
    if not (found := factorize(values, dropna)):
        return None
    counts = pd.arrays.ArrowExtensionArray(pa.array(np.bincount(found[0] + 1)[1:]))
    return pd.Series(counts, pd.Index(found[1], copy=False), name="count", copy=False)


def argsort(values: Any, *, ascending: bool = True, na_position: str = "last", **_: Any) -> Any:
    """Equal rows keep their order, whatever `kind` is asked for."""
    if na_position not in ("first", "last"):
        return None
    text, nulls = text_of(values)
    rows = np.arange(len(text)) if nulls is None else np.flatnonzero(~nulls)
    items = np.empty(2 * len(rows) * ITEM_BYTES, np.uint8)
    call("sort_text", len(rows), rows, text.offsets, text.data, int(not ascending), items)
    if nulls is None:
        return rows
    return np.concatenate([rows, np.flatnonzero(nulls)][:: 1 if na_position == "last" else -1])


def searchsorted(values: Any, value: Any, side: str = "left", sorter: Any = None) -> Any:
    """As Dask finds each row's partition for a sort. pandas would make an object of each."""
    rows = value.array if isinstance(value, pd.Series | pd.Index) else value
    if not is_arrow_text(rows) or sorter is not None or side not in ("left", "right"):
        return None
    if values._hasna or rows._hasna or not (values[:-1] <= values[1:]).all():
        return None
    text, known, places = text_of(rows)[0], text_of(values)[0], np.empty(len(rows), np.intp)
    both = len(text), text.offsets, text.data, len(known), known.offsets, known.data
    call("search_text", *both, int(side == "right"), places)
    return places


def _numbered(values: Any) -> tuple[Any, Any] | None:
    """Texts are numbered by their hashes, and then each is compared with its group's first."""
    text = text_of(values)[0]
    if len(text.as_arrow()[:: len(text) // SAMPLED + 1].unique()) < LEAST_DISTINCT:
        return None
    text.mix_into(hashes := np.zeros(len(text), np.int64))
    groups = index.numbered_in_buckets(hashes)[0]
    known = text.as_arrow().filter(~index.are_repeats(groups))
    text.confirm(Text.of(known), groups)
    return None if groups.min() < 0 else (groups, values._from_sequence(known, dtype=values.dtype))
