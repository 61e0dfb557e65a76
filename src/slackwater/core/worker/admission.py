"""Starts tasks, and feeds running ones, only with memory that has been reserved first.

At any moment one claimant is first in line: a running task that asked for more, or else the
head of the queue. Only it may push out other tasks' inputs, and nothing overtakes it for
memory. So it always gets either what it asked for or all there is, and nothing deadlocks.
"""

from __future__ import annotations

from collections.abc import Callable
from itertools import islice

from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slots import Job, Phase, Slot, Slots
from slackwater.core.worker.store import COPY_BOOKKEEPING, Store
from slackwater.protocol import slots as process
from slackwater.protocol.base import Cause
from slackwater.protocol.workers import Input

LOOKAHEAD = 32  # queued tasks whose inputs may be brought in early
LEAST_GRANT = 2 * MIB
DISK_ROUND_TRIP_RATE = 512 * MIB  # a second, to write a result and read it back


class Admission:
    def __init__(
        self,
        ledger: Ledger,
        store: Store,
        slots: Slots,
        end: Callable[[Job, Cause | None], None],
    ) -> None:
        """`end` fails a job that will never fit here, or with no cause gives it back."""
        self.queue: list[Job] = []
        self.blocked = False  # the claimant is waiting for memory
        self.reserve_share = 1 / 32  # of usable memory, which inputs fetched early leave free
        self._ledger = ledger
        self._store = store
        self._slots = slots
        self._end = end

    @property
    def needed(self) -> int:
        """What task processes need now, without what is only lent to them."""
        return sum(slot.standing or slot.allowance for slot in self._slots.all)

    def advance(self, depth: int | None = None) -> None:
        """Answers running tasks, then works on the first `depth` queued ones (default: all)."""
        self.blocked = False
        asking = [slot for slot in self._slots.everyone if slot.need is not None]
        # Results go first: storing one ends a task, which frees memory for the rest.
        asking.sort(key=lambda slot: (not isinstance(slot.need, process.NeedOutput), slot.started))
        for slot in asking:
            if slot.need is not None and not self._feed(slot):
                return
        beyond = 0 if depth is None else max(len(self.queue) - depth, 0)
        while self._advance_queue(min(len(self.queue) - beyond, LOOKAHEAD)):
            pass

    def _advance_queue(self, depth: int) -> bool:
        """One pass over the queue. True if it took a task off it."""
        store = self._store
        for place, job in enumerate(islice(self.queue, depth)):
            slot = self._slots.idle_for(job)
            claimant = slot if place == 0 else None
            if job.run.outline:
                return claimant is not None and self._make_room_for_run(job, claimant)
            if job.from_disk:
                return claimant is not None and self._start_from_disk(job, claimant)
            if job.staged_at != store.losses and not job.stepwise:
                short = self._stage(job, job.stored, early=claimant is None)
                if short is None:
                    return self._dismiss(job, None)
                if short > 0 and claimant is None:
                    if place <= len(self._slots.all):
                        store.evict(short)
                    return False
                if short > 0:
                    stuck = not self._reclaim(short, job, claimant)
                    return self._dismiss(job, Cause.MEMORY) if stuck else not self.blocked
            if slot is not None and (job.stepwise or self._arrived(job)):
                return self._start(job, slot, first=place == 0)
        return False

    def _start_from_disk(self, job: Job, slot: Slot) -> bool:
        store, waiting = self._store, False
        for each in job.stored:
            copy = store.copies.get(each.key)
            if copy is None or copy.checksum != each.checksum:
                return self._dismiss(job, None)
            if not store.put_on_disk(copy):
                return self._dismiss(job, Cause.MEMORY)
            waiting |= bool(copy.busy)
        self.blocked = waiting
        return not waiting and self._start(job, slot, first=True)

    def _make_room_for_run(self, job: Job, slot: Slot) -> bool:
        if job.reserved:
            return False
        if (short := job.run.bulk - self._ledger.available) > 0:
            stuck = not self._reclaim(short, job, slot)
            return self._dismiss(job, Cause.MEMORY) if stuck else not self.blocked
        job.reserved = job.run.bulk
        self._store.reserve_heap(job.run.key, job.reserved)
        return False

    def _stage(self, job: Job, inputs: list[Input], early: bool) -> int | None:
        """Brings inputs in, all or none. Returns the bytes lacking, or None if one is stale."""
        store, absent, awaited, size = self._store, [], [], 0
        for each in inputs:
            copy = store.copies.get(each.key)
            if copy is not None and copy.checksum != each.checksum:
                return None
            if copy is None or not copy.ready:
                awaited.append(each)
                if copy is None or copy.offset < 0:
                    absent.append(each)
                    size += whole_pages(each.size) + COPY_BOOKKEEPING
        if absent:
            margin = int(self._ledger.usable * self.reserve_share) if early else 0
            if (short := size + margin - self._ledger.available) > 0:
                return short
            for each in absent:
                store.bring(each.key, each.size, each.checksum, each.hot)
        job.awaited, job.staged_at = awaited, store.losses
        return 0

    def _arrived(self, job: Job) -> bool:
        awaited, copies = job.awaited, self._store.copies
        while awaited and copies[awaited[-1].key].ready:
            awaited.pop()
        return not awaited

    def _start(self, job: Job, slot: Slot, first: bool) -> bool:
        ledger, run, count = self._ledger, job.run, len(self._slots.all)
        scratch, crowded = job.grant([] if job.stepwise else job.stored, ledger.usable, count)
        base = slot.usage.resident - slot.usage.reusable
        growth = max(base + scratch - slot.allowance, 0)
        hint = run.size_hint
        modest = INLINE_BYTES < hint <= ledger.usable // (8 * count) and not job.had_everything
        output = whole_pages(hint) if modest else 0
        if (short := growth + output - ledger.available) > 0:
            if not first:
                self._store.evict(short)
                return False
            if self._reclaim(short, job, slot):
                return not self.blocked
            growth, output = min(growth, ledger.available), 0
            if slot.allowance + growth - base < LEAST_GRANT + run.bulk // 2 or growth < 0:
                return self._dismiss(job, Cause.MEMORY)
        self.queue.remove(job)
        slot.phase, slot.job, slot.started = Phase.RUNNING, job, self._store.now
        slot.base, slot.mapped = base, False
        offset = ledger.allocate(output) if output else 0
        slot.output = Copy(run.key, output, 0, offset=offset) if output else None
        slot.standing = slot.allowance + growth
        # Memory that nothing else wants is lent too, so that few tasks ever meet their limit.
        spare = (ledger.untouched if hint else ledger.available) - growth
        self._slots.allow(slot, slot.standing + max(spare, 0) // (2 * count))
        placed = None if job.stepwise else self._slots.pin(slot, job, run.inputs, crowded)
        self._slots.tell(
            slot, process.Execute(run.key, run.payload, placed, slot.allowance, offset, output)
        )
        return True

    def _dismiss(self, job: Job, cause: Cause | None) -> bool:
        self.queue.remove(job)
        self._end(job, cause)
        return True

    def _feed(self, slot: Slot) -> bool:
        """Answers a running task's need, if it can be yet."""
        need, job = slot.need, slot.job
        assert job is not None
        while slot.need is not None and not self.blocked:
            if isinstance(need, process.NeedMemory):
                self._feed_memory(slot, job, need)
            elif isinstance(need, process.NeedOutput):
                self._feed_output(slot, job, need.size)
            elif isinstance(need, process.NeedInputs) and not self._feed_inputs(slot, job, need):
                break
        return slot.need is None

    def _feed_memory(self, slot: Slot, job: Job, need: process.NeedMemory) -> None:
        ledger = self._ledger
        scratch = slot.allowance - slot.base
        if need.unguarded:
            growth = ledger.usable // (2 * len(self._slots.all)) - scratch
            growth = max(growth, ledger.untouched // (2 * len(self._slots.all)), 0)
        elif need.wanted > ledger.usable:
            growth = 0  # hopeless, so nothing is spilled for it
        elif need.failed:
            growth = max(scratch // 2, need.wanted) if need.wanted else scratch
        else:
            growth = max(need.wanted, LEAST_GRANT)
        if growth > max(ledger.available, 0):
            if self._reclaim(growth - ledger.available, job, slot):
                return
            growth, job.had_everything = max(ledger.available, 0), True
        slot.unguarded |= need.unguarded
        if need.failed and growth:
            job.scratch = scratch + growth
        slot.standing = slot.allowance + growth
        self._grant(slot, process.Granted(slot.standing))

    def _feed_output(self, slot: Slot, job: Job, size: int) -> None:
        ledger = self._ledger
        short = whole_pages(size) - ledger.available
        inputs = sum(copy.size for copy in slot.pinned)
        slot.standing = slot.base  # its grant is about to come back, so nothing is spilled for it
        could_fit = size + inputs + slot.allowance < ledger.usable
        if short <= 0:
            slot.output = Copy(job.run.key, size, 0, offset=ledger.allocate(size))
            self._grant(slot, process.Granted(slot.allowance, offset=slot.output.offset))
        elif could_fit and size > ledger.usable // 8 and self._await_other_slots(size, short):
            self.blocked = True
        elif could_fit and self._store.evict(short) and self._store.leaving:
            self.blocked = whole_pages(size) > ledger.available
        elif whole_pages(size) <= ledger.available:
            return
        elif (offset := self._store.reserve_disk(size)) is not None:
            slot.output = Copy(job.run.key, size, 0, disk=offset)
            self._grant(slot, process.Granted(slot.allowance, offset=offset, to_disk=True))
        else:
            self._abort(slot, job, Cause.MEMORY)

    def _await_other_slots(self, size: int, short: int) -> bool:
        """False unless they may give back enough sooner than the disk could take a result."""
        slots, since = self._slots, self._store.now - size / DISK_ROUND_TRIP_RATE
        young = [each for each in slots.all if each.job and not each.need and each.started > since]
        resting = [each for each in slots.all if not (each.job or each.shrunk or each.retired)]
        scratch = sum(each.allowance - each.base for each in young)
        if scratch + sum(each.usage.reusable for each in resting) < short:
            return False
        for each in resting:
            if each.phase is Phase.IDLE:
                slots.shrink(each)
        return True

    def _feed_inputs(self, slot: Slot, job: Job, need: process.NeedInputs) -> bool:
        """False while the inputs are on their way."""
        inputs = [job.run.inputs[position] for position in need.positions]
        stored = [each for each in inputs if each.data is None]
        short = self._stage(job, stored, early=False)
        least = need.usage.resident + LEAST_GRANT
        if short is None:
            self._abort(slot, job, None)
        elif short > 0 and slot.allowance > max(slot.standing, least):
            self._slots.allow(slot, max(slot.standing, least))  # the rest was only lent
        elif short > 0:
            target = self._ledger.available + short
            if self._reclaim(short, job, slot, stored):
                return True
            if (rest := slot.allowance - (target - self._ledger.available)) >= least:
                self._slots.allow(slot, rest)
            elif slot.base > slot.fresh_size + self._ledger.usable // 16:
                self._start_again(slot, job, 0)  # without what earlier tasks left behind
            else:
                self._abort(slot, job, Cause.MEMORY)
        elif self._arrived(job):
            placed = self._slots.pin(slot, job, inputs, crowded=True)
            regained = min(slot.standing, slot.allowance + self._ledger.available)
            self._grant(slot, process.Granted(max(slot.allowance, regained), placed))
        else:
            return False
        return True

    def _grant(self, slot: Slot, granted: process.Granted) -> None:
        slot.need = None
        self._slots.allow(slot, granted.allowance)
        self._slots.tell(slot, granted)

    def _start_again(self, slot: Slot, job: Job, place: int) -> None:
        job.staged_at = -1
        self.queue.insert(place, job)
        self._slots.respawn(slot)

    def _abort(self, slot: Slot, job: Job, cause: Cause | None) -> None:
        self._slots.respawn(slot)
        self._end(job, cause)

    def _reclaim(
        self, short: int, job: Job, own: Slot | None, inputs: list[Input] | None = None
    ) -> bool:
        """Frees memory for the claimant, gentlest means first. False if there is no more.

        Sets `blocked` unless the memory is already there.
        """
        ledger, store, slots = self._ledger, self._store, self._slots
        target = ledger.available + short
        enough = store.evict(short)
        idle = [slot for slot in slots.all if slot.phase is Phase.IDLE]
        others = [slot for slot in slots.all if slot is not own and slot.phase is not Phase.IDLE]
        coming = any(slot.need is None for slot in others)
        if not enough and not coming:
            for slot in idle:
                if not slot.shrunk:
                    slots.shrink(slot)
                    coming = True
        if not enough and not coming:
            if inputs is None:
                inputs = [] if job.stepwise or job.from_disk else job.stored
            enough = store.evict(target - ledger.available, {each.key for each in inputs})
        if ledger.available >= target:
            return True
        self.blocked = True
        if enough or coming or store.leaving or store.in_flight:
            return True
        for slot in idle:
            if slots.is_bloated(slot):
                slots.respawn(slot)
                return True
        if others:  # every running task waits for another's memory, so the youngest starts again
            youngest = max(others, key=lambda slot: slot.started)
            assert youngest.job is not None
            youngest.job.scratch = 2 * (youngest.allowance - youngest.base)
            self._start_again(youngest, youngest.job, len(self.queue))
            return True
        self.blocked = False
        return False
