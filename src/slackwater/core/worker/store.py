"""A worker's results, and their moves between memory, disk and peers."""

from __future__ import annotations

from collections.abc import Callable, Container, Iterator

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.effects import (
    DISK_FULL,
    Busy,
    Copy,
    Effect,
    Fetch,
    Fill,
    Punch,
    Read,
    Write,
)
from slackwater.core.worker.eviction import Eviction
from slackwater.core.worker.extents import Extents, whole_pages
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.unclaimed import Unclaimed
from slackwater.protocol import workers as link

COPY_BOOKKEEPING = 512  # bytes of heap for each result
LEAST_PAGED = 256  # a smaller result would need more bookkeeping on a page than it frees
OFFER_SECONDS = 0.5
LEAST_OFFERED = 256 * KIB  # a smaller replica is cheaper to spill than to ask about
DISK_RETRY_SECONDS = 1.0
MOST_LIVES = 3
IDLE_WRITE_SHARE = 64  # writes that no task waits for stop at this fraction of the cap under way
REMEMBERED_EXITS = 256


def _heap_of(copy: Copy) -> int:
    return COPY_BOOKKEEPING + len(copy.data or b"")


def _disk_of(copy: Copy) -> int:
    return whole_pages(copy.size) if copy.disk >= 0 else 0


class Store:
    def __init__(
        self, ledger: Ledger, disk_limit: int, effects: list[Effect], outbox: list[link.FromWorker]
    ) -> None:
        self.ledger = ledger
        self._disk_limit = disk_limit & -PAGE or 1 << 43
        self.disk = Extents(self._disk_limit)
        self.copies: dict[int, Copy] = {}
        self.uses: dict[int, int] = {}  # by tasks that are queued or running here
        self.eviction = Eviction()
        self.unclaimed = Unclaimed()
        self.now = 0.0
        self.connected = False
        self.losses = 0  # rises whenever a task's input leaves memory
        self.leaving = 0  # bytes being written out or offered
        self.in_flight = 0  # reads, fetches and sends, whose end may free memory
        self.reading = 0
        self.fetching = 0
        self.disk_error = ""
        self.spilled = 0
        self.read_back = 0
        self._effects = effects
        self._outbox = outbox
        self._last_number = 0
        self._disk_retry = 0.0
        self._owed = 0.0  # bytes to write ahead of need
        self._ahead: set[int] = set()  # being written, but staying in memory
        self._offers: dict[int, tuple[Copy, float]] = {}
        self._exits: dict[int, int] = {}  # how often each hot key has been evicted
        self._residence = link.Spilled([], [])

    def add(self, copy: Copy) -> None:
        """Takes a finished result, whose space is already reserved."""
        if (old := self.copies.get(copy.key)) is not None:
            self._delete(old)
        ledger = self.ledger
        crowded = ledger.heap > ledger.cap >> 4 and ledger.available > MIB
        if copy.data is not None and crowded and copy.size > LEAST_PAGED:
            # The heap can't be spilled, so past this point tiny results take a page each.
            copy.offset = ledger.allocate(copy.size)
            self._effects.append(Fill(copy.offset, copy.data))
            copy.data = None
        ledger.heap += _heap_of(copy)
        self.copies[copy.key] = copy
        self._number(copy)
        if not copy.ready:
            self.spilled += copy.size
            self._residence.keys.append(copy.key)
        self._rest(copy)

    def reserve_heap(self, key: int, size: int) -> None:
        """Makes room for a bulky Run, and asks for it."""
        self.ledger.heap += size
        self.ledger.settle()
        self._outbox.append(link.Describe(key))

    def use(self, wanted: link.Input) -> bool:
        """Notes a task's need of an input. False if another generation of it is on record."""
        self.uses[wanted.key] = self.uses.get(wanted.key, 0) + 1
        if (copy := self.copies.get(wanted.key)) is None:
            return True
        if copy.checksum != wanted.checksum:
            if copy.number:
                return False
            self._delete(copy)
            return True
        self.eviction.discard(copy)
        copy.hot |= wanted.hot
        if not (copy.number or copy.assembled) and copy.busy < Busy.LOCATING:
            self.announce(copy)  # struck from the record, but needed again before it went
        return True

    def unuse(self, key: int) -> None:
        if (count := self.uses[key] - 1) > 0:
            self.uses[key] = count
            return
        del self.uses[key]
        if (copy := self.copies.get(key)) is not None:
            if copy.hot:
                copy.lives = min(self._exits.get(key, 0), MOST_LIVES)
            self._rest(copy)

    def unpin(self, copy: Copy, used: bool = True) -> None:
        copy.pins -= 1
        if not copy.pins:
            self._rest(copy, used)

    def bring(self, key: int, size: int, checksum: int, hot: bool) -> Copy:
        """Starts loading or fetching a result. The caller has checked that there is room."""
        copy = self.copies.get(key)
        if copy is None:
            copy = self.copies[key] = Copy(key, size, checksum, hot=hot, elsewhere=True)
            self.ledger.heap += COPY_BOOKKEEPING
            copy.busy = Busy.LOCATING
            self.fetching += 1
            self._outbox.append(link.Locate(key, checksum))
        else:
            copy.busy = Busy.READING
        copy.offset = self.ledger.allocate(copy.size)
        self.in_flight += 1
        if copy.busy is Busy.READING:
            self._effects.append(Read(copy))
            self.reading += 1
            self._owed = 0.0  # results are being used now, so the forecast has run out
        return copy

    def announce(self, copy: Copy) -> None:
        """Tells the scheduler of a copy that it has no record of."""
        self.unclaimed.discard(copy)
        self._number(copy)
        self._outbox.append(link.Fetched(copy.key, copy.number, copy.checksum, copy.size))
        self._rest(copy)

    def source(self, key: int, address: str | None) -> None:
        copy = self.copies.get(key)
        if copy is None or copy.busy is not Busy.LOCATING:
            return
        if address is None:
            self._give_up(copy)
        else:
            copy.busy, copy.assembled = Busy.FETCHING, False
            self._effects.append(Fetch(copy, address))

    def assemble(self, key: int) -> Copy | None:
        """The copy that waited for a source, if it still does. The caller has it gathered."""
        copy = self.copies.get(key)
        if copy is None or copy.busy is not Busy.LOCATING:
            return None
        copy.busy, copy.assembled = Busy.FETCHING, True
        return copy

    def fetched(self, copy: Copy, address: str, intact: bool) -> None:
        current = self.copies.get(copy.key) is copy
        if current and intact:
            self.in_flight -= 1
            self.fetching -= 1
            copy.busy, copy.ready = Busy.NO, True
            if copy.assembled:
                self._rest(copy)
            else:
                self.announce(copy)
        elif current and self.connected and (copy.key in self.uses or copy.asked_for):
            copy.busy = Busy.LOCATING
            self._outbox.append(link.Locate(copy.key, copy.checksum, address))
        else:
            self._give_up(copy)

    def loaded(self, copy: Copy, intact: bool) -> None:
        self.in_flight -= 1
        self.reading -= 1
        copy.busy, copy.ready = Busy.NO, intact
        if intact:
            self.read_back += copy.size
            self._residence.loaded.append(copy.key)
            self._rest(copy)
        else:
            self.damaged(copy)

    def damaged(self, copy: Copy) -> None:
        if copy.number:
            self._outbox.append(link.Damaged(copy.key, copy.number))
        self._delete(copy)

    def damaged_on_disk(self, copy: Copy) -> None:
        """For a pinned copy. Bytes that are in memory too are still good."""
        if copy.ready:
            copy.disk_damaged = True
        else:
            self.damaged(copy)

    def check_failed(self, copy: Copy) -> None:
        """The same, for a copy that was not pinned, and may have gone meanwhile."""
        if self.copies.get(copy.key) is copy and copy.disk >= 0 and copy.busy is not Busy.WRITING:
            self.pin(copy)
            self.damaged_on_disk(copy)
            self.returned(copy, used=False)

    def find(self, key: int, checksum: int) -> Copy | None:
        copy = self.copies.get(key)
        if copy is None or copy.checksum != checksum or copy.busy >= Busy.LOCATING:
            return None
        return None if copy.assembled else copy

    def lend(self, key: int, checksum: int) -> Copy | None:
        """Pins a copy while a peer reads it, from memory if it is `ready`, or else from disk."""
        if (copy := self.find(key, checksum)) is None:
            return None
        self.eviction.discard(copy)
        self.pin(copy)
        copy.elsewhere = True
        return copy

    def pin(self, copy: Copy) -> None:
        """Keeps a copy's bytes where they are until it is `returned`."""
        if copy.offset >= 0:
            self.eviction.discard(copy)
        self.in_flight += 1
        copy.pins += 1

    def returned(self, copy: Copy, used: bool = True) -> None:
        self.in_flight -= 1
        self.unpin(copy, used)

    def evict(self, size: int, wanted: Container[int] | None = None, idly: bool = False) -> bool:
        """Starts freeing this much, counting what is already leaving. False if it can't.

        With `wanted`, inputs of queued tasks may go too, except those keys. `idly` means that
        no task waits for the memory, so only a disk with time to spare is written to.
        """
        if size <= 0:
            return True
        target = self.ledger.available + size
        while self.unclaimed and self.ledger.available + self.leaving < target:
            if (stray := self.unclaimed.take_from_arena()) is None:
                break
            if not self._push_out(stray):
                self._delete(stray)
        while self.ledger.available < target:
            victim = self.eviction.choose(self.now)
            if victim is None or victim.disk < 0 or victim.hot:
                if self.ledger.available + self.leaving >= target:
                    self._ahead.clear()  # counted on, so they may not stay after all
                    break
                if idly and victim and not (self._is_spare(victim) or self._disk_has_time()):
                    return False
            if victim is None and self._give_up_unclaimed(target - self.ledger.available, _heap_of):
                continue
            if (victim := victim or self._queued_input(wanted)) is None:
                return False
            if not self._push_out(victim):
                if (victim := next(filter(self._is_spare, self.eviction), None)) is None:
                    return False
                self._push_out(victim)
        return True

    def write_ahead(self, copy: Copy, share: float) -> None:
        """Owes the disk this share of a new result, so that it works from the start.

        What is written stays in memory until that is needed. If the disk keeps up, the parts on
        it are evenly spread, and so keep it evenly busy when they are read back.
        """
        self._owed += share * copy.size
        self._keep_writing()

    def _disk_has_time(self) -> bool:
        """A write can't be called back, and by its turn the memory may have come free anyway."""
        return not self.reading and self.leaving < self.ledger.cap // IDLE_WRITE_SHARE

    def _keep_writing(self) -> None:
        while self._owed > 0 and self._disk_has_time() and not self.disk_error:
            if (copy := self.eviction.worth_writing()) is None:
                self._owed = 0.0
            elif copy.size > self._owed:
                return
            elif self._push_out(copy):
                self._ahead.add(copy.key)

    def put_on_disk(self, copy: Copy) -> bool:
        """Starts moving a task's input out of memory. False if the disk won't take it."""
        if copy.assembled:
            return False
        if copy.offset < 0 or copy.busy or (copy.pins and copy.disk >= 0):
            return True
        return self._push_out(copy)

    def written(self, copy: Copy, error: str) -> None:
        self.leaving -= whole_pages(copy.size)
        copy.busy = Busy.NO
        stays = copy.pins or copy.key in self.uses or copy.key in self._ahead
        self._ahead.discard(copy.key)
        if error:
            self.disk.free(copy.disk, copy.size)
            copy.disk = -1
            # What it gives up stays allocated on the disk, so the next write there succeeds.
            needed = error == DISK_FULL and copy not in self.unclaimed
            if not (needed and self._give_up_unclaimed(copy.size, _disk_of)):
                self.disk_failed(error)
        else:
            self.disk_error = ""
            self.spilled += copy.size
            if not stays:
                self._unload(copy)
        self._rest(copy, used=False)
        self._keep_writing()

    def reserve_disk(self, size: int, needed: bool = True) -> int | None:
        if self.disk_error and self.now < self._disk_retry:
            return None
        offset = self.disk.allocate(size)
        if offset is None:
            self.trim_disk()
            offset = self.disk.allocate(size)
        while offset is None and needed and self._give_up_unclaimed(size, _disk_of):
            self.trim_disk()
            offset = self.disk.allocate(size)
        if offset is None and needed:
            self.disk_failed("the spill limit is reached")
        return offset

    def disk_room(self, free: int) -> int:
        """What the disk would still take, given its file system's free space."""
        room = min(self._disk_limit - self.disk.used, free + self.disk.warm)
        return 0 if self.disk_error else min(room + self.unclaimed.size, self._disk_limit)

    def disk_failed(self, error: str) -> None:
        self.disk_error = error
        self._disk_retry = self.now + DISK_RETRY_SECONDS

    def trim_disk(self) -> None:
        self._effects.extend(Punch(*extent, True) for extent in self.disk.cool(self.disk.warm))

    def free(self, key: int, number: int) -> None:
        copy = self.copies.get(key)
        if copy is not None and copy.number == number:
            copy.number = 0
            if copy.busy is Busy.OFFERED:
                self._end_offer(copy)
                self._note_exit(copy)
            if copy.recorded_by:
                self.eviction.discard(copy)
                self.unclaimed.add(copy, self.now)
            self._rest(copy)

    def change_scheduler(self, former: int, strangers: list[int]) -> None:
        """From now on, freeing what one of `strangers` recorded only makes it unclaimed."""
        for copy in self.copies.values():
            recorder = copy.recorded_by or former
            copy.recorded_by = recorder if recorder in strangers else 0

    def expire_unclaimed(self) -> None:
        for copy in self.unclaimed.expired(self.now):
            self._delete(copy)

    def keep(self, key: int) -> None:
        """An offer was turned down or not answered, so the copy is spilled instead."""
        if key in self._offers:
            copy = self._offers[key][0]
            self._end_offer(copy)
            copy.elsewhere = False
            if copy.pins or key in self.uses or not self._push_out(copy):
                self._rest(copy)

    def expire_offers(self) -> None:
        for key in [key for key, (_, deadline) in self._offers.items() if deadline <= self.now]:
            self.keep(key)

    def refuse_incoming(self) -> None:
        for copy in [copy for copy in self.copies.values() if copy.busy is Busy.LOCATING]:
            if copy.key not in self.uses or not self.connected:
                self._give_up(copy)

    def inventory(self) -> Iterator[link.Held]:
        """Numbers every copy afresh, so that no order from an earlier connection can name one.

        Unclaimed copies are offered again. Nothing else may happen until this has been used up.
        """
        self._residence = link.Spilled([], [])
        unclaimed, self.unclaimed = self.unclaimed, Unclaimed()
        for copy in self.copies.values():
            if copy.number or copy in unclaimed:
                self._number(copy)
                if copy in unclaimed:
                    self._rest(copy, used=False)
                on_disk = not copy.ready
                yield link.Held(
                    copy.key, copy.number, copy.size, copy.checksum, copy.basis, on_disk
                )

    def report_residence(self) -> None:
        changed = self._residence
        if changed.keys or changed.loaded:
            known = (self.copies.get(key) for key in dict.fromkeys(changed.keys + changed.loaded))
            report = link.Spilled([], [])
            for copy in filter(None, known):
                (report.loaded if copy.ready else report.keys).append(copy.key)
            self._outbox.append(report)
            self._residence = link.Spilled([], [])

    def _number(self, copy: Copy) -> None:
        self._last_number = copy.number = self._last_number + 1

    def _give_up_unclaimed(self, size: int, takes: Callable[[Copy], int]) -> bool:
        """Deletes the oldest, up to this much of what `takes` measures. False if it found none."""
        victims = []
        for copy in self.unclaimed:
            if size <= 0:
                break
            if (taken := takes(copy)) and not (copy.pins or copy.busy):
                victims.append(copy)
                size -= taken
        for copy in victims:
            self._delete(copy)
        return bool(victims)

    def _give_up(self, copy: Copy) -> None:
        copy.busy = Busy.LOCATING  # nothing is writing to it any more
        self._delete(copy)

    def _rest(self, copy: Copy, used: bool = True) -> None:
        """Puts a copy where it belongs once something has finished with it."""
        if copy.disk_damaged and not copy.pins and copy.disk >= 0:
            self.disk.free(copy.disk, copy.size)
            copy.disk, copy.disk_damaged = -1, False
        if copy.busy is Busy.LOCATING and not copy.asked_for and copy.key not in self.uses:
            self._give_up(copy)
        elif copy.pins or copy.busy:
            return
        elif self.copies.get(copy.key) is not copy:
            self._release(copy)
        elif copy.key in self.uses:
            return
        elif not copy.number:
            if copy in self.unclaimed:
                self.unclaimed.add(copy, self.now)
            else:
                self._delete(copy)
        elif copy.offset >= 0:
            if used:
                copy.touched = self.now
            self.eviction.add(copy)

    def _delete(self, copy: Copy) -> None:
        """Takes a copy out of the index. Its space follows when nothing is using it."""
        copy.number = 0
        if self.copies.get(copy.key) is copy:
            del self.copies[copy.key]
            self.eviction.discard(copy)
            self.unclaimed.discard(copy)
            self.ledger.heap -= _heap_of(copy)
            self.losses += copy.key in self.uses
            if copy.busy >= Busy.LOCATING:
                self._outbox.append(link.Declined(copy.key))
        if copy.busy is Busy.OFFERED:
            self._end_offer(copy)
        elif copy.busy is Busy.LOCATING:
            self.in_flight -= 1
            self.fetching -= 1
            copy.busy = Busy.NO
        if not copy.pins and not copy.busy:
            self._release(copy)

    def _release(self, copy: Copy) -> None:
        if copy.offset >= 0:
            self.ledger.arena.free(copy.offset, copy.size)
        if copy.disk >= 0:
            self.disk.free(copy.disk, copy.size)
        copy.offset = copy.disk = -1
        copy.ready = False

    def _queued_input(self, wanted: Container[int] | None) -> Copy | None:
        if wanted is None:
            return None
        candidates = [
            copy
            for key in reversed(self.uses)
            if key not in wanted
            and (copy := self.copies.get(key)) is not None
            and copy.offset >= 0
            and not (copy.pins or copy.busy)
        ]
        return min(candidates, key=lambda copy: (copy.assembled, copy.hot), default=None)

    def _is_spare(self, copy: Copy) -> bool:
        """Whether it may leave memory without a write."""
        worth_asking = copy.elsewhere and copy.size >= LEAST_OFFERED and self.connected
        worth_asking &= bool(copy.number)
        return copy.disk >= 0 or (worth_asking and copy.key not in self.uses)

    def _push_out(self, copy: Copy) -> bool:
        if copy.assembled:
            self._delete(copy)
            return True
        if copy.disk >= 0:
            self.eviction.discard(copy)
            self._unload(copy)
            return True
        if self._is_spare(copy):
            copy.busy = Busy.OFFERED
            self._offers[copy.key] = copy, self.now + OFFER_SECONDS
            self._outbox.append(link.Offer(copy.key, copy.number))
        elif (
            offset := self.reserve_disk(copy.size, bool(copy.number or copy.key in self.uses))
        ) is not None:
            copy.busy, copy.disk = Busy.WRITING, offset
            self._effects.append(Write(copy))
            self._owed = max(self._owed - copy.size, 0.0)
        else:
            return False
        self.eviction.discard(copy)
        self.leaving += whole_pages(copy.size)
        return True

    def _end_offer(self, copy: Copy) -> None:
        del self._offers[copy.key]
        self.leaving -= whole_pages(copy.size)
        copy.busy = Busy.NO

    def _unload(self, copy: Copy) -> None:
        self.ledger.arena.free(copy.offset, copy.size)
        copy.offset, copy.ready = -1, False
        self.losses += copy.key in self.uses
        self._residence.keys.append(copy.key)
        self._note_exit(copy)

    def _note_exit(self, copy: Copy) -> None:
        if copy.hot:
            self._exits[copy.key] = self._exits.pop(copy.key, 0) + 1
            if len(self._exits) > REMEMBERED_EXITS:
                del self._exits[next(iter(self._exits))]
