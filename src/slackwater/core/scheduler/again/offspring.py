"""Stops the tasks that an unfinished run had submitted, before its own task starts again."""

from __future__ import annotations

from collections.abc import Callable, Iterator

from slackwater.core.scheduler.running.lifecycle import Lifecycle
from slackwater.core.scheduler.running.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Result, Session, Task, Wait

NOBODY = -1  # in place of a worker's process


class Offspring:
    """A lease holds a run still, but not its children on other workers. The next run submits them
    afresh, so they would write the same files. Those that something else wants are spared."""

    release: Callable[[Session, Result], None]  # set by the owner of holds

    def __init__(self, cluster: Cluster, states: Transitions, lifecycle: Lifecycle) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._stopping: dict[int, list[Task]] = {}  # by the key of the task that waits for that

    def leave(self, parent: Task) -> None:
        """Its run has got to its end, and its process may have a use for what it submitted."""
        self._cluster.offspring.pop(parent.key, None)

    def stop(self, parent: Task) -> None:
        """It is about to run. If it had children, it waits until they have ended."""
        if not (family := self._call_off_children(parent)):
            return
        parent.sent_to = NOBODY  # so that the earlier run never goes on without them
        if parent.key not in self._stopping:
            self._states.waits.add(parent.key, Wait.CHILDREN)
        self._stopping.setdefault(parent.key, []).extend(family)

    def _call_off_children(self, parent: Task) -> list[Task]:
        children = self._cluster.offspring.pop(parent.key, ())
        if parent.made and not self._states.reruns.is_unfinished(parent):
            return []
        ordered = sorted(children, key=lambda each: -each.key)  # each before its inputs
        for task in ordered:
            session = task.group.session
            for result in task.results:
                if result.key in session.held:
                    self.release(session, result)
            self._lifecycle.call_off(task.result)
        return ordered

    def tick(self) -> None:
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

    def waits(self) -> Iterator[tuple[int, Wait]]:
        return ((key, Wait.CHILDREN) for key in self._stopping)

    def _runs_unwanted(self, task: Task) -> bool:
        may_be_unwanted = task.active and (not task.needed or bool(self._states.called_off))
        return may_be_unwanted or task.key in self._cluster.waits
