"""When the scheduler is the bottleneck, workers queue for work, and then take a whole window.

If all were topped up at once, their reports would queue instead, ahead of everyone else's, and
each frame would carry few tasks.
"""

from __future__ import annotations

from collections import OrderedDict

from slackwater.core.state.records import Worker

WORKERS_AT_ONCE = 128
WORKERS_WHEN_BEHIND = 8  # whose windows bring fewer reports than were just read


class Turns:
    def __init__(self) -> None:
        self.waiting: OrderedDict[Worker, float] = OrderedDict()  # since when

    def admit(self, hungry: dict[Worker, None], now: float, behind: bool) -> None:
        """Leaves in `hungry` those whose turn it is."""
        waiting, most = self.waiting, WORKERS_WHEN_BEHIND if behind else WORKERS_AT_ONCE
        if waiting or len(hungry) > most:
            for worker in hungry:
                waiting.setdefault(worker, now)
            hungry.clear()
            for _ in range(min(most, len(waiting))):
                hungry[waiting.popitem(last=False)[0]] = None
