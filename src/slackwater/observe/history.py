"""The cluster's counters over the last twelve hours, in bounded memory."""

from __future__ import annotations

from collections import deque
from itertools import chain, takewhile

import msgspec

from slackwater.protocol.views import Status

COARSE_SECONDS = 10.0
DETAILED_SECONDS = 300.0
KEPT_SECONDS = 12 * 3600.0


class Sample(msgspec.Struct, gc=False):
    time: float
    finished: int
    copied: int
    refetched: int
    spilled: int
    read_back: int
    paused_seconds: float


class History:
    def __init__(self) -> None:
        self._coarse: deque[Sample] = deque(maxlen=int(KEPT_SECONDS / COARSE_SECONDS))
        self._detailed: deque[Sample] = deque()

    def record(self, status: Status) -> None:
        totals = status.totals
        if not self._detailed and status.started < status.time:
            self._detailed.append(Sample(status.started, 0, 0, 0, 0, 0, 0.0))
        self._detailed.append(
            Sample(
                status.time,
                totals.tasks_finished,
                totals.bytes_copied,
                totals.bytes_refetched,
                totals.bytes_spilled,
                totals.bytes_read_back,
                totals.paused_seconds,
            )
        )
        while status.time - self._detailed[0].time > DETAILED_SECONDS:
            aged = self._detailed.popleft()
            if not self._coarse or aged.time - self._coarse[-1].time >= COARSE_SECONDS:
                self._coarse.append(aged)

    def since(self, time: float) -> list[Sample]:
        newest_first = chain(reversed(self._detailed), reversed(self._coarse))
        return list(takewhile(lambda sample: sample.time > time, newest_first))[::-1]
