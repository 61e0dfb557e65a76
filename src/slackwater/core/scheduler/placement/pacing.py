"""Keeps workers from making large results faster than they are used, which would only spill them.

Keys are in running order, so a result whose users all precede a task will be freed without that
task. A full worker waits for such results to go, for as long as the work before them goes on. The
earliest unfinished task never waits. A client that takes a group's results and drops them, one
after another, counts as their user for as long as it keeps its pace.
[tall-anomalies, prefix-scan, distant-scan]
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass
from itertools import chain, islice
from math import inf

from slackwater.core.scheduler.placement.estimate import memory_growth
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.teams import has_team, is_two_hop_source
from slackwater.core.scheduler.placement.tuning import (
    ASSUMED_DISK_RATE,
    FULL,
    LATEST_RESULTS,
    LEAST_FREED,
    LEAST_PATIENCE,
    MOST_PATIENCE,
    MOST_READ_GAP,
    PACED_SIZE,
    READER_PATIENCE,
    REVIEW_SECONDS,
    SPILL_RATE,
    TEAM_RESULTS,
    UNCHECKED,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Result, Session, Task, Worker

HELD_DISCOUNT = 4  # a result that a user holds frees nothing, so it counts less towards a search


def last_use(result: Result) -> int:
    """The key of a result's last user, or 0 if it is kept for users that are not yet known."""
    while not result.holds and (users := result.dependents):
        if (exchange := users[-1].exchange) is None:
            return users[-1].key
        result = exchange.results[-1]  # it reads its blocks until that has been used
    return 0


def note_read(group: Group, now: float) -> None:
    gap, group.read_at = now - group.read_at, now
    patience = LEAST_PATIENCE + (READER_PATIENCE * gap if gap < MOST_READ_GAP else 0)
    group.read_until = max(group.read_until, now + patience)


def is_large(task: Task, worker: Worker) -> bool:
    return task.group.size >= PACED_SIZE * worker.health.room > 0


@dataclass(slots=True)
class _Wait:
    group: Group
    share: Share
    awaited: int  # the key of a task that will free some of the worker's memory
    patience: float
    since: float  # when the wait began, or work up to `awaited` was last seen to go on


class Pacing:
    """Knows which workers are waiting for memory to be freed, and whether that is in vain."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.waits: dict[Worker, _Wait] = {}
        self._earliest_ended: dict[Session, int] = {}  # keys, since the last review
        self._reviewed = 0.0
        # Bytes of results to let through before looking again, so that looking costs little.
        self._unchecked: dict[Worker, int] = {}

    def delays(self, task: Task, share: Share, worker: Worker) -> bool:
        """Whether a task must wait for memory to be freed.

        If so, the worker is recorded as waiting, until `woken` returns it or it has other work.
        """
        is_paced = is_large(task, worker) and self._cluster.room > 0
        if not (is_paced and (awaited := self._awaited(task, worker))):
            self.waits.pop(worker, None)
            return False
        now, group = self._cluster.now, task.group
        if (wait := self.waits.get(worker)) is None:
            spilling = worker.health.room / (worker.health.disk_rate or ASSUMED_DISK_RATE)
            patience = min(max(spilling, LEAST_PATIENCE), MOST_PATIENCE) + 2 * group.seconds
            wait = self.waits[worker] = _Wait(group, share, awaited, patience, now)
        wait.awaited = awaited
        return now - wait.since < wait.patience

    def idle_slots(self) -> Counter[Session]:
        """The slots that are left empty, by the client whose results they wait for."""
        counts = Counter[Session]()
        for worker, wait in self.waits.items():
            counts[wait.group.session] += max(worker.slots - len(worker.assigned), 0)
        return counts

    def closed(self, worker: Worker) -> None:
        self.waits.pop(worker, None)
        self._unchecked.pop(worker, None)

    def ended(self, task: Task) -> None:
        session, earliest = task.group.session, self._earliest_ended
        earliest[session] = min(task.key, earliest.get(session, task.key))

    def woken(self) -> list[Worker]:
        """Waiting workers that have lost their patience, or may have lost a result."""
        if not (waits := self.waits):
            return []
        woken = [worker for worker in self._cluster.worker_mail if worker in waits]
        if (now := self._cluster.now) - self._reviewed > REVIEW_SECONDS:
            earliest, self._earliest_ended, self._reviewed = self._earliest_ended, {}, now
            for worker, wait in waits.items():
                is_read = now < wait.group.read_until
                if is_read or 0 < earliest.get(wait.group.session, 0) <= wait.awaited:
                    wait.since = now
                    continue
                if not wait.share.sent and wait.group.session not in earliest:
                    wait.since = -inf  # nothing is running that could end the wait
                if now - wait.since >= wait.patience:
                    woken.append(worker)
        return woken

    def _awaited(self, task: Task, worker: Worker) -> int:
        """If a task should wait for earlier ones to free memory, the key of one. Else 0."""
        room, session = worker.health.room, task.group.session
        coming = task.group.size + sum(each.group.size for each in worker.assigned.values())
        if worker.in_memory + coming < FULL * room:
            return 0
        # A team's roots for the whole job are ready at once, so if one slips through, all follow.
        # They always look, further, and wait while any earlier work goes on.
        is_eager = has_team(task) and not task.deps
        is_read = self._cluster.now < task.group.read_until
        made = task.group.size // (HELD_DISCOUNT if task.result.holds and not is_read else 1)
        if not is_eager and (unchecked := self._unchecked.get(worker, 0) - made) >= 0:
            self._unchecked[worker] = unchecked
            return 0
        is_slow = memory_growth(task, worker) * worker.slots <= task.group.seconds * SPILL_RATE
        # What is made for a second hop would be written twice, and read back in small pieces.
        if is_slow and not (is_read or is_two_hop_source(task)):
            return 0
        fitting = room // task.group.size
        searched = max(fitting // 2, TEAM_RESULTS if is_eager else LATEST_RESULTS)
        sent = ((each.result, each.group.size) for each in worker.assigned.values())
        held = ((each, each.size) for each in islice(reversed(worker.held.values()), searched))
        uses, freed = [], 0
        for each, size in chain(sent, held):
            use = each.key if is_read and each.group is task.group else last_use(each)
            if each.group.session is session and 0 < use < task.key:
                uses.append(use)
                freed += size
        if freed >= LEAST_FREED * room:
            return max(uses) if is_eager else min(uses)
        self._unchecked[worker] = int(room * UNCHECKED)
        return 0
