"""Has a worker's task processes share one loaded copy of a large value that many tasks take.

    template ── fork ──▶ task process: loads it, becomes a holder ── fork ──▶ task processes

A fork copies the pages that it writes to, and reading an object writes to its reference count.
That *wear* is charged like any memory. A fork is replaced once it is worn, or once a task has
changed the value. A holder's fork may load another value, and become a holder of both.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING

from slackwater.config.limits import MIB
from slackwater.core.worker.files import Code
from slackwater.core.worker.jobs import Job
from slackwater.core.worker.parents import Parents
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of
from slackwater.protocol.live import COSTLY_BYTES, LARGE_VALUE, Loaded
from slackwater.protocol.slots import Granted, Placed
from slackwater.protocol.tasks import Input

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot, Slots

MOST_RECORDS = 1_024
LEAST_SAVED = 128 * MIB  # by sharing, or a sixteenth of memory; new forks lose what tasks cached
LEAST_WEAR = 32 * MIB  # that is worth a new fork
UNUSED_SECONDS = 2.0  # after which a holder goes, if its memory is wanted or its values are not
FORGOTTEN_SECONDS = 300.0  # after which it goes anyway

Name = tuple[int, int, Code]  # a key, a checksum, and the uploaded code that it is loaded with


@dataclass(slots=True)
class _Record:
    """What is known of one large value."""

    size: int = 0  # when loaded
    uses: int = 0
    loads: int = 0
    is_cheap: bool = False  # to load, so it is never kept
    is_apart: bool = False  # each process keeps its own
    refusals: int = 0  # by processes that could not fork
    keepers: tuple[Slot, ...] = ()  # the processes that last kept their own


@dataclass(slots=True, eq=False)
class _Holder:
    parent: Slot
    sizes: dict[Name, int]  # of its values, with those that it has inherited
    below: _Holder | None
    used_at: float
    wear: int  # by one task, in a new fork
    full_wear: int  # that forks have lately reached
    is_tried: bool = False  # until a task has ended in a fork, those two are guesses
    is_retired: bool = False  # it ends with the last task that runs in a fork of it

    @property
    def size(self) -> int:
        return sum(self.sizes.values())


class Live:
    def __init__(self, slots: Slots, parents: Parents, store: Store) -> None:
        self._slots = slots
        self._parents = parents
        self._store = store
        self._holders: dict[Slot | None, _Holder] = {}  # by their process, oldest first
        self._records: dict[Name, _Record] = {}
        self._offers: dict[Slot, tuple[Job, list[Name]]] = {}  # that Loaded will answer
        self._claims: dict[Slot, Job] = {}  # the forks that are starting, and for whom
        self._worn: set[Slot] = set()  # the forks that have run a task

    @property
    def size(self) -> int:
        """What the holders hold."""
        return sum(holder.parent.held for holder in self._holders.values())

    def origin_for(self, slot: Slot) -> Slot | None:
        """The holder to fork this process's successor from, if it was forked from one in use."""
        holder = self._holders.get(slot.origin)
        return (
            holder.parent if holder and not (holder.is_retired or self._is_unused(holder)) else None
        )

    def has_values(self, slot: Slot) -> bool:
        return slot.origin in self._holders or any(
            slot in r.keepers for r in self._records.values()
        )

    def idle_for(self, job: Job) -> Slot | None:
        """A process that has the task's values, or is to load them. One may be started for it."""
        names = [name for name, each in self._names(job).items() if self._keeps(name, each)]
        if (first := self._slots.idle()) is None or not (names or self._holders):
            return first
        idle = [slot for slot in self._slots.all if slot.is_idle]
        if job in self._claims.values():
            return None
        if not names:
            return self._without_values(job, idle)
        holder = self._best_holder(names)
        shared = holder.sizes.keys() & names if holder else set()
        lacking = [name for name in names if name not in shared]
        if any(name in offered for name in lacking for _, offered in self._offers.values()):
            return None
        if owners := [slot for slot in idle if self._has(slot, names)]:
            return max(owners, key=lambda slot: slot.started)
        # A new value goes on top of the others, so that tasks of any kind can run in any fork.
        if not shared and any(map(self._may_share, lacking)):
            holder = self._newest_holder()
        elif not shared:
            return idle[0]
        if holder is None:
            return min(idle, key=lambda slot: slot.origin in self._holders)
        forks = (slot for slot in idle if slot.origin is holder.parent)
        return next(forks, None) or self._replace_one(job, idle, holder.parent)

    def foreseen(self, job: Job, slot: Slot) -> int:
        """What must fit besides tasks' own needs, if this task is to start in this process."""
        if not (self._records and (growth := self._growth(job, slot))):
            return 0
        growth += sum(self._growth(each.job, each) for each in self._slots.all if each.job)
        return growth + self._store.ledger.usable // 12  # short of a pause

    def place(self, slot: Slot, job: Job, inputs: list[Placed]) -> None:
        """Says which inputs of a task that is starting are to be kept."""
        small = {e.key for e in job.stored if (e.hot or e.single) and e.size >= COSTLY_BYTES}
        if not (small and inputs) or job.from_disk or job.run.sets_up:
            return
        large, holder = self._names(job), self._holders.get(slot.origin)
        kept = [name for name, each in large.items() if self._keeps(name, each)]
        offered = [name for name in kept if self._may_share(name)]
        if holder and holder.sizes.keys() & kept:
            offered = [name for name in offered if name not in holder.sizes]
            self._note_use(holder)
        for each in inputs:
            each.keep = each.key in small and each.size < LARGE_VALUE
            each.keep |= any(each.key == name[0] for name in kept)
            each.offer = any(each.key == name[0] for name in offered)
        if offered:
            self._offers[slot] = job, offered
        for name in large:
            self._records[name] = self._records.pop(name, _Record())
            self._records[name].uses += 1
        while len(self._records) > MOST_RECORDS:
            del self._records[next(iter(self._records))]

    def loaded(self, slot: Slot, said: Loaded) -> bool:
        """False if its task must go back to the queue, to start in another process."""
        slots, job = self._slots, slot.job
        assert job is not None
        names, offered = self._names(job), self._offers.pop(slot, (job, []))[1]
        records = {n: self._records.setdefault(n, _Record()) for n in names if n[0] in said.costly}
        for name in offered:
            self._records.setdefault(name, _Record()).is_cheap = name not in records
        if said.fresh:
            self._note_loads(slot, records)
        slot.base = max(slot.base, slot.held)
        slot.expected = max(slot.expected, slot.held + job.scratch)
        if slot not in slots.staying.keepers and not slot.outdated and self._shares(job, records):
            if said.forkable:
                self._promote(slot, records)
                return False
            for record in records.values():  # earlier tasks may have been the cause
                record.refusals += 1
                record.is_apart = record.refusals > 1
            if not any(record.is_apart for record in records.values()):
                slots.respawn(slot)
                return False
        slots.tell(slot, Granted())
        return True

    def task_ended(self, slot: Slot, job: Job) -> bool:
        """True if the process is so worn that it is best replaced."""
        self._offers.pop(slot, None)
        holder = self._holders.get(slot.origin)
        if holder is None or holder.sizes.keys().isdisjoint(self._names(job)):
            return False
        self._note_use(holder)
        wear = slot.held - slot.fresh_size
        if slot not in self._worn:
            holder.wear = wear
            self._worn.add(slot)
        holder.full_wear = max(wear, holder.full_wear * 15 // 16 if holder.is_tried else 0)
        holder.is_tried = True
        # If tasks touch the same pages, a new fork would only copy them again.
        is_growing = slot.held - slot.base > holder.wear // 2
        most = max(LEAST_WEAR, 2 * holder.wear, holder.size // (2 * self._slots.count))
        return is_growing and wear > most and slot not in self._slots.staying.keepers

    def replaced(self, slot: Slot) -> None:
        self._offers.pop(slot, None)
        self._worn.discard(slot)
        self._forget_keeper(slot)

    def rested(self, slot: Slot) -> None:
        """A process has started, or has dropped the values that it kept for itself."""
        self._claims.pop(slot, None)
        self._forget_keeper(slot)
        self.end_retired()

    def tick(self, is_short: bool) -> None:
        """`is_short` says that memory is wanted."""
        store = self._store
        for holder in list(self._holders.values()):
            forks = self._forks(holder)
            if users := [s for s in forks if s.job and holder.sizes.keys() & self._names(s.job)]:
                self._note_use(holder)
            if not holder.is_tried and any(store.now > slot.started + 1 for slot in users):
                holder.full_wear = max(slot.held - slot.fresh_size for slot in users)
            unwanted = self._unwanted(holder)
            is_spent = is_short or store.leaving or unwanted == holder.size
            is_forgotten = store.now > holder.used_at + FORGOTTEN_SECONDS
            is_wasteful = unwanted > store.ledger.usable // 16
            if (is_spent and self._is_unused(holder)) or is_forgotten or is_wasteful:
                self._retire(holder)
        self.end_retired()

    def drop_unused(self) -> bool:
        """For want of memory. True if a holder's memory is about to be free."""
        is_stuck = all(s.job is None or s.waiting_since is not None for s in self._slots.all)
        if not self._is_freeing():
            idle = [each for each in self._holders.values() if self._can_end(each)]
            unwanted = [each for each in idle if not self._is_wanted(each)]
            if victims := unwanted or (idle if is_stuck else []):
                self._give_up(victims[-1])
        return self._is_freeing()

    def give_way(self, slot: Slot) -> bool:
        """For a task that can't fit beside the holder of its process. False if there is none."""
        if (holder := self._holders.get(slot.origin)) is None:
            return False
        while holder.below is not None:
            holder = holder.below
        self._give_up(holder)
        return True

    def lost(self, parent: Slot) -> None:
        if holder := self._holders.get(parent):
            self._retire(holder)

    def retire_all(self) -> None:
        for holder in self._holders.values():
            holder.is_retired = True

    def end_retired(self) -> None:
        """After their forks, which would be charged for the pages of a holder that had ended."""
        for holder in [each for each in self._holders.values() if each.is_retired]:
            for slot in self._forks(holder):
                if slot not in self._slots.staying.keepers:
                    self._slots.outdate(slot)
            if not self._forks(holder):
                self._parents.end(holder.parent)
            if holder.parent.index not in self._parents.by_index:
                del self._holders[holder.parent]

    def _names(self, job: Job) -> dict[Name, Input]:
        """Of a task's large inputs that other tasks may take too."""
        if job.stepwise or job.from_disk or not job.reused:
            return {}
        code = self._slots.files.code(job.run.files, session_of(job.run.key))
        return {(each.key, each.checksum, code): each for each in job.reused}

    def _keeps(self, name: Name, wanted: Input) -> bool:
        """On its first use, a value is kept only if that can hardly be in the task's way."""
        if (record := self._records.get(name)) is not None:
            return not record.is_cheap
        return self._is_reused(wanted) or wanted.size < self._store.ledger.usable // 32

    def _is_reused(self, wanted: Input) -> bool:
        return wanted.hot or self._store.uses.get(wanted.key, 0) > 1

    def _may_share(self, name: Name) -> bool:
        record = self._records.get(name)
        return record is None or not (record.is_apart or (self._slots.count == 1 and record.loads))

    def _shares(self, job: Job, records: dict[Name, _Record]) -> bool:
        """Whether to make a holder of the process that has loaded these. They may be set apart."""
        if not records or any(record.is_apart for record in records.values()):
            return False
        size, usable = sum(each.size for each in records.values()), self._store.ledger.usable
        if any(each.loads > 2 for each in records.values()) and size < usable // 3:
            return True  # tasks change it, and a fork undoes that faster than a load
        if size * (self._slots.count - 1) < min(LEAST_SAVED, usable // 16):
            for record in records.values():
                record.is_apart = self._slots.count > 1
            return False
        inputs = self._names(job)
        return any(self._is_reused(inputs[name]) or r.uses > 1 for name, r in records.items())

    def _growth(self, job: Job, slot: Slot) -> int:
        """What a process is likely to gain yet by this task's values, and to keep afterwards."""
        holder, names, growth = self._holders.get(slot.origin), self._names(job), 0
        if holder and not holder.sizes.keys().isdisjoint(names):
            growth = holder.full_wear - (slot.held - slot.fresh_size)
        lacking = (name for name in names if name in self._records and not self._has(slot, [name]))
        return max(growth, 0) + sum(self._records[name].size for name in lacking)

    def _note_loads(self, slot: Slot, records: dict[Name, _Record]) -> None:
        for record in records.values():
            record.size = max(record.size, (slot.held - slot.base) // len(records))
            record.loads += 1
            record.keepers = (slot, *(each for each in record.keepers if each is not slot))

    def _forget_keeper(self, slot: Slot) -> None:
        for record in self._records.values():
            if slot in record.keepers:
                record.keepers = tuple(each for each in record.keepers if each is not slot)

    def _promote(self, slot: Slot, records: dict[Name, _Record]) -> None:
        below = self._holders.get(slot.origin)
        sizes = (below.sizes if below else {}) | {name: r.size for name, r in records.items()}
        parent = self._parents.promote(slot)
        guess = sum(sizes.values()) // 3
        self._holders[parent] = _Holder(parent, sizes, below, self._store.now, guess, guess)
        self._slots.start(slot, parent)

    def _has(self, slot: Slot, names: list[Name]) -> bool:
        holder = self._holders.get(slot.origin)
        inherited = holder.sizes if holder else {}
        records = (self._records.get(name) for name in names if name not in inherited)
        return all(record is not None and slot in record.keepers for record in records)

    def _best_holder(self, names: list[Name]) -> _Holder | None:
        holders = [each for each in reversed(self._holders.values()) if self._is_sound(each)]
        return max(holders, key=lambda h: sum(h.sizes.get(name, 0) for name in names), default=None)

    def _newest_holder(self) -> _Holder | None:
        holders = (each for each in reversed(self._holders.values()) if self._is_sound(each))
        most = self._store.ledger.usable // 4
        return next((each for each in holders if each.size < most or self._is_wanted(each)), None)

    def _without_values(self, job: Job, idle: list[Slot]) -> Slot | None:
        """A task in a fork would keep a large holder from ending, should it need that memory."""
        slot = min(idle, key=lambda each: each.origin in self._holders)
        holder = self._holders.get(slot.origin)
        if holder and holder.size > self._store.ledger.usable // 8 and self._is_unused(holder):
            return self._replace_one(job, idle, None)
        return slot

    def _replace_one(self, job: Job, idle: list[Slot], parent: Slot | None) -> Slot | None:
        """Returns a process only if none may be replaced, so that the task must make do with it."""
        if not (spare := [each for each in idle if each not in self._slots.staying.keepers]):
            return idle[0]
        slot = min(spare, key=lambda each: each.started)
        self._slots.start(slot, parent)
        self._claims[slot] = job
        return None

    def _note_use(self, holder: _Holder | None) -> None:
        while holder is not None:
            holder.used_at, holder = self._store.now, holder.below

    def _is_sound(self, holder: _Holder) -> bool:
        return not holder.is_retired and holder.parent in self._parents.living

    def _is_wanted(self, holder: _Holder) -> bool:
        return any(name[0] in self._store.uses for name in holder.sizes)

    def _is_unused(self, holder: _Holder) -> bool:
        return self._store.now > holder.used_at + UNUSED_SECONDS and not self._is_wanted(holder)

    def _unwanted(self, holder: _Holder) -> int:
        """The size of its values whose results this worker no longer has."""
        store = self._store
        gone = (
            name for name in holder.sizes if not (name[0] in store.copies or name[0] in store.uses)
        )
        return sum(map(holder.sizes.__getitem__, gone))

    def _family(self, holder: _Holder) -> list[_Holder]:
        """It and the holders that descend from it."""
        family = [holder]
        for each in self._holders.values():
            if each.below in family:
                family.append(each)
        return family

    def _forks(self, holder: _Holder) -> list[Slot]:
        parents = [each.parent for each in self._family(holder)]
        return [slot for slot in self._slots.all if slot.origin in parents]

    def _can_end(self, holder: _Holder) -> bool:
        return not any(s.job or s in self._slots.staying.keepers for s in self._forks(holder))

    def _is_freeing(self) -> bool:
        return any(each.is_retired and self._can_end(each) for each in self._holders.values())

    def _give_up(self, holder: _Holder) -> None:
        """Sharing its values again for the tasks that want them would end in the same way."""
        for each in self._family(holder):
            for name in each.sizes.keys() & self._records.keys():
                self._records[name].is_apart |= name[0] in self._store.uses
        self._retire(holder)
        self.end_retired()

    def _retire(self, holder: _Holder) -> None:
        for each in self._family(holder):
            each.is_retired = True
