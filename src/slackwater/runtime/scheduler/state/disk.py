"""What a scheduler knows of its state folder's disk."""

from __future__ import annotations

import contextlib
import shutil
import time
from collections.abc import Iterator
from math import inf
from pathlib import Path

from slackwater.core.scheduler.base.quota import RESERVED_BYTES

STUCK_SECONDS = 1.0  # for one write or sync
REFUSAL_SECONDS = 10.0  # for which a refusal counts, as its client is still waiting


class Disk:
    """Safe to call from any thread. Only `measure` touches the disk."""

    def __init__(self, folder: Path) -> None:
        self.error = ""  # why the journal can't be written, while it can't
        self.free = 0  # bytes, a moment ago
        self.literal_failed_at = -inf  # unless one has been stored since
        self._folder = folder
        self._writes: dict[object, float] = {}  # since when
        self._wanted, self._wanted_at = 0, -inf

    def measure(self) -> None:
        with contextlib.suppress(OSError):
            self.free = shutil.disk_usage(self._folder).free

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._writes[write := object()] = time.monotonic()
        try:
            yield
        finally:
            del self._writes[write]

    def refused(self, size: int) -> None:
        """There was no room for this. Twice the room is wanted, so like disks don't take turns."""
        self._wanted, self._wanted_at = 2 * self.room() + size, time.monotonic()

    def room(self) -> int:
        """The bytes that it could take now."""
        now = time.monotonic()
        stuck = now - min(self._writes.copy().values(), default=now) > STUCK_SECONDS
        failing = self.error or now - self.literal_failed_at < REFUSAL_SECONDS
        return 0 if stuck or failing else max(self.free - RESERVED_BYTES, 0)

    def wants(self) -> int:
        """The room that would make another disk a better one, or 0 if this one will do."""
        wanted = self._wanted if time.monotonic() - self._wanted_at < REFUSAL_SECONDS else 0
        return max(wanted, RESERVED_BYTES) if self.room() <= wanted else 0
