"""Finds out whether what came from a lost result can be redone, before any of it is given up.

The result has come out differently, so it can be taken only in place of all that was made from it.
That may take other inputs which were released long ago. Each of those is made once more, on trial.
If one can't be, the finished results stand, and it is the lost one that waits or fails.

Thousands of lost results may have one large graph after them. Each is judged as it comes only while
that takes little of the scheduler's time. The rest wait, are judged together, and run once more.
"""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.scheduler.absences import Absence
from slackwater.core.scheduler.descent import derived_from, diverged, steps_in, too_late
from slackwater.core.scheduler.failures import Failures
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import FAILED, MISSING, Result, Task
from slackwater.protocol.base import Failure

# No trial shows that a user's result can itself be made again, so an absent holder gets this long.
PATIENCE_SECONDS = 30.0
SURVEY_SECONDS_A_TASK = 1e-4  # between surveys, so that large ones leave the scheduler its time
# The same for all walks together, but for those that end in undoing what they walked.
REST_SECONDS_A_STEP = 1e-5
MOST_REST_OWED = 1.0


@dataclass(slots=True)
class _Trial:
    failure: Failure  # if it is lost
    since: float
    due: float = 0.0  # its next survey
    is_examined: bool = False  # it is known that it was not too late


@dataclass(slots=True)
class _Survey:
    """Of the results on trial that have users in common, and so pass or fail together."""

    members: dict[Result, None]
    lacking: list[Result] = field(default_factory=list)
    size: int = 0
    steps: int = 0
    is_hopeless: bool = False
    awaits_original: bool = False
    holder: Absence | None = None  # of that, if it is away

    @property
    def has_passed(self) -> bool:
        return not (self.is_hopeless or self.lacking or self.awaits_original)


class Trials:
    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self._rested_at = 0.0
        self._passed: set[Result] = set()
        self._trials: dict[Result, _Trial] = {}
        self._tried: dict[Result, set[Result]] = {}  # inputs that are held, for these trials
        self._proven: dict[Result, set[Result]] = {}  # and those that have been made again

    def allows(self, result: Result) -> bool:
        """Whether it may be replaced now. If not, its task has been dealt with."""
        if not result.task.needed:  # so nothing is given up for it
            self._lifecycle.requeue(result.task)
            return False
        failure = diverged("a result that can't be made again")
        trial = self._trials.setdefault(result, _Trial(failure, self._cluster.now))
        is_passed, trial.is_examined = result in self._passed, False
        if is_passed or not self._needs_rest:
            if self._fail_if_too_late([result]):
                if is_passed and self._needs_rest:
                    self._passed.clear()  # or each of them might walk as far, for the same end
                return False
            if is_passed or self._passes_alone(result):
                self._end(result)
                return True
        self._failures.suspend(result.task, failure)
        return False

    def tick(self) -> None:
        for result in [each for each in self._trials if not each.task.active]:
            self._end(result)
        waiting = [(r, trial) for r, trial in self._trials.items() if r.task.state == MISSING]
        if not self._needs_rest:
            self._fail_if_too_late([each for each, trial in waiting if not trial.is_examined])
        for result, trial in waiting:
            is_open = result in self._trials and result.task.state == MISSING
            is_due = trial.due <= self._cluster.now and not self._needs_rest
            if is_open and is_due and result not in self._passed:
                self._decide(self._survey(result, alone=False))
        for inputs in self._tried, self._proven:
            groups = {id(by): by for by in inputs.values()}  # many inputs share one
            ended = {at for at, by in groups.items() if self._trials.keys().isdisjoint(by)}
            for each in [each for each, by in inputs.items() if id(by) in ended]:
                del inputs[each]
                if inputs is self._tried:
                    self._lifecycle.let_go(each)

    @property
    def _needs_rest(self) -> bool:
        return self._rested_at > self._cluster.now + MOST_REST_OWED

    def _count(self, steps: int) -> None:
        self._rested_at = max(self._rested_at, self._cluster.now) + REST_SECONDS_A_STEP * steps

    def _end(self, result: Result) -> None:
        del self._trials[result]
        self._passed.discard(result)

    def _fail_if_too_late(self, results: list[Result]) -> bool:
        derived = derived_from(results)
        for result in results:
            self._trials[result].is_examined = True
        if late := too_late(results, derived, self._states.reruns.has_original):
            self._count(steps_in(derived))
        for result in late:
            self._end(result)
            self._failures.fail(result.task, diverged())
        return bool(late)

    def _passes_alone(self, result: Result) -> bool:
        if not (survey := self._survey(result, alone=True)).has_passed:
            self._count(survey.steps)
        return survey.has_passed

    def _decide(self, survey: _Survey) -> None:
        self._count(survey.steps)
        for member in survey.members:
            trial, task = self._trials[member], member.task
            trial.due = self._cluster.now + SURVEY_SECONDS_A_TASK * survey.size
            (self._passed.add if survey.has_passed else self._passed.discard)(member)
            if survey.is_hopeless:
                self._end(member)
                self._failures.fail(task, trial.failure)
            elif survey.has_passed and task.state == MISSING:
                self._states.wait_again(task)
            elif survey.holder is not None and task.state == MISSING:
                self._failures.expect(task, survey.holder)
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
            survey.members.update(dict.fromkeys(joining))
            undone.update((each.task for each in joining), derived := derived_from(joining))
            met.update(dict.fromkeys(filter(self._is_at_stake, derived)))
            waited = self._cluster.now - max(self._trials[each].since for each in joining)
            affected = [*joining, *(task.result for task in derived)]
            self._look_for_originals(survey, affected, waited <= PATIENCE_SECONDS)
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
        survey.steps = steps_in({*undone, *met})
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

    def _is_at_stake(self, task: Task) -> bool:
        result = task.result
        if task.exchange is not None or not result.refs:
            return False
        return bool(result.ready or result.holders or self._absent_holder(result))

    def _absent_holder(self, result: Result) -> Absence | None:
        """One that may be back with the only copy."""
        holder = None if result.holders else self._failures.absences.holder(result)
        return holder if holder and not holder.has_ended else None

    def _look_for_originals(
        self, survey: _Survey, affected: list[Result], is_patient: bool
    ) -> None:
        """If a user holds any of these, those that are lost are awaited, as they may spare it.

        So is one that is back, and is held up only by the runs that were to replace it.
        """
        if not any(each.holds and each.checksum and not each.cancelled for each in affected):
            return
        for each in (r for r in affected if r.refs and r.checksum and not r.ready):
            if is_patient and (holder := self._absent_holder(each)):
                survey.awaits_original, survey.holder = True, holder
                return
            survey.awaits_original |= self._states.reruns.is_spared(each.task)
