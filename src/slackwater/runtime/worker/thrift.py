"""Says what packing is worth, for a disk and for links. See journal/packed-tier.md."""

from __future__ import annotations

import time
from math import exp

from slackwater.config.limits import GIB, LEAST_TIMED_BYTES, MIB
from slackwater.runtime.worker.rates import Rate, Stopwatch
from slackwater.system.packing import PIECE_BYTES, Packer

LATELY_SECONDS = 2.0
UNSAMPLED_BYTES = 8 * MIB  # of smaller results, after one that did not shrink
FASTEST_LINK = GIB  # a second: about what one event loop can decrypt


class Thrift:
    """Weighs a core's time against the disk's, which is free while the disk has little to do."""

    def __init__(self, disk: Rate, cores: int) -> None:
        """`cores` would stand idle behind a disk that was always busy, and could pack instead."""
        self.packer = Packer()
        self._disk = disk
        self._cores = cores
        self._lately = self._noted_at = 0.0
        self._unsampled = 0

    def note(self, size: int) -> None:
        """Counts plain bytes that are spilled or read back, so packing does not hide the need."""
        earlier, self._noted_at = self._noted_at, time.monotonic()
        self._lately = self._lately * exp((earlier - self._noted_at) / LATELY_SECONDS) + size

    @property
    def worth(self) -> float:
        """The core-seconds that it is worth not to write a byte and read it back."""
        if not (rate := self._disk.value):
            return 0.0
        busy = min(self._lately / LATELY_SECONDS / rate, 1)
        return 2 / rate * busy * self._cores

    def estimate(self, data: memoryview) -> int:
        """As `Packer.estimate`."""
        self._unsampled -= len(data)
        if len(data) < PIECE_BYTES or self._unsampled > 0:
            return 0
        size = self.packer.estimate(data, self.worth)
        self._unsampled = 0 if size else UNSAMPLED_BYTES
        return size


class LinkThrift:
    """Weighs a core's time against that of the links on which a worker gathers sections.

    They share one network card, so they are timed together: while bytes are `arriving` on any.
    """

    def __init__(self, cores: int) -> None:
        """`cores` are as a Thrift's."""
        self.arriving = Stopwatch()
        self._cores = cores
        self._bytes = self._seconds = self._counted = self._noted_at = 0.0

    def note(self, size: int) -> None:
        """Counts bytes as they crossed, so that packing does not make a link seem faster."""
        earlier, self._noted_at = self._noted_at, time.monotonic()
        counted, self._counted = self._counted, self.arriving.seconds
        memory = exp((earlier - self._noted_at) / LATELY_SECONDS)
        self._bytes = self._bytes * memory + size
        self._seconds = self._seconds * memory + self._counted - counted

    @property
    def worth(self) -> float:
        """The core-seconds that a byte less is worth. It is never 0."""
        busy = min(self._seconds / LATELY_SECONDS, 1)
        each = self._seconds / max(self._bytes, LEAST_TIMED_BYTES)
        return max(each * max(busy * self._cores, 1), 1 / FASTEST_LINK)
