"""The journal's ballast, and what becomes of the history of jobs while that is given up."""

from __future__ import annotations

import contextlib
import mmap
import os
import tempfile
from pathlib import Path

from slackwater.config.limits import KIB, MIB
from slackwater.core.state.past_jobs import SHORTAGE_BYTES
from slackwater.core.state.stored import Shelf
from slackwater.runtime.scheduler.state.journal_tail import Entry

BALLAST_BYTES = 4 * MIB  # given up when the disk is full, since deleting rows takes room too
_INDEX_BYTES = 256 * KIB  # enough for a log of over 100 MiB
_HISTORY = (Shelf.PAST_JOB, Shelf.PAST_DAY)


class Shortage:
    """Lasts from a failed write until the disk takes the ballast twice over. Free space says
    nothing of a user's quota, so only trying can tell.

    The scheduler is told that the disk is short, and so limits its history. No commit has more than
    SHORTAGE_BYTES of that. The rest is put off until the next, and its older rows stay meanwhile.
    """

    def __init__(self, ballast: Path) -> None:
        self.put_off: dict[tuple[int, int], bytes] = {}
        self.is_on = False
        self._ballast = ballast

    def begin(self) -> None:
        self.is_on = True
        self._ballast.unlink(missing_ok=True)

    def make_room_to_open(self) -> None:
        """SQLite maps its log's index after writing one byte to each page. Where a page is several
        blocks, a full disk would then end the process with SIGBUS."""
        if os.statvfs(self._ballast.parent).f_bsize < mmap.PAGESIZE:
            try:
                self._try_room()
            except OSError:
                self.begin()
                self._try_room()

    def _try_room(self) -> None:
        with tempfile.TemporaryFile(dir=self._ballast.parent) as file:
            os.posix_fallocate(file.fileno(), 0, _INDEX_BYTES)

    def limit(self, free: int) -> int:
        return min(free, BALLAST_BYTES) if self.is_on else free

    def prepare(self, free: int) -> None:
        if free > 4 * BALLAST_BYTES and not self._ballast.exists():
            self._make_ballast(BALLAST_BYTES)

    def adjust(self, writes: list[list[Entry]], is_failing: bool) -> None:
        """Takes history out of these, which are about to be committed together, or puts it back."""
        if not self.is_on:
            return
        for entries in writes:
            for shelf, name, blob in entries:
                if blob is None:
                    self.put_off.pop((shelf, name), None)
                elif shelf in _HISTORY:
                    self.put_off[shelf, name] = blob
            entries[:] = [entry for entry in entries if entry[:2] not in self.put_off]
        room = SHORTAGE_BYTES
        if not is_failing:
            with contextlib.suppress(OSError):
                waiting = sum(map(len, self.put_off.values()))
                self._make_ballast(2 * (BALLAST_BYTES + waiting))
                self.is_on, room = False, waiting
        for place, blob in list(self.put_off.items()):
            if len(blob) <= room:
                room -= len(self.put_off.pop(place))
                writes[-1] += [(*place, None), (*place, blob)]

    def _make_ballast(self, trial_size: int) -> None:
        with open(self._ballast, "wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, trial_size)
            except OSError:
                self._ballast.unlink()
                raise
            file.truncate(BALLAST_BYTES)
