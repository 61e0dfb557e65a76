"""Keeps a new generation from users until what they were told of the old one has been redone.

A task that a user was told had finished may have written files. If it is undone, it is *owed*: it
runs again even if nobody needs it. Until then users don't hear of anything made from the result
that it was undone for, so they never find the new generation's output beside the old one's.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field

from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.state.records import FAILED, Result, Task


@dataclass(slots=True, eq=False)
class _Debt:
    """Two become one when they share a task, so work that is unrelated waits for neither."""

    owed: set[Result] = field(default_factory=set)
    unsettled: set[Result] = field(default_factory=set)


class Debts:
    def __init__(self, lifecycle: Lifecycle) -> None:
        self._lifecycle = lifecycle
        self._owed: dict[Result, _Debt] = {}
        self.unsettled: dict[Result, _Debt] = {}  # of a new generation, while tasks are owed
        # Tasks that have not been made since `withhold` passed them, for this result.
        self._walked: dict[Task, Result] = {}
        self.paid = 0  # debts so far

    def owe(self, task: Task) -> bool:
        result = task.result
        runs = task.state != FAILED and result.cancelled is None
        if not (task.made and result.watched and runs) or result in self._owed:
            return False
        if task in self._walked:
            self._walked.clear()
        self._owed[result] = _Debt({result})
        self._lifecycle.hold(result)
        self._lifecycle.watch(result, self._ended)
        return True

    def withhold(self, result: Result) -> None:
        """Until the owed tasks that follow from it have run, whatever they were undone for."""
        met, debts, stack = set[Task](), list[_Debt](), [result] if self._owed else []
        while stack:
            for task in stack.pop().dependents or ():
                if earlier := self._walked.get(task):  # whose debt has all that follows
                    debts += filter(None, [self.unsettled.get(earlier)])
                elif task not in met:
                    met.add(task)
                    stack += task.results
        self._walked.update((task, result) for task in met if not task.result.checksum)
        debts += [self._owed[task.result] for task in met if task.result in self._owed]
        self._join(debts, [result])

    def withhold_inputs(self, owed: Task) -> None:
        if debt := self._owed.get(owed.result):
            self._join([debt], owed.deps)

    def note_made(self, task: Task) -> None:
        if self._walked:
            self._walked.pop(task, None)
        if unsettled := self.unsettled:
            self._join([unsettled[dep] for dep in task.deps if dep in unsettled], task.results)

    def _join(self, debts: list[_Debt], results: Iterable[Result]) -> None:
        if not debts:
            return
        debts += [self.unsettled[each] for each in results if each in self.unsettled]
        whole = max(debts, key=lambda debt: len(debt.owed) + len(debt.unsettled))
        for debt in set(debts) - {whole}:
            whole.owed |= debt.owed
            whole.unsettled |= debt.unsettled
            self._owed.update(dict.fromkeys(debt.owed, whole))
            self.unsettled.update(dict.fromkeys(debt.unsettled, whole))
        whole.unsettled.update(results)
        self.unsettled.update(dict.fromkeys(results, whole))

    def _ended(self, result: Result) -> None:
        """An owed task has run again, or never will."""
        (debt := self._owed.pop(result)).owed.remove(result)
        self._lifecycle.let_go(result)
        if not self._owed:
            self._walked.clear()
        if not debt.owed:
            self.paid += 1
            for each in debt.unsettled:
                del self.unsettled[each]
