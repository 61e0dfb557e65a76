"""Says which results are worth packing as they are spilled. See journal/packed-tier.md."""

from __future__ import annotations

import time
from math import exp

from slackwater.config.limits import MIB
from slackwater.runtime.rates import Rate
from slackwater.system.packing import PIECE_BYTES, Packer

LATELY_SECONDS = 2.0
UNSAMPLED_BYTES = 8 * MIB  # of smaller results, after one that did not shrink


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
