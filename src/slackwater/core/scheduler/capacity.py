"""Holds back the tasks that there is no room for, in the cluster or in their user's quota."""

from __future__ import annotations

from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import islice

from msgspec.structs import replace

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.scheduler import chores
from slackwater.core.scheduler.kept_quota import KeptQuota, kept_growth
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement import Assignment, Placement
from slackwater.core.scheduler.reservations import Reservations, could_run, tied_to
from slackwater.core.scheduler.transitions import Transitions
from slackwater.core.scheduler.tuning import MOST_REFUSERS, NEARLY_FULL, RELIEF_SECONDS, SMALL_USER
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import HELD_BACK, QUEUED, Group, Job, Task, Worker
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options


@dataclass(slots=True)
class _HeldBack:
    """One job's tasks that wait for room."""

    since: float  # when room was last on its way
    keys: list[int] = field(default_factory=list)  # a heap
    group: Group | None = None  # of the earliest
    finished: int = 0  # of that group, at that time


class Capacity:
    """Holds back the tasks of large users before they fill the last of the workers' room.

    That is room in memory and on disk together, where `Cluster.room` is memory alone.
    So workers don't all pause, and small jobs go on. A job fails with NO_ROOM once it has been
    held back or refused for `full_timeout` with nothing running that would free room.
    """

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        placement: Placement,
        reservations: Reservations,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._placement = placement
        self._reservations = reservations
        self._held_back: dict[Job, _HeldBack] = {}
        self._refusals: dict[Group, tuple[float, set[str]]] = {}  # since when, and by whom
        self._stranded: dict[Group, tuple[float, float]] = {}  # first and latest wait for room
        self._finished: dict[Group, int] = {}  # of those, when they were last found without room
        self._all_full_for = self._next_look = 0.0
        self._quota = KeptQuota(cluster)
        self._spare: dict[Worker, int] = {}

    def hold_back(self, assignments: list[Assignment]) -> None:
        """Takes back those of these new assignments that there is no room for."""
        quota = self._quota
        limited = assignments
        if not quota.is_crowded:
            limited = [each for each in limited if each[0].group.session.principal.kept_quota]
        if not limited:
            return
        self._survey()
        for task, _, _ in limited:
            if task.in_gang or quota.admits(task):
                quota.count(task)
            else:
                self._hold(task)
        for task, worker, _ in reversed(limited) if self._scarce else ():
            if task.state == QUEUED and self._overfills(task, worker):
                self._hold(task)

    def held_back(self, job: Job) -> int:
        """About how many of its tasks wait for room."""
        return len(self._held_back[job].keys) if job in self._held_back else 0

    def may_retry(self, task: Task, worker: Worker) -> bool:
        """A worker had no room for a task. If it may try again, it is steered to the others."""
        cluster = self._cluster
        self._note_shortage(task.group)
        first, refusers = self._refusals.setdefault(task.group, (cluster.now, set()))
        in_time = cluster.now - first <= cluster.settings.full_timeout
        if worker.name in refusers and not in_time:
            return False  # it keeps coming back, so the untried workers have no room either
        refusers.add(worker.name)
        others = (
            each.name
            for each in cluster.workers.values()
            if each.worth_waiting_for
            and each.name not in refusers
            and each.memory_limit >= worker.memory_limit
            and could_run(task, each)
        )
        untried = list(islice(others, max(MOST_REFUSERS - len(refusers), 0)))
        if untried and not tied_to(task):
            _steer(task, untried)
            return True
        return in_time

    def tick(self) -> None:
        if self._held_back and self._cluster.now >= self._next_look:
            self._survey()
            self._next_look = self._quota.next_survey
            self._let_through()

    def cycle(self, elapsed: float) -> None:
        self._refusals = {group: each for group, each in self._refusals.items() if group.active}
        self._held_back = {job: each for job, each in self._held_back.items() if job.active}
        self._finished = {group: count for group, count in self._finished.items() if group.active}
        if self._held_back:
            self._survey()
            self._fail_one_held_back()
        self._fail_one_if_all_paused(elapsed)
        self._fail_stranded()

    @property
    def _scarce(self) -> bool:
        return self._cluster.stored > NEARLY_FULL * self._cluster.capacity

    def _note_shortage(self, group: Group) -> None:
        """Starts a group's clocks again if one of its tasks has found room meanwhile."""
        if self._finished.get(group) != group.report.tasks:
            self._finished[group] = group.report.tasks
            self._stranded.pop(group, None)
            self._refusals.pop(group, None)

    def _survey(self) -> None:
        if self._quota.survey():
            self._spare = {}

    def _hold(self, task: Task) -> None:
        self._states.set_aside(task, HELD_BACK)
        waiting = self._held_back.setdefault(task.group.job, _HeldBack(self._cluster.now))
        heappush(waiting.keys, task.key)

    def _is_limited(self, task: Task) -> bool:
        small = self._quota.is_small(task.group.session.principal)
        return kept_growth(task) > 0 and not (small or task.in_gang)

    def _overfills(self, task: Task, worker: Worker) -> bool:
        if not self._is_limited(task):
            return False
        if sum(map(kept_growth, worker.assigned.values())) <= self._free(worker):
            return False
        # One that can't be steered to another of its workers pauses this one instead.
        return not (tied_to(task) and self._roomiest(task, self._free_by_worker()))

    def _free(self, worker: Worker) -> int:
        """Counts further copies as free, since they are dropped before anything is refused."""
        if worker not in self._spare:
            hot = (result for key, result in self._cluster.hot.items() if key in worker.held)
            self._spare[worker] = sum(r.size - r.size // max(len(r.holders or ()), 1) for r in hot)
        return worker.capacity - worker.stored + self._spare[worker]

    def _free_by_worker(self) -> dict[Worker, int]:
        return {
            worker: self._free(worker) - sum(map(kept_growth, worker.assigned.values()))
            for worker in self._cluster.workers.values()
            if worker.open
        }

    def _roomiest(self, task: Task, free: dict[Worker, int]) -> Worker | None:
        tied = self._cluster.find_workers(tied_to(task))
        able = [w for w in tied or free if w in free]
        if task.reserves:
            able = [worker for worker in able if could_run(task, worker)]
        best = max(able, key=free.__getitem__, default=None)
        return best if best is not None and free[best] >= kept_growth(task) else None

    def _let_through(self) -> None:
        """Users who keep least go first, and within a job the earliest tasks."""
        free, quota = self._free_by_worker(), self._quota
        any_let_through = False
        for job in sorted(self._held_back, key=lambda job: quota.kept[job.session.principal]):
            waiting = self._held_back[job]
            if not quota.may_bind(job.session.principal):
                del self._held_back[job]
                self._states.chores.start(self._end_wait(waiting.keys, None))
                continue
            for _ in range(chores.INPUTS_AT_ONCE):
                if (task := self._first(waiting)) is None or not quota.admits(task):
                    break
                if self._scarce and self._is_limited(task):
                    if (worker := self._roomiest(task, free)) is None:
                        break
                    free[worker] -= kept_growth(task)
                    if not tied_to(task):
                        _steer(task, [worker.name])
                quota.count(task)
                self._states.wait_again(task)
                any_let_through = True
        if any_let_through:
            quota.forget_counted()  # they are counted again as they are sent

    def _first(self, waiting: _HeldBack) -> Task | None:
        while waiting.keys:
            task = self._cluster.tasks.get(waiting.keys[0])
            if task is not None and task.state == HELD_BACK:
                return task
            heappop(waiting.keys)
        return None

    def _fail_one_held_back(self) -> None:
        cluster, now = self._cluster, self._cluster.now
        relieving, least = self._relieving(), SMALL_USER * cluster.capacity
        overdue = {}
        for job, waiting in self._held_back.items():
            if (task := self._first(waiting)) is None:
                continue
            finished = task.group.report.tasks
            user = job.session.principal
            if user.kept_quota and not self._quota.admits(task):
                relief = any(each.session.principal is user for each in relieving)
            else:
                relief = any(each.held > least for each in relieving)
            relief = relief or (self._quota.is_guessing(user) and not self._quota.admits(task))
            if relief or (task.group is waiting.group and finished != waiting.finished):
                waiting.since = now
            waiting.group, waiting.finished = task.group, finished
            if now - waiting.since > cluster.settings.full_timeout:
                overdue[job] = task
        if overdue:
            job = max(overdue, key=lambda job: (self._quota.kept[job.session.principal], job.held))
            waiting = self._held_back[job]
            keys, waiting.keys = waiting.keys, []
            self._states.chores.start(self._end_wait(keys, self._quota.explain(overdue[job])))
            for other in overdue:
                if other is not job:
                    self._held_back[other].since += RELIEF_SECONDS

    def _relieving(self) -> set[Job]:
        """The jobs that are running a task whose inputs can go afterwards."""
        return {
            task.group.job
            for worker in self._cluster.workers.values()
            if not worker.health.out_of_room
            for task in worker.assigned.values()
            if any(dep.size > INLINE_BYTES and not dep.holds for dep in task.deps)
        }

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
        """Failing disks, unforeseen sizes, or tasks that wait for others can pause every worker."""
        cluster, timeout = self._cluster, self._cluster.settings.full_timeout
        workers = cluster.workers.values()
        full = workers and all(map(_is_stuck, workers))
        self._all_full_for = self._all_full_for + elapsed if full else 0.0
        if self._all_full_for <= timeout:
            return
        self._all_full_for = timeout - RELIEF_SECONDS
        nested = (task for task in cluster.tasks.values() if _depth(task) and task.state == QUEUED)
        active = (job for job in cluster.jobs.values() if job.active)
        largest = max(active, key=lambda job: job.held, default=None)
        if any(w.seceded for w in workers) and (deepest := max(nested, key=_depth, default=None)):
            text = f"is nested in {_depth(deepest)} waiting tasks, which fill every worker's memory"
            self._lifecycle.fail(deepest, Failure(Cause.MEMORY, text))
        elif largest is not None and all(worker.health.out_of_room for worker in workers):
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
        for task, workers in self._placement.parked() + self._reservations.parked():
            for worker in workers:
                worker.missed = worker.shunned
            if workers and all(worker.health.out_of_room for worker in workers):
                self._note_shortage(task.group)
                first, _ = self._stranded.get(task.group, (now, now))
                self._stranded[task.group] = first, now
                if now - first > timeout:
                    reason = "every worker that it may run on is out of room"
                    self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))


def _is_stuck(worker: Worker) -> bool:
    health = worker.health
    return not worker.assigned and (health.out_of_room or (health.stalled and bool(worker.seceded)))


def _depth(task: Task) -> int:
    return task.options.depth if task.options else 0


def _steer(task: Task, names: list[str]) -> None:
    """Placement then takes these for workers that the user would prefer."""
    task.options = replace(task.options or Options(), workers=names, allow_other_workers=True)
