"""Says how often threads whose page faults are not counted must look at their memory.

The gate then interrupts them by the clock (gate/pace.c). That slows them, so it is done only while
they could fill more than the node has free. See journal/counting-page-faults.md.
"""

from __future__ import annotations

import os

from slackwater.runtime.worker.watchdog import FILL_A_TICK
from slackwater.system.gate_page import Page

FEW = 3  # the thread that runs tasks, which the slack covers, and its process's own
TICK_US = 4000
LEAST_US = 200  # a look takes a tenth of that


class Crowd:
    """The uncounted threads of one task process's tree. New ones wait until they are admitted."""

    def __init__(self, page: Page) -> None:
        self._page = page
        page.admitted = FEW

    @property
    def is_many(self) -> bool:
        return max(self._threads, int(self._page.admitted)) > FEW

    @property
    def is_waiting(self) -> bool:
        return self._threads > int(self._page.admitted)

    @property
    def _threads(self) -> int:
        return sum(each.uncounted for each in self._page.members[: self._page.count] if each.pid)

    def fit(self, room: int) -> bool:
        """`room` is what they may fill unseen. True if they must now be paced, and were not."""
        page, threads = self._page, self._threads
        admitted = max(threads + (threads - FEW) // 4, FEW)  # so that a growing pool asks seldom
        pace = period(admitted, len(os.sched_getaffinity(0)), room)
        begins = bool(pace and not page.pace)
        page.pace, page.admitted = pace, admitted
        return begins


def period(threads: int, cores: int, room: int) -> int:
    """Microseconds, or 0 if there is room for each thread to fill until its first tick."""
    if threads <= FEW or (threads - FEW + 1) * FILL_A_TICK <= room:
        return 0
    # Half of the room is spare, for a core that fills faster or a timer that rings late.
    return min(max(TICK_US * room // (2 * min(threads, cores) * FILL_A_TICK), LEAST_US), TICK_US)
