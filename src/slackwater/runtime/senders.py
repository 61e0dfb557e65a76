"""Notices the machines that send this worker its part of an exchange far more slowly than others.

Everyone waits for the slowest link, so no worker's own rate shows whose it is. Requests also pile
up at the slowest, even if it is only a little slower. So a transfer is slow by the lesser of two
ratios: its time a byte to other machines', and its length to the time meanwhile spent on them.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from math import inf
from statistics import median_low

from slackwater.config.limits import KIB
from slackwater.protocol.workers import SlowSender

LONG_SECONDS = 0.5  # a shorter transfer is never reported
OVERDUE_SECONDS = 4.0  # more than a hiccup, so it is reported while it lasts, and this often
REQUEST_BYTES = 256 * KIB  # that could be sent in the time that any request takes
ORDINARY = 2  # times
COMPARED = 16  # other machines


@dataclass(slots=True, eq=False)
class Transfer:
    address: str
    began: float
    busy: float = 0.0  # the reader's, when it began
    size: int = 0  # until the sender has said
    ended: float = 0.0

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0]

    def pace(self, until: float) -> float:
        """Seconds a byte."""
        return (until - self.began) / (self.size + REQUEST_BYTES)


class Senders:
    """Times transfers from other machines."""

    def __init__(
        self, report: Callable[[SlowSender], None], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._report = report
        self._clock = clock
        self._overdue_at: dict[Transfer, float] = {}  # those under way, the soonest first
        self._latest: dict[str, Transfer] = {}  # by machine, the most recent last
        self._busy = self._busy_until = 0.0  # seconds with a transfer under way that was not slow

    @contextmanager
    def timing(self, address: str, is_far: bool) -> Iterator[Transfer]:
        """The caller sets the size once it is known."""
        transfer, arrived = self.begin(address) if is_far else Transfer(address, 0.0), False
        try:
            yield transfer
            arrived = is_far and transfer.size > 0
        finally:
            self.end(transfer, arrived)

    def begin(self, address: str) -> Transfer:
        transfer = Transfer(address, self._clock(), self._busy)
        self._overdue_at[transfer] = transfer.began + OVERDUE_SECONDS
        return transfer

    def end(self, this: Transfer, arrived: bool) -> None:
        """A hiccup delays all that are under way, so the faster of two in a row is what counts."""
        self._overdue_at.pop(this, None)
        if not arrived:
            return
        this.ended, last = self._clock(), self._latest.pop(this.host, None)
        follows = last is not None and last.ended <= this.began
        is_long = this.ended - this.began >= LONG_SECONDS
        if is_long:
            pace = min(this.pace(this.ended), last.pace(last.ended)) if last and follows else 0.0
            self._report(SlowSender(this.address, self._times(this, pace), arrived=True))
        if not is_long or self._times(this, this.pace(this.ended)) < ORDINARY:
            self._busy += this.ended - max(this.began, self._busy_until)
            self._busy_until = this.ended
        self._latest[this.host] = last if last and not follows else this

    def tick(self) -> None:
        now, overdue_at = self._clock(), self._overdue_at
        while overdue_at and overdue_at[first := next(iter(overdue_at))] < now:
            del overdue_at[first]
            overdue_at[first] = now + OVERDUE_SECONDS
            self._report(SlowSender(first.address, self._times(first, first.pace(now)), False))

    def _times(self, transfer: Transfer, pace: float) -> float:
        latest = (each for each in reversed(self._latest.values()) if each.host != transfer.host)
        others = [each.pace(each.ended) for each in islice(latest, COMPARED)]
        busy = self._busy - transfer.busy
        waited = (self._clock() - transfer.began) / busy if busy else inf
        return min(pace / median_low(others), waited) if others else 0.0
