"""Keeps workers from making large results faster than they are used, which would only spill them.

Keys are in running order, so a result whose users all precede a task will be freed without that
task. A full worker waits for such results to go, for as long as the work before them goes on. The
earliest unfinished task never waits.
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass
from itertools import islice
from math import inf

from slackwater.core.scheduler.placement.locality import memory_growth
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.teams import is_two_hop_source
from slackwater.core.scheduler.placement.tuning import (
    ASSUMED_DISK_RATE,
    FULL,
    LATEST_RESULTS,
    LEAST_DEPTH,
    LEAST_FREED,
    LEAST_PATIENCE,
    LEAST_QUEUED,
    MOST_PATIENCE,
    PACED_SIZE,
    REVIEW_SECONDS,
    SAMPLE,
    SPILL_RATE,
    UNCHECKED,
    WINDOW_ROOM,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Session, Task, Worker


def last_use(result: Result) -> int:
    """The key of a result's last user, or 0 if it is kept for users that are not yet known."""
    if result.holds or not result.dependents:
        return 0
    user = result.dependents[-1]
    # An exchange reads its blocks until the last of its own results has been used.
    return user.key if user.exchange is None else last_use(user.results[-1])


def is_large(task: Task, worker: Worker) -> bool:
    return task.group.size >= PACED_SIZE * worker.health.room > 0


def _coming(task: Task, worker: Worker) -> int:
    return task.group.size + sum(each.group.size for each in worker.assigned.values())


@dataclass(slots=True)
class _Wait:
    session: Session
    share: Share
    awaited: int  # the key of the first task that will free any of the worker's memory
    patience: float
    since: float  # when the wait began, or work up to `awaited` was last seen to go on


class Pacing:
    """Knows which workers are waiting for memory to be freed, and whether that is in vain."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._waits: dict[Worker, _Wait] = {}
        self._earliest_ended: dict[Session, int] = {}  # keys, since the last review
        self._reviewed = 0.0
        # Tasks to let through before looking again, so that looking costs little for each.
        self._unchecked: dict[Worker, int] = {}

    def overfills_window(self, task: Task, worker: Worker) -> bool:
        """Whether a task would take too much memory to be sent long before a slot is free."""
        queued = len(worker.assigned) - worker.slots
        if queued < LEAST_QUEUED * worker.slots:
            return False
        for dep in task.deps if queued >= worker.slots else ():
            if not dep.holders and dep.data is None:
                return True  # it would be gathered from many workers long before it is needed
        room = worker.health.room
        if not task.group.size:  # not known yet, so its inputs stand in
            return sum(d.size for d in task.deps if not d.hot) * queued > WINDOW_ROOM * room > 0
        return self._is_paced(task, worker) and _coming(task, worker) > WINDOW_ROOM * room

    def delays(self, task: Task, share: Share, worker: Worker) -> bool:
        """Whether a task must wait for memory to be freed.

        If so, the worker is recorded as waiting, until `woken` returns it or it has other work.
        """
        if not (self._is_paced(task, worker) and (awaited := self._awaited(task, worker))):
            self._waits.pop(worker, None)
            return False
        now, group = self._cluster.now, task.group
        if (wait := self._waits.get(worker)) is None:
            spilling = worker.health.room / (worker.health.disk_rate or ASSUMED_DISK_RATE)
            patience = min(max(spilling, LEAST_PATIENCE), MOST_PATIENCE)
            patience += LEAST_DEPTH * group.seconds
            wait = self._waits[worker] = _Wait(group.session, share, awaited, patience, now)
        wait.awaited = awaited
        return now - wait.since < wait.patience

    def is_waiting(self, worker: Worker) -> bool:
        return worker in self._waits

    def idle_slots(self) -> Counter[Session]:
        """The slots that are left empty, by the client whose results they wait for."""
        counts = Counter[Session]()
        for worker, wait in self._waits.items():
            counts[wait.session] += max(worker.slots - len(worker.assigned), 0)
        return counts

    def release(self, worker: Worker) -> None:
        self._waits.pop(worker, None)

    def closed(self, worker: Worker) -> None:
        self.release(worker)
        self._unchecked.pop(worker, None)

    def ended(self, task: Task) -> None:
        if self._waits:
            session, earliest = task.group.session, self._earliest_ended
            earliest[session] = min(task.key, earliest.get(session, task.key))

    def woken(self, new_work: bool) -> list[Worker]:
        """Waiting workers that have lost their patience, or may have lost a result.

        What they wait for may also be among `new_work`.
        """
        if not (waits := self._waits):
            return []
        woken = [worker for worker in self._cluster.worker_mail if worker in waits]
        woken += islice(waits, SAMPLE if new_work else 0)
        if (now := self._cluster.now) - self._reviewed > REVIEW_SECONDS:
            earliest, self._earliest_ended, self._reviewed = self._earliest_ended, {}, now
            for worker, wait in waits.items():
                if 0 < earliest.get(wait.session, 0) <= wait.awaited:
                    wait.since = now
                    continue
                if not wait.share.sent and wait.session not in earliest:
                    wait.since = -inf  # nothing is running that could end the wait
                if now - wait.since >= wait.patience:
                    woken.append(worker)
        return woken

    def _is_paced(self, task: Task, worker: Worker) -> bool:
        return is_large(task, worker) and self._cluster.room > 0

    def _awaited(self, task: Task, worker: Worker) -> int:
        """If a task should wait for earlier ones to free memory, the key of the first. Else 0."""
        room, session = worker.health.room, task.group.session
        if worker.in_memory + _coming(task, worker) < FULL * room:
            return 0
        if unchecked := self._unchecked.get(worker):
            self._unchecked[worker] = unchecked - 1
            return 0
        is_slow = memory_growth(task, worker) * worker.slots <= task.group.seconds * SPILL_RATE
        # What is made for a second hop would be written twice, and read back in small pieces.
        if is_slow and not is_two_hop_source(task):
            return 0
        first, freed, fitting = task.key, 0, room // task.group.size
        for sent in worker.assigned.values():
            if sent.group.session is session and 0 < (use := last_use(sent.result)) < task.key:
                first, freed = min(first, use), freed + sent.group.size
        for each in islice(reversed(worker.held.values()), max(fitting // 2, LATEST_RESULTS)):
            if each.group.session is session and 0 < (use := last_use(each)) < task.key:
                first, freed = min(first, use), freed + each.size
        if freed >= LEAST_FREED * room:
            return first
        self._unchecked[worker] = int(fitting * UNCHECKED)
        return 0
