"""When the scheduler is the bottleneck, workers queue for work, and then take a whole window.

If all were topped up at once, their reports would queue instead, ahead of everyone else's, and
each frame would carry few tasks. The simulator has no busy scheduler, so this rule is judged by
benchmarks/scheduler_alone.py.
"""

from __future__ import annotations

from collections import OrderedDict

from slackwater.core.scheduler.placement import tuning
from slackwater.core.state.records import Worker


class Turns(OrderedDict[Worker, float]):
    """Workers that wait to be filled, first come, first served, each with since when."""

    def longest_wait(self, now: float) -> float:
        return next((now - since for since in self.values()), 0.0)

    def admit(self, asking: dict[Worker, None], now: float, behind: bool) -> dict[Worker, None]:
        """Those whose turn it is, of these and of the ones that asked earlier."""
        most = tuning.WORKERS_WHEN_BEHIND if behind else tuning.WORKERS_AT_ONCE
        if not self and len(asking) <= most:
            return asking
        for worker in asking:
            self.setdefault(worker, now)
        return {self.popitem(last=False)[0]: None for _ in range(min(most, len(self)))}
