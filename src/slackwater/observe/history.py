"""The cluster's counters over the last twelve hours, in bounded memory."""

from __future__ import annotations

from collections import deque
from itertools import chain, takewhile

import msgspec

from slackwater.protocol.views import Status, Totals

COARSE_SECONDS = 10.0
DETAILED_SECONDS = 300.0
KEPT_SECONDS = 12 * 3600.0


class Sample(msgspec.Struct, gc=False):
    time: float
    finished: int
    copied: int
    exchanged: int
    spilled: int
    read_back: int
    running: float  # these are slot-seconds
    for_memory: float
    for_disk: float
    for_copies: float
    slots: int  # that the cluster has


class History:
    def __init__(self) -> None:
        self._coarse: deque[Sample] = deque(maxlen=int(KEPT_SECONDS / COARSE_SECONDS))
        self._detailed: deque[Sample] = deque()

    def record(self, status: Status) -> None:
        if not self._detailed and status.started < status.time:
            self._detailed.append(_sample(status.started, Totals(), 0))
        slots = sum(worker.slots for worker in status.workers)
        self._detailed.append(_sample(status.time, status.totals, slots))
        while status.time - self._detailed[0].time > DETAILED_SECONDS:
            aged = self._detailed.popleft()
            if not self._coarse or aged.time - self._coarse[-1].time >= COARSE_SECONDS:
                self._coarse.append(aged)

    def since(self, time: float) -> list[Sample]:
        newest_first = chain(reversed(self._detailed), reversed(self._coarse))
        return list(takewhile(lambda sample: sample.time > time, newest_first))[::-1]


def _sample(time: float, totals: Totals, slots: int) -> Sample:
    return Sample(
        *(time, totals.tasks_finished, totals.bytes_copied, totals.bytes_exchanged),
        *(totals.bytes_spilled, totals.bytes_read_back, totals.slot_seconds_running),
        *(totals.slot_seconds_memory, totals.slot_seconds_disk, totals.slot_seconds_copies),
        slots,
    )
