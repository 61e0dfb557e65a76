"""Deals with a cluster whose memory and disks are full."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import islice

from msgspec.structs import replace

from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.core.scheduler import chores
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import HELD_BACK, Group, Job, Task, Worker
from slackwater.core.state.users import User
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options

# Shares of the cluster's capacity:
NEARLY_FULL = 0.9  # short of this, a full worker just pauses and the others take its work
SMALL_USER = 0.05  # fits between the thresholds for spilling and pausing, so is never held back
SURVEY_SECONDS = 0.1  # for which a count of users' bytes and spare copies is used
MOST_REFUSERS = 64  # workers that must lack room for a task before the rest are assumed to
RELIEF_SECONDS = 2.0  # after one job has failed, for the room that it frees to reach the others


@dataclass(slots=True)
class _HeldBack:
    """One job's tasks that wait for room."""

    since: float  # when room was last on its way
    keys: list[int] = field(default_factory=list)  # a heap
    group: Group | None = None  # of the earliest
    finished: int = 0  # of that group, at that time


class Room:
    """Holds back the tasks of large users before they fill the last of the workers' room.

    So workers don't all pause, and small jobs go on. A job fails with NO_ROOM once it has been
    held back or refused for `full_timeout` with nothing running that would free room.
    """

    def __init__(
        self, cluster: Cluster, states: Transitions, lifecycle: Lifecycle, placement: Placement
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._placement = placement
        self._held_back: dict[Job, _HeldBack] = {}
        self._refusals: dict[Group, tuple[float, set[str]]] = {}  # since when, and by whom
        self._stranded: dict[Group, tuple[float, float]] = {}  # first and latest wait for room
        self._all_full_for = 0.0
        self._surveyed = float("-inf")
        self._kept: Counter[User] = Counter()
        self._spare: dict[Worker, int] = {}

    @property
    def scarce(self) -> bool:
        return self._cluster.stored > NEARLY_FULL * self._cluster.capacity

    def hold_back(self, assigned: Iterable[tuple[Task, Worker]]) -> None:
        """Takes back those of these new assignments that would overfill their workers."""
        self._survey()
        for task, worker in assigned:
            coming = sum(map(_growth, worker.assigned.values()))
            if task.is_rank or not (self._is_limited(task) and coming > self._free(worker)):
                continue
            if _is_tied(task) and self._roomiest(task, self._free_by_worker()):
                continue  # it can't be steered there, so this worker will pause instead
            self._states.set_aside(task, HELD_BACK)
            waiting = self._held_back.setdefault(task.group.job, _HeldBack(self._cluster.now))
            heappush(waiting.keys, task.key)

    def held_back(self, job: Job) -> int:
        """About how many of its tasks wait for room."""
        return len(self._held_back[job].keys) if job in self._held_back else 0

    def progressed(self, group: Group) -> None:
        """One of its tasks has found room."""
        if self._stranded or self._refusals:
            self._stranded.pop(group, None)
            self._refusals.pop(group, None)

    def may_retry(self, task: Task, worker: Worker) -> bool:
        """A worker had no room for a task. If it may try again, it is steered to the others."""
        cluster = self._cluster
        first, refusers = self._refusals.setdefault(task.group, (cluster.now, set()))
        refusers.add(worker.name)
        others = (
            each.name
            for each in cluster.workers.values()
            if each.worth_waiting_for
            and each.name not in refusers
            and each.memory_limit >= worker.memory_limit
        )
        untried = list(islice(others, max(MOST_REFUSERS - len(refusers), 0)))
        if untried and not _is_tied(task):
            _steer(task, untried)
            return True
        return cluster.now - first <= cluster.settings.full_timeout

    def tick(self, elapsed: float) -> None:
        self._refusals = {group: each for group, each in self._refusals.items() if group.active}
        self._held_back = {job: each for job, each in self._held_back.items() if job.active}
        if self._held_back:
            self._survey()
            self._let_through()
            self._fail_one_held_back()
        self._fail_one_if_all_paused(elapsed)
        self._fail_stranded()

    def _survey(self) -> None:
        if self._cluster.now - self._surveyed > SURVEY_SECONDS:
            self._surveyed, self._kept, self._spare = self._cluster.now, Counter(), {}
            for job in self._cluster.jobs.values():
                self._kept[job.session.principal] += job.held

    def _is_limited(self, task: Task) -> bool:
        kept = self._kept[task.group.session.principal]
        return _growth(task) > 0 and kept > SMALL_USER * self._cluster.capacity

    def _free(self, worker: Worker) -> int:
        """Counts further copies as free, since they are dropped before anything is refused."""
        if worker not in self._spare:
            hot = (result for key, result in self._cluster.hot.items() if key in worker.held)
            self._spare[worker] = sum(r.size - r.size // len(r.holders or "1") for r in hot)
        return worker.capacity - worker.stored + self._spare[worker]

    def _free_by_worker(self) -> dict[Worker, int]:
        return {
            worker: self._free(worker) - sum(map(_growth, worker.assigned.values()))
            for worker in self._cluster.workers.values()
            if worker.open
        }

    def _roomiest(self, task: Task, free: dict[Worker, int]) -> Worker | None:
        tied = task.options and _is_tied(task) and self._cluster.find_workers(task.options.workers)
        best = max((w for w in tied or free if w in free), key=free.__getitem__, default=None)
        return best if best is not None and free[best] >= _growth(task) else None

    def _let_through(self) -> None:
        """Users who keep least go first, and within a job the earliest tasks."""
        free = self._free_by_worker()
        for job in sorted(self._held_back, key=lambda job: self._kept[job.session.principal]):
            waiting = self._held_back[job]
            if self.scarce:
                while (task := self._first(waiting)) is not None:
                    if self._is_limited(task):
                        if (worker := self._roomiest(task, free)) is None:
                            break
                        free[worker] -= _growth(task)
                        if not _is_tied(task):
                            _steer(task, [worker.name])
                    self._states.wait_again(task)
            else:
                del self._held_back[job]
                self._states.chores.start(self._end_wait(waiting.keys, None))

    def _first(self, waiting: _HeldBack) -> Task | None:
        while waiting.keys:
            task = self._cluster.tasks.get(waiting.keys[0])
            if task is not None and task.state == HELD_BACK:
                return task
            heappop(waiting.keys)
        return None

    def _fail_one_held_back(self) -> None:
        cluster, now = self._cluster, self._cluster.now
        relief = self._is_relief_coming()
        overdue = []
        for job, waiting in self._held_back.items():
            if (task := self._first(waiting)) is None:
                continue
            finished = task.group.report.tasks
            if relief or (task.group is waiting.group and finished != waiting.finished):
                waiting.since = now
            waiting.group, waiting.finished = task.group, finished
            if now - waiting.since > cluster.settings.full_timeout:
                overdue.append(job)
        if overdue:
            job = max(overdue, key=lambda job: (self._kept[job.session.principal], job.held))
            waiting = self._held_back[job]
            keys, waiting.keys = waiting.keys, []
            self._states.chores.start(self._end_wait(keys, self._why_full(job)))
            for other in overdue:
                if other is not job:
                    self._held_back[other].since += RELIEF_SECONDS

    def _is_relief_coming(self) -> bool:
        """Whether a large job is running a task whose inputs can go afterwards."""
        least = SMALL_USER * self._cluster.capacity
        return any(
            task.group.job.held > least
            and any(dep.size > INLINE_BYTES and not dep.holds for dep in task.deps)
            for worker in self._cluster.workers.values()
            if not worker.health.out_of_room
            for task in worker.assigned.values()
        )

    def _why_full(self, job: Job) -> str:
        own, (largest, most) = job.session.principal, self._kept.most_common(1)[0]
        text = "the workers' memory is full, and their disks are full or at the spill limit. "
        text += f"Of {self._cluster.capacity / MIB:,.0f} MiB, "
        text += f"{own.name} keeps {self._kept[own] / MIB:,.0f}"
        return text if largest is own else f"{text} and {largest.name} {most / MIB:,.0f}"

    def _end_wait(self, keys: list[int], reason: str | None) -> chores.Chore:
        """Lets tasks go on or, with a reason, fails them."""
        for piece in chores.consume(sorted(keys)):
            for task in filter(None, map(self._cluster.tasks.get, piece)):
                if task.state == HELD_BACK and reason is None:
                    self._states.wait_again(task)
                elif task.state == HELD_BACK and reason is not None:
                    self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))
            yield

    def _fail_one_if_all_paused(self, elapsed: float) -> None:
        """Disks that fail, or results of unforeseen sizes, can still pause every worker."""
        cluster, timeout = self._cluster, self._cluster.settings.full_timeout
        workers = cluster.workers.values()
        full = workers and all(w.health.out_of_room and not w.assigned for w in workers)
        self._all_full_for = self._all_full_for + elapsed if full else 0.0
        if self._all_full_for > timeout:
            self._all_full_for = timeout - RELIEF_SECONDS
            active = (job for job in cluster.jobs.values() if job.active)
            if largest := max(active, key=lambda job: job.held, default=None):
                reason = f"every worker is out of room: {next(iter(workers)).health.paused}"
                self._states.chores.start(self._fail_queued(largest, reason))

    def _fail_queued(self, job: Job, reason: str) -> chores.Chore:
        for tasks in self._cluster.tasks.pages():
            for task in tasks:
                if task.group.job is job and task.active and task.state >= HELD_BACK:
                    self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))
            yield

    def _fail_stranded(self) -> None:
        """Tasks of one group share a clock, so that they don't each wait their turn to fail."""
        now, timeout = self._cluster.now, self._cluster.settings.full_timeout
        self._stranded = {g: at for g, at in self._stranded.items() if at[1] > now - timeout}
        for task, workers in self._placement.parked():
            if workers and all(worker.health.out_of_room for worker in workers):
                first, _ = self._stranded.get(task.group, (now, now))
                self._stranded[task.group] = first, now
                if now - first > timeout:
                    reason = "every worker that it may run on is out of room"
                    self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))


def _growth(task: Task) -> int:
    """What running a task is expected to add to the bytes that are kept."""
    if task.group.size <= INLINE_BYTES:
        return 0
    return max(task.group.size - sum(dep.size for dep in task.deps if dep.refs == 1), 0)


def _is_tied(task: Task) -> bool:
    options = task.options
    return options is not None and bool(options.workers) and not options.allow_other_workers


def _steer(task: Task, names: list[str]) -> None:
    task.options = replace(task.options or Options(), workers=names, allow_other_workers=True)
