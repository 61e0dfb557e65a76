"""Holds back the tasks that there is no room for, in the cluster or in their user's quota."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.tuning import (
    MOST_REFUSERS,
    NEARLY_FULL,
    RELIEF_SECONDS,
    SMALL_USER,
)
from slackwater.core.scheduler.placement import Assignment, Placements
from slackwater.core.scheduler.placement.constraints import candidates, tied_to, width_of
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.kept_quota import KeptQuota
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    HELD_BACK,
    QUEUED,
    RESERVING,
    WAITING,
    Group,
    Job,
    Task,
    Worker,
)
from slackwater.protocol.base import Cause, Failure


class _Best(NamedTuple):
    """The fewest unfinished tasks that a group has had in a shortage."""

    active: int
    last_key: int  # of the group then, since new tasks are no setback
    since: float  # on the clock of `Absences`


@dataclass(slots=True)
class _Shortage:
    """A group's lack of room. Its tasks share the clock, so that they don't fail one by one."""

    finished: int  # of its tasks, when it began
    began: float
    waiting_since: float  # with no room on its way
    best: _Best
    seen: float = 0.0
    refusers: set[str] = field(default_factory=set)


class Capacity:
    """Holds back the tasks of large users before they fill the last of the workers' room.

    That is room in memory and on disk together, where `Cluster.room` is memory alone.
    So workers don't all pause, and small jobs go on. One clock decides when to give up: a group
    has lacked room for `full_timeout`, and no task has ended or is running that would make some.
    Lost workers put that off, but by at most `holder_timeout` from the group's last net gain.
    """

    fetching: Callable[[], list[Task]]  # see Lifecycle

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        failures: Failures,
        placement: Placements,
        reservations: Reservations,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._failures = failures
        self._placement = placement
        self._reservations = reservations
        self._held_back: dict[Job, Queue] = {}
        self._shortages: dict[Group, _Shortage] = {}
        self._next_look = self._next_failure = 0.0
        self._expected_room_at = 0.0  # when absent workers last might have brought some
        self.quota = KeptQuota(cluster)

    def hold_back(self, assignments: list[Assignment]) -> None:
        """Takes back those of these new assignments that there is no room for."""
        quota = self.quota
        limited = assignments
        if not quota.is_crowded:
            limited = [each for each in limited if each[0].group.session.principal.kept_quota]
        if not limited:
            return
        quota.survey()
        for task, _, _ in limited:
            if task.in_gang or quota.admits(task):
                quota.count(task)
            else:
                self._hold(task)
        for task, worker, _ in reversed(limited) if self._scarce else ():
            if task.state == QUEUED and self._is_limited(task) and quota.free_on(worker) < 0:
                self._hold(task)

    def admits_ranks(self, ranks: list[Task]) -> bool:
        """Holds back those of a gang that is about to start, if their user is past a quota."""
        if not self.quota.may_bind(ranks[0].group.session.principal):
            return True
        self.quota.survey()
        for task in (barred := [each for each in ranks if not self.quota.admits(each)]):
            self._hold(task)
        return not barred

    @property
    def holds_any_back(self) -> bool:
        return any(map(Queue.first, self._held_back.values()))

    def held_back(self, job: Job) -> int:
        """About how many of its tasks wait for room."""
        return len(self._held_back.get(job, ()))

    def may_retry(self, task: Task, worker: Worker) -> bool:
        """A worker had no room for a task. If it may try again, it is steered to the others."""
        shortage, timeout = self._shortage(task.group), self._cluster.settings.full_timeout
        worker.refused_at = self._cluster.now
        began = max(shortage.began, self._cluster.objects.relieved_at, self._expected_room_at)
        refusers, is_overdue = shortage.refusers, self._cluster.now - began > timeout
        is_overdue &= not self._failures.absences.may_bring_room
        if self._cluster.now - self._cluster.objects.relieved_at > timeout:
            is_overdue |= self._gains_nothing(shortage)
        if worker.name in refusers and is_overdue:
            return False  # it keeps coming back, so the untried workers have no room either
        refusers.add(worker.name)
        if untried := self.untried(task, worker):
            roomy = list(filter(self._is_roomy, untried))  # or it would tour the idle, full ones
            self._cluster.steered[task.key] = [each.name for each in roomy or untried]
        return bool(untried) or not is_overdue

    def untried(self, task: Task, worker: Worker) -> list[Worker]:
        """Those that may have room for a task, which this worker has refused."""
        refusers = self._shortage(task.group).refusers | {worker.name}
        others = (w for w in candidates(self._cluster, task) if w.name not in refusers)
        able = (w for w in others if w.worth_waiting_for and w.memory_limit >= worker.memory_limit)
        return list(islice(able, max(MOST_REFUSERS - len(refusers), 0)))

    def _is_roomy(self, worker: Worker) -> bool:
        """Less full than the cluster."""
        cluster = self._cluster
        is_emptier = worker.stored * cluster.capacity < cluster.stored * worker.capacity
        return is_emptier and not worker.silent

    def tick(self) -> None:
        if self._held_back and self._cluster.now >= self._next_look:
            self.quota.survey()
            self._next_look = self.quota.next_survey
            self._let_through()

    def cycle(self, elapsed: float) -> None:
        """Fails the jobs that have lacked room for too long, those of the largest user first."""
        cluster, now = self._cluster, self._cluster.now
        self._held_back = {job: keys for job, keys in self._held_back.items() if job.active}
        lately, earlier = now - cluster.settings.full_timeout, self._shortages.items()
        self._shortages = {g: s for g, s in earlier if g.active and (s.refusers or s.seen > lately)}
        if expects_room := self._failures.absences.may_bring_room:
            self._expected_room_at = now
        self._refuse_too_wide()
        workers = cluster.workers.values()
        stuck = self._wholly(_is_stuck)
        overdue: dict[Job, None] = {}
        for group, relieved in self._short_of_room(stuck).items():
            is_barred = group.session.principal.kept_quota and group.job in self._held_back
            shortage = self._shortage(group)
            if relieved or now - cluster.objects.relieved_at < RELIEF_SECONDS:
                shortage.waiting_since, shortage.best = now, self._as_now(group)
            elif expects_room and not is_barred:
                shortage.waiting_since = now
            if shortage.waiting_since < lately or self._gains_nothing(shortage):
                overdue[group.job] = None
        if not overdue or now < self._next_failure:
            return
        self._next_failure = now + RELIEF_SECONDS
        if any(w.seceded and w.environment in stuck for w in workers) and self._fail_deepest(stuck):
            return
        failing, kept = set(), self.quota.kept
        for job in sorted(overdue, key=lambda job: (-kept[job.session.principal], -job.held)):
            failing.add(job)
            if job.held:
                break  # what it frees may do for the others
        self._states.chores.start(self._fail(failing))

    def _refuse_too_wide(self) -> None:
        for task in islice(iter(self._reservations.too_wide, None), chores.TASKS_AT_ONCE):
            user = task.group.session.principal
            text = f"asks for {width_of(task)} slots, and the user {user.name!r} has a max_slots of"
            self._failures.fail(task, Failure(Cause.REFUSED, f"{text} {user.max_slots}"))

    @property
    def _scarce(self) -> bool:
        return self._cluster.stored > NEARLY_FULL * self._cluster.capacity

    def _shortage(self, group: Group) -> _Shortage:
        """Notes that a group lacks room. That begins anew whenever one of its tasks finds some."""
        now, shortage = self._cluster.now, self._shortages.get(group)
        best = self._as_now(group)
        if shortage and now - shortage.seen < self._cluster.settings.full_timeout:
            has_finished = shortage.finished != group.report.tasks
            is_new_work = group.last_key != shortage.best.last_key
            if not (has_finished and (is_new_work or group.active < shortage.best.active)):
                best = shortage.best
        if shortage is None or shortage.finished != group.report.tasks:
            shortage = self._shortages[group] = _Shortage(group.report.tasks, now, now, best)
        shortage.seen, shortage.best = now, best
        return shortage

    def _as_now(self, group: Group) -> _Best:
        return _Best(group.active, group.last_key, self._failures.absences.listened)

    def _gains_nothing(self, shortage: _Shortage) -> bool:
        """For too long, though workers come and go, and what they took is made again."""
        settings, waited = self._cluster.settings, self._failures.absences.listened
        return waited - shortage.best.since > settings.full_timeout + settings.holder_timeout

    def _wholly(self, test: Callable[[Worker], bool]) -> set[str]:
        """The environments that have workers, all of which are so."""
        pools = ((name, each.pool.workers) for name, each in self._placement.items())
        return {name for name, workers in pools if workers and all(map(test, workers))}

    def _short_of_room(self, stuck: set[str]) -> dict[Group, bool]:
        """The groups that wait for room, each with whether some is on its way."""
        cluster, quota, short = self._cluster, self.quota, dict[Group, bool]()
        if stuck:  # by failing disks, unforeseen sizes, or tasks that wait for others
            ready = [g for g in cluster.groups.values() if g.active and g.job.runnable]
            ready += [task.group for task in self.fetching()]
            short = {group: False for group in ready if group.session.environment in stuck}
        for task in self._placement.parked() + self._reservations.parked():
            for worker in candidates(cluster, task):
                worker.missed = worker.shunned
            if self._is_stranded(task):
                short[task.group] = False
        if self._held_back:
            quota.survey()
            relieving, least = self._relieving(), SMALL_USER * cluster.capacity
            for task in filter(None, map(Queue.first, self._held_back.values())):
                user, is_barred = task.group.session.principal, not quota.admits(task)
                if user.kept_quota and is_barred:
                    relieved = any(job.session.principal is user for job in relieving)
                else:
                    relieved = any(job.held > least for job in relieving)
                short[task.group] = relieved or (is_barred and quota.is_guessing(user))
        return short

    def _hold(self, task: Task) -> None:
        self._states.set_aside(task, HELD_BACK)
        empty = Queue(None, HELD_BACK)
        self._held_back.setdefault(task.group.job, empty).push(task, False)

    def _is_limited(self, task: Task) -> bool:
        small = self.quota.is_small(task.group.session.principal)
        return self.quota.growth(task) > 0 and not (small or task.in_gang)

    def _let_through(self) -> None:
        """Users who keep least go first, and within a job the earliest tasks."""
        cluster, quota = self._cluster, self.quota
        opened = (worker for worker in cluster.workers.values() if worker.open)
        free = {w: quota.free_on(w) for w in opened}
        any_let_through = False
        for job in sorted(self._held_back, key=lambda job: quota.kept[job.session.principal]):
            waiting = self._held_back[job]
            if not quota.may_bind(job.session.principal):
                del self._held_back[job]
                self._states.chores.start(self._end_wait(waiting))
                continue
            for _ in range(chores.INPUTS_AT_ONCE):
                if (task := waiting.first()) is None or not quota.admits(task):
                    break
                if self._scarce and self._is_limited(task):
                    able = filter(free.__contains__, candidates(cluster, task))
                    worker = max(able, key=free.__getitem__, default=None)
                    if worker is None or free[worker] < quota.growth(task):
                        break
                    free[worker] -= quota.growth(task)
                    cluster.steered[task.key] = [worker.name]
                quota.count(task)
                self._states.wait_again(task)
                any_let_through = True
        if any_let_through:
            quota.forget_counted()  # they are counted again as they are sent

    def _relieving(self) -> set[Job]:
        """The jobs that are running a task whose inputs can go afterwards."""
        return {
            task.group.job
            for worker in self._cluster.workers.values()
            if not worker.health.out_of_room
            for task in worker.assigned.values()
            if any(dep.size > INLINE_BYTES and not dep.holds for dep in task.deps)
        }

    def _end_wait(self, waiting: Queue) -> chores.Chore:
        for count, task in enumerate(iter(waiting.first, None), 1):
            waiting.drop_first()
            self._states.wait_again(task)
            if not count % chores.TASKS_AT_ONCE:
                yield

    def _fail(self, jobs: set[Job]) -> chores.Chore:
        """Fails those of their tasks that are held back, or have only full workers to go to."""
        heads = (each.first() for job, each in self._held_back.items() if job in jobs)
        reasons = {task.group.job: self.quota.explain(task) for task in heads if task}
        full = [w for w in self._cluster.workers.values() if w.health.out_of_room]
        all_full = self._wholly(lambda worker: worker.health.out_of_room)
        stranded = (
            f"every worker that it may run on is out of room: {full[0].health.paused}"
            if full
            else ""
        )
        fetching = set(self.fetching())
        for tasks in self._cluster.tasks.pages():
            for task in [task for task in tasks if task.group.job in jobs]:
                lacks_blocks = task.state == WAITING and task in fetching
                if task.state == HELD_BACK and task.group.job in reasons:
                    self._failures.fail(task, Failure(Cause.NO_ROOM, reasons[task.group.job]))
                elif (
                    full
                    and (task.state in (RESERVING, QUEUED) or lacks_blocks)
                    and (task.group.session.environment in all_full or self._is_stranded(task))
                ):
                    self._failures.fail(task, Failure(Cause.NO_ROOM, stranded))
            yield

    def has_nowhere_for(self, task: Task) -> bool:
        """Whether the want of room is its user's or the cluster's, and not one worker's."""
        if task.group.session.environment in self._wholly(lambda each: each.health.out_of_room):
            return True
        return self._is_stranded(task) or not self.quota.admits(task)

    def _is_stranded(self, task: Task) -> bool:
        if not (tied_to(task) or task.reserves):
            return False
        workers = list(candidates(self._cluster, task))
        return bool(workers) and all(worker.health.out_of_room for worker in workers)

    def _fail_deepest(self, stuck: set[str]) -> bool:
        nested = (t for t in self._cluster.tasks.values() if _depth(t) > 0 and t.state == QUEUED)
        nested = (task for task in nested if task.group.session.environment in stuck)
        if deepest := max(nested, key=_depth, default=None):
            text = f"is nested in {_depth(deepest)} waiting tasks, which fill every worker's memory"
            self._failures.fail(deepest, Failure(Cause.MEMORY, text))
        return deepest is not None


def _is_stuck(worker: Worker) -> bool:
    health = worker.health
    return not worker.assigned and (health.out_of_room or (health.stalled and bool(worker.seceded)))


def _depth(task: Task) -> int:
    return task.options.depth if task.options else 0
