"""Makes one more copy of a result by running its task again, where that is sooner than copying.

The result stays ready meanwhile, and its task stays finished: a *spare run* is on record as a
stray. So what it makes is judged like any other copy, and counts only with the first run's
checksum. Whatever else comes of it, nothing fails and nothing is replaced.
"""

from __future__ import annotations

from collections import Counter

from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.constraints import is_alike, tied_to
from slackwater.core.scheduler.placement.tuning import MOST_REMADE, NEGLIGIBLE_INPUT
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.rescue import would_repeat_effect
from slackwater.core.scheduler.tasks.runs import run_of
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    DONE,
    HELD_BACK,
    IDLE,
    MISSING,
    RUNNING,
    Group,
    Result,
    Task,
    Worker,
)
from slackwater.protocol.tasks import Done

MATCHES_A_MISS = 4  # that a group's spare runs must give, or it gets no more
KILLED_SECONDS = 2.0  # a shorter run that nobody needs is left to finish, which keeps its process
OVERDUE_TIMES = 3
FULLEST = 0.75  # of the cluster's memory and disk, past which there is no room for more copies


class SpareRuns:
    """A hot input that was released is made again first, and held while spare runs are wanted.
    Those runs are *optional*: if one fails or differs, the hold is given up instead."""

    def __init__(
        self, cluster: Cluster, states: Transitions, lifecycle: Lifecycle, placements: Placements
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._placements = placements
        self._running: dict[int, tuple[Worker, Group]] = {}  # by key
        self._matched, self._missed = Counter[Group](), Counter[Group]()
        self._wanted: set[Group] = set()  # as of the last cycle
        self._held: dict[Result, Group] = {}  # each for the spare runs of that group
        self._optional: dict[Task, Result] = {}  # each for that input
        self._prepared_at = 0.0  # when the latest of those were asked for
        self._lineages: dict[Result, list[Task] | None] = {}  # of hot inputs, in this cycle

    def cycle(self) -> None:
        self._watch_optional()
        self._count_unfinished()
        for placement in self._placements.values():
            placement.tails.cycle(self)
        self._wanted = {made for each in self._placements.values() for made in each.tails.groups}
        self._lineages = {}
        for result in [each for each, group in self._held.items() if group not in self._wanted]:
            del self._held[result]
            self._lifecycle.let_go(result)
        for task in [t for t, it in self._optional.items() if not (t.active or it in self._held)]:
            del self._optional[task]
            self._cluster.steered.pop(task.key, None)
        for counts in self._matched, self._missed:
            for group in [each for each in counts if not each.live]:
                del counts[group]

    def delay(self, result: Result) -> float | None:
        """Seconds until its inputs could be ready. None if it may have no spare run."""
        cluster, task = self._cluster, result.task
        is_full = cluster.stored > FULLEST * cluster.capacity
        if is_full or cluster.history.error or task.key in cluster.waits or task.state != DONE:
            return None
        if self._is_barred(result.group) or not self._is_plain(task):
            return None
        seconds = 0.0
        for dep in (each for each in task.deps if not each.kept or each.error):
            if not (dep.hot or (dep.ready and dep.size <= NEGLIGIBLE_INPUT)):
                return None
            if not dep.ready:
                if (makers := self._lineage(dep)) is None:
                    return None
                seconds += sum(each.group.seconds for each in makers if each.state != DONE)
        return seconds

    def prepare(self, result: Result, worker: Worker) -> bool:
        """For one that has a `delay`. Returns whether its inputs are ready. If they have to be
        made, that is on this worker, since in a lane they would wait for every backlog."""
        cluster, inputs = self._cluster, result.task.deps
        for dep in inputs:
            makers = self._lineage(dep) if dep.hot or not dep.ready else None
            if dep in self._held or not (makers or dep.kept):
                continue
            for task in makers or ():
                self._optional[task] = dep
                if task.state == IDLE and not dep.ready:
                    cluster.steered.setdefault(task.key, [worker.name])
            if makers and dep.task.state == IDLE:
                reason = f"{result.group.report.name} is to be made again for a late machine"
                cluster.note("recompute", dep, None, reason)
            self._held[dep], self._prepared_at = result.group, cluster.now
            self._lifecycle.hold(dep)
            self._lifecycle.activate(dep)
        return all(dep.ready for dep in inputs)

    def is_proven(self, group: Group) -> bool:
        """Until one spare run has given the same bytes, a group has no other."""
        return self._matched[group] > 0

    def start(self, result: Result, worker: Worker) -> bool:
        cluster, task, group = self._cluster, result.task, result.group
        is_on_trial = not self.is_proven(group) and any(
            each is group for _, each in self._running.values()
        )
        is_there = task.key in worker.incoming or task.key in worker.held
        if is_on_trial or is_there or self.delay(result) is None or not is_alike(task, worker):
            return False
        if (run := run_of(task, cluster.last_run + 1, False, cluster, False)) is None:
            return False
        if run.outline:  # a stray is never described
            self._missed[group] += 1
            return False
        cluster.last_run, run.is_optional = run.number, True
        self._states.strays.add(worker, task.key, task, False, run.number)
        cluster.tell(worker, run)
        self._running[task.key] = worker, group
        cluster.note("recompute", result, worker, "that is sooner than waiting for a late machine")
        group.report.recomputed += task.steps
        cluster.totals.tasks_recomputed += task.steps
        return True

    def call_off(self, result: Result) -> None:
        """Its taker has ended. A group's trial goes on while others may follow it."""
        worker, group = self._running.get(result.key, (None, None))
        if worker and group and (self.is_proven(group) or group not in self._wanted):
            is_long = self._cluster.now - worker.strays[result.key].since > KILLED_SECONDS
            if is_long:
                del self._running[result.key]
                self._cluster.recall(worker, [result.key], stop=True)

    def finished(self, worker: Worker, done: Done) -> None:
        """A stray has, and its copy has been judged."""
        runner, group = self._running.get(done.key, (None, None))
        if runner is worker and group and (result := self._cluster.result(done.key)):
            del self._running[done.key]
            worker.busy_since = self._cluster.now
            (self._matched if done.checksum == result.checksum else self._missed)[group] += 1
            self._placements[worker.environment].tails.hand_over(result)

    def is_optional(self, task: Task) -> bool:
        """Whether it is being made again, and only spare runs would have a use for it."""
        if task not in self._optional:
            return False
        takers = (each for each in self._optional if each.active and task.result in each.deps)
        return task.result.refs == (task.result in self._held) + sum(map(self.is_optional, takers))

    def abandons(self, task: Task) -> bool:
        """Its run has failed, or has given another value. An optional one just doesn't count."""
        if not self.is_optional(task):
            return False
        self._give_up()
        self._states.reruns.finished(task)
        self._states.waits.rest(task)  # while what waits for it is let go
        self._lifecycle.requeue(task)
        return True

    def _give_up(self) -> None:
        held, self._held = self._held, {}
        for result, group in held.items():
            self._missed[group] += 1 + self._matched[group]
            self._lifecycle.let_go(result)

    def _count_unfinished(self) -> None:
        """Those that have failed, were given back or lost, or hold up their worker's own tasks."""
        for key, (worker, group) in list(self._running.items()):
            if key not in worker.strays:
                del self._running[key]
                self._missed[group] += group in self._wanted  # or else its inputs were let go
            elif worker.assigned and self._is_overdue(worker, group, worker.strays[key].since):
                del self._running[key]
                self._missed[group] += 1
                self._cluster.recall(worker, [key], stop=True)

    def _watch_optional(self) -> None:
        """Gives up if one is held up. An unneeded run is usually left to finish, but not these."""
        for task in [each for each in self._optional if each.active and self.is_optional(each)]:
            worker = task.worker if task.state == RUNNING else None
            is_overdue = worker and self._is_overdue(worker, task.group, self._prepared_at)
            if is_overdue or task.state in (MISSING, HELD_BACK):
                self._give_up()
            if worker and not task.needed:
                self._states.recall(task, stop=True)

    def _is_overdue(self, worker: Worker, group: Group, since: float) -> bool:
        """Whether it has long finished nothing, though it was given a task of this group then."""
        own = next(iter(worker.assigned.values()), None)
        longest = group.longest + (own.group.longest if own else 0.0)
        waited = self._cluster.now - max(worker.busy_since, since)
        return waited > OVERDUE_TIMES * longest + KILLED_SECONDS

    def _is_barred(self, group: Group) -> bool:
        return MATCHES_A_MISS * self._missed[group] > self._matched[group]

    def _lineage(self, result: Result) -> list[Task] | None:
        """Every task that making it could take, whatever is lost meanwhile, if they are few."""
        if result not in self._lineages:
            self._lineages[result], tasks = None, [result.task]
            for task in tasks:  # grows as we go
                if len(tasks) > MOST_REMADE or not self._is_plain(task):
                    return None
                made = (dep.task for dep in task.deps if not (dep.kept or dep.literal))
                tasks += (each for each in made if each not in tasks)
            self._lineages[result] = tasks
        return self._lineages[result]

    def _is_plain(self, task: Task) -> bool:
        """Whether it has been made, may run anywhere, and is not known to come out differently."""
        cluster, result = self._cluster, task.result
        is_sound = task.made and result.checksum > 0 and result.error is None
        is_special = result.is_at_scheduler or result.stays or task.exchange is not None
        is_known = task.key in cluster.unique or task.key in cluster.offspring
        # No fence keeps a repeatable one from rewriting what its takers are reading.
        may_act = task.key in cluster.traces or task.is_repeatable
        is_bound = task.degree > MOST_REMADE or task.reserves or tied_to(task) or task.is_once
        is_barred = is_special or is_known or may_act or is_bound
        return is_sound and not (is_barred or would_repeat_effect(result))
