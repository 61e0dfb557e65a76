"""Stops the tasks that an unfinished run had submitted, before its own task starts again."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts, Trace
from slackwater.core.state.records import FORGOTTEN, RUNNING, Result, Session, Task, Wait, Worker
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.tasks import STOPPED_FOR_MEMORY, Restarting, effect_not_repeated

NOBODY = -1  # in place of a worker's process
_ANY_EFFECT = Trace.EFFECT | Trace.FILES | Trace.SENT


class Offspring:
    """A lease holds a run still, but not its children on other workers. The next run submits them
    afresh, so they would write the same files. Those that something else wants are spared."""

    release: Callable[[Session, Result], None]  # set by the owner of holds

    def __init__(self, cluster: Cluster, states: Transitions, lifecycle: Lifecycle) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._once_children = states.once.children
        self._stopping: dict[int, list[Task]] = {}  # by the key of the task that waits for that
        self._restarting: dict[int, tuple[Worker, Restarting]] = {}  # likewise
        self._left: dict[int, list[Task]] = {}  # unfinished, by the key of a parent that has ended

    def leave(self, parent: Task) -> None:
        """Its run has got to its end, and its process may have a use for what it submitted."""
        if going := [each for each in self._cluster.offspring.pop(parent.key, ()) if each.active]:
            self._left[parent.key] = going

    def doubt(self, parent: Task) -> None:
        """It has finished, and is about to run again. Children of its first run that are still
        going may yet have any effect, so this run is fenced as if they had."""
        children = *self._left.pop(parent.key, ()), *self._cluster.offspring.get(parent.key, ())
        is_going = any(each.active and not each.is_incidental for each in children)
        if is_going and not self._states.reruns.is_unfinished(parent):
            Facts(self._cluster).record(parent.result, Fact.TRACES, _ANY_EFFECT)

    def stop(self, parent: Task) -> None:
        """It is about to run. If it had children, it waits until they have ended."""
        if self._once_children.is_barred(parent):  # so they need not be cut short
            return
        if family := self._call_off_children(parent):
            parent.sent_to = NOBODY  # so that the earlier run never goes on without them
            self._await(parent, family)

    def restarting(self, worker: Worker, question: Restarting) -> None:
        """The same for a task that its worker starts again by itself."""
        if (parent := worker.task(question.key)) is None:
            self._cluster.recall(worker, [question.key])
        elif self._once_children.is_barred(parent):
            self._answer(worker, question)
        elif (family := self._call_off_children(parent)) or parent.key in self._stopping:
            self._restarting[parent.key] = worker, question
            self._await(parent, family)
        else:
            self._answer(worker, question)

    def _answer(self, worker: Worker, question: Restarting) -> None:
        """Its worker may have stopped it before it heard of a child's effect."""
        parent, traces = worker.task(question.key), self._cluster.traces.get(question.key, 0)
        failure = self._once_children.objection(parent) if parent else None
        if parent and question.is_for_memory and traces & Trace.EFFECT and not parent.made:
            failure = effect_not_repeated(Failure(Cause.NO_ROOM, STOPPED_FOR_MEMORY))
        if parent and failure:
            self._states.recall(parent, stop=True)
            self._lifecycle.fail(parent, failure)
        else:
            self._cluster.tell(worker, question)

    def _await(self, parent: Task, family: list[Task]) -> None:
        if parent.key not in self._stopping:
            self._states.waits.add(parent.key, Wait.CHILDREN)
        self._stopping.setdefault(parent.key, []).extend(family)

    def _call_off_children(self, parent: Task) -> list[Task]:
        children = self._cluster.offspring.pop(parent.key, ())
        if parent.made and not self._states.reruns.is_unfinished(parent):
            return []
        ordered = sorted(children, key=lambda each: -each.key)  # each before its inputs
        for task in ordered:
            if task.state == FORGOTTEN:
                continue
            session = task.group.session
            for result in task.results:
                if result.key in session.held:
                    self.release(session, result)
            self._lifecycle.call_off(task.result)
        for task in ordered:
            if task.key in self._cluster.waits and not (task.needed or task.made):
                self._states.strays.stop(task)
        return ordered

    def tick(self) -> None:
        self._cluster.prune_offspring()
        self._left = {key: its for key, its in self._left.items() if _any_is_active(its)}
        for key, family in list(self._stopping.items()):
            for task in family:  # which grows. One that is spared keeps its own children
                if not task.needed:
                    family += self._call_off_children(task)
            family[:] = [task for task in family if self._runs_unwanted(task)]
            for task in family:
                if task.state == RUNNING:
                    self._lifecycle.call_off(task.result)
            if not family:
                del self._stopping[key]
                self._states.waits.remove(key, Wait.CHILDREN)
                if (asked := self._restarting.pop(key, None)) and asked[0].alive:
                    self._answer(*asked)

    def waits(self) -> Iterator[tuple[int, Wait]]:
        return ((key, Wait.CHILDREN) for key in self._stopping)

    def _runs_unwanted(self, task: Task) -> bool:
        may_be_unwanted = task.active and (not task.needed or bool(self._states.called_off))
        return may_be_unwanted or task.key in self._cluster.waits


def _any_is_active(tasks: list[Task]) -> bool:
    """Forgets some of those that have ended."""
    while tasks and not tasks[-1].active:
        tasks.pop()
    return bool(tasks)
