"""Takes back failures for a user's `retry`, and keeps the inputs that it will need."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from slackwater.core.replicas.checkpoints import Checkpoints
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.tuning import RETRY_INPUTS_SHARE
from slackwater.core.scheduler.tasks.absences import Absence
from slackwater.core.scheduler.tasks.descent import too_late
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun
from slackwater.core.state.records import FAILED, Job, Result, Session, Task, Worker
from slackwater.protocol.base import Cause, Failure


@dataclass(slots=True)
class _Stalled:
    """What is kept of a job that has given up waiting for a holder."""

    unmade: list[Task] = field(default_factory=list)  # that fail for it
    held: list[Result] = field(default_factory=list)
    after: set[Task] = field(default_factory=set)  # visited, from the lost results onwards
    before: set[Task] = field(default_factory=set)  # and back from those


class Retries:
    """An input that a failed task shares with others stays while that task's record does.

    If a result which must stand has come of it, the retry takes it, as another might differ.
    Otherwise it is made afresh if that is harmless, as its source may have been mended.
    """

    steer: Callable[[Task], None]  # see Misfits
    enlist: Callable[[Task], None]  # see Gangs

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
        checkpoints: Checkpoints,
    ) -> None:
        self._checkpoints = checkpoints
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self._inputs: dict[Result, tuple[int, list[Task]]] = {}  # its size, and who failed with it
        self._bytes = self._under_way = 0
        self._stalled: dict[Job, _Stalled] = {}
        failures.timed_out = self._timed_out

    def raised(self, task: Task, worker: Worker) -> None:
        """It is about to fail, and let its inputs go."""
        most = RETRY_INPUTS_SHARE * worker.health.room * len(self._cluster.workers)
        for dep in task.deps if not task.made else ():
            if dep in self._inputs:
                self._inputs[dep][1].append(task)
            elif _is_worth_keeping(dep) and self._bytes + dep.size <= most:
                self._inputs[dep] = dep.size, [task]
                self._bytes += dep.size
                self._lifecycle.hold(dep)

    def _timed_out(self, task: Task, failure: Failure, holder: Absence) -> None:
        """It is about to fail, though its holder may yet return. The results that can't be replaced
        stay needed meanwhile, here or away, or its return would be of no use."""
        if failure.cause is not Cause.RAISED and "holder_timeout" not in failure.text:
            failure.text += (
                f". {holder.worker.name} has {task.name}, but has been out of reach for over "
                f"{self._cluster.settings.holder_timeout:g} s (holder_timeout). "
                "If it returns, `retry` uses its copy"
            )
        stalled = self._stalled.setdefault(task.group.job, _Stalled())
        stack, doomed, inputs = [task], [], list[Result]()
        while stack:
            if (each := stack.pop()).active and each not in stalled.after:
                stalled.after.add(each)
                doomed.append(each)
                stack += (user for result in each.results for user in result.dependents or ())
        stack = [each for each in doomed if not each.made]
        stalled.unmade += stack
        while stack:
            for dep in (each for each in stack.pop().deps if each.task not in stalled.before):
                stalled.before.add(dep.task)
                if dep.checksum and dep.task.exchange is None:
                    inputs.append(dep)
                elif dep.task.keeps_inputs:
                    stack.append(dep.task)
        needed = too_late(self._cluster.built_on, inputs)
        for result in (each for each in inputs if each in needed):
            stalled.held.append(result)
            self._lifecycle.hold(result)

    def retry(self, results: list[Result]) -> None:
        """All in this turn."""
        list(self.retrying(results, lambda: None))

    def retrying(
        self, results: list[Result], commit: Callable[[], None], asker: Session | None = None
    ) -> Chore:
        """`commit` is called in the one slice that journals anything."""
        retried, idle = list[Task](), list[Task]()

        def cleared(tasks: list[Task]) -> None:
            for task in tasks:
                if self._cluster.begun.get(task.key) not in (Begun.AWAITS_USER, Begun.RESUMED):
                    self._states.once.clear(task)  # those are for `Restored.unfencing`
                self._states.once.children.clear(task)
                self.steer(task)
                if task.in_gang:
                    self.enlist(task)
            retried.extend(tasks)
            commit()

        self._under_way += 1
        yield from self._failures.retrying(results, cleared, idle, asker)
        self._under_way -= 1
        self._states.wanted += idle
        for session in dict.fromkeys(task.group.session for task in retried):
            for result in self._checkpoints.release(session):
                if result.ready and _may_be_made_afresh(result):
                    self._lifecycle.undo(result.task)
        inputs = dict.fromkeys(dep for task in retried for dep in task.deps if dep in self._inputs)
        needed = too_late(self._cluster.built_on, inputs)
        for result in [each for each in inputs if each not in needed and each.refs == 1]:
            if _may_be_made_afresh(result):
                self._let_go(result)
                self._lifecycle.undo(result.task)

    def tick(self) -> None:
        if self._under_way or self._lifecycle.activating:
            return  # a retried task may not have taken its inputs yet
        for job, stalled in list(self._stalled.items()):
            while stalled.unmade and stalled.unmade[-1].state != FAILED:
                stalled.after.discard(stalled.unmade.pop())
            if not stalled.unmade:
                for result in self._stalled.pop(job).held:
                    self._lifecycle.let_go(result)
        for result, (_, tasks) in list(self._inputs.items()):
            while tasks and tasks[-1].state != FAILED:
                tasks.pop()
            if not (tasks and result.ready):
                self._let_go(result)

    def _let_go(self, result: Result) -> None:
        self._bytes -= self._inputs.pop(result)[0]
        self._lifecycle.let_go(result)


def _may_be_made_afresh(result: Result) -> bool:
    task = result.task
    return not (result.literal or task.has_effect or task.is_once or task.in_gang)


def _is_worth_keeping(result: Result) -> bool:
    is_kept = result.watched or result.kept or result.literal or result.stays
    is_shared = bool(result.ready and result.holders) and result.reads > 1
    return is_shared and not (is_kept or result.task.is_repeatable)
