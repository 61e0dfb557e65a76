"""Lets several tasks at once use a result that can't be pickled, if they only read it.

They run in *twins*: forks of the process that keeps it. That process itself runs one task of each
group first, and says whether the value was left unchanged. If a later one changes a twin's copy, it
runs again on the original, and there are no more twins.
"""

from __future__ import annotations

from slackwater.core.worker.processes.process import Process, State
from slackwater.core.worker.processes.tree import FRESH_FORK, Tree
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.slots import Execute, Result

LEAST_SECONDS = 0.05  # that a group's tasks have taken, before forks are worth making


class Twins:
    def __init__(self, tree: Tree, store: Store, slots: int) -> None:
        self._tree = tree
        self._store = store
        self._slots = slots

    def idle_for(self, keeper: Process, task: Task) -> Process | None:
        """It may start one more twin."""
        if keeper.twin_groups.get(task.run.group, 0) < LEAST_SECONDS or not _suits(keeper, task):
            return keeper if keeper.is_idle else None
        twins = [each for each in self._tree.leaves if each.twin_of is keeper and not each.is_spent]
        if idle := [each for each in twins if each.is_idle]:
            return idle[0]
        if not keeper.is_idle or any(each.state is State.STARTING for each in twins):
            return None
        ledger, size = self._store.ledger, max(keeper.peak, keeper.held) - keeper.fresh_size
        others = sum(each.held for each in self._tree.by_index.values() if each not in twins)
        fits = others + max(len(twins) + 1, 2) * size < ledger.usable * 3 // 4
        if not (fits and ledger.available >= FRESH_FORK):
            return None if twins else keeper
        new = self._tree.start(keeper, self._tree.leaves)
        new.twin_of, new.holder, new.started = keeper, keeper.holder, self._store.now
        new.line, new.epoch = keeper.line, keeper.epoch
        keeper.is_spent = True  # so that it is free to fork
        return None

    def prepare(self, process: Process, task: Task, order: Execute, queue: list[Task]) -> None:
        """A keeper or a twin is being given a task."""
        if process.twin_of is None:
            for each in self._tree.leaves:  # it may change their originals
                each.is_spent |= each.twin_of is process
            has_company = any(each.run.group == task.run.group for each in queue)
            if self._slots == 1 or process.has_no_twins or not (has_company and _may_repeat(task)):
                return
            if process.twinned != _staying(task):
                process.twinned, process.twin_groups = _staying(task), {}
        order.watched = _staying(task)

    def finished(self, keeper: Process, task: Task, result: Result) -> None:
        if not result.may_have_twins:
            keeper.twin_groups.clear()  # as it may not be fit to fork
        elif not keeper.has_no_twins:
            seconds = keeper.twin_groups.get(task.run.group, 0)
            keeper.twin_groups[task.run.group] = seconds + result.seconds

    def give_up(self, keeper: Process) -> None:
        keeper.has_no_twins, keeper.twin_groups = True, {}


def _suits(keeper: Process, task: Task) -> bool:
    return _may_repeat(task) and _staying(task) == keeper.twinned


def _may_repeat(task: Task) -> bool:
    return not (task.run.once or task.run.repeats or task.reasons)


def _staying(task: Task) -> tuple[int, ...]:
    return tuple(sorted(each.key for each in task.stored if each.stays))
