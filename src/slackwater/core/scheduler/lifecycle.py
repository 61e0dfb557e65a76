"""Moves tasks between states as they are needed, finished, lost, failed and forgotten.

Anything that can cascade through a large graph goes through a queue, and is worked off a
little at a time, so that no event stalls the scheduler.
"""

from __future__ import annotations

import sys
from collections import deque
from collections.abc import Callable, Iterator

from slackwater.core.scheduler import chores
from slackwater.core.scheduler.chores import Chore, Chores, consume, some_of
from slackwater.core.scheduler.history import Fact, History
from slackwater.core.scheduler.placement import Placement
from slackwater.core.state import facts
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    DONE,
    FAILED,
    FORGOTTEN,
    IDLE,
    QUEUED,
    RUNNING,
    WAITING,
    Task,
    Worker,
)
from slackwater.protocol.base import Cause, Failure, basis_of
from slackwater.protocol.clients import JobFailed

CROWD = 4_000
_CHECKSUM = int(Fact.CHECKSUM)


class Lifecycle:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        placement: Placement,
        gone: Callable[[Task], None],
    ) -> None:
        """`gone` is told when a widely held or much wanted result stops existing."""
        self._cluster = cluster
        self._history = history
        self._placement = placement
        self._gone = gone
        self.unchecked = placement.unchecked  # waiting tasks whose inputs may all be finished
        # New tasks, and the crowd that a hot result wakes. What follows on from running work
        # must not wait behind them, or the graph would run breadth first and fill memory.
        self._crowd: deque[Task] = deque()
        self.unneeded: deque[Task] = deque()
        self._childless: deque[Task] = deque()
        self._failing: deque[tuple[Iterator[Task], Failure]] = deque()
        self._reviving: list[Task] = []  # needed ancestors that are still idle
        self._revivals_left = chores.INPUTS_AT_ONCE  # until the next advance
        self._compacting: set[Task] = set()
        self.chores = Chores()

    @property
    def busy(self) -> bool:
        queues = self.unchecked, self._crowd, self.unneeded, self._childless, self._failing
        return any(queues) or bool(self._reviving or self.chores.pending)

    def advance(self) -> None:
        self._revivals_left = chores.INPUTS_AT_ONCE
        if self._reviving:
            self._revive(self._reviving)  # first, or inputs that are still here would be let go
        elif self.unneeded:
            for task in some_of(self.unneeded):
                self._release(task)
        if self._failing:
            self._spread_failures()  # first, since chores take lists of dependents apart
        else:
            self.chores.advance()
        if self._childless:
            for task in some_of(self._childless):
                self._forget(task)
        if self.unchecked:
            self._check(self.unchecked)
        if self._crowd:
            self._check(self._crowd)

    def hold(self, task: Task) -> None:
        task.refs += 1
        task.holds += 1

    def let_go(self, task: Task, stop: bool = False) -> None:
        task.holds -= 1
        task.refs -= 1
        if not task.refs:
            self.unneeded.append(task)

    def activate(self, task: Task) -> None:
        """Makes a needed task run, and whichever of its ancestors that takes."""
        if task.state != IDLE or self._cluster.recovering:
            return
        stack: list[Task] = []
        self._start_waiting(task, stack)
        if stack:
            self._revive(stack)
            self._reviving += stack

    def restore_failures(self) -> None:
        for task in self._cluster.tasks.values():
            if task.failure is not None and task.state != FAILED:
                task.state = FAILED
                self._notify(task)

    def activate_all(self) -> None:
        """After a restart. All at once, so that tasks that are still running are found needed."""
        tasks = self._cluster.tasks
        self._revivals_left = sys.maxsize
        for task in tasks.values():
            if task.refs:
                self.activate(task)
        self.unneeded.extend(task for task in tasks.values() if not task.refs)

    def _revive(self, stack: list[Task]) -> None:
        while stack and self._revivals_left > 0:
            task = stack.pop()
            self._revivals_left -= 1
            if task.state == IDLE and task.refs:
                self._revivals_left -= len(task.deps)
                self._start_waiting(task, stack)

    def _start_waiting(self, task: Task, idle_inputs: list[Task]) -> None:
        task.state, task.unchecked = WAITING, len(task.deps)
        group = task.group
        group.active += 1
        group.job.active += 1
        awaited = None
        for dep in task.deps:
            dep.refs += 1
            if dep.state != DONE:
                awaited = dep
                if dep.state == IDLE:
                    idle_inputs.append(dep)
        if awaited is None or awaited.state == FAILED:
            (self._crowd if len(self.unchecked) > CROWD else self.unchecked).append(task)
        elif awaited.waiters is None:
            awaited.waiters = [task]
        else:
            awaited.waiters.append(task)

    def made_from_current_inputs(self, task: Task, basis: int) -> bool:
        checksums = [dep.checksum for dep in task.deps]
        return basis == basis_of(checksums) and 0 not in checksums

    def learn(self, task: Task, checksum: int) -> None:
        self._record(task, _CHECKSUM, checksum)

    def _record(self, task: Task, fact: int, value: int | Failure) -> None:
        self._history.fact(task, fact, value)
        facts.apply(self._cluster, task, fact, value)

    def finish(self, task: Task, worker: Worker, copy: int, size: int, checksum: int) -> None:
        """Takes a result of a task that is not finished, made from its current inputs."""
        if task.checksum != checksum:
            if task.checksum and not self._new_generation(task):
                self._cluster.discard(worker, task.key, copy)
                return
            self.learn(task, checksum)
        if task.state != IDLE:
            self._deactivate(task)
        task.state, task.size = DONE, size
        self._cluster.record(task, worker, copy)
        if task.waiters:
            if len(task.waiters) > chores.TASKS_AT_ONCE:
                self.chores.start(self._wake_crowd(task.waiters))
            else:
                self.unchecked.extend(task.waiters)
            task.waiters = None
        if task.watchers:
            self._notify(task)

    def lose(self, task: Task, worker: Worker, reason: str) -> None:
        """One copy is gone. If it was the last, the result is made again."""
        cluster = self._cluster
        cluster.strike(task, worker)
        if task.hot or task.key in cluster.requested_copies:
            cluster.weakened[task.key] = task
        if task.holders is None and task.data is None and not task.literal:
            task.state = IDLE
            self._gone(task)
            if task.refs:
                cluster.note("recompute", task, worker, reason)
                self.activate(task)

    def fail(self, task: Task, failure: Failure) -> None:
        """Fails a task in its own right, and then whatever waits for it."""
        if task.state >= FAILED:
            return
        failure.task = failure.task or task.name
        self._history.fact(task, Fact.FAILED, failure)
        self._fail(task, failure)

    def cancel(self, task: Task, failure: Failure) -> None:
        self.fail(task, failure)

    def drop(self, tasks: list[Task]) -> None:
        for task in reversed(tasks):
            task.refs = task.children = 0
            self._forget(task)

    def seen_as(self, task: Task, checksum: int) -> None:
        """A user has seen this generation of a result, whatever the record says."""
        if task.checksum and task.checksum != checksum:
            for each in (task, *self._derived(task)):
                self._diverged(each)
        elif not task.checksum:
            self.learn(task, checksum)
        self.deliver(task)

    def deliver(self, task: Task) -> None:
        if not task.delivered:
            task.delivered = True
            self._history.fact(task, Fact.DELIVERED, 1)

    def _wake_crowd(self, waiters: list[Task]) -> Chore:
        for piece in consume(waiters):
            self._crowd.extend(piece)
            yield

    def _check(self, unchecked: deque[Task]) -> None:
        ready = []
        for task in some_of(unchecked):
            if task.state != WAITING:
                continue
            deps, left = task.deps, task.unchecked
            while left and deps[left - 1].state == DONE:
                left -= 1
            task.unchecked = left
            if not left:
                task.state = QUEUED
                ready.append(task)
                continue
            dep = deps[left - 1]
            if dep.failure is not None:
                self._fail(task, dep.failure)
            elif dep.waiters is None:
                dep.waiters = [task]
            else:
                dep.waiters.append(task)
        self._placement.place(ready)

    def _deactivate(self, task: Task) -> None:
        if task.state == RUNNING:
            self._placement.stop(task)
        task.worker = None
        job = task.group.job
        task.group.active -= 1
        job.active -= 1
        if not job.active:
            job.ended = self._cluster.now
        for dep in task.deps:
            dep.refs -= 1
            if not dep.refs:
                self.unneeded.append(dep)

    def _clear(self, task: Task) -> None:
        """Ends whatever a task is doing or holding."""
        if task.state == DONE:
            for worker in list(task.holders or ()):
                self._cluster.strike(task, worker)
            if not task.literal:
                task.data = None
            self._gone(task)
        elif WAITING <= task.state <= RUNNING:
            self._deactivate(task)

    def _release(self, task: Task) -> None:
        if task.refs or task.state == FORGOTTEN:
            return
        self._clear(task)
        if task.state != FAILED and not task.literal:
            task.state = IDLE
        if task.waiters:
            self._drop_waiters(task)
        if not task.children:
            self._childless.append(task)

    def _forget(self, task: Task) -> None:
        if task.refs or task.children or task.state == FORGOTTEN:
            return
        cluster = self._cluster
        if task.state != IDLE:
            self._clear(task)
        task.state = FORGOTTEN
        del cluster.tasks[task.key]
        for dep in task.deps:
            if task.delivered and not dep.delivered:
                self.deliver(dep)
            dep.children -= 1
            if not dep.children:
                dependents, dep.dependents = dep.dependents, None
                self._throw_away(dependents or [])
                if not dep.refs:
                    self._childless.append(dep)
            elif dep.dependents and len(dep.dependents) > 16 * dep.children + 64:
                self.chores.start(self._compact(dep, dep.dependents))
        if task.waiters:
            self._drop_waiters(task)
        task.deps, task.payload, task.watchers = (), b"", None
        if task.hot:
            del cluster.hot[task.key]
        if task.literal:
            self._history.dead_literals.append(task.key)
        if cluster.requested_copies:
            cluster.requested_copies.pop(task.key, None)
        group = task.group
        group.live -= 1
        group.job.live -= 1
        group.session.tasks -= 1
        task.batch.live -= 1
        if not task.batch.live:
            self._history.emptied(task.batch)

    def _compact(self, task: Task, dependents: list[Task]) -> Chore:
        """Leaves the forgotten out of a task's dependents, which may gain more meanwhile."""
        if task in self._compacting:
            return
        self._compacting.add(task)
        kept, start = [], 0
        while task.dependents is dependents:
            piece = dependents[start : start + chores.TASKS_AT_ONCE]
            kept += [each for each in piece if each.state != FORGOTTEN]
            start += len(piece)
            if start < len(dependents):
                yield
            else:
                task.dependents = kept
                self._throw_away(dependents)
        self._compacting.remove(task)

    def _drop_waiters(self, task: Task) -> None:
        waiters, task.waiters = task.waiters, None
        self._throw_away(waiters or [])

    def _throw_away(self, tasks: list[Task]) -> None:
        """A list may be the last to refer to millions of tasks, and freeing those takes long."""
        if len(tasks) > chores.TASKS_AT_ONCE:
            self.chores.pending.append(None for _ in consume(tasks))

    def _spread_failures(self) -> None:
        inputs = 0
        for _ in range(chores.TASKS_AT_ONCE):
            if not self._failing or inputs >= chores.INPUTS_AT_ONCE:
                return
            dependents, failure = self._failing[0]
            if (task := next(dependents, None)) is None:
                self._failing.popleft()
            elif WAITING <= task.state <= RUNNING:
                inputs += len(task.deps)
                self._fail(task, failure)

    def _fail(self, task: Task, failure: Failure) -> None:
        self._clear(task)
        task.state, task.failure = FAILED, failure
        if task.waiters:
            self._drop_waiters(task)
        job = task.group.job
        if job.number and not job.outcome:
            job.outcome = "cancelled" if failure.cause is Cause.CANCELLED else "failed"
            self._cluster.reply(job.session, JobFailed(job.number, failure))
        if task.dependents:
            self._failing.append((iter(task.dependents), failure))
        self._notify(task)

    def _notify(self, task: Task) -> None:
        watchers, task.watchers = task.watchers, None
        for watcher in watchers or ():
            watcher.ended(task)

    def _derived(self, task: Task) -> dict[Task, None]:
        derived: dict[Task, None] = {}
        stack = [task]
        while stack:
            for each in stack.pop().dependents or ():
                made = each.checksum or each.state == RUNNING
                if made and each.state != FORGOTTEN and each not in derived:
                    derived[each] = None
                    stack.append(each)
        return derived

    def _new_generation(self, task: Task) -> bool:
        """Undoes all that came from a result's earlier bytes. False if it is too late for that."""
        derived = self._derived(task)
        if task.delivered or any(each.delivered for each in derived):
            self._diverged(task)
            return False
        reason = f"it came out differently, so {len(derived)} tasks made from it are redone"
        self._cluster.note("recompute", task, None, reason)
        for each in derived:
            if each.checksum:
                self._record(each, Fact.CHECKSUM, 0)
            if each.state != FAILED:
                self._clear(each)
                each.state = IDLE
        for each in derived:
            if each.refs:
                self.activate(each)
        return True

    def _diverged(self, task: Task) -> None:
        text = "was lost, and came out differently when recomputed after its first version was used"
        self.fail(task, Failure(Cause.DIVERGED, f"{text} in a delivered result"))
