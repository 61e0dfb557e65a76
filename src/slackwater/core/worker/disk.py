"""The space in a worker's spill file, and whether the disk is taking writes."""

from __future__ import annotations

from slackwater.config.limits import PAGE
from slackwater.core.worker.effects import Effect, Punch
from slackwater.core.worker.extents import Extents

NO_LIMIT = 1 << 43  # half of the largest file on ext4
RETRY_SECONDS = 1.0  # between tries at a disk that has refused a write


class Disk(Extents):
    """Gives out no space past the spill limit, or just after a failure."""

    def __init__(self, limit: int, effects: list[Effect]) -> None:
        self.limit = limit & -PAGE or NO_LIMIT
        super().__init__(self.limit)
        self.error = ""  # until a write succeeds
        self.free_space = NO_LIMIT  # of the file system, as last measured
        self._effects = effects
        self.retry_at = 0.0

    @property
    def room(self) -> int:
        """What it would still take."""
        return 0 if self.error else min(self.limit - self.used, self.free_space + self.warm)

    def reserve(self, size: int, packed: bool) -> int | None:
        take = self.pack if packed else self.allocate
        if (start := take(size)) is None:
            self.trim()  # warm and cold gaps don't merge, and together they may be enough
            start = take(size)
        return start

    def failed(self, error: str, now: float) -> None:
        self.error, self.retry_at = error, now + RETRY_SECONDS

    def trim(self) -> None:
        """Gives all freed space back to the file system."""
        self._effects.extend(Punch(*extent, on_disk=True) for extent in self.cool(self.warm))
