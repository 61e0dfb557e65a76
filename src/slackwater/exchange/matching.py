"""Hands pandas' merges their matching rows, which an `Index` finds several times sooner.

pandas does all else, so types, columns and labels are its own. Only Dask's merge steps are given
their rows. A merge in a user's function is pandas' alone.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import pandas as pd

from slackwater.exchange.index import Pairs, pairs_between
from slackwater.system.imports import after_import

LEAST_ROWS = 20_000  # of both sides, in a merge that has no index yet


_found: ContextVar[Pairs | None] = ContextVar("found", default=None)
_is_sought = ContextVar("is_sought", default=False)


def install() -> None:
    after_import("pandas.core.reshape.merge", _change, "slackwater.dask_compat.lookups")


@contextmanager
def found(pairs: Pairs | None) -> Iterator[None]:
    """For the one merge that is made meanwhile."""
    token = _found.set(pairs)
    try:
        yield
    finally:
        _found.reset(token)


@contextmanager
def sought() -> Iterator[None]:
    """The one merge that is made meanwhile builds an index on the spot, if that pays."""
    token = _is_sought.set(True)
    try:
        yield
    finally:
        _is_sought.reset(token)


def _change(module: Any) -> None:
    kind = module._MergeOperation
    own_indexers, own_info = kind._get_join_indexers, kind._get_join_info

    def indexers(merge: Any) -> Any:
        return _found.get() or own_indexers(merge)

    def info(merge: Any) -> Any:
        pairs = _found.get() or (_pairs_of(merge) if _is_sought.get() else None)
        if pairs is None:
            return own_info(merge)
        if merge.how == ("left" if merge.right_index else "right" if merge.left_index else ""):
            # pandas has a way of its own to join all of one side's rows to the other's index.
            rows, side = (pairs[0], merge.left) if merge.right_index else (pairs[1], merge.right)
            return side.index if rows is None else side.index.take(rows), *pairs
        with found(pairs):
            return own_info(merge)

    kind._get_join_indexers, kind._get_join_info = indexers, info


def _pairs_of(merge: Any) -> Pairs | None:
    if len(merge.left) + len(merge.right) < LEAST_ROWS:
        return None
    if merge.sort or merge.how not in ("inner", "left", "right"):
        return None
    sides = [(merge.left, merge.left_index), (merge.right, merge.right_index)]
    indexes = [side.index for side, is_by_index in sides if is_by_index]
    if len(indexes) > 1 or any(isinstance(each, pd.MultiIndex) for each in indexes):
        return None  # pandas joins those by rules of their own
    return pairs_between(merge.left_join_keys, merge.right_join_keys, merge.how)
