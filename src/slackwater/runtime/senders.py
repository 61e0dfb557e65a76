"""Notices the machines that send this worker bytes far more slowly than the others do.

In an exchange everyone waits for the slowest link, so no worker's own rate shows whose it is.
"""

from __future__ import annotations

from collections.abc import Callable
from itertools import islice
from statistics import median_low
from typing import NamedTuple

from slackwater.config.limits import KIB
from slackwater.protocol.workers import SlowSender

LONG_SECONDS = 0.5  # a shorter transfer is never reported
REQUEST_BYTES = 256 * KIB  # that could be sent in the time that any request takes
COMPARED = 16  # other machines


class _Transfer(NamedTuple):
    began: float
    ended: float
    pace: float  # seconds a byte


class Senders:
    def __init__(self, report: Callable[[SlowSender], None]) -> None:
        self._report = report
        self._latest: dict[str, _Transfer] = {}  # by machine, the most recent last

    def received(self, address: str, size: int, began: float, ended: float) -> None:
        """A transfer from another machine has ended. One hiccup delays all that are under way, so
        a sender is judged by the faster of two that followed one another."""
        host = address.rpartition(":")[0]
        this = _Transfer(began, ended, (ended - began) / (size + REQUEST_BYTES))
        last = self._latest.pop(host, None)
        follows = last is not None and last.ended <= began
        if ended - began >= LONG_SECONDS:
            others = [each.pace for each in islice(reversed(self._latest.values()), COMPARED)]
            pace = min(this.pace, last.pace) if last and follows else 0.0
            self._report(SlowSender(address, pace / median_low(others) if others else 0.0))
        self._latest[host] = last if last and not follows else this
