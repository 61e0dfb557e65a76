"""The journal's ballast, and what becomes of the history of jobs while that is given up."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

from slackwater.config.limits import MIB
from slackwater.core.state.past_jobs import SHORTAGE_BYTES
from slackwater.core.state.stored import Shelf
from slackwater.runtime.journal_tail import Entry

BALLAST_BYTES = 4 * MIB  # given up when the disk is full, since deleting rows takes room too
_HISTORY = (Shelf.PAST_JOB, Shelf.PAST_DAY)


class Shortage:
    """Lasts from a failed write until the disk takes the ballast twice over. Free space says
    nothing of a user's quota, so only trying can tell.

    History that would use up the ballast's room is put off meanwhile, and its older rows stay.
    """

    def __init__(self, ballast: Path) -> None:
        self.put_off: dict[tuple[int, int], bytes] = {}
        self._ballast = ballast
        self._is_on = False
        self._spent = self._trying = 0  # bytes of history, in earlier writes and in this one

    def begin(self) -> None:
        self._is_on, self._trying = True, 0
        self._ballast.unlink(missing_ok=True)

    def prepare(self, free: int) -> None:
        if free > 4 * BALLAST_BYTES and not self._ballast.exists():
            self._make_ballast(BALLAST_BYTES)

    def adjust(self, writes: list[list[Entry]], is_failing: bool) -> None:
        """Takes history out of these, which are about to be committed together, or puts it back."""
        if not self._is_on:
            return
        size = sum(len(e[2] or b"") for entries in writes for e in entries if e[0] in _HISTORY)
        if (size or self.put_off) and not is_failing:
            with contextlib.suppress(OSError):
                self._make_ballast(2 * (BALLAST_BYTES + sum(map(len, self.put_off.values()))))
                return self._end(writes[0])
        self._spent += self._trying
        fits = self._spent + size <= SHORTAGE_BYTES
        self._trying = size * fits
        for entries in writes:
            latest = {(shelf, name): blob for shelf, name, blob in entries if shelf in _HISTORY}
            for place, blob in latest.items():
                if fits or blob is None:
                    self.put_off.pop(place, None)
                else:
                    self.put_off[place] = blob
            entries[:] = [entry for entry in entries if entry[:2] not in self.put_off]

    def _end(self, entries: list[Entry]) -> None:
        entries[:0] = [(*at, each) for at, blob in self.put_off.items() for each in (None, blob)]
        self._is_on, self._spent, self._trying, self.put_off = False, 0, 0, {}

    def _make_ballast(self, trial_size: int) -> None:
        with open(self._ballast, "wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, trial_size)
            except OSError:
                self._ballast.unlink()
                raise
            file.truncate(BALLAST_BYTES)
