"""Dask's merge step, with its rows matched by an `Index`. Stored tasks name this module."""

from __future__ import annotations

from contextlib import suppress
from typing import Any

import pandas as pd
from dask.dataframe.multi import merge_chunk

from slackwater.exchange import matching
from slackwater.exchange.index import LEFT, MOST_ROWS, Index, Pairs
from slackwater.exchange.keys import UnlikeKeysError, keys_of
from slackwater.system.imports import refuse_unknown_versions

matching.install()
refuse_unknown_versions()


def labels_of(side: int, options: dict[str, Any]) -> Any:
    """What that side is merged on, for `keys_of`."""
    name = ("left", "right")[side]
    return None if options[f"{name}_index"] else options[f"{name}_on"]


def can_be_table(side: int, options: dict[str, Any]) -> bool:
    """An outer merge sorts its keys, and pandas joins two indexes by their own hash tables."""
    hows = ("inner", "right") if side == LEFT else ("inner", "left", "leftsemi")
    return options["how"] in hows and not (options["left_index"] and options["right_index"])


def index_of(table: Any, labels: Any) -> Index | None:
    with suppress(UnlikeKeysError):
        if type(table) is pd.DataFrame:
            return Index.of(keys_of(table, labels))
    return None


def merge_partitions(left: Any, right: Any, **options: Any) -> Any:
    """Of which neither has an index yet."""
    with matching.sought():
        return merge_chunk(left, right, **options)


def merge(left: Any, right: Any, index: Index | None, *, table: int, **options: Any) -> Any:
    """The side that is not the `table` may be any rows, such as a slice of a partition."""
    pairs = _pairs((left, right), index, table, options) if index else None
    if pairs is None:
        return merge_partitions(left, right, **options)
    if options["how"] == "leftsemi":  # so that Dask does not look for repeats
        options["how"] = "inner"
    with matching.found(pairs):
        return merge_chunk(left, right, **options)


def _pairs(sides: Any, index: Index, table: int, options: dict[str, Any]) -> Pairs | None:
    rows, how = sides[1 - table], options["how"]
    if type(rows) is not pd.DataFrame or not 0 < len(rows) < MOST_ROWS:
        return None
    if how == "leftsemi" and sides[table].shape[1] != len(index.kinds):
        return None
    with suppress(UnlikeKeysError):
        keys = keys_of(rows, labels_of(1 - table, options))
        return index.pairs(keys, how, table, len(sides[table]))
    return None
