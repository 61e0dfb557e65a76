"""When the scheduler is the bottleneck, workers queue for work, and then take a whole window.

If all were topped up at once, their reports would queue instead, ahead of everyone else's, and
each frame would carry few tasks. The simulator has no busy scheduler, so this rule is judged by
benchmarks/scheduler_alone.py.
"""

from __future__ import annotations

import sys
from collections import OrderedDict

from slackwater.core.scheduler.placement import tuning
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker


class Turns(OrderedDict[Worker, float]):
    """Workers that wait to be filled, first come, first served, each with since when."""

    _tasks_each = 1.0  # that a worker has lately taken in its turn
    _most = _most_when_behind = sys.maxsize  # workers, for their slots and their tasks

    def served(self, workers: int, tasks: int, cluster: Cluster) -> None:
        """Sizes the next turn by this one."""
        self._tasks_each += (max(tasks / workers, 1.0) - self._tasks_each) / 4
        most = tuning.SLOTS_AT_ONCE * len(cluster.workers) // max(cluster.slots, 1)
        self._most = self._most_when_behind = most
        if cluster.linger:
            self._most = min(most, int(tuning.SENT_WHEN_BUSY / self._tasks_each))
            self._most_when_behind = min(most, int(tuning.SENT_WHEN_BEHIND / self._tasks_each))

    def longest_wait(self, now: float) -> float:
        return next((now - since for since in self.values()), 0.0)

    def admit(self, asking: dict[Worker, None], now: float, behind: bool) -> dict[Worker, None]:
        """Those whose turn it is, of these and of the ones that asked earlier."""
        if behind:
            most = min(tuning.WORKERS_WHEN_BEHIND, self._most_when_behind) or 1
        else:
            most = min(tuning.WORKERS_AT_ONCE, self._most) or 1
        if not self and len(asking) <= most:
            return asking
        for worker in asking:
            self.setdefault(worker, now)
        return {self.popitem(last=False)[0]: None for _ in range(min(most, len(self)))}
