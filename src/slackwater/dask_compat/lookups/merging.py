"""Dask's merge of two partitions, with the matching rows found by an `Index`. Stored tasks name it.

pandas does all else, so types, columns and labels are its own. It also finds the rows whenever the
keys are of kinds that `keys` does not know.
"""

from __future__ import annotations

from contextlib import suppress
from contextvars import ContextVar
from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.multi import merge_chunk
from pandas._libs.lib import is_range_indexer
from pandas.core.reshape import merge as pandas_merge

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.lookups.index import MOST_ROWS, Index, in_order
from slackwater.dask_compat.lookups.keys import UnlikeKeysError, keys_of

LEFT, RIGHT = 0, 1

Pairs = tuple[Any, Any]  # the left's rows and the right's. None stands for each row once

_found: ContextVar[Pairs | None] = ContextVar("found", default=None)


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


def merge_pair(left: Any, right: Any, **options: Any) -> Any:
    """Of two partitions that no other task merges."""
    is_left = options["how"] == "right" or (options["how"] == "inner" and len(left) < len(right))
    table = LEFT if is_left else RIGHT
    return _merged(left, right, _pairs(left, right, None, table, options), options)


def merge(left: Any, right: Any, index: Index | None, *, table: int, **options: Any) -> Any:
    """The side that is not the `table` may be any rows, such as a slice of a partition."""
    pairs = _pairs(left, right, index, table, options) if index else None
    return _merged(left, right, pairs, options)


def _merged(left: Any, right: Any, pairs: Pairs | None, options: dict[str, Any]) -> Any:
    if pairs and options["how"] == "leftsemi":  # so that Dask does not look for repeats
        options = options | {"how": "inner"}
    token = _found.set(pairs)
    try:
        return merge_chunk(left, right, **options)
    finally:
        _found.reset(token)


def _pairs(
    left: Any, right: Any, index: Index | None, table: int, options: dict[str, Any]
) -> Pairs | None:
    sides, how = (left, right), options["how"]
    if not all(type(each) is pd.DataFrame and 0 < len(each) < MOST_ROWS for each in sides):
        return None
    if not (index := index or index_of(sides[table], labels_of(table, options))):
        return None
    if how == "leftsemi" and right.shape[1] != len(index.kinds):
        return None
    try:
        keys = keys_of(sides[1 - table], labels_of(1 - table, options))
        own, theirs = index.pairs(keys, "left" if how == "right" else how)
    except UnlikeKeysError:
        return None
    pairs = (own, theirs) if table == RIGHT else (theirs, own)
    if table == LEFT and how == "inner":
        pairs = in_order(theirs, np.arange(len(right)) if own is None else own)
    on_left, on_right = map(_unless_all, pairs, sides)
    if how == "inner" and on_left is not None and len(on_left) == len(left):
        return None  # pandas disorders an inner merge that drops as many rows as it repeats
    return on_left, on_right


def _unless_all(rows: Any, frame: Any) -> Any:
    return None if rows is None or is_range_indexer(rows, len(frame)) else rows


def _indexers(original: Any, *args: Any, **kwargs: Any) -> Any:
    return _found.get() or original(*args, **kwargs)


def _info(original: Any, merge: Any) -> Any:
    """pandas has a way of its own to join all of one side's rows to the other's index."""
    pairs, how = _found.get(), merge.how
    if not pairs or how != ("left" if merge.right_index else "right" if merge.left_index else ""):
        return original(merge)
    table = RIGHT if how == "left" else LEFT
    own, labels = pairs[1 - table], (merge.left, merge.right)[1 - table].index
    return labels if own is None else labels.take(own), *pairs


divert(pandas_merge._MergeOperation._get_join_indexers, _indexers)
divert(pandas_merge._MergeOperation._get_join_info, _info)
