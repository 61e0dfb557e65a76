"""Finds the tasks that may make a bag's partitions. Stored payloads name its two functions."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Mapping
from typing import Any

from dask.highlevelgraph import MaterializedLayer

from slackwater.dask_compat.expansion.sizes import layered_parts
from slackwater.dask_compat.partitions import copied as copied
from slackwater.dask_compat.partitions import delayed_bags
from slackwater.dask_compat.partitions import listed as listed
from slackwater.system.imports import imported

IsPartition = Callable[[Hashable], bool]
_FROM_DELAYED = "bag-from-delayed-"
_REDUCTION = "-aggregate-"  # in the name of a bag's, whose last task is also a layer by itself


def partitions_of(graph: Any) -> IsPartition | None:
    """None if there can be none. Optimising renames a bag's tasks, but not delayed calls.

    A delayed call in a bag's graph makes a partition only if `from_delayed` takes it.
    """
    if (core := imported("dask.bag.core")) is None:
        return None
    own, others, calls, sources = set[str](), set[str](), set[Any](), set[Any]()
    for part in () if isinstance(graph, Mapping) else layered_parts(graph):
        if part.low_level_optimizer is not core.optimize:
            others.update(part.hlg.layers)
            continue
        own.update(part.hlg.layers)
        for name, needs in part.hlg.dependencies.items():
            (sources if str(name).startswith(_FROM_DELAYED) else calls).update(
                each for each in needs if _is_call(each, part.hlg.layers.get(each))
            )
    if own:
        calls -= sources
        return lambda key: (key in own or key not in others) and not _ends_with_one_of(key, calls)
    return _is_delayed_partition if delayed_bags else None


def _is_call(name: Any, layer: Any) -> bool:
    is_alone = type(layer) is MaterializedLayer and len(layer) == 1 and name in layer
    return is_alone and _REDUCTION not in str(name)


def _ends_with_one_of(key: Any, calls: set[Any]) -> bool:
    """A chain that Dask has fused is named after its steps, and ends with the last one's key."""
    words = key.split("-") if type(key) is str else ()
    return any("-".join(words[at:]) in calls for at in range(len(words)))


def _is_delayed_partition(key: Any) -> bool:
    return type(key) is tuple and bool(key) and key[0] in delayed_bags
