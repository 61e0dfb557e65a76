"""Keeps held results that another version contradicts, without letting the two meet."""

from __future__ import annotations

from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.tasks.failures import Failures, may_retry
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import Result, Session, Task
from slackwater.protocol.base import Cause, Failure

_TEXT = (
    "disagrees with another version of it or of its inputs, which was written or delivered. "
    "Compute the whole job again. Any copy of this version is kept while you hold it, and `retry` "
    "lets you use that all the same. To avoid this, seed the task, `replicate` its result, or "
    "annotate it `repeatable` if any will do"
)


def is_withheld(result: Result) -> bool:
    """Only format 6 has any that is LOST."""
    return result.cancelled is not None and result.cancelled.cause in (Cause.DIVERGED, Cause.LOST)


class Withheld:
    """To clients and new tasks such a result gives an error, as a cancelled one does. But it has
    one reference from here for as long as it is held, so its copies are kept like any others."""

    def __init__(self, facts: Facts, states: Transitions, failures: Failures) -> None:
        self.results: dict[Result, None] = {}
        self._facts = facts
        self._states = states
        self._failures = failures

    def add(self, result: Result) -> None:
        if result.holds and result.cancelled is None:
            self.results[result] = None
            result.refs += 1 - result.holds
            self._failures.cancel(result, Failure(Cause.DIVERGED, _TEXT))

    def restore(self, tasks: list[Task]) -> None:
        """After a restart, once their references have been counted afresh."""
        for result in (each for task in tasks for each in task.results if is_withheld(each)):
            self.results[result] = None
            result.refs += 1

    def lifting(self, results: list[Result], asker: Session) -> Chore:
        """For a `retry` of these: frees for use those that they lack, and that have a copy."""
        stack, seen = results.copy(), KeyMap[Result]()
        while stack and self.results:
            if (result := stack.pop()).key not in seen:
                seen[result.key] = result
                yield from self._states.chores.spend(1)
                if not result.ready:
                    stack += result.task.deps
                failure = result.cancelled
                if result in self.results and result.ready and may_retry(asker, result.task):
                    assert failure is not None
                    self._facts.record(result, Fact.CANCELLED, 0)
                    result.refs += result.holds
                    self._let_go(result)
                    self._failures.revived.append(result)
                    idle: list[Task] = []
                    yield from self._failures.clear_dependents(result.task, failure, idle)
                    self._states.wanted += idle

    def tick(self) -> None:
        for result in [each for each in self.results if not each.holds]:
            self._let_go(result)

    def _let_go(self, result: Result) -> None:
        del self.results[result]
        result.refs -= 1
        self._states.unneeded.append(result)
