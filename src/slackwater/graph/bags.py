"""Finds the tasks that may make a bag's partitions. Stored payloads name its two functions."""

from __future__ import annotations

import sys
from collections.abc import Callable, Hashable, Mapping
from typing import Any

from slackwater.dask_compat.expansion.sizes import layered_parts
from slackwater.dask_compat.partitions import copied as copied
from slackwater.dask_compat.partitions import delayed_bags
from slackwater.dask_compat.partitions import listed as listed

IsPartition = Callable[[Hashable], bool]


def partitions_of(graph: Any) -> IsPartition | None:
    """None if there can be none. Optimising renames a bag's tasks, but not delayed calls."""
    if (core := sys.modules.get("dask.bag.core")) is None:
        return None
    own, others = set[str](), set[str]()
    for part in () if isinstance(graph, Mapping) else layered_parts(graph):
        (own if part.low_level_optimizer is core.optimize else others).update(part.hlg.layers)
    if own:
        return lambda key: key in own or key not in others
    return _is_delayed_partition if delayed_bags else None


def _is_delayed_partition(key: Any) -> bool:
    return type(key) is tuple and bool(key) and key[0] in delayed_bags
