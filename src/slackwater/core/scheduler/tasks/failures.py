"""Fails tasks and what waits for them, and takes a failure back when the original turns up."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from operator import attrgetter

from slackwater.core.scheduler.accounts import note_failure
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.base.tuning import RETURN_SECONDS
from slackwater.core.scheduler.placement.constraints import candidates, tied_to
from slackwater.core.scheduler.tasks.absences import Absence, Absences
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import (
    FAILED,
    FORGOTTEN,
    MISSING,
    RUNNING,
    Job,
    Result,
    Session,
    Task,
)
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.coordination import Process

_ORPHANED = "an input has been released"  # stored failures are told by it


@dataclass(slots=True)
class _Wait:
    """What a MISSING task fails with, unless its result or a larger worker comes back."""

    failure: Failure
    is_own: bool
    holder: Absence | None = None
    cap: int = 0  # that it does not fit, if it waits for a worker with more
    then_runs: bool = False  # in place of failing


def _unfinished_after(tasks: list[Task]) -> list[Result]:
    found: dict[Result, None] = {}
    stack = [result for task in tasks for result in task.results]
    while stack:
        if not (result := stack.pop()).ready and result not in found:
            found[result] = None
            stack += [each for task in result.dependents or () for each in task.results]
    return [*found]


def may_retry(asker: Session | None, task: Task) -> bool:
    """Of another user's tasks, only those that are known to be harmless."""
    if asker is None or asker.operator or asker.user == task.group.session.user:
        return True
    return task.made and not (task.has_effect or task.result.cancelled)


def _may_run_again(task: Task, failure: Failure) -> bool:
    disputed = failure.cause in (Cause.DIVERGED, Cause.LOST) and (
        task.result.checksum < 0 or task.result.cancelled
    )
    orphaned = failure.cause is Cause.LOST and failure.text.startswith(_ORPHANED)
    if failure.cause is Cause.CANCELLED or disputed or orphaned:
        return False
    return not (task.result.literal or ((task.is_once or task.in_gang) and task.made))


def _without_broken_gangs(cluster: Cluster, tasks: list[Task], spared: list[Task]) -> list[Task]:
    """Ranks are retried only all together, and only if none has begun.

    Those that a restart has `spared` the failure of the others go with them.
    """
    gangs = {t: t.options.gang for t in tasks + spared if t.options and t.options.gang}
    unbegun = Counter(gang for task, gang in gangs.items() if task.key not in cluster.begun)
    whole = {gang for gang in map(gangs.get, tasks) if gang and unbegun[gang] == gang[1]}
    return [t for t in tasks + spared if t not in gangs or gangs[t] in whole]


class Failures:
    """A task that has been made before does not fail while its original can still be had.

    If a copy is still on record, that copy is used. If one left with a worker, the task is MISSING
    until that worker is back, overdue or known to be gone. Even then, the original's return clears
    the failure. A task that lacks memory waits in the same way for a larger worker.
    """

    report_job: Callable[[Job, Failure], None]  # see Delivery
    timed_out: Callable[[Task, Failure, Absence], None]  # see Retries

    def __init__(self, cluster: Cluster, facts: Facts, states: Transitions, quota: Quota) -> None:
        self._cluster = cluster
        self._facts = facts
        self._states = states
        self._quota = quota
        self.spreading: deque[tuple[Iterator[Task], Result, Failure]] = deque()
        self.absences = Absences(cluster)
        self._after_restart = 0.0  # seconds for which any result may still be with an absent worker
        self._missing: dict[Task, _Wait] = {}
        self._damaged: dict[Task, _Wait] = {}  # in the state folder, and whole on absent workers
        self.revived: list[Result] = []  # no longer failed; `Delivery` tells their clients

    def fail(self, task: Task, failure: Failure) -> None:
        """A task fails in its own right, which is remembered across restarts."""
        if task.state < FAILED:
            failure.task = failure.task or task.name
            self._states.recall(task, stop=False)
            if not (self._spared(task, failure, own=True) or self._awaits_room(task, failure)):
                self.condemn(task, failure)

    def fail_damaged(self, task: Task, failure: Failure) -> None:
        """The state folder's copy is damaged, and no worker here has one. While one that had may
        return, the result stays ready, and its readers try again, each time with this call."""
        wait = _Wait(failure, True)
        may_return = self._may_return(task, wait) and not self._is_deserted(wait.holder)
        if task.result.ready and (self._cluster.recovering or may_return):
            self._damaged[task] = wait
        else:
            self.fail(task, failure)

    def _is_deserted(self, holder: Absence | None) -> bool:
        """With no worker, waits stand still. But a reader shows that the scheduler is reached."""
        cluster, patience = self._cluster, RETURN_SECONDS
        if holder is not None:
            settings = cluster.settings
            patience = settings.worker_timeout if holder.has_ended else settings.holder_timeout
        since = max(holder.left_at if holder else 0.0, cluster.started)
        return not cluster.workers and cluster.now > since + patience

    def await_original(self, task: Task) -> None:
        """It has not been tried again, and is only once its original is waited for no longer."""
        self._states.set_aside(task, MISSING)
        self._missing[task] = _Wait(Failure(Cause.LOST, "is out of reach"), True, then_runs=True)

    def condemn(self, task: Task, failure: Failure) -> None:
        """Fails a task whatever copies there are."""
        if task.state < FAILED:
            failure.task = failure.task or task.name
            failure = self._quota.fitted(task.batch.user, failure)
            self._facts.record(task.result, Fact.FAILED, failure)
            self._enter_failed(task, failure)

    def orphan(self, task: Task) -> None:
        """A new task names an input that has been forgotten, or was never here."""
        text = f"{_ORPHANED}, or is a future of another cluster, as after a second `Client()`"
        failure = Failure(Cause.LOST, text, task=task.name)
        task.clear_payload()
        self._facts.record(task.result, Fact.FAILED, failure)
        if not self._cluster.recovering:
            self._enter_failed(task, failure)

    def inherit(self, task: Task, failure: Failure) -> None:
        """An active task fails with its input. After a restart that is worked out again, but
        for a rank, which stays failed if its input alone is retried."""
        if not self._spared(task, failure, own=False):
            note = self._facts.record if task.in_gang else self._facts.assume
            note(task.result, Fact.FAILED, failure)
            self._enter_failed(task, failure, own=False)

    def inherit_cancellation(self, task: Task) -> None:
        failure = next(filter(None, (dep.cancelled for dep in task.deps)), None)
        if failure and task.active and not task.made:
            self._states.recall(task, stop=True)
            self.inherit(task, failure)

    def cancel(self, result: Result, failure: Failure) -> None:
        failure.task = failure.task or result.name
        self._facts.record(result, Fact.CANCELLED, failure)
        self._report(result.task, failure)
        self._spread_from(result, failure)
        self._states.notify(result)

    def cancel_failed(self, task: Task, failure: Failure) -> None:
        """Takes the place of its failure, so that no retry of an input revives it."""
        if task.failure is not None and task.failure.cause is not Cause.CANCELLED:
            failure.task = failure.task or task.name
            self._facts.record(task.result, Fact.FAILED, failure)

    def spread(self) -> None:
        """Takes failures one slice further."""
        inputs = 0
        for _ in range(chores.TASKS_AT_ONCE):
            if not self.spreading or inputs >= chores.INPUTS_AT_ONCE:
                return
            dependents, result, failure = self.spreading[0]
            stands = failure is result.cancelled or failure is result.task.failure
            if not stands or (task := next(dependents, None)) is None:
                self.spreading.popleft()
            elif task.active:
                inputs += len(task.deps)
                if failure is result.cancelled:
                    self.inherit_cancellation(task)
                elif task.state not in (MISSING, RUNNING):  # a running one may have its inputs
                    self.inherit(task, failure)

    def clear(self, task: Task) -> None:
        """The original of a missing or failed task has turned up. Its caller finishes it next."""
        failure = task.failure or self._missing.pop(task).failure
        if task.failure is not None:
            self._facts.record(task.result, Fact.CLEARED, 1)
            self.revived += task.results
        list(self.clear_dependents(task, failure, self._states.wanted))

    def take_back(self, task: Task) -> None:
        """What kept a lost result from being made again has passed."""
        self.clear(task)
        self._revive(task, self._states.wanted)

    def retrying(
        self,
        results: list[Result],
        cleared: Callable[[list[Task]], None],
        idle: list[Task],
        asker: Session | None,
    ) -> Chore:
        """Takes back the failures that these come from, wherever running again could help.

        All that is journalled happens in one slice, in which `cleared` is given the tasks whose own
        failures those were. They and their heirs are added to `idle`. None may be wanted before
        the end, or it would inherit the old failure again.
        """
        spend = self._states.chores.spend
        stack, failed = [result.task for result in results if not result.ready], []
        missing, spared = list[Task](), list[Task]()
        seen = KeyMap[Task]()
        while stack:
            if (task := stack.pop()).key in seen:
                continue
            yield from spend(1)
            seen[task.key] = task
            failed += [task] * (task.failure is not None)
            missing += [task] * (task.state == MISSING)
            spared += [task] * (task.in_gang and task.failure is None and not task.made)
            # Through idle tasks too: one that outlived its job's failure may have failed since.
            stack += (dep.task for dep in task.deps if not dep.ready)
        # Inputs first, so that what inherited a failure is cleared with its cause.
        causes, going = dict[Task, Failure](), KeyMap[Failure]()
        for task in sorted(failed, key=attrgetter("key")):
            yield from spend(1)
            if (failure := task.failure) is None:
                continue
            may_inherit = task.state == FAILED and not task.in_gang
            if may_inherit and any(going.get(dep.task.key) is failure for dep in task.deps):
                going[task.key] = failure
            elif _may_run_again(task, failure) and may_retry(asker, task):
                going[task.key] = causes[task] = failure
        retried = [t for t, its in causes.items() if t.failure is its and t.state != FORGOTTEN]
        retried = _without_broken_gangs(self._cluster, retried, spared)
        for task in filter(causes.__contains__, retried):
            self._facts.record(task.result, Fact.CLEARED, 1)
            self._revive(task, idle)
        cleared(retried)
        for task in filter(causes.__contains__, retried):
            yield from self.clear_dependents(task, causes[task], idle)
        for task in missing:  # whose failure only waits in case the original returns
            yield from spend(1)
            if task.state == MISSING and self._missing[task].is_own and may_retry(asker, task):
                self._states.wait_again(task)
        if self._cluster.recovering:  # the failures have yet to spread, but clients knew of that
            self.revived += _unfinished_after(retried)

    def _revive(self, task: Task, idle: list[Task]) -> None:
        if task.state == FAILED:
            self._states.idle(task)
        idle.append(task)
        self.revived += task.results

    def clear_dependents(self, task: Task, failure: Failure, idle: list[Task]) -> Chore:
        stack = [task]
        while stack:
            users: list[Task] = []
            for result in stack.pop().results:
                users += result.dependents or ()
            for piece in consume(users):
                yield from self._states.chores.spend(len(piece))
                for each in piece:
                    if each.state == FAILED and each.failure is failure and not each.in_gang:
                        self._facts.assume(each.result, Fact.CLEARED, 1)
                        self._revive(each, idle)
                        stack.append(each)
                    elif each.state == MISSING and self._missing[each].failure is failure:
                        self._states.wait_again(each)
            yield from self._states.chores.spend(1)

    def await_any_return(self) -> None:
        self._after_restart = RETURN_SECONDS

    def awaited(self) -> dict[Absence, list[Task]]:
        """The absent workers that tasks wait for."""
        found: dict[Absence, list[Task]] = {}
        for task, wait in self._missing.items():
            if wait.holder is not None and task.state == MISSING:
                found.setdefault(wait.holder, []).append(task)
        for task, wait in self._damaged.items():
            if wait.holder is not None and task.result.ready:
                found.setdefault(wait.holder, []).append(task)
        return found

    def suspects(self) -> list[Process]:
        """Those of them that may have ended."""
        unseen = (each.worker.process for each in self.awaited() if not each.has_ended)
        return list(filter(None, unseen))

    def tick(self, listened: float) -> None:
        """Waits run only while the scheduler hears from someone, as no one can return otherwise."""
        self._after_restart -= listened
        self.absences.tick(listened)
        for task, wait in list(self._damaged.items()):
            if task.result.holders or not (task.result.ready and self._may_return(task, wait)):
                del self._damaged[task]
        for task, wait in list(self._missing.items()):
            if task.state != MISSING:
                del self._missing[task]
            elif wait.cap and (larger := self._larger(task, wait.cap)):
                self._cluster.steered[task.key] = larger
                self._states.wait_again(task)
            elif wait.cap:
                if not self._larger_may_return(task, wait):
                    self.condemn(task, wait.failure)
            elif not (task.result.checksum and self._may_return(task, wait)):
                del self._missing[task]
                if wait.then_runs:
                    self._states.wait_again(task)
                else:
                    (self.fail if wait.is_own else self.inherit)(task, wait.failure)

    def _may_return(self, task: Task, wait: _Wait) -> bool:
        wait.holder = self.absences.holder(task.result, wait.holder)
        return (wait.holder is not None and not wait.holder.is_overdue) or self._after_restart > 0

    def _awaits_room(self, task: Task, failure: Failure) -> bool:
        if (
            failure.cause is not Cause.MEMORY
            or task.in_gang
            or task.is_once
            or not (task.active and task.needed)
        ):
            return False
        here = list(candidates(self._cluster, task))
        staying = [each for each in here if not each.retiring] or here
        wait = _Wait(failure, True, cap=max((each.memory_limit for each in staying), default=0))
        if not (wait.cap and self._larger_may_return(task, wait)):
            return False
        if task.state != MISSING:
            self._states.set_aside(task, MISSING)
        self._missing[task] = wait
        return True

    def _larger(self, task: Task, cap: int) -> list[str]:
        able = candidates(self._cluster, task)
        return [each.name for each in able if each.memory_limit > cap and not each.retiring]

    def _larger_may_return(self, task: Task, wait: _Wait) -> bool:
        """One that is retiring may only be restarting."""
        wait.holder = self.absences.larger(wait.cap, tied_to(task))
        able = candidates(self._cluster, task)
        return wait.holder is not None or any(each.memory_limit > wait.cap for each in able)

    def _spared(self, task: Task, failure: Failure, own: bool) -> bool:
        result = task.result
        if not (task.active and result.checksum):
            return False
        if result.holders:
            self._cluster.note("keep", result, next(iter(result.holders)), "it can't be made again")
            self._states.finish(task)
        elif task.needed and self._may_return(task, wait := _Wait(failure, own)):
            if task.state != MISSING:
                self._states.set_aside(task, MISSING)
                self._states.reruns.failed(task)
            self._missing[task] = wait
        else:
            if task.needed and wait.holder is not None:
                self.timed_out(task, failure, wait.holder)
            return False
        return True

    def _enter_failed(self, task: Task, failure: Failure, own: bool = True) -> None:
        self._cluster.strike_all(task.result)
        self._report(task, failure, own)
        self._states.fail(task)
        for result in task.results:
            self._spread_from(result, failure)
            if not result.refs:
                self._states.unneeded.append(result)

    def _spread_from(self, result: Result, failure: Failure) -> None:
        if result.dependents:
            self.spreading.append((iter(result.dependents[:]), result, failure))

    def _report(self, task: Task, failure: Failure, own: bool = True) -> None:
        """What has finished once ends no job until that reaches a new task, or its client."""
        if task.has_finished:
            return
        job = task.group.job
        is_first = not job.outcome
        note_failure(self._cluster, job, failure, own)
        if is_first:
            self.report_job(job, failure)
