"""The copies that a worker has, from when their space is reserved until it is freed."""

from __future__ import annotations

from sys import getsizeof
from typing import Any

from slackwater.config.limits import KIB
from slackwater.core.worker.disk import Disk
from slackwater.core.worker.effects import Busy, Copy, Uncatalogue
from slackwater.core.worker.eviction import Eviction
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.ledger import Ledger
from slackwater.protocol import workers as link
from slackwater.protocol.pauses import UNCLAIMED

COPY_BOOKKEEPING = 512  # bytes of heap for each copy: its record, and its entries in the tables


class Unclaimed(dict[Copy, None]):
    """Copies that a scheduler freed although its state folder may be the wrong one.

    They are the first to leave memory, but only an operator has them deleted.
    """

    def __init__(self) -> None:
        self.size = 0
        self._in_arena: dict[Copy, None] = {}  # entries go stale

    def add(self, copy: Copy) -> None:
        if copy not in self:
            self[copy] = None
            self.size += copy.size
        if copy.offset >= 0:
            self._in_arena[copy] = None

    def discard(self, copy: Copy) -> None:
        if copy in self:
            del self[copy]
            self.size -= copy.size
            self._in_arena.pop(copy, None)

    def take_from_arena(self) -> Copy | None:
        """One that could leave memory now. If it stays after all, it must be added again."""
        while self._in_arena:
            copy, _ = self._in_arena.popitem()
            if copy.offset >= 0 and not (copy.pins or copy.busy):
                return copy
        return None


class Holdings:
    """Decides how long a copy lives.

    A copy that is on the scheduler's record (it has a `number`) is deleted only when it is
    damaged or replaced. One that is not goes as soon as no task here uses it, unless it is
    unclaimed. Either way its space is freed only once nothing reads or writes there.
    """

    def __init__(self, ledger: Ledger, disk_limit: int) -> None:
        self.copies: dict[int, Copy] = {}
        self.aside: dict[Copy, tuple[float, float]] = {}  # unreadable since when, and its next try
        self.uses: dict[int, int] = {}  # by tasks that are queued or running here
        self.eviction = Eviction()  # the copies on record that could leave memory now
        self.unclaimed = Unclaimed()
        # Other generations than the one in `copies`, which another state folder may want.
        self.displaced: dict[int, list[Copy]] = {}
        self._last_alias = 0
        self.newly_written: list[int] = []  # keys, since the scheduler was last told
        self._moved: dict[int, None] = {}  # likewise those that have left memory or come back
        self.offers: dict[Copy, float] = {}  # with the time by which each must be answered
        self.now = 0.0
        self.connected = False
        self.scheduler = 0  # the instance that it last worked for
        self.losses = 0  # rises whenever a task's input leaves memory
        self.stored = 0  # bytes of all the copies, wherever they are
        self.leaving = 0  # bytes being written out or offered
        self.fetching = 0  # copies
        self.ledger = ledger
        self.effects = ledger.effects  # these two are for every part of the worker to add to
        self.outbox: list[link.FromWorker] = []
        self.disk = Disk(disk_limit, self.effects)
        self.last_number = 0
        self.doubted: list[Copy] = []  # to be checked, as a task crashed that read them from disk

    def has(self, copy: Copy) -> bool:
        """False once it has been deleted or replaced."""
        return self.copies.get(copy.key) is copy

    def shrink_tables(self) -> None:
        """A dict keeps the room of all that it once had."""
        tables: list[dict[int, Any]] = [self.copies, self.uses]
        for table in tables:
            if getsizeof(table) > 64 * KIB + COPY_BOOKKEEPING * len(table):
                entries = list(table.items())
                table.clear()
                table.update(entries)

    def insert(self, copy: Copy) -> None:
        if (old := self.copies.get(copy.key)) is not None:
            self._replace(old, copy)
        self.copies[copy.key] = copy
        self.stored += copy.size
        self.ledger.charge(COPY_BOOKKEEPING + len(copy.data or b""))

    def _replace(self, old: Copy, copy: Copy) -> None:
        if old.checksum == copy.checksum:
            copy.recorded_by = copy.recorded_by or old.recorded_by
            self.delete(old)
        else:
            self.make_way(old)

    def make_way(self, copy: Copy) -> None:
        """For another generation of its result."""
        if copy in self.unclaimed:
            self.displace(copy)
        else:
            self.delete(copy)

    def displace(self, copy: Copy) -> None:
        """Keeps it like any other copy, but under a key that nothing asks for."""
        self._rekey(copy, self.alias(copy))

    def alias(self, copy: Copy) -> int:
        """Lists it as displaced, and returns the key that it is to have."""
        self._last_alias -= 1
        copy.displaced_from = copy.key
        self.displaced.setdefault(copy.key, []).append(copy)
        return self._last_alias

    def reinstate(self, key: int) -> None:
        """A displaced copy that is on record takes the place of one that is not."""
        wanted = next((each for each in self.displaced.get(key, ()) if each.number), None)
        present = self.copies.get(key)
        if wanted is not None and not (present is not None and present.number):
            if present is not None:
                self.make_way(present)
            self._forget_alias(wanted)
            wanted.displaced_from = 0
            self._rekey(wanted, key)

    def _forget_alias(self, copy: Copy) -> None:
        if key := copy.displaced_from:
            self.displaced[key].remove(copy)
            if not self.displaced[key]:
                del self.displaced[key]

    def _rekey(self, copy: Copy, key: int) -> None:
        self.eviction.discard(copy)
        self.losses += copy.key in self.uses
        del self.copies[copy.key]
        copy.key, self.copies[key] = key, copy
        self.rest(copy, used=False)

    def number(self, copy: Copy) -> None:
        """Names a copy as it goes on record. No two have the same number."""
        if self.unclaimed:
            self.unclaimed.discard(copy)
        copy.number = self.last_number = self.last_number + 1

    def rest(self, copy: Copy, used: bool = True) -> None:
        """Puts a copy where it belongs once something has finished with it."""
        if copy.disk_damaged and not copy.pins:
            self.free_disk(copy)
        if copy.busy:
            if copy.busy is Busy.LOCATING and not (copy.asked_for or copy.key in self.uses):
                self.delete(copy)
        elif copy.pins:
            return
        elif self.copies.get(copy.key) is not copy:
            self.release(copy)
        elif copy.key in self.uses:
            return
        elif copy.number:
            if copy.offset >= 0:
                if used:
                    copy.touched = self.now
                self.eviction.add(copy)
        elif copy in self.unclaimed:
            if copy.disk >= 0 and copy.offset >= 0:
                self.unload(copy)
            self.unclaimed.add(copy)
        else:
            self.delete(copy)

    def delete(self, copy: Copy) -> None:
        """Takes a copy out of the index. Its space follows when nothing is using it."""
        copy.number = 0
        if was_held := self.copies.get(copy.key) is copy:
            del self.copies[copy.key]
            self.stored -= copy.size
            if copy.displaced_from:
                self._forget_alias(copy)
            self.eviction.discard(copy)
            if self.unclaimed:
                self.unclaimed.discard(copy)
            self.ledger.charge(-COPY_BOOKKEEPING - len(copy.data or b""))
            self.losses += copy.key in self.uses
        if copy.busy:
            self._call_off(copy, was_held)
        if not (copy.pins or copy.busy):
            self.release(copy)

    def _call_off(self, deleted: Copy, was_held: bool) -> None:
        if was_held and deleted.busy >= Busy.LOCATING:
            self.outbox.append(link.Declined(deleted.true_key))
        if deleted.busy is Busy.OFFERED:
            self.end_offer(deleted)
        elif deleted.busy is Busy.LOCATING:
            self.fetching -= 1
            deleted.busy = Busy.NO

    def explain(self, lack: str) -> str:
        """Adds to the reason for a lack of room."""
        return f"{lack}. {UNCLAIMED}" if self.unclaimed else lack

    def end_offer(self, copy: Copy) -> None:
        del self.offers[copy]
        self.leaving -= footprint(copy.size)
        copy.busy = Busy.NO

    def unload(self, copy: Copy) -> None:
        """Frees the memory of a copy that is on disk."""
        self.ledger.arena.free(copy.offset, copy.size)
        copy.offset, copy.ready = -1, False
        self.losses += copy.key in self.uses
        self._moved[copy.key] = None

    def report_moves(self) -> None:
        """In one message for the scheduler, which gives each moved copy's latest place."""
        if self._moved or self.newly_written:
            self.outbox.append(report := link.Spilled([], [], self.newly_written))
            for copy in filter(None, map(self.copies.get, self._moved)):
                (report.loaded if copy.ready else report.keys).append(copy.key)
            self.newly_written, self._moved = [], {}

    def free_disk(self, copy: Copy) -> None:
        if copy.disk >= 0:
            self.effects.append(Uncatalogue(copy.disk))
            self.disk.free(copy.disk, copy.size)
        copy.disk, copy.disk_damaged = -1, False

    def release(self, copy: Copy) -> None:
        if copy.offset >= 0:
            self.ledger.arena.free(copy.offset, copy.size)
        if copy.disk >= 0 or copy.packed_size or copy.disk_damaged:
            self.free_disk(copy)
        if copy.window:
            self.ledger.charge(-copy.window)
        copy.offset, copy.ready, copy.window = -1, False, 0
