"""Finds the pandas indexes whose hash tables make a value costly, though it loads in no time.

pandas builds one on the first look-up, and keeps it in the index. See journal/skew.md.
"""

from __future__ import annotations

import gc
import sys
import types
from collections.abc import Iterator
from typing import Any

from slackwater.protocol.slots import Placed
from slackwater.task.worker import memory_limit

LEAST_LABELS = 16_384  # which take about 0.3 ms to hash
BYTES_A_LABEL = 48  # in a hash table that has just doubled
SAMPLED = 256  # labels, to find one that repeats
_NUMBERS = "biufmM"  # kinds of dtype
_NOT_THE_VALUES = (type, types.ModuleType, types.FunctionType)


def is_lookup_table(value: Any, placed: Placed) -> bool:
    """Whether tasks are likely to look labels up in it, and it fits with its hash tables.

    A sorted index is as likely to be sliced, so it counts only if many tasks take the value.
    One of many such values is as likely a partition, so it counts only once a task has shown that.
    """
    if placed.is_one_of_many or (pandas := sys.modules.get("pandas")) is None:
        return False
    indexes = [
        index
        for index in instances(value, pandas.Index)
        if len(index) >= LEAST_LABELS and not isinstance(index, pandas.RangeIndex)
    ]
    if placed.size + BYTES_A_LABEL * sum(map(len, indexes)) > memory_limit() / 2:
        return False
    if placed.is_partition and any(index.dtype.kind not in _NUMBERS for index in indexes):
        return True
    return any(
        placed.hot if index.is_monotonic_increasing else not _numbers_rows(index)
        for index in indexes
    )


def has_built_table(value: Any) -> bool:
    """Whether a task has had pandas hash this frame's labels, or turn them into objects."""
    pandas = sys.modules.get("pandas")
    if type(value) not in (getattr(pandas, "DataFrame", None), getattr(pandas, "Series", None)):
        return False
    engine = getattr(index := value.index, "_cache", {}).get("_engine")
    if engine is None or len(index) < LEAST_LABELS:
        return False
    return index.dtype.kind not in _NUMBERS or getattr(engine, "is_mapping_populated", False)


def _numbers_rows(index: Any) -> bool:
    """Whether it is nameless integers that repeat, as when a partition is joined from files."""
    if index.name is not None or index.dtype.kind != "i":
        return False
    return bool(index.isin(index[:SAMPLED]).sum() > SAMPLED)


def instances(value: Any, kind: type | tuple[type, ...]) -> Iterator[Any]:
    """Runs none of the value's own code."""
    seen: set[int] = set()
    waiting = [value]
    while waiting:
        each = waiting.pop()
        if issubclass(type(each), kind):
            yield each
        elif not issubclass(type(each), _NOT_THE_VALUES):
            members = {id(member): member for member in gc.get_referents(each)}
            waiting += (member for name, member in members.items() if name not in seen)
            seen.update(members)
