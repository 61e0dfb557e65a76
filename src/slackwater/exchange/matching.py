"""Hands pandas' merges their matching rows, which an `Index` finds several times sooner.

pandas does all else, so types, columns and labels are its own. Every task process imports this, so
it imports no library until a merge needs it.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from slackwater.system.imports import after_import, imported

LEAST_ROWS = 20_000  # of both sides, in a merge that has no index yet

Pairs = tuple[Any, Any]  # the left's rows and the right's. None stands for each row once

_found: ContextVar[Pairs | None] = ContextVar("found", default=None)
_is_for_all = False


def install(for_all: bool = False) -> None:
    """`for_all` also finds the rows of every large merge in this process, whoever calls it."""
    global _is_for_all
    _is_for_all |= for_all
    after_import("pandas.core.reshape.merge", _change, "slackwater.dask_compat.lookups")


@contextmanager
def found(pairs: Pairs | None) -> Iterator[None]:
    """For the one merge that is made meanwhile."""
    token = _found.set(pairs)
    try:
        yield
    finally:
        _found.reset(token)


def _change(module: Any) -> None:
    kind = module._MergeOperation
    own_indexers, own_info = kind._get_join_indexers, kind._get_join_info

    def indexers(merge: Any) -> Any:
        return _found.get() or own_indexers(merge)

    def info(merge: Any) -> Any:
        pairs = _found.get() or (_pairs_of(merge) if _is_for_all and type(merge) is kind else None)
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
    if len(merge.left) + len(merge.right) < LEAST_ROWS or imported("pyarrow") is None:
        return None
    if merge.sort or merge.how not in ("inner", "left", "right") or getattr(merge, "anti_join", 0):
        return None
    sides = [(merge.left, merge.left_index), (merge.right, merge.right_index)]
    levels = [side.index.nlevels for side, is_by_index in sides if is_by_index]
    if sum(levels) > 1:  # two indexes, or one of several levels, have hash tables of their own
        return None
    from slackwater.exchange.index import pairs_between

    return pairs_between(merge.left_join_keys, merge.right_join_keys, merge.how)
