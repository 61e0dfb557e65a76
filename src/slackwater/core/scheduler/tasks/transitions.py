"""The table of task states, and the only code that changes a task's state.

    IDLE       not needed now; its record stays so that what was made from it can be made again
    WAITING    needed, and its inputs are not all known to be ready, or it has a `Wait`
    MISSING    could not be made again, but a worker that had its result may be about to return
    HELD_BACK  could run, but the cluster has no room for its result
    RESERVING  could run, but waits for a resource, the worker that keeps an input, or its gang
    QUEUED     with placement
    RUNNING    sent to a worker or, for an exchange, being measured
    DONE       its results are ready, but for an exchange's that lack a lost block
    FAILED     it or an input failed
    FORGOTTEN  gone from the graph

A task from WAITING to RUNNING is *active*. An active task keeps its inputs needed, and so does a
finished exchange, whose results are only ways to read them.
"""

from __future__ import annotations

from collections import deque
from typing import Protocol

from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler.base import chores, tuning
from slackwater.core.scheduler.base.chores import Chores, consume
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.tasks.once import Once
from slackwater.core.scheduler.tasks.reruns import Reruns
from slackwater.core.scheduler.tasks.strays import Strays
from slackwater.core.scheduler.tasks.unshelving import Unshelving
from slackwater.core.scheduler.tasks.waits import Waits
from slackwater.core.state.attempts import SENT
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    DONE,
    FAILED,
    FORGOTTEN,
    HELD_BACK,
    IDLE,
    MISSING,
    QUEUED,
    RESERVING,
    RUNNING,
    WAITING,
    Attempt,
    Result,
    Task,
    Worker,
)
from slackwater.protocol.base import Cause

ALLOWED: dict[int, set[int]] = {
    IDLE: {WAITING, DONE, FAILED, FORGOTTEN},
    WAITING: {IDLE, MISSING, RESERVING, QUEUED, RUNNING, DONE, FAILED},
    MISSING: {IDLE, WAITING, DONE, FAILED},
    HELD_BACK: {IDLE, WAITING, MISSING, DONE, FAILED},
    RESERVING: {IDLE, WAITING, MISSING, HELD_BACK, QUEUED, RUNNING, DONE, FAILED},
    QUEUED: {IDLE, WAITING, MISSING, HELD_BACK, RUNNING, DONE, FAILED},
    RUNNING: {IDLE, WAITING, MISSING, DONE, FAILED},
    DONE: {IDLE, WAITING, FAILED, FORGOTTEN},
    FAILED: {IDLE, DONE, FORGOTTEN},
    FORGOTTEN: set(),
}

CROWD = 4_000  # tasks to check, past which new ones queue behind what follows from running work
SMALL_JOB = 100  # active tasks. Its own never queue so, or it would wait for all of a large graph


class Exchanges(Protocol):
    """Finds the sizes of an exchange's results, and then has it finished or failed."""

    def fetch_blocks(self, task: Task) -> bool: ...

    def start(self, task: Task) -> None: ...

    def lose(self, task: Task, block: Result) -> None: ...

    def end(self, task: Task) -> None:
        """It is no longer running or finished."""


class Transitions:
    """One method for each arrow's end. Each moves one task and does all that the move entails.

    Nothing here cascades. What a move means for other tasks is left in the queues, which
    `Lifecycle` works off.
    """

    exchanges: Exchanges

    def __init__(
        self,
        cluster: Cluster,
        placement: Placements,
        reservations: Reservations,
        transfers: Transfers,
    ) -> None:
        self._cluster = cluster
        self._placement = placement
        self._reservations = reservations
        self.transfers = transfers  # is told when a result that is being broadcast has `gone`
        self._exchanges_of: dict[Result, tuple[Task, ...]] = {}  # those running or finished
        self.chores = Chores()
        self.waits = Waits(cluster, self._check_again)
        self.once = Once(cluster)
        self.strays = Strays(cluster, self.waits, reservations.stray_ended)
        self.reruns = Reruns(cluster)
        self.unshelving = Unshelving(self._wake)
        self.wanted: list[Task] = []  # idle tasks that may be needed: ancestors, and the revived
        self.unchecked: deque[Task] = deque()  # waiting tasks whose inputs may all be ready
        # The same for new tasks, and the crowd that a hot result wakes. What follows on from
        # running work must not wait behind them, or the graph would run breadth first.
        self.crowd: deque[Task] = deque()
        self.doomed: deque[Task] = deque()  # waiting tasks that take a cancelled result
        self.unneeded: deque[Result] = deque()  # results that may have lost their last reference
        self.called_off: deque[Task] = deque()  # the same, through a cancellation

    def wait(self, task: Task, idle_inputs: list[Task]) -> None:
        """An idle task is needed. Those of its inputs that are idle too are added to the list."""
        if (result := task.result).kept:
            if result.is_shelved and result.waiter_count:
                self.unshelving.add(result)
            return self.finish(task)
        _move(task, WAITING)
        _activate(task)
        if made := task.made:
            self.reruns.needed(task)
        task.unchecked = task.degree
        awaited, is_doomed = None, False
        for dep in task.deps:
            dep.refs += 1
            if dep.cancelled is not None and not made:
                is_doomed = True
            elif not dep.ready:
                awaited = dep
                if dep.task.state == IDLE:
                    idle_inputs.append(dep.task)
        if is_doomed:
            self.doomed.append(task)
        elif awaited is not None and awaited.task.state != FAILED:
            awaited.add_waiter(task)
        else:
            self._check_later(task)

    def wait_again(self, task: Task) -> None:
        """A task that keeps its inputs starts over, by having them checked."""
        if task.state == DONE:
            _activate(task)
            self.reruns.needed(task)
        self.set_aside(task, WAITING)
        task.unchecked = len(task.deps)
        self.unchecked.append(task)

    def _check_again(self, task: Task) -> None:
        if task.state == WAITING:
            task.unchecked = len(task.deps)
            self.unchecked.append(task)

    def _check_later(self, task: Task) -> None:
        is_crowd = len(self.unchecked) > CROWD and task.group.job.active > SMALL_JOB
        (self.crowd if is_crowd else self.unchecked).append(task)

    def queue(self, task: Task) -> None:
        """Its inputs are ready, and it needs only a slot."""
        _move(task, QUEUED)
        group = task.group
        group.job.runnable += 1
        self._placement[group.session.environment].new.append(task)

    def reserve(self, task: Task) -> None:
        _move(task, RESERVING)
        task.group.job.runnable += 1
        if not task.in_gang:
            self._reservations.add(task)

    def book(self, task: Task) -> None:
        """It has what it reserved, and a place in its worker's window."""
        _move(task, QUEUED)

    def set_aside(self, task: Task, state: int) -> None:
        """A task that keeps its inputs becomes WAITING, MISSING or HELD_BACK."""
        self._leave(task)
        task.group.job.runnable -= RESERVING <= task.state <= RUNNING
        _move(task, state)

    def run(self, task: Task, number: int, stage: int) -> None:
        """Puts a run on record, on the worker that its task has been assigned to."""
        worker = task.worker
        assert worker is not None
        _move(task, RUNNING)
        task.sent_to = worker.process
        worker.runs[task.key] = Attempt(number, stage, task)
        if task.made:
            self.reruns.sent(task)

    def run_exchange(self, task: Task) -> None:
        _move(task, RUNNING)
        task.group.job.runnable += 1
        known, alone = self._exchanges_of, (task,)
        for dep in task.deps:
            known[dep] = known[dep] + alone if dep in known else alone
        self.exchanges.start(task)

    def set_ready(self, result: Result, ready: bool) -> None:
        """A result of a finished exchange has lost one of its blocks, or has them all again."""
        was_ready, result.ready = result.ready, ready
        if ready and not was_ready:
            if waiters := result.take_waiters():
                self._wake(waiters)
            self.notify(result)

    def adopt(self, task: Task, worker: Worker, number: int) -> None:
        """A task turns out to be running on this worker already."""
        (self._reservations.book if task.reserves else self._placement.adopt)(task, worker)
        task.group.job.runnable += task.state == WAITING
        self.run(task, number, SENT)
        if (task.is_once or task.in_gang) and not self._cluster.begun.get(task.key):
            self.once.sending(task, worker)  # a `retry` has cleared the record of this run

    def secede(self, task: Task, worker: Worker) -> None:
        """A running task gives up its slots, and keeps its other resources."""
        self._placement.remove(task)
        task.worker, worker.seceded[task.key] = worker, task
        self._reservations.seceded(task, worker)

    def recall(self, task: Task, stop: bool, deserted: bool = False) -> None:
        """Asks for a task back if a worker has it. Only with `stop` is it ended in mid-run."""
        if task.state == RUNNING and task.worker is not None:
            self._cluster.recall(task.worker, [task.key], stop, deserted=deserted)

    def finish(self, task: Task) -> None:
        """Its results become ready. The caller has put their sizes and copies on record."""
        cluster = self._cluster
        self.reruns.finished(task)
        if cluster.begun:
            self.once.clear(task)
        if IDLE < task.state < DONE:
            self._deactivate(task)
            if task.exchange is None:
                self._leave_worker(task)
                self._let_inputs_go(task)
        _move(task, DONE)
        for result in task.results:
            result.ready = True
            if waiters := result.take_waiters():
                self._wake(waiters)
            if result.watchers is not None:
                self.notify(result)
            if not (result.refs or cluster.recovering):
                self.unneeded.append(result)

    def idle(self, task: Task) -> None:
        """Any copies of its result stay on record until the caller strikes them."""
        self._end(task)
        _move(task, IDLE)

    def release(self, task: Task) -> None:
        """The usual case of `idle`: it is finished, and its one result is no longer needed."""
        _move(task, IDLE)
        self._withdraw(task.result)

    def forget(self, task: Task) -> None:
        if task.state == DONE:  # only a literal is still finished
            self._leave(task)
        self.reruns.forget(task)
        _move(task, FORGOTTEN)

    def fail(self, task: Task) -> None:
        """The caller has recorded the failure."""
        if task.failure is not None and task.failure.cause is Cause.CANCELLED:
            self.call_off_inputs(task)
        self._end(task)
        _move(task, FAILED)
        for result in task.results:
            self.notify(result)

    def call_off_inputs(self, task: Task) -> None:
        """Cancelling a graph's output reaches the graph's inner tasks, which have no futures."""
        if (job := task.group.job).declared:
            inputs = (dep.task for dep in task.deps if not dep.watched)
            self.called_off.extend(e for e in inputs if e.group.job is job and e.keeps_inputs)

    def notify(self, result: Result) -> None:
        """Tells a result's watchers, once, that it is ready or never will be."""
        watchers, result.watchers = result.watchers, None
        for watcher in watchers or ():
            watcher(result)

    def _end(self, task: Task) -> None:
        self._leave(task)
        if task.keeps_inputs:
            self._let_inputs_go(task)
        if task.active:
            self._deactivate(task)

    def _leave(self, task: Task) -> None:
        """Undoes what is particular to being queued, running or finished."""
        state = task.state
        if state == DONE:
            for result in task.results:
                self._withdraw(result)
        if task.exchange is None:
            if state in (QUEUED, RUNNING):
                self._leave_worker(task)
        elif state in (RUNNING, DONE):
            for dep in task.deps:
                if len(all_of_them := self._exchanges_of.pop(dep)) > 1:
                    self._exchanges_of[dep] = tuple([e for e in all_of_them if e is not task])
            self.exchanges.end(task)

    def _leave_worker(self, task: Task) -> None:
        if (worker := task.worker) is None:
            return
        if task.key in worker.runs and not self.strays.leave(worker, task):
            self.once.clear(task)
        if worker.seceded:
            worker.seceded.pop(task.key, None)
        if self._reservations.booked:
            self._reservations.release(task)
        self._placement[worker.environment].remove(task)

    def _withdraw(self, result: Result) -> None:
        result.ready = False
        if not result.kept:
            result.data = None
        elif (data := result.data) is not None and is_worth_shelving(self._cluster, result):
            self._cluster.history.to_shelve.append((result, data))
        self.transfers.gone(result)
        if result in self._exchanges_of:
            for exchange in self._exchanges_of[result]:
                self.exchanges.lose(exchange, result)

    def _let_inputs_go(self, task: Task) -> None:
        for dep in task.deps:
            dep.refs -= 1
            if not dep.refs:
                self.unneeded.append(dep)

    def _deactivate(self, task: Task) -> None:
        group = task.group
        job = group.job
        group.active -= 1
        job.active -= 1
        if task.state >= RESERVING:
            job.runnable -= 1
        if not (job.active or job.is_redoing):
            job.ended = self._cluster.now

    def _wake(self, waiters: list[Task]) -> None:
        if len(waiters) > chores.TASKS_AT_ONCE:
            self.chores.start(map(self.crowd.extend, consume(waiters)))
        elif len(waiters) > SMALL_JOB:
            for task in waiters:
                self._check_later(task)
        else:
            self.unchecked.extend(waiters)


def is_worth_shelving(cluster: Cluster, result: Result) -> bool:
    """Whether a kept result's bytes should stay only in the journal."""
    is_idle = result.size >= tuning.LEAST_SHELVED_BYTES and not result.holds
    return is_idle and len(cluster.tasks) > tuning.SHELVING_TASKS


def _activate(task: Task) -> None:
    group = task.group
    job = group.job
    has_ended = job.is_redoing if job.active else job.finished >= job.received
    job.is_redoing = has_ended and task.made
    group.active += 1
    job.active += 1


def _move(task: Task, state: int) -> None:
    """Every change of state is this. One that is not ALLOWED is a KeyError."""
    if state not in ALLOWED[task.state]:
        raise KeyError(f"{task!r} can't go to state {state}")
    task.state = state
