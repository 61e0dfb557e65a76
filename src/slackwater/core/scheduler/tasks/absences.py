"""Remembers what each lost worker had, until it is back or known to be gone."""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.tuning import NEARLY_FULL, RETURN_SECONDS, SILENT_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.keymap import ByKey
from slackwater.core.state.records import Result, Worker
from slackwater.core.state.stored import Shelf, StoredWorker
from slackwater.protocol.coordination import Process

THE_STORE = "the store"  # its name as a holder


@dataclass(slots=True, eq=False)
class Absence:
    worker: StoredWorker
    copies: dict[int, int]  # checksums by key
    since: float  # on the clock of time spent listening
    has_ended: bool = False  # its process has, though another may be started in its place
    was_leaving: bool = False
    awaited_until: float = 0.0  # even with no copies, as a place for others' results
    unstruck: ByKey[Result] | None = None  # further copies, which are still on record
    is_overdue: bool = False  # so no task waits for it any more
    left_at: float = 0.0  # on the cluster's clock, if this scheduler saw it leave

    @property
    def is_peer(self) -> bool:
        return not (self.has_ended or self.was_leaving)


class _Vacancy(NamedTuple):
    """What a worker leaves for another to fill, however it went."""

    since: float  # as in an Absence
    memory_limit: int
    capacity: int


def _stored(worker: Worker) -> StoredWorker:
    return StoredWorker(worker.name, worker.address, worker.identity, worker.memory_limit)


def row_of_worker(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 1


class Absences:
    """No time shows that a worker is gone, and nor does a closed link. Three things do: the end of
    its process, another worker with its name or address, and an operator's word. Time only
    makes it *overdue*, so that a job ends with nobody awake.

    Every worker has a row in the journal until then, so that a later scheduler waits for it too.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.stored: dict[int, StoredWorker] = {}
        self._cluster = cluster
        self._absent: dict[str, Absence] = {}  # by name
        self._unreadable: dict[str, Absence] = {}  # likewise, but only these copies are away
        self._vacancies: deque[_Vacancy] = deque()  # oldest first
        self.listened = 0.0  # seconds for which the scheduler has heard from workers

    def joined(self, worker: Worker) -> None:
        """Whatever it still has is on record by now, so the rest is waited for no longer."""
        for absence in list(self._absent.values()):
            if absence.worker.name == worker.name or absence.worker.address == worker.address:
                self._end(absence)
        self._unreadable.pop(worker.name, None)
        self._store(worker.name, _stored(worker))
        memory = worker.memory_limit
        while self._vacancies and (memory := memory - self._vacancies[0].memory_limit) >= 0:
            self._vacancies.popleft()

    def left(self, worker: Worker, patience: float) -> None:
        unreadable = self._unreadable.pop(worker.name, None)
        copies = unreadable.copies if unreadable else {}
        has_ended, now = worker.name in self._cluster.drained, self.listened
        self._absent[worker.name] = absence = Absence(
            _stored(worker), copies, now, has_ended, worker.retiring, now + patience, worker.held
        )
        absence.left_at = self._cluster.now
        self._note_if_empty(absence)
        capacity = worker.health.room + worker.health.on_disk + worker.health.disk_room
        self._vacancies.append(_Vacancy(now, worker.memory_limit, capacity))

    def had(self, worker: Worker, results: list[Result]) -> None:
        """Before these are struck. Copies that others have count too: those may be lost next."""
        if (absence := self._absent.get(worker.name)) and absence.unstruck is worker.held:
            absence.copies |= {each.key: each.checksum for each in results}

    def set_aside(self, worker: Worker, key: int, checksum: int) -> None:
        """Its disk may give this back. A bad sector never will, so this wait ends too."""
        absence = self._unreadable.setdefault(worker.name, Absence(_stored(worker), {}, 0.0))
        if key not in absence.copies:
            absence.since, absence.is_overdue = self.listened, False
        absence.copies[key] = checksum

    def was_read(self, worker: Worker, key: int) -> None:
        """Whole or damaged, this copy is set aside no longer."""
        if self._unreadable and (absence := self._unreadable.get(worker.name)):
            absence.copies.pop(key, None)
            if not absence.copies:
                del self._unreadable[worker.name]

    def is_set_aside(self, holder: str, result: Result) -> bool:
        absence = self._unreadable.get(holder)
        if absence is None or absence.is_overdue:
            return False
        return absence.copies.get(result.key) == result.checksum

    def has_unreadable(self, worker: Worker) -> bool:
        return worker.name in self._unreadable

    def give_up_unreadable(self, worker: Worker) -> bool:
        return self._unreadable.pop(worker.name, None) is not None

    def away(self) -> list[StoredWorker]:
        return [each for each in self.stored.values() if each.name not in self._cluster.workers]

    def restarted(self, copies: dict[int, int]) -> None:
        """At the end of recovery. A worker that is not back may have any result that is needed."""
        for worker in self.away():
            absence = self._absent[worker.name] = Absence(worker, copies, self.listened)
            if worker.is_empty:
                absence.copies, absence.awaited_until = {}, self.listened + SILENT_SECONDS

    def holder(self, result: Result, last: Absence | None = None) -> Absence | None:
        """A worker that may be back with this result, and is not overdue unless all such are.

        `last` is the previous answer.
        """
        is_awaited = last is not None and last.copies and not last.is_overdue
        if last and is_awaited and self._absent.get(last.worker.name) is last:
            return last
        key, absences = result.key, chain(self._absent.values(), self._unreadable.values())
        holders = (each for each in absences if each.copies.get(key) == result.checksum)
        return min(holders, key=lambda each: each.is_overdue, default=None)

    def larger(self, cap: int, names: list[str]) -> Absence | None:
        """A worker with more memory that may be back. With `names`, it must be one of those."""
        pool = [each for name in names for each in self.named(name)]
        absences = (e for e in (pool if names else self._absent.values()) if not e.is_overdue)
        return next((each for each in absences if each.worker.memory_limit > cap), None)

    def larger_worker(self, cap: int, names: list[str]) -> StoredWorker | None:
        return absence.worker if (absence := self.larger(cap, names)) else None

    def peers(self) -> list[StoredWorker]:
        """Those that may be back to take the results of a worker that is stopping."""
        return [each.worker for each in self._absent.values() if each.is_peer]

    @property
    def may_bring_room(self) -> bool:
        """Whether a worker may be back, or the cluster would not be full with those that left."""
        if any(each.is_peer and not each.is_overdue for each in self._absent.values()):
            return True
        cluster, vacant = self._cluster, sum(each.capacity for each in self._vacancies)
        return bool(vacant) and cluster.stored < NEARLY_FULL * (cluster.capacity + vacant)

    def process_ended(self, process: Process) -> None:
        for absence in self._absent.values():
            if absence.worker.process == process:
                absence.has_ended = True

    def named(self, name: str) -> list[Absence]:
        """Those with this name, address or host."""
        bare = name.strip().removeprefix("tcp://")
        return [
            each
            for each in self._absent.values()
            if bare in (each.worker.name, each.worker.address)
            or bare == each.worker.address.rpartition(":")[0].strip("[]")
        ]

    def give_up(self, name: str) -> list[str]:
        for absence in (found := self.named(name)):
            self._end(absence)
        return [each.worker.name for each in found]

    def tick(self, listened: float) -> None:
        self.listened += listened
        due = self.listened - self._cluster.settings.holder_timeout
        for absence in chain(self._absent.values(), self._unreadable.values()):
            absence.is_overdue = absence.since < due
        while self._vacancies and self._vacancies[0].since < due:
            self._vacancies.popleft()
        if not self._absent:
            return
        cluster, find, left = self._cluster, self._cluster.result, chores.TASKS_AT_ONCE
        least = min((each.memory_limit for each in cluster.workers.values()), default=0)
        for absence in list(self._absent.values()):
            ended_for = self.listened - absence.since if absence.has_ended else 0.0
            if ended_for > cluster.settings.worker_timeout:  # to start with its spill folder
                absence.copies = {}
            copies = absence.copies
            while copies and left:
                key, checksum = copies.popitem()
                if (result := find(key)) is not None and result.checksum == checksum:
                    copies[key] = checksum
                    break
                left -= 1
            is_missed = absence.worker.memory_limit > least and ended_for < RETURN_SECONDS
            is_awaited = absence.is_peer and self.listened < absence.awaited_until
            if not (copies or absence.unstruck or is_missed or is_awaited):
                self._end(absence)
            else:
                self._note_if_empty(absence)

    def _note_if_empty(self, absence: Absence) -> None:
        if not (absence.copies or absence.unstruck or absence.worker.is_empty):
            absence.worker = replace(absence.worker, is_empty=True)
            self._store(absence.worker.name, absence.worker)

    def _end(self, absence: Absence) -> None:
        del self._absent[absence.worker.name]
        self._unreadable.pop(absence.worker.name, None)
        self._store(absence.worker.name, None)

    def _store(self, name: str, worker: StoredWorker | None) -> None:
        if self.stored.get(row := row_of_worker(name)) != worker:
            self._cluster.history.replace(Shelf.WORKER, row, worker)
            self.apply(row, worker)

    def apply(self, row: int, worker: StoredWorker | None) -> None:
        if worker is None:
            self.stored.pop(row, None)
        else:
            self.stored[row] = worker
