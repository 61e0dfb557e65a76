"""A worker's results, as its tasks, its peers and the scheduler deal with them."""

from __future__ import annotations

from collections.abc import Iterator

from slackwater.core.worker.effects import GATHER_WINDOW, Busy, Copy, Fetch, Fill, Read, Redirect
from slackwater.core.worker.extents import MOST_PACKED
from slackwater.core.worker.spilling import LEAST_COMING, Spilling
from slackwater.protocol import workers as link
from slackwater.protocol.tasks import Input

HEAP_SHARE = 16  # the heap can't be spilled, so past this fraction of the cap it takes no results
GROWTH_SHARE = 16  # of the cap: new results count as recent up to this fraction
LEAST_MOVED = 128  # a smaller result would need more bookkeeping in the arena than it frees


class Store(Spilling):
    """Brings copies into memory and lends them out."""

    read_back = 0  # bytes
    is_exchanging = False  # on one machine, so a large input with no source is likely gathered

    @property
    def in_flight(self) -> int:
        """Reads, fetches and loans, whose end may free memory."""
        return self.reading + self.fetching + len(self.loans)

    # For tasks.

    def add(self, copy: Copy) -> None:
        """Takes a finished result, whose space is already reserved."""
        ledger = self.ledger
        self.insert(copy)
        if copy.data is not None:
            if copy.size > LEAST_MOVED and ledger.heap > ledger.cap // HEAP_SHARE:
                self.pack(copy)
        elif not copy.ready:
            self.is_on_disk(copy)
            self._moved[copy.key] = None
        elif copy.size <= MOST_PACKED:
            self.pack(copy)
        else:
            self._growth = min(self._growth + copy.size, ledger.cap // GROWTH_SHARE)
        self.number(copy)
        self.rest(copy)

    def pack(self, copy: Copy) -> bool:
        """Moves a small result from the heap or its own pages to shared ones, if there is room."""
        if (offset := self.ledger.reserve_pages(copy.size, packed=True)) is None:
            return False
        self.effects.append(Fill(copy.data or copy.offset, offset, copy.size))
        if copy.data is None:
            self.ledger.arena.free(copy.offset, copy.size)
        else:
            self.ledger.charge(heap=-len(copy.data))
        copy.offset, copy.data = offset, None
        return True

    def use(self, wanted: Input) -> bool:
        """Notes a task's need of an input. False if another generation of it is on record."""
        self.uses[wanted.key] = self.uses.get(wanted.key, 0) + 1
        if (copy := self.copies.get(wanted.key)) is None:
            return True
        if copy.checksum != wanted.checksum:
            if copy.number:
                return False
            self.make_way(copy)
            return True
        self.eviction.discard(copy)
        copy.hot |= wanted.hot
        copy.is_new = False
        if not (copy.number or copy.assembled) and copy.busy < Busy.LOCATING:
            self.announce(copy)  # it was struck from the record, but is needed again before it went
        return True

    def unuse(self, key: int) -> None:
        if others := self.uses[key] - 1:
            self.uses[key] = others
            return
        del self.uses[key]
        if (copy := self.copies.get(key)) is not None:
            if copy.assembled and copy.busy is Busy.FETCHING:  # only a task has any use for it
                self.effects.append(Redirect(copy, []))
            self.rest(copy)

    def unpin(self, copy: Copy, used: bool = True) -> None:
        copy.pins -= 1
        if not copy.pins:
            self.rest(copy, used)

    def bring(self, key: int, size: int, checksum: int, hot: bool, beside: bool = False) -> Copy:
        """Starts loading or fetching a result. The caller has checked that there is room.

        One that comes `beside` another generation is displaced from the start, and ends unclaimed.
        """
        copy = None if beside else self.copies.get(key)
        if copy is not None and copy.window:  # another task left it on disk
            self.delete(copy)
            copy = None
        offset = self.ledger.reserve_pages(size if copy is None else copy.size, packed=True)
        assert offset is not None, "the ledger has refused what there was room for"
        if copy is None:
            copy = Copy(key, size, checksum, offset=offset, hot=hot, elsewhere=True)
            if beside:
                copy.key = self.alias(copy)
            self.insert(copy)
            copy.busy = Busy.LOCATING
            self.fetching += 1
            self.outbox.append(link.Locate(key, checksum))
            if size >= LEAST_COMING and self.is_exchanging and self.disk.used and key in self.uses:
                self._coming[copy] = self.now
        else:
            copy.offset, copy.busy = offset, Busy.READING
            self.effects.append(Read(copy))
            self.reading += 1
            self._owed = 0.0  # results are being used, so the forecast is over
        return copy

    def bring_to_disk(self, wanted: Input) -> bool:
        """Starts gathering or fetching an input there. The caller has checked that the window fits.

        False if the disk won't take it.
        """
        if (start := self.reserve_disk(wanted.size)) is None:
            return False
        copy = Copy(wanted.key, wanted.size, wanted.checksum, disk=start, window=GATHER_WINDOW)
        self.ledger.charge(copy.window)
        self.insert(copy)
        copy.busy = Busy.LOCATING
        self.fetching += 1
        self.outbox.append(link.Locate(copy.key, copy.checksum))
        return True

    def put_on_disk(self, copy: Copy) -> bool:
        """Starts moving a task's input out of memory. False if the disk won't take it."""
        if copy.assembled:
            return bool(copy.window)
        if copy.packed >= 0:
            return self.flush(copy)
        if copy.offset < 0 or copy.busy or (copy.pins and copy.disk >= 0):
            return True
        return self.push_out(copy)

    # For what comes from a peer or the disk.

    def source(self, source: link.Source) -> None:
        copy = self.copies.get(source.key)
        if source.key in self.displaced:
            copy = next((e for e in self.displaced[source.key] if e.busy is Busy.LOCATING), copy)
        if copy is None or not (copy.busy is Busy.LOCATING or copy.source):
            return
        if source.address is None:
            if copy.busy is Busy.FETCHING:
                self.effects.append(Fetch(copy, None))
            self.delete(copy)
        else:
            copy.busy, copy.assembled = Busy.FETCHING, False
            self.is_exchanging &= copy.size < LEAST_COMING
            copy.source = source if (source.turn or copy.source) and not copy.window else None
            self.effects.append(Fetch(copy, source.address))

    def lagging(self, copy: Copy, silent: bool) -> None:
        if self.has(copy) and copy.source and copy.source.turn:
            self.outbox.append(link.Locate(copy.key, copy.checksum, None, copy.source.turn, silent))

    def assemble(self, key: int) -> Copy | None:
        """The copy that waited for a source, if it still does. The caller has it gathered."""
        copy = self.copies.get(key)
        if copy is None or copy.busy is not Busy.LOCATING:
            return None
        copy.busy, copy.assembled, copy.source = Busy.FETCHING, True, None
        return copy

    def fetched(self, copy: Copy, address: str, intact: bool) -> None:
        current = self.has(copy)
        copy.busy = Busy.LOCATING  # nothing is writing to it any more
        if current and intact:
            self.fetching -= 1
            copy.busy, copy.ready, copy.source = Busy.NO, not copy.window, None
            if copy.window and not copy.assembled:  # it is now like any that has been spilled
                self.ledger.charge(-copy.window)
                copy.window, self._moved[copy.key] = 0, None
                self.is_on_disk(copy)
            if copy.assembled:
                self.rest(copy)
            elif copy.displaced_from:
                self.unclaimed.add(copy)
                self.outbox.append(link.Inherited(copy.true_key, copy.checksum))
                self.rest(copy)
            else:
                self.announce(copy)
        elif current and self.connected and (copy.key in self.uses or copy.asked_for):
            self.outbox.append(link.Locate(copy.true_key, copy.checksum, address))
        else:
            self.delete(copy)

    def refuse_incoming(self) -> None:
        """Gives up the fetches that have no source yet, unless a task here is waiting for one."""
        copies = self.copies.values() if self.fetching else ()
        waiting = [copy for copy in copies if copy.busy is Busy.LOCATING]
        for copy in waiting:
            if copy.key not in self.uses or not self.connected:
                self.delete(copy)

    def stop_reading(self, copy: Copy) -> None:
        self.reading -= 1
        copy.busy = Busy.NO
        self._end_read(copy)

    def loaded(self, copy: Copy, intact: bool) -> None:
        self.stop_reading(copy)
        copy.ready = intact
        if intact:
            self.read_back += copy.size
            self._moved[copy.key] = None
            self.rest(copy)
        else:
            self.damaged(copy)

    def damaged(self, copy: Copy, may_return: bool = False) -> None:
        if copy.number:
            checksum = copy.checksum if may_return else 0
            self.outbox.append(link.Damaged(copy.key, copy.number, may_return, checksum))
        self.delete(copy)

    def damaged_on_disk(self, copy: Copy) -> None:
        """Bytes that are in memory too are still good. The copy may have gone meanwhile."""
        if not self.has(copy) or copy.disk < 0 or copy.busy is Busy.WRITING:
            return
        if copy.ready:
            self.eviction.discard(copy)
            copy.disk_damaged = True
            self.rest(copy, used=False)
        else:
            self.damaged(copy)

    # For peers.

    def find(self, key: int, checksum: int) -> Copy | None:
        """A copy that can be read now: from memory if it is `ready`, or else from disk."""
        copy = self.copies.get(key)
        if key in self.displaced:
            copy = next((each for each in self.displaced[key] if each.checksum == checksum), copy)
        if copy is None or copy.checksum != checksum or copy.busy >= Busy.LOCATING:
            return None
        return None if copy.assembled else copy

    def lend(self, key: int, checksum: int, follows: bool) -> Copy | None:
        """Only a follower is lent a copy that is on its way. That has no number, so can't count."""
        copy = self.find(key, checksum)
        if follows and (coming := self.copies.get(key)) and coming.busy >= Busy.LOCATING:
            is_in_memory = not (coming.assembled or coming.window)
            copy = coming if coming.checksum == checksum and is_in_memory else None
        if copy is not None:
            self.eviction.discard(copy)
            self.pin(copy)
            copy.elsewhere = True
        return copy

    def pin(self, copy: Copy) -> None:
        """Keeps a copy's bytes where they are until it is `returned`."""
        if copy.offset >= 0:
            self.eviction.discard(copy)
        self.loans[copy] = self.loans.get(copy, 0) + 1
        copy.pins += 1

    def returned(self, copy: Copy, used: bool = True) -> None:
        if others := self.loans.pop(copy) - 1:
            self.loans[copy] = others
        self._end_read(copy)
        self.unpin(copy, used)

    # For the scheduler.

    def announce(self, copy: Copy) -> None:
        """Tells the scheduler of a copy that it has no record of."""
        self.number(copy)
        self.outbox.append(link.Fetched(copy.key, copy.number, copy.checksum, copy.size))
        if copy.recorded_by:
            self.outbox.append(link.Inherited(copy.key, copy.checksum))
        self.rest(copy)

    def free(self, key: int, number: int) -> None:
        """Only the very copy that the scheduler struck: a later one has another number."""
        copy = self.copies.get(key)
        if key in self.displaced:
            copy = next((each for each in self.displaced[key] if each.number == number), copy)
        if copy is None or copy.number != number:
            return
        copy.number = 0
        if copy.busy is Busy.OFFERED:
            self.end_offer(copy)
        if copy.recorded_by:
            self.eviction.discard(copy)
            self.unclaimed.add(copy)
        self.rest(copy)
        if key in self.displaced:
            self.reinstate(key)

    def keep(self, key: int) -> None:
        if (copy := self.copies.get(key)) is not None and copy.busy is Busy.OFFERED:
            self.spill_offered(copy)

    def inventory(self) -> Iterator[link.Held]:
        """Numbers every copy afresh, so that no order from an earlier connection can name one.

        Unclaimed copies are offered again. Nothing else may happen until this has been used up.
        """
        self.newly_written, self._moved = [], {}
        for copy in list(self.unclaimed):
            self.number(copy)
            self.rest(copy, used=False)
        number, held = self.last_number, link.Held
        for copy in self.copies.values():
            if copy.number:
                copy.number = number = number + 1
                key, size, on_disk = copy.displaced_from or copy.key, copy.size, not copy.ready
                yield held(
                    key, number, size, copy.checksum, copy.basis, on_disk, copy.stays, copy.meaning
                )
        self.last_number = number
        for key in list(self.displaced):
            self.reinstate(key)
