"""Makes room in memory: by letting go of what is on disk, by offering, packing or writing."""

from __future__ import annotations

from collections.abc import Container

from msgspec.structs import replace

from slackwater.config.limits import KIB, MIB
from slackwater.core.worker.disk import AT_LIMIT
from slackwater.core.worker.effects import Busy, Catalogue, Copy, Write
from slackwater.core.worker.extents import MOST_PACKED, footprint
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.tier import Tier
from slackwater.protocol import workers as link
from slackwater.protocol.tasks import Input

OFFER_SECONDS = 0.5  # for the scheduler's answer; most copies could have been written by then
# The other holder may have to read its copy from a busy disk, which writing this one would slow.
VOUCHING_RATE, MOST_VOUCHING_SECONDS = 50e6, 4.0
LEAST_OFFERED = 256 * KIB  # a smaller replica is cheaper to spill than to ask about
LEAST_WRITTEN = 4 * MOST_PACKED  # small copies leave together, or each would take a page on disk
# A write can't be called back, so those that no task waits for stop at this fraction of the cap.
IDLE_WRITE_SHARE = 64
AHEAD_SHARE = 24  # for those that are forecast, which must keep up with a whole batch of tasks

MOST_FORECASTS = 16
SWELL = 1.25  # what a worker stores may rise and fall by this factor, and still not be growing
# On a worker that spills, inputs that are being gathered take up to this fraction of the cap.
COMING_SHARE, LEAST_COMING = 20, MIB
COMING_SECONDS = 2.0  # one that takes longer may be stuck, and holds no others back


class Spilling(Tier):
    """Never removes the bytes of a copy that is on record: they are in memory, on disk or both."""

    def __init__(self, ledger: Ledger, disk_limit: int) -> None:
        super().__init__(ledger, disk_limit)
        self.spilled = 0  # plain bytes that have been written or packed
        self.progress = 0  # rises with that, and as packed copies reach the disk
        self.reading = 0  # copies that tasks are waiting for, which writes would hold up
        self.ahead: set[int] = set()  # keys that are being written, but will stay in memory
        self._owed = 0.0  # bytes to write ahead of need
        self._forecasts: dict[int, tuple[float, float]] = {}  # by group: its most, and its bytes
        self._most_stored = 0.0  # lately, when writing ahead
        self._growth = 0  # bytes of new results, lately, beyond what has been spilled
        self._coming: dict[Copy, float] = {}  # large inputs, and since when; entries go stale
        self.stalled: dict[int, Copy] = {}  # gathers that wait for lost blocks: see `Assembling`

    @property
    def is_swamped(self) -> bool:
        """Whether a further input would only slow the others, and push a result out meanwhile."""
        return bool(self._coming) and self._coming_bytes() >= self.ledger.cap // COMING_SHARE

    def stall(self, copy: Copy) -> None:
        self.stalled[copy.key] = copy
        self._coming.pop(copy, None)

    def is_stalled(self, inputs: list[Input]) -> bool:
        return any(each.key in self.stalled for each in inputs)

    def give_up_stalled(self) -> bool:
        """Frees the latest stalled gather's memory. False if there is none."""
        if copy := next(filter(self.has, reversed(self.stalled.values())), None):
            self.delete(copy)
        return copy is not None

    def evict(self, size: int, wanted: Container[int] | None = None, idly: bool = False) -> bool:
        """Starts freeing this much, counting what is already leaving. False if it can't.

        With `wanted`, inputs of queued tasks may go too, except those keys. `idly` means that
        no task waits for the memory, so only a disk with time to spare is written to.
        """
        ledger = self.ledger
        target = ledger.available + size
        is_stuck = False
        while self.unclaimed and not is_stuck and ledger.available + self.leaving < target:
            if (stray := self.unclaimed.take_from_arena()) is None:
                break
            if is_stuck := not self.push_out(stray):
                self.unclaimed.add(stray)
        while ledger.available < target:
            victim = self.eviction.choose(self.now)
            if victim is None or victim.disk < 0 or victim.hot:
                if ledger.available + self.leaving >= target:
                    self.ahead.clear()  # counted on, so they may not stay after all
                    break
                if packed := self._flushed_before(victim):
                    if idly and not self._disk_has_time():
                        return False
                    if self.flush(packed):
                        continue
                if idly and victim and not (self._is_spare(victim) or self._may_spill_idly()):
                    return False
            if (victim := victim or self._queued_input(wanted)) is None:
                if is_stuck and not self.disk.error:
                    self.disk.failed(AT_LIMIT, self.now)
                return False
            if self.push_out(victim):
                if victim.busy is Busy.WRITING and victim.size <= MOST_PACKED:
                    self._write_more_small()
            elif spare := next(filter(self._is_spare, self.eviction.likely_spares()), None):
                self.push_out(spare)
            elif not ((packed := self._flushed_before(None)) and self.flush(packed)):
                return False
        return True

    def drop_written(self, size: int) -> bool:
        """Frees this much at once, as far as the next results to leave are on disk already."""
        target = self.ledger.available + size
        while self.ledger.available < target:
            victim = self.eviction.choose(self.now)
            if victim is None or victim.disk < 0 or victim.hot:
                return False
            self.push_out(victim)
        return True

    def write_ahead(self, group: int, share: float, size: int) -> None:
        """Schedules a share of a new result's bytes for writing, to stay in memory until needed.

        The disk then works from the start of a phase. If it keeps up, the parts on it are evenly
        spread, and so keep it evenly busy when they are read back. A result that only takes the
        place of one that was freed, as in a loop, counts for nothing. A share that rises, as it
        does while a graph arrives, holds for the group's earlier results too.
        """
        growth = min(max(self.stored - self._most_stored, 0), size)
        if group not in self._forecasts and len(self._forecasts) == MOST_FORECASTS:
            self._forecasts.clear()
        most, made = self._forecasts.get(group, (share, 0.0))
        self._forecasts[group] = max(most, share), made + growth
        self._owed += share * growth + max(share - most, 0.0) * min(made, self.stored)
        self._most_stored = min(max(self._most_stored, self.stored), self.stored * SWELL)
        self._keep_writing()

    def push_out(self, copy: Copy) -> bool:
        """Starts moving a copy out of memory. False if the disk won't take it."""
        if copy.assembled:
            self.delete(copy)
        elif copy.disk >= 0:
            self.eviction.discard(copy)
            self.unload(copy)
        elif self._is_spare(copy):
            self._begin(copy, Busy.OFFERED)
            vouching = min(self.leaving / VOUCHING_RATE, MOST_VOUCHING_SECONDS)
            self.offers[copy] = self.now + OFFER_SECONDS + vouching
            copy.was_kept = not self.disk.error  # unless it is freed
            self.outbox.append(link.Offer(copy.key, copy.number, bool(self.disk.error)))
        else:
            needed = bool(copy.number) or copy.key in self.uses
            if (start := self.reserve_disk(copy.size, packed=True, needed=needed)) is None:
                return False
            copy.disk = start
            self._begin(copy, Busy.WRITING)
            self.effects.append(Write(copy))
            self._owed = max(self._owed - copy.size, 0.0)
            self._growth = max(self._growth - copy.size, 0)
        return True

    def written(self, copy: Copy, error: str, packed_size: int = 0, is_kept: bool = False) -> None:
        self.leaving -= footprint(copy.size)
        copy.busy = Busy.NO
        stays = copy.pins or copy.key in self.uses or (copy.key in self.ahead and not is_kept)
        self.ahead.discard(copy.key)
        self._end_pack(copy, packed_size, is_kept)
        if error:
            self.free_disk(copy)
            self.disk.failed(error, self.now)
        else:
            self.disk.error = self.disk.error if is_kept else ""
            self.is_on_disk(copy)
            if not stays:
                self.unload(copy)
        self.rest(copy, used=False)
        self._keep_writing()

    def flushed(self, copy: Copy, error: str) -> None:
        self._end_flush(copy, is_written=not error)
        if error:
            self.disk.failed(error, self.now)
        else:
            self.disk.error = ""
            self.progress += 1
            self._catalogue(copy)
        self.rest(copy, used=False)
        self._keep_writing()

    def is_on_disk(self, copy: Copy) -> None:
        """Records a write that has succeeded, if only as far as the packed tier."""
        self.spilled += copy.size
        self.progress += 1
        if copy.packed < 0:
            self._catalogue(copy)

    def _catalogue(self, copy: Copy) -> None:
        self.newly_written.append(copy.true_key)
        if not copy.stays:  # a later worker would have the stub, but not its value
            listed = replace(copy, key=copy.true_key) if copy.key < 0 else copy
            self.effects.append(Catalogue(listed, copy.disk, copy.recorded_by or self.scheduler))

    def reserve_disk(self, size: int, packed: bool = False, needed: bool = True) -> int | None:
        """A lack of space counts as the disk's failure only if the copy is `needed`."""
        disk = self.disk
        if disk.refuses(self.now):
            return None
        if (start := disk.reserve(size, packed)) is None and needed:
            disk.failed(AT_LIMIT, self.now)
        return start

    def spill_offered(self, copy: Copy) -> None:
        """An offer was turned down or not answered, so the copy is spilled instead."""
        self.end_offer(copy)
        copy.elsewhere = False
        if copy.pins or copy.key in self.uses or not self.push_out(copy):
            self.rest(copy)

    def expire_offers(self) -> None:
        for copy in [copy for copy, deadline in self.offers.items() if deadline <= self.now]:
            self.spill_offered(copy)

    def _begin(self, copy: Copy, busy: Busy) -> None:
        copy.busy = busy
        self.eviction.discard(copy)
        self.leaving += footprint(copy.size)

    def _coming_bytes(self) -> int:
        self._coming = {
            copy: since
            for copy, since in self._coming.items()
            if copy.busy is Busy.LOCATING or (copy.busy and copy.assembled)
            if self.now - since < COMING_SECONDS
        }
        return sum([copy.size for copy in self._coming])

    def _only_consumes(self) -> bool:
        """Inputs pass through, so while they come no room is cleared but for new results."""
        return not self._growth and self._coming_bytes() > 0

    def _may_spill_idly(self) -> bool:
        if self._only_consumes():
            return False
        if self._is_shrinking:  # so most likely the disk is not needed
            return self.leaving < self.ledger.cap // IDLE_WRITE_SHARE
        return self._disk_has_time()

    def _disk_has_time(self, share: int = IDLE_WRITE_SHARE) -> bool:
        return not self.reading and self.leaving < self.ledger.cap // share

    def _keep_writing(self) -> None:
        if self._owed < LEAST_WRITTEN or self._only_consumes():
            return
        while self._owed > 0 and self._disk_has_time(AHEAD_SHARE) and not self.disk.error:
            if (copy := self.eviction.worth_writing()) is None:
                self._owed = 0.0
            elif copy.size > self._owed:
                return
            elif self.push_out(copy):
                self.ahead.add(copy.key)

    def _write_more_small(self) -> None:
        size = 0
        while size < LEAST_WRITTEN:
            copy = self.eviction.worth_writing()
            if copy is None or copy.size > MOST_PACKED or not self.push_out(copy):
                return
            size += copy.size

    def _queued_input(self, wanted: Container[int] | None) -> Copy | None:
        """The one that was asked for last, unless it would cost much more to get back."""
        best = None
        for key in reversed(self.uses) if wanted is not None else ():
            copy = self.copies.get(key)
            if copy is None or copy.offset < 0 or copy.pins or copy.busy or key in (wanted or ()):
                continue
            if not (copy.assembled or copy.hot):
                return copy
            if best is None or best.assembled > copy.assembled:
                best = copy
        return best

    def _is_spare(self, copy: Copy) -> bool:
        """Whether it may leave memory without a write."""
        if self.disk.error:
            worth_asking = (copy.elsewhere or copy.was_kept) and self.connected
        else:
            worth_asking = copy.elsewhere and copy.size >= LEAST_OFFERED and self.connected
        return copy.disk >= 0 or (worth_asking and copy.number > 0 and copy.key not in self.uses)
