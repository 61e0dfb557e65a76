"""Has the arena's pages made ahead of modest results, in stretches that can be huge pages.

Results may then share huge pages, and the kernel can't free part of one while the disk is using
another part. A worker keeps slack for that, if its cap is large. Otherwise it cuts them up at once.
"""

from __future__ import annotations

from slackwater.config.limits import HUGE_PAGE, MIB, PAGE
from slackwater.core.worker.disk import Disk
from slackwater.core.worker.effects import Punch, Warm
from slackwater.core.worker.events import Unfreed
from slackwater.core.worker.ledger import Ledger

SLOTS_A_THREAD = 4  # each further writer, reader and peer served from disk takes this many slots
MOST_WRITERS = 8
SLACK_SHARE = 64  # of the cap, at most
STRETCH_BYTES = max(16 * MIB, 2 * HUGE_PAGE)  # asking for huge pages stops every core for a moment
MOST_AHEAD = 16 * STRETCH_BYTES  # which keeps every warming thread busy while a host supplies pages
AHEAD_SHARE = 2  # of what modest results have taken so far
AHEAD_OF_CAP = 16  # and of the cap
LEAST_FILE_AHEAD, MOST_FILE_AHEAD = 16 * MIB, 64 * MIB
FILE_SHARE, FREE_SHARE = 8, 64  # of what the spill file holds, and of the disk's free space
SPARED_SHARE = 64  # of the cap, which is left untouched so that tasks can be lent it


def writer_count(slots: int) -> int:
    """Of the threads that spill. One more than that read."""
    return min(1 + slots // SLOTS_A_THREAD, MOST_WRITERS)


def sharing_slack(cap: int, slots: int) -> int:
    """For the huge pages at the ends of each thread's range. 0 if results may not share any."""
    slack = 2 * HUGE_PAGE * (2 * writer_count(slots) + 1)
    return slack if slack <= cap // SLACK_SHARE else 0


class Warming:
    def __init__(self, ledger: Ledger, disk: Disk) -> None:
        self._ledger = ledger
        self._disk, self._on_disk = disk, 0
        self._most_ahead = min(ledger.cap // AHEAD_OF_CAP, MOST_AHEAD)
        self._taken = 0

    def advance(self, exposed: int) -> None:
        ledger, arena = self._ledger, self._ledger.arena
        if self._disk.used > self._on_disk:
            self._grow_file()
        self._on_disk = self._disk.used
        if self._taken == ledger.modest_bytes or ledger.may_fragment:
            return
        self._taken = ledger.modest_bytes
        lead = min(min(self._taken, arena.used) // AHEAD_SHARE, self._most_ahead)
        spared = exposed + ledger.cap // SPARED_SHARE
        while (size := min(lead, STRETCH_BYTES, ledger.untouched - spared)) >= 2 * HUGE_PAGE:
            if (stretch := arena.warm_up(lead, size, HUGE_PAGE)) is None:
                return
            ledger.effects.append(Warm(*stretch))

    def _grow_file(self) -> None:
        """A write that needs new blocks keeps all others out of the file until it has ended."""
        disk = self._disk
        size = min(disk.used // FILE_SHARE, disk.free_space // FREE_SHARE, MOST_FILE_AHEAD)
        is_due = size >= LEAST_FILE_AHEAD and disk.warm < size and not (disk.error or disk.lent)
        if is_due and (stretch := disk.warm_up(size, size, PAGE)):
            self._ledger.effects.append(Warm(*stretch, on_disk=True))

    def punch_again(self, unfreed: Unfreed) -> None:
        """Only what has not been given out since."""
        for page in unfreed.pages:
            gaps = self._ledger.arena.cold_within(page, page + HUGE_PAGE)
            self._ledger.effects.extend(Punch(*gap) for gap in gaps)
