"""Keeps a new generation from users until what they were told of the old one has been redone.

A task that a user was told had finished may have written files. If it is undone, it is *owed*: it
runs again even if nobody needs it. Until then users don't hear of anything made from the result
that it was undone for, so they never find the new generation's output beside the old one's.

A task that only a worker which is gone could run stays owed, but nothing waits for it.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field

from slackwater.core.scheduler.absences import Absences
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement.constraints import candidates, resources_of, tied_to
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import FAILED, WAITING, Result, Task

LOOK_SECONDS = 5.0  # between looks for tasks that can run nowhere; it takes two in a row


@dataclass(slots=True, eq=False)
class _Debt:
    """Two become one when they share a task, so work that is unrelated waits for neither."""

    owed: set[Result] = field(default_factory=set)
    unsettled: set[Result] = field(default_factory=set)


class Debts:
    def __init__(self, cluster: Cluster, lifecycle: Lifecycle, absences: Absences) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._absences = absences
        self._held: dict[Result, None] = {}  # the owed, and those that nothing waits for
        self._stranded: set[Task] = set()  # at the last look
        self._next_look = 0.0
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
        if result not in self._held:
            self._held[result] = None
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

    def tick(self) -> None:
        cluster = self._cluster
        if cluster.now < self._next_look or not (self._held or self._stranded):
            return
        self._next_look = cluster.now + LOOK_SECONDS
        earlier, self._stranded = self._stranded, self._find_stranded()
        for result in [each for each in self._owed if each.task in earlier]:
            if result.task in self._stranded:
                self._stop_waiting(result)
        for result in [each for each in self._held if each not in self._owed]:
            if result.group.session.number not in cluster.sessions:
                self._ended(result)

    def _find_stranded(self) -> set[Task]:
        """The owed tasks, and those before them, that can run nowhere or wait for one such."""
        met = {result.task for result in self._owed}
        stack = list(met)
        while stack:
            task = stack.pop()
            inputs = {dep.task for dep in task.deps if not dep.ready and dep.task not in met}
            met |= inputs
            stack += inputs
        stack = list(stranded := set(filter(self._has_no_worker, met)))
        while stack:
            for task in [user for each in stack.pop().results for user in each.dependents or ()]:
                if task in met and task.state == WAITING and task not in stranded:
                    stranded.add(task)
                    stack.append(task)
        return stranded

    def _has_no_worker(self, task: Task) -> bool:
        """Nor one that is only silent, and so may be back."""
        names, absences = tied_to(task), self._absences
        if not (names or resources_of(task)) or any(candidates(self._cluster, task)):
            return False
        if names:
            return not any(each.is_peer for name in names for each in absences.named(name))
        return not absences.peers()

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
        if result in self._held:
            del self._held[result]
            self._lifecycle.let_go(result)
        if result in self._owed:
            self._stop_waiting(result)

    def _stop_waiting(self, result: Result) -> None:
        (debt := self._owed.pop(result)).owed.remove(result)
        if not self._owed:
            self._walked.clear()
        if not debt.owed:
            self.paid += 1
            for each in debt.unsettled:
                del self.unsettled[each]
