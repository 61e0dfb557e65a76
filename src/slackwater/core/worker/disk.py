"""The space in a worker's spill file, and whether the disk is taking writes."""

from __future__ import annotations

from slackwater.config.limits import PAGE
from slackwater.core.worker.effects import Effect, Punch
from slackwater.core.worker.extents import Extents, whole_pages

NO_LIMIT = 1 << 43  # half of the largest file on ext4
AT_LIMIT = "the spill limit is reached"
RETRY_SECONDS = 1.0  # between tries at a disk that has refused a write


class Disk(Extents):
    """Gives out no space past the spill limit, or just after a failure."""

    def __init__(self, limit: int, effects: list[Effect]) -> None:
        self.limit = limit & -PAGE or NO_LIMIT
        super().__init__(self.limit)
        self.error = ""  # until a write succeeds
        self.free_space = NO_LIMIT  # of the file system, as last measured
        self.lent = 0  # to running tasks, for files of their own
        self.takes_pages = False  # tasks can be paged to it, as simulated ones can't
        self._effects = effects
        self.retry_at = 0.0
        self._reaches_past_limit = False

    @property
    def room(self) -> int:
        """What it would still take."""
        left = max(self.limit - self.used - self.lent, 0)
        return 0 if self.error else min(left, self.free_space + self.warm)

    @property
    def roughly_free(self) -> int:
        """The file system's free space, rounded down by under 1%."""
        dropped = max(self.free_space.bit_length() - 8, 0)
        return self.free_space >> dropped << dropped

    def lend(self, size: int) -> None:
        """Freed space that still has its blocks is given back first, if it would pass the limit."""
        self.lent += size
        if self.used + self.lent + self.warm > self.limit:
            self.trim()

    def restore(self, ranges: list[tuple[int, int]]) -> None:
        """They are kept even past the limit, which may have been higher when they were written."""
        if ranges and (beyond := whole_pages(sum(ranges[-1])) - self.limit) > 0:
            self._cold.add(self.limit, beyond)
            self._reaches_past_limit = True
        super().restore(ranges)

    def reserve(self, size: int, packed: bool) -> int | None:
        may_pass = self._reaches_past_limit or self.lent
        if may_pass and self.used + self.lent + whole_pages(size) > self.limit:
            return None
        take = self.pack if packed else self.allocate
        if (start := take(size)) is None:
            self.trim()  # warm and cold gaps don't merge, and together they may be enough
            start = take(size)
        return start

    def refuses(self, now: float) -> bool:
        return bool(self.error) and now < self.retry_at

    def failed(self, error: str, now: float) -> None:
        self.error, self.retry_at = error, now + RETRY_SECONDS

    def trim(self) -> None:
        """Gives all freed space back to the file system."""
        self._effects.extend(Punch(*extent, on_disk=True) for extent in self.cool(self.warm))
