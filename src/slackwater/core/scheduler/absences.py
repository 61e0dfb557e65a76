"""Remembers what each lost worker had, until it is back or known to be gone."""

from __future__ import annotations

from dataclasses import dataclass
from math import inf

import xxhash

from slackwater.core.scheduler import chores
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.core.state.stored import Shelf, StoredWorker
from slackwater.protocol.coordination import Process


@dataclass(slots=True, eq=False)
class Absence:
    worker: StoredWorker
    copies: dict[int, int]  # checksums by key
    since: float  # on the clock of time spent listening,
    until: float = inf  # which ends it only once its process is seen to have ended


def _row(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 1


class Absences:
    """No time shows that a worker is gone, and nor does a closed link. Three things do: the end of
    its process, another worker with its name or address, and an operator's word.

    Every worker has a row in the journal until then, so that a later scheduler waits for it too.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.stored: dict[int, StoredWorker] = {}
        self._cluster = cluster
        self._absent: dict[str, Absence] = {}  # by name
        self._listened = 0.0

    def joined(self, worker: Worker) -> None:
        """Whatever it still has is on record by now, so the rest is waited for no longer."""
        for absence in list(self._absent.values()):
            if absence.worker.name == worker.name or absence.worker.address == worker.address:
                self._end(absence)
        self._store(worker.name, StoredWorker(worker.name, worker.address, worker.identity))

    def left(self, worker: Worker, results: list[Result]) -> None:
        """It had these. Copies that others have count too, since those may be lost next."""
        copies = {each.key: each.checksum for each in results if not each.literal}
        stored = StoredWorker(worker.name, worker.address, worker.identity)
        self._absent[worker.name] = Absence(stored, copies, self._listened)

    def restarted(self) -> None:
        """At the end of recovery. A worker that is not back may have any result that is needed."""
        cluster = self._cluster
        if away := [each for each in self.stored.values() if each.name not in cluster.workers]:
            results = (task.result for task in cluster.tasks.values())
            copies = {each.key: each.checksum for each in results if each.checksum and each.refs}
            for worker in away:
                self._absent[worker.name] = Absence(worker, copies, self._listened)

    def holder(self, result: Result, last: Absence | None = None) -> Absence | None:
        """A worker that may be back with this result. `last` is the previous answer."""
        if last is not None and self._absent.get(last.worker.name) is last:
            return last
        key, absences = result.key, self._absent.values()
        return next((each for each in absences if each.copies.get(key) == result.checksum), None)

    def process_ended(self, process: Process) -> None:
        """It may yet be started again, with its spill folder."""
        for absence in self._absent.values():
            if absence.worker.process == process:
                absence.until = absence.since + self._cluster.settings.worker_timeout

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
        self._listened += listened
        find, left = self._cluster.result, chores.TASKS_AT_ONCE
        for absence in list(self._absent.values()):
            copies = absence.copies
            while copies and left:
                key, checksum = copies.popitem()
                if (result := find(key)) is not None and result.checksum == checksum:
                    copies[key] = checksum
                    break
                left -= 1
            if not copies or absence.until < self._listened:
                self._end(absence)

    def _end(self, absence: Absence) -> None:
        del self._absent[absence.worker.name]
        self._store(absence.worker.name, None)

    def _store(self, name: str, worker: StoredWorker | None) -> None:
        if self.stored.get(row := _row(name)) != worker:
            self._cluster.history.replace(Shelf.WORKER, row, worker)
            self.apply(row, worker)

    def apply(self, row: int, worker: StoredWorker | None) -> None:
        if worker is None:
            self.stored.pop(row, None)
        else:
            self.stored[row] = worker
