"""Makes needed tasks run, and lets go of those that are no longer needed.

Anything that can cascade through a large graph goes through a queue, and is worked off a
little at a time, so that no event stalls the scheduler.
"""

from __future__ import annotations

import sys
from collections import deque
from collections.abc import Callable, Iterable

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume, some_of
from slackwater.core.scheduler.placement.constraints import misplacement
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.forgetting import Forgetting
from slackwater.core.scheduler.tasks.once import is_call
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    DONE,
    FAILED,
    IDLE,
    RUNNING,
    WAITING,
    Job,
    Result,
    Task,
    Wait,
)
from slackwater.protocol.base import Cause, Failure


def _wanted_users(failed: list[Result]) -> set[Task]:
    """The unmade tasks that follow from these, and lead to something that is held.

    The journal also brings back forgotten tasks, which may lack an input. That fails no job.
    """
    users, stack = set[Task](), failed.copy()
    while stack:
        for user in stack.pop().dependents or ():
            if not (user.made or user in users):
                users.add(user)
                stack += user.results
    wanted = {user for user in users if any(r.holds or r.mentions for r in user.results)}
    tasks = list(wanted)
    while tasks:
        inputs = {dep.task for dep in tasks.pop().deps if dep.task in users} - wanted
        wanted |= inputs
        tasks += inputs
    return wanted


def _awaited_input(task: Task) -> Result | None:
    """Its last input that is not ready. Those after that one are not looked at again."""
    left = task.unchecked if (deps := task.deps) else 0
    while left and deps[left - 1].ready:
        left -= 1
    task.unchecked = left
    return deps[left - 1] if left else None


class Lifecycle:
    """Keeps this true, once it `is_settled`: a task is active or finished if and only if
    one of its results is needed, by a hold or by an active task.

    There are four exceptions: a task that failed, a literal, which stays finished, a result that
    lingers, and a task that had started when it stopped being needed, which runs to its end.
    """

    def __init__(
        self, cluster: Cluster, states: Transitions, failures: Failures, forgetting: Forgetting
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._failures = failures
        self._forgetting = forgetting
        self._ancestors_left = chores.INPUTS_AT_ONCE  # to activate before the next advance
        self._running_on: dict[Task, None] = {}  # started, and no longer needed
        self._fetching: dict[Task, None] = {}  # exchanges that have asked workers for blocks
        self._cancelled: set[Job] = set()  # graphs that were, after they had failed
        self._holding: dict[Result, dict[Result, None]] = {}  # the futures in needed results
        self._lingering: dict[int, list[Result]] = {}  # by the write that they wait for
        self._unrecorded: dict[int, list[Task]] = {}  # likewise
        self.chores = states.chores

    @property
    def busy(self) -> bool:
        states = self._states
        if states.unchecked or states.crowd or states.doomed or states.unneeded or states.wanted:
            return True
        if states.called_off or self._failures.spreading or self._cluster.built_on.unwalked:
            return True
        return bool(self.chores.pending) or self._forgetting.may_advance

    @property
    def is_settled(self) -> bool:
        is_waiting = self._unrecorded or self._states.unshelving.awaited
        return not (self.busy or self._forgetting.candidates or is_waiting)

    @property
    def activating(self) -> bool:
        """Whether some idle tasks may yet turn out to be needed."""
        return bool(self._states.wanted or self._failures.spreading)

    @property
    def letting_go(self) -> bool:
        """Whether some active tasks may yet turn out not to be needed."""
        return bool(self._states.unneeded or self._failures.spreading)

    def advance(self) -> None:
        states = self._states
        self._ancestors_left = chores.INPUTS_AT_ONCE
        if not self.busy:
            return
        self._cluster.built_on.walk(chores.INPUTS_AT_ONCE)
        if states.wanted:
            self._activate_all(states.wanted)  # first, or inputs that are still here would go
        elif states.called_off:
            self._stop_some()  # first, or they would be left to finish
        elif states.unneeded:
            self._release_some()
        if self._failures.spreading:
            self._failures.spread()  # first, since chores take lists of dependents apart
        else:
            self.chores.advance()
        if self._forgetting.may_advance:
            self._forgetting.advance()
        if states.doomed:
            for task in some_of(states.doomed):
                if task.made and task.state == WAITING:  # as a client has just told us
                    states.idle(task)
                    self.activate(task.result)
                else:
                    self._failures.inherit_cancellation(task)
        if states.unchecked:
            self._check(states.unchecked)
        if states.crowd:
            self._check(states.crowd)

    def tick(self) -> None:
        """Stops the unneeded tasks whose clients have gone since, and readies freed originals."""
        self._fetching = {task: None for task in self._fetching if task.state == WAITING}
        self._states.waits.tick()
        for task in self._states.reruns.freed():
            self._states.finish(task)
        for task in self._states.reruns.resumed():
            self._states.waits.remove(task.key, Wait.NEEDLESS)
        running_on = [t for t in self._running_on if t.state == RUNNING and not t.result.refs]
        self._running_on = dict.fromkeys(running_on)
        for task in running_on:
            if task.state == RUNNING:
                self._release_running(task)
                if task.group.job in self._cancelled and not task.result.watched:
                    self.call_off(task.result)
        if not self.letting_go:
            self._cancelled.clear()

    def hold(self, result: Result) -> None:
        """Keeps a result's record and, unless it was cancelled, needs it. Call `activate` next."""
        result.holds += 1
        if result.cancelled is None:
            result.refs += 1

    def let_go(self, result: Result) -> None:
        result.holds -= 1
        if result.cancelled is None:
            result.refs -= 1
        if not (result.refs or self._cluster.recovering):
            self._states.unneeded.append(result)

    def linger(self, result: Result) -> None:
        """A user gives this up. Its copies stay until the next write, which says so, is on disk.

        A restart before that finds it held, and knows nothing of the last tasks that took it.
        """
        if not result.checksum or result.literal:
            return
        history, lingering = self._cluster.history, self._cluster.lingering
        if result not in lingering:
            result.mentions += 1
        lingering[result] = write = history.taken + 1
        if write not in self._lingering:
            self._lingering[write] = []
            history.after_disk(lambda: self.chores.start(self._end_lingering(write)))
        self._lingering[write].append(result)

    def _end_lingering(self, write: int) -> Chore:
        cluster = self._cluster
        for results in consume(self._lingering.pop(write)):
            for result in results:
                if result in cluster.checkpointed and cluster.lingering[result] == write:
                    cluster.lingering[result] = 0
                elif cluster.lingering.get(result) == write:
                    del cluster.lingering[result]
                    result.mentions -= 1
                    if not (result.refs or cluster.recovering):
                        self._states.unneeded.append(result)
            if not cluster.recovering:  # when no chore would go on
                yield

    def contain(self, container: Result, result: Result) -> None:
        """A value has a future in it. That result is needed for as long as the value is, and after
        that its record stays, so that it can be made again for a task that asks for it."""
        self._forgetting.mention(container, result)
        if not self._cluster.recovering:
            self._hold_contents(container, [result])

    def _hold_contents(self, container: Result, contents: Iterable[Result]) -> None:
        stack = [(container, each) for each in contents] if container.refs else []
        while stack:
            container, result = stack.pop()
            if result not in (held := self._holding.setdefault(container, {})):
                held[result] = None
                self.hold(result)
                self.activate(result)
                if result not in self._holding:
                    stack += [(result, each) for each in self._forgetting.contents.get(result, ())]

    def call_off(self, result: Result) -> None:
        """Stops its task even in mid-run, unless something still needs it."""
        self._states.called_off.append(result.task)

    def watch(self, result: Result, watcher: Callable[[Result], None]) -> None:
        """Tells the watcher once, when the result is ready or never will be. That may be now."""
        if result.ready or result.error is not None:
            watcher(result)
        elif result.watchers is None:
            result.watchers = [watcher]
        elif watcher not in result.watchers:
            result.watchers.append(watcher)

    def supply(self, task: Task, size: int, data: bytes | None) -> None:
        """A new literal is finished from the start."""
        task.result.size, task.result.data = size, data
        self._states.finish(task)

    def save(self, result: Result, size: int) -> None:
        """The state folder has its bytes, so it becomes a literal and stops needing its inputs."""
        task = result.task
        result.literal, result.size = True, size
        task.failure = None  # after a restart, its inputs were not found
        task.clear_payload()
        if task.state != DONE:
            self._states.finish(task)
        self._forgetting.cut(task)

    def added(self, tasks: list[Task]) -> None:
        """Takes new tasks, once their holds are in place, in the order of their keys."""
        if self._cluster.recovering:
            return
        results = [task.result for task in tasks]
        for task in tasks:
            if task.state == IDLE and task.needed:
                self._activate(task)
        self._states.unneeded.extend([each for each in results if not each.refs])

    def activate(self, result: Result) -> None:
        """Has a needed result made, and whichever of its ancestors that takes."""
        if (task := result.task).state == IDLE and task.needed and not self._cluster.recovering:
            self._activate(task)

    def restore(self, marked: list[Task]) -> None:
        """Sets the states that follow from the facts read back after a restart."""
        for task in marked:
            if task.failure is not None and task.state != FAILED:
                self._states.fail(task)
            for result in task.results if task.exchange else (task.result,):
                if result.refs != (refs := result.holds if result.cancelled is None else 0):
                    result.refs = refs

    def resume(self, failed: list[Result], pages: Iterable[list[Task]]) -> Chore:
        """After a restart. By its end, the tasks that are still running have been found needed."""
        self._inherit_failures_again(failed)
        for tasks in pages:
            yield from self.chores.spend(len(tasks))
            self._ancestors_left = chores.INPUTS_AT_ONCE
            self.added(tasks)
            while self._states.wanted and self._ancestors_left <= 0:
                yield
                self._ancestors_left = chores.INPUTS_AT_ONCE
                self._activate_all(self._states.wanted)
        self._ancestors_left = sys.maxsize
        for container, contents in reversed(self._forgetting.contents.items()):
            self._hold_contents(container, contents)

    def _inherit_failures_again(self, failed: list[Result]) -> None:
        """Before anything is found needed, or a doomed task's other inputs would run again."""
        wanted = _wanted_users(failed)
        while failed:
            result = failed.pop()
            if (failure := result.cancelled if result.task.made else result.error) is None:
                continue
            for user in list(result.dependents or ()):
                if user.state == IDLE and user in wanted:
                    self._states.wait(user, [])
                    self._failures.inherit(user, failure)
                    failed += user.results

    def requeue(self, task: Task) -> None:
        """A queued or running task did not end where it was, and goes elsewhere if still needed."""
        if task.needed:
            self._states.wait_again(task)
        else:
            self._states.idle(task)
            self._states.unneeded.append(task.result)

    def remake(self, result: Result) -> None:
        """Makes a ready result a second time. Its copies stay on record, and are what counts if
        that fails or gives other bytes. A literal has no code to run."""
        if not result.literal:
            self._states.idle(result.task)
            self.activate(result)

    def undo(self, task: Task) -> None:
        """Discards what a task has made, or is making, from a generation that is gone."""
        if task.state not in (IDLE, FAILED) and not task.result.literal:
            self._states.recall(task, stop=True)
            self._states.waits.rest_if_wide(task)
            self._cluster.strike_all(task.result)
            self._states.idle(task)
            self._states.unneeded.append(task.result)

    def fail(self, task: Task, failure: Failure) -> None:
        self._failures.fail(task, failure)

    def cancel(self, result: Result, failure: Failure) -> None:
        """Its holds stop needing it, and it fails whatever has not yet been made from it.

        It can still be made again for the sake of results that had been.
        """
        if result.task.failure is not None and result.group.job.declared:
            self._cancelled.add(result.group.job)  # its failure has let its inputs go, to run on
        if result.task.state == FAILED and not result.task.made:
            self._failures.cancel_failed(result.task, failure)
        elif not (result.task.made or self._cluster.recovering):
            self._states.recall(result.task, stop=True)
            self._failures.condemn(result.task, failure)
        elif result.cancelled is None and result.task.state <= FAILED:
            result.refs -= result.holds  # first, since watchers may let their holds go
            self._failures.cancel(result, failure)
            self._states.unneeded.append(result)

    def _activate(self, task: Task) -> None:
        ancestors: list[Task] = []
        self._states.wait(task, ancestors)
        if ancestors:
            self._activate_all(ancestors)
            self._states.wanted += ancestors  # those that this turn has no time for

    def _activate_all(self, stack: list[Task]) -> None:
        wait = self._states.wait
        while stack and self._ancestors_left > 0:
            task = stack.pop()
            self._ancestors_left -= 1
            if task.state == IDLE and task.needed:
                self._ancestors_left -= task.degree
                wait(task, stack)

    def _check(self, unchecked: deque[Task]) -> None:
        """Moves on the waiting tasks whose inputs are all ready."""
        cluster, unshelving, ready = self._cluster, self._states.unshelving, []
        for task in some_of(unchecked):
            if task.state != WAITING:
                continue
            awaited = _awaited_input(task)
            if task.batch.fault is not None:
                self._refuse(task)
            elif awaited is not None:
                if (failure := awaited.task.failure) is not None:
                    self._failures.inherit(task, failure)
                else:
                    awaited.add_waiter(task)
            elif task.batch.stored_in > cluster.history.written and not is_call(task):
                self._await_journal(task)
            elif unshelving.awaited and unshelving.holds_up(task):
                continue
            elif task.exchange is not None:
                self._start_exchange(task)
            elif (task.options is not None or cluster.any_stays) and task.reserves:
                self._reserve(task)
            else:
                ready.append(task)
        for task in ready:
            if task.state == WAITING:  # it may be listed twice, or have failed meanwhile
                self._states.queue(task)

    def _await_journal(self, task: Task) -> None:
        """No task starts before it is on record, or a restart could not tell that it had run."""
        history, write = self._cluster.history, task.batch.stored_in
        if write not in self._unrecorded:
            self._unrecorded[write] = []
            history.after_write(write, lambda: self._recorded(write))
        self._unrecorded[write].append(task)

    def _recorded(self, write: int) -> None:
        self._states.unchecked.extend(self._unrecorded.pop(write))

    def _start_exchange(self, task: Task) -> None:
        if task.key in self._cluster.waits:
            return  # it rests, and is checked again afterwards
        if self._states.exchanges.fetch_blocks(task):  # it need not have them all at one moment
            self._states.run_exchange(task)
        else:
            self._fetching[task] = None
            self._states.waits.rest(task)

    def fetching(self) -> list[Task]:
        """The exchanges that wait only for workers to fetch their blocks."""
        waiting = (task for task in self._fetching if task.state == WAITING)
        return [task for task in waiting if all(dep.ready for dep in task.deps)]

    def _refuse(self, task: Task) -> None:
        text = (
            f"can't run, as the scheduler failed to make its record: {task.batch.fault}. That is a "
            "fault in Slackwater: please report it, with the scheduler's log. The state folder "
            "keeps the task, for a `retry` once that is mended"
        )
        self._failures.fail(task, Failure(Cause.REFUSED, text))

    def _reserve(self, task: Task) -> None:
        if task.in_gang and task.made:
            text = "was lost, and is a rank that can't be run again without the others"
            self._failures.fail(task, Failure(Cause.LOST, text))
        elif failure := misplacement(self._cluster, task):
            self._failures.fail(task, failure)
        else:
            self._states.reserve(task)

    def _stop_some(self) -> None:
        states = self._states
        for task in some_of(states.called_off):
            if task.keeps_inputs and not task.needed:
                states.recall(task, stop=True)
                states.call_off_inputs(task)
                states.idle(task)
                states.unneeded.append(task.result)

    def _release_some(self) -> None:
        """Strikes the copies of unneeded results that don't linger, and makes their tasks idle."""
        cluster, states, inputs = self._cluster, self._states, 0
        unneeded, candidates = states.unneeded, self._forgetting.candidates
        for _ in range(chores.TASKS_AT_ONCE):
            if not unneeded or inputs >= chores.INPUTS_AT_ONCE:
                return
            result = unneeded.popleft()
            if result.refs or (result.ready and result in cluster.lingering):
                continue
            task = result.task
            for each in self._holding.pop(result, ()):
                self.let_go(each)
            if result.ready and result.holder_count and not result.literal:
                cluster.strike_all(result)
                states.release(task)
                if not result.children:
                    candidates.append(task)
            else:
                state = task.state
                self._release(result)
                if task.state != state:  # an exchange lets its inputs go with its last result
                    inputs += task.degree

    def _release(self, result: Result) -> None:
        """For one that is not simply ready on its holders."""
        task = result.task
        if result.waiters:
            self._forgetting.drop_waiters(result)
        if task.exchange is not None and task.needed:
            return
        if result.holders:
            self._cluster.strike_all(result)
        if not result.ready:  # copies of it may have been on their way all the same
            self._states.transfers.gone(result)
        if result.literal:
            self._states.transfers.gone(result)
        elif task.state == RUNNING and task.worker is not None:
            self._release_running(task)
            return
        elif IDLE < task.state <= DONE:
            self._states.idle(task)
        if not result.children:
            self._forgetting.candidates.append(task)

    def _release_running(self, task: Task) -> None:
        # Left to finish, one of Dask's writers could replace what a later job has written.
        would_write = task.is_writer and not (task.is_once or task.made)
        is_cancelled = task.result.cancelled is not None or would_write
        if is_cancelled or self._states.strays.is_deserted(task):
            self._states.recall(
                task, stop=True, deserted=not is_cancelled and self._states.strays.may_finish(task)
            )
            self.requeue(task)
        elif task not in self._running_on:
            self._running_on[task] = None
            self._states.recall(task, stop=False)
