"""Finds out whether what came from a lost result can be redone, before any of it is given up.

The result has come out differently, so it can be taken only in place of all that was made from it.
That may take other inputs which were released long ago. Each of those is made once more, on trial.
If one can't be, the finished results stand, and it is the lost one that waits or fails.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from slackwater.core.scheduler.failures import Failures
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import FAILED, MISSING, Result, Task
from slackwater.protocol.base import Failure

# No trial shows that a user's result can itself be made again, so an absent holder gets this long.
PATIENCE_SECONDS = 30.0
SURVEY_SECONDS_A_TASK = 1e-4  # between surveys, so that large ones leave the scheduler its time


@dataclass(slots=True)
class _Trial:
    failure: Failure  # if it is lost
    since: float
    due: float = 0.0  # its next survey
    is_passed: bool = False


@dataclass(slots=True)
class _Survey:
    """Of the results on trial that have users in common, and so pass or fail together."""

    members: dict[Result, None]
    lacking: list[Result] = field(default_factory=list)
    size: int = 0
    is_hopeless: bool = False
    awaits_holder: bool = False


def _is_at_stake(task: Task) -> bool:
    result = task.result
    return task.exchange is None and bool(result.refs and (result.ready or result.holders))


class Trials:
    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
        derived_from: Callable[[Result], dict[Task, None]],
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self._derived_from = derived_from
        self._trials: dict[Result, _Trial] = {}
        self._tried: dict[Result, set[Result]] = {}  # inputs that are held, for these trials
        self._proven: dict[Result, set[Result]] = {}  # and those that have been made again

    def allows(self, result: Result, failure: Failure) -> bool:
        """Whether it may be replaced now. If not, its task has been dealt with."""
        trial = self._trials.setdefault(result, _Trial(failure, self._cluster.now))
        if not trial.is_passed:
            survey = self._survey(result, alone=True)
            if survey.lacking or survey.is_hopeless or survey.awaits_holder:
                if result.task.needed:
                    self._failures.suspend(result.task, failure)
                else:
                    self._lifecycle.requeue(result.task)
                return False
        del self._trials[result]
        return True

    def end(self, result: Result) -> None:
        self._trials.pop(result, None)

    def tick(self) -> None:
        for result in [each for each in self._trials if not each.task.active]:
            del self._trials[result]
        for result, trial in list(self._trials.items()):
            is_open = result in self._trials and result.task.state == MISSING
            if is_open and not trial.is_passed and trial.due <= self._cluster.now:
                self._decide(self._survey(result, alone=False))
        for inputs in self._tried, self._proven:
            for each in [each for each, by in inputs.items() if self._trials.keys().isdisjoint(by)]:
                del inputs[each]
                if inputs is self._tried:
                    self._lifecycle.let_go(each)

    def _decide(self, survey: _Survey) -> None:
        has_passed = not (survey.is_hopeless or survey.lacking or survey.awaits_holder)
        for member in survey.members:
            trial, task = self._trials[member], member.task
            trial.due = self._cluster.now + SURVEY_SECONDS_A_TASK * survey.size
            trial.is_passed = has_passed
            if survey.is_hopeless:
                del self._trials[member]
                self._failures.fail(task, trial.failure)
            elif has_passed and task.state == MISSING:
                self._states.wait_again(task)
        members = set(survey.members)
        for each in () if survey.is_hopeless else survey.lacking:
            is_held, self._tried[each] = each in self._tried, members
            if not is_held:
                self._lifecycle.hold(each)
                self._lifecycle.activate(each)
                self._lifecycle.watch(each, self._ended)

    def _ended(self, tried: Result) -> None:
        """It is let go at once, as all of them together might not fit."""
        if (members := self._tried.pop(tried, None)) is not None:
            self._lifecycle.let_go(tried)
            if tried.ready:
                self._proven[tried] = members

    def _survey(self, result: Result, alone: bool) -> _Survey:
        survey, undone, met = _Survey({}), set[Task](), dict[Task, None]()
        joining = [result]
        while joining:
            for member in joining:
                survey.members[member] = None
                undone.update([member.task], derived := self._derived_from(member))
                met.update(dict.fromkeys(at_stake := list(filter(_is_at_stake, derived))))
                survey.awaits_holder |= self._awaits_holder(member, at_stake)
            joining = [] if alone else self._climb(survey, met, undone)
        stack = [task for task in met if task in undone and task.result not in survey.members]
        redone, lacking = set(stack), dict[Result, None]()
        while stack:
            survey.is_hopeless |= (task := stack.pop()).in_gang
            for dep in task.deps:
                if dep in survey.members or dep.task in redone:
                    continue
                if dep.task.state == FAILED:
                    survey.is_hopeless = True
                elif dep.task in undone or (dep.cancelled and not dep.ready):  # no hold needs that
                    redone.add(dep.task)
                    stack.append(dep.task)
                elif not (dep.ready or dep in self._proven):
                    lacking[dep] = None
        survey.lacking, survey.size = list(lacking), len(undone) + len(met)
        return survey

    def _climb(self, survey: _Survey, met: dict[Task, None], undone: set[Task]) -> list[Result]:
        """Finds other results on trial that redoing would take, and adds what waits for them."""
        stack, found = list(met), dict[Result, None]()
        while stack:
            for dep in stack.pop().deps:
                if dep in self._trials:
                    found[dep] = None
                elif dep.task not in met and (dep.task in undone or not dep.ready):
                    met[dep.task] = None
                    stack.append(dep.task)
        waiting, behind = list(found), set[Task]()
        while waiting:  # some have no checksum, as after a restart, and so are not derived
            for task in waiting.pop().dependents or ():
                if task in met and task not in behind:
                    behind.add(task)
                    waiting += task.results
        undone |= behind
        return [each for each in found if each not in survey.members]

    def _awaits_holder(self, result: Result, at_stake: list[Task]) -> bool:
        if self._cluster.now > self._trials[result].since + PATIENCE_SECONDS:
            return False
        holder = self._failures.absences.holder(result)
        return bool(holder and not holder.has_ended and any(t.result.holds for t in at_stake))
