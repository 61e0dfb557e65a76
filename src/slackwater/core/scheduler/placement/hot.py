"""The one rule for which results are hot.

A result is *hot* when so many tasks want it that it should be copied to wherever they run,
instead of drawing them all to where it is. It stays hot until it is forgotten.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import chain

from slackwater.core.scheduler.placement.tuning import HOT_HOLDERS, HOT_USES, HOT_USES_A_SIBLING
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task


def is_hot(result: Result, ready: int = 0) -> bool:
    """`ready` of its users have just become ready together."""
    if ready >= HOT_USES or len(result.holders or ()) > HOT_HOLDERS:
        return True
    # Uses that are still to come may be spread over many rounds, as for the partitions of a fit.
    siblings = 1 if result.literal else result.group.live
    return max(result.uses, result.refs) >= max(HOT_USES, HOT_USES_A_SIBLING * siblings)


def mark(cluster: Cluster, results: Iterable[Result]) -> None:
    for result in results:
        if not result.hot and is_hot(result):
            cluster.mark_hot(result)


def mark_inputs(cluster: Cluster, ready: list[Task]) -> None:
    if len(ready) >= HOT_USES:
        for result, count in Counter(chain.from_iterable([task.deps for task in ready])).items():
            if count >= HOT_USES and not result.hot and is_hot(result, count):
                cluster.mark_hot(result)
