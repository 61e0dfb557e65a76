"""Moves tasks between states as they are needed, finished, lost, failed and forgotten.

Anything that can cascade through a large graph goes through a queue, and is worked off a
little at a time, so that no event stalls the scheduler.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable

from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.history import Fact, History
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.records import (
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

STEPS_AT_ONCE = 2_000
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
        self._failing: deque[tuple[Task, Failure]] = deque()

    @property
    def busy(self) -> bool:
        queues = self.unchecked, self._crowd, self.unneeded, self._childless, self._failing
        return any(queues)

    def advance(self) -> None:
        for _ in range(min(len(self.unneeded), STEPS_AT_ONCE)):
            self._release(self.unneeded.popleft())
        steps = STEPS_AT_ONCE
        while self._failing and (steps := steps - 1):
            task, failure = self._failing.popleft()
            if WAITING <= task.state <= RUNNING:
                self._fail(task, failure)
        steps = STEPS_AT_ONCE
        while self._childless and (steps := steps - 1):
            self._forget(self._childless.popleft())
        if self.unchecked:
            self._check(self.unchecked, STEPS_AT_ONCE)
        if self._crowd:
            self._check(self._crowd, 3 * STEPS_AT_ONCE)

    def hold(self, task: Task) -> None:
        task.refs += 1
        task.holds += 1

    def let_go(self, task: Task) -> None:
        task.holds -= 1
        task.refs -= 1
        if not task.refs:
            self.unneeded.append(task)

    def activate(self, task: Task) -> None:
        """Makes a needed task run, and whichever of its ancestors that takes."""
        if task.state != IDLE or self._cluster.recovering:
            return
        task.state = WAITING
        stack, queue = [task], self._crowd if len(self.unchecked) > CROWD else self.unchecked
        while stack:
            task = stack.pop()
            task.unchecked = len(task.deps)
            task.group.active += 1
            task.group.job.active += 1
            queue.append(task)
            for dep in task.deps:
                dep.refs += 1
                if dep.state == IDLE:
                    dep.state = WAITING
                    stack.append(dep)

    def made_from_current_inputs(self, task: Task, basis: int) -> bool:
        checksums = [dep.checksum for dep in task.deps]
        return basis == basis_of(checksums) and 0 not in checksums

    def learn(self, task: Task, checksum: int) -> None:
        task.checksum = checksum
        task.group.job.finished += task.steps
        self._history.fact(task, _CHECKSUM, checksum)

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
            (self._crowd if len(task.waiters) > CROWD else self.unchecked).extend(task.waiters)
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

    def _check(self, unchecked: deque[Task], steps: int) -> None:
        ready = []
        for _ in range(min(len(unchecked), steps)):
            task = unchecked.popleft()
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
        task.waiters = None
        if not task.children:
            self._childless.append(task)

    def _forget(self, task: Task) -> None:
        if task.refs or task.children or task.state == FORGOTTEN:
            return
        cluster = self._cluster
        self._clear(task)
        task.state = FORGOTTEN
        del cluster.tasks[task.key]
        for dep in task.deps:
            if task.delivered and not dep.delivered:
                self.deliver(dep)
            dep.children -= 1
            if not dep.children:
                dep.dependents = None
                if not dep.refs:
                    self._childless.append(dep)
            elif dep.dependents and len(dep.dependents) > 16 * dep.children + 64:
                dep.dependents = [each for each in dep.dependents if each.state != FORGOTTEN]
        task.deps, task.payload, task.waiters, task.watchers = (), b"", None, None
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

    def _fail(self, task: Task, failure: Failure) -> None:
        self._clear(task)
        task.state, task.failure, task.waiters = FAILED, failure, None
        job = task.group.job
        if job.number and not job.outcome:
            job.outcome = "cancelled" if failure.cause is Cause.CANCELLED else "failed"
            self._cluster.reply(job.session, JobFailed(job.number, failure))
        self._failing.extend((each, failure) for each in task.dependents or ())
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
        task.group.job.finished -= task.steps
        for each in derived:
            if each.checksum:
                each.checksum = 0
                each.group.job.finished -= each.steps
                self._history.fact(each, Fact.CHECKSUM, 0)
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
