"""Numbers, sorts and adds up the rows of pandas' large columns, as its own loops wait for memory.

The results have the same bits: see journal/group-by-kernels.md. Every task process imports this,
so it imports no library until a group-by needs it.
"""

from __future__ import annotations

import functools
import operator
from collections.abc import Callable
from typing import Any

from slackwater.system.imports import after_import, imported

LEAST_ROWS, MOST_ROWS = 50_000, 2**31
LEAST_GROUPS = 5_000  # pandas' totals for fewer stay in the cache

_NUMBERED, _SUMMED = ("i4", "i8", "u4", "u8"), ("f4", "f8", "i8")
_OF_TEXTS = "factorize", "unique", "value_counts", "argsort", "searchsorted"
_PLAIN = {"mask": None, "result_mask": None, "initial": 0, "skipna": True}


def install() -> None:
    after_import("pandas.core.algorithms", _change_factorize, "slackwater.exchange.grouping")
    after_import("pandas._libs.hashtable", _change_duplicated, "slackwater.exchange.grouping")
    after_import("pandas.core.arrays.arrow.array", _change_texts, "slackwater.exchange.grouping")
    after_import("pandas.core.sorting", _change_compress, "slackwater.exchange.grouping")
    after_import("pandas.core.groupby.ops", _change_sums, "slackwater.exchange.grouping")


def _numbered(keys: Any) -> tuple[Any, Any] | None:
    """Each row's group, and the groups' keys. None if pandas is to find them."""
    if not LEAST_ROWS <= len(keys) < MOST_ROWS or imported("pyarrow") is None:
        return None
    if type(keys) is not (np := imported("numpy")).ndarray or keys.ndim != 1:
        return None
    is_time = keys.dtype.kind in "mM" and keys.dtype.isnative and not np.isnat(keys).any()
    if not (is_time or keys.dtype in _NUMBERED):
        return None
    from slackwater.exchange.index import numbered

    found = numbered(keys.astype("i8", order="C", copy=False))
    return found and (found[0], found[1].astype(keys.dtype, copy=False))


def _change_factorize(module: Any) -> None:
    own = module.factorize_array

    @functools.wraps(own)
    def factorize_array(values: Any, *args: Any, **options: Any) -> Any:
        has_value = options.get("na_value") is not None and values.dtype.kind not in "mM"
        has_nulls = has_value or options.get("mask") is not None
        return (not (args or has_nulls) and _numbered(values)) or own(values, *args, **options)

    module.factorize_array = factorize_array


def _change_duplicated(module: Any) -> None:
    own = module.duplicated

    def duplicated(values: Any, keep: Any = "first", mask: Any = None) -> Any:
        if keep not in ("first", "last") or mask is not None:
            return own(values, keep, mask)
        if not (found := _numbered(values[:: (step := 1 if keep == "first" else -1)])):
            return own(values, keep, mask)
        from slackwater.exchange.index import are_repeats

        return are_repeats(found[0])[::step].copy()

    module.duplicated = duplicated


def _change_texts(module: Any) -> None:
    kind = module.ArrowExtensionArray
    for name in _OF_TEXTS:
        setattr(kind, name, _for_texts(getattr(kind, name)))


def _for_texts(own: Callable[..., Any]) -> Callable[..., Any]:
    """Has its namesake in `texts` try first."""

    @functools.wraps(own)
    def method(values: Any, *args: Any, **options: Any) -> Any:
        rows = args[0] if args and own.__name__ == "searchsorted" else values
        if len(values) and LEAST_ROWS <= operator.length_hint(rows) < MOST_ROWS:
            from slackwater.exchange import keys, texts

            ours = getattr(texts, own.__name__)
            if keys.is_arrow_text(values) and (got := ours(values, *args, **options)) is not None:
                return got
        return own(values, *args, **options)

    return method


def _change_compress(module: Any) -> None:
    """It numbers the combinations of several keys. A negative one has a null."""
    own, in_order = module.compress_group_index, module._reorder_by_uniques

    @functools.wraps(own)
    def compress_group_index(group_index: Any, sort: bool = True) -> Any:
        keys = group_index
        is_large = len(keys) >= LEAST_ROWS and keys.dtype == "i8"
        if not is_large or keys.min() < 0 or _is_sorted(keys) or not (found := _numbered(keys)):
            return own(keys, sort)
        return in_order(*found[::-1])[::-1] if sort else found

    module.compress_group_index = compress_group_index


def _is_sorted(keys: Any) -> bool:
    return bool((keys[1:] >= keys[:-1]).all())


def _change_sums(module: Any) -> None:
    own, agrees = module.WrappedCythonOp._call_cython_op, dict[str, bool]()

    @functools.wraps(own)
    def call(
        op: Any, values: Any, *, min_count: int, ngroups: int, comp_ids: Any, **more: Any
    ) -> Any:
        is_large = ngroups >= LEAST_GROUPS and len(comp_ids) >= LEAST_ROWS
        if is_large and op.how == "sum" and min_count <= 0 and _are_plain(values, comp_ids, more):
            if (dtype := values.dtype.name) not in agrees:
                agrees[dtype] = _agrees(functools.partial(own, op), dtype)
            if agrees[dtype] and (sums := _sums(values, comp_ids, ngroups)) is not None:
                return sums
        return own(op, values, min_count=min_count, ngroups=ngroups, comp_ids=comp_ids, **more)

    module.WrappedCythonOp._call_cython_op = call


def _are_plain(values: Any, groups: Any, options: dict[str, Any]) -> bool:
    if any(name not in _PLAIN or each is not _PLAIN[name] for name, each in options.items()):
        return False
    is_usual = values.dtype in _SUMMED and values.flags.aligned
    return bool(is_usual and values.shape[1:] == groups.shape and groups.dtype == "i8")


def _sums(columns: Any, groups: Any, count: int) -> Any:
    """None if one is not finite, since versions of pandas differ in what they then do."""
    import numpy as np

    from slackwater.exchange.native import call

    groups, sums = np.ascontiguousarray(groups), np.empty((count, len(columns)), columns.dtype).T
    for column, target in zip(columns, sums, strict=True):
        totals, step = np.zeros((count + 1, 2), columns.dtype), column.strides[0] // column.itemsize
        call(f"sum_{columns.dtype.name}", len(groups), groups, column, step, totals)
        target[:] = totals[1:, 0]
    return sums if np.isfinite(sums).all() else None


def _agrees(own: Callable[..., Any], dtype: str) -> bool:
    """Whether this version of pandas adds in the same way."""
    import numpy as np

    rows = np.arange(1000)
    columns, groups = (np.sin(rows) * 3.0 ** (rows % 23)).astype(dtype)[None], rows % 7
    theirs = own(columns, min_count=0, ngroups=7, comp_ids=groups, mask=None, result_mask=None)
    return bool(theirs.tobytes() == _sums(columns, groups, 7).tobytes())
