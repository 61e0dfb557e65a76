"""A running measure of how fast bytes move, and for how long."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Iterator

from slackwater.config.limits import LEAST_TIMED_BYTES

_MEMORY = 0.9
_HALF_LIFE_SECONDS = 5.0  # between measurements, so that a disk or link that has recovered shows it
_OVERDUE_SECONDS = 3.0  # after which a call counts before it has ended
_SMALL_READS_SECONDS = 0.5  # that are judged together
COLLAPSE = 8  # times slower than before


class Rate:
    def __init__(self) -> None:
        self._bytes = self._seconds = self._ended = 0.0
        self._calls: dict[object, tuple[int, float]] = {}  # their bytes, and since when

    @property
    def value(self) -> float:
        """Bytes a second, or 0 before the first measurement."""
        rate = self._bytes / self._seconds if self._seconds else 0.0
        calls = self._calls.copy().values()
        seconds = max((time.monotonic() - began for _, began in calls), default=0.0)
        if seconds < _OVERDUE_SECONDS:
            return rate
        at_best = sum(size for size, _ in calls) / seconds
        return min(rate or at_best, at_best)

    @contextlib.contextmanager
    def awaiting(self, size: int, began: float) -> Iterator[None]:
        """On any thread. A call that has not ended shows how fast bytes move at best."""
        call = object()
        if size >= LEAST_TIMED_BYTES:
            self._calls[call] = size, began
        try:
            yield
        finally:
            self._calls.pop(call, None)

    def add(self, size: int, seconds: float) -> None:
        if size >= LEAST_TIMED_BYTES:
            earlier, self._ended = self._ended, time.monotonic()
            gap = max(self._ended - seconds - earlier, 0.0)
            memory = _MEMORY * 0.5 ** (gap / _HALF_LIFE_SECONDS)
            self._bytes = self._bytes * memory + size
            self._seconds = self._seconds * memory + seconds

    def start_over(self, size: int, seconds: float) -> None:
        self._bytes, self._seconds, self._ended = size, seconds, time.monotonic()


class SmallReads:
    """Each counts for the bytes that its seek is worth. That is rough: it flatters a throttled
    disk, and wrongs one on a busy machine. So they change a rate only to show a collapse."""

    def __init__(self, rate: Rate) -> None:
        self._rate = rate
        self._sum = 0, 0.0

    def add(self, size: int, seconds: float) -> None:
        if size >= LEAST_TIMED_BYTES:
            size, seconds = self._sum = self._sum[0] + size, self._sum[1] + seconds
            if seconds >= _SMALL_READS_SECONDS:
                self._sum = 0, 0.0
                if COLLAPSE * size < self._rate.value * seconds:
                    self._rate.start_over(size, seconds)


class Stopwatch:
    """Runs while any number of `with` blocks on it do."""

    def __init__(self) -> None:
        self._inside, self._since, self._earlier = 0, 0.0, 0.0

    @property
    def seconds(self) -> float:
        return self._earlier + (time.monotonic() - self._since if self._inside else 0.0)

    def __enter__(self) -> None:
        self._earlier, self._since = self.seconds, time.monotonic()
        self._inside += 1

    def __exit__(self, *_: object) -> None:
        self._earlier, self._since = self.seconds, time.monotonic()
        self._inside -= 1
