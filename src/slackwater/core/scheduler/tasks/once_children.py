"""Keeps a task from starting again if that could repeat a `once` task, or an actor's call."""

from __future__ import annotations

from collections.abc import Iterable

from slackwater.core.scheduler.tasks.traces import elders
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Task
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.scripts import DRIVER_DEPTH


class OnceChildren:
    """All of a `once` task's unfinished elders are barred, in the write that journals it.

    A user's `retry` lifts that. So does proof that no such task was sent, or will be. That is kept
    only in memory, so a later scheduler has none.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._facts = Facts(cluster)

    def submitted(self, tasks: Iterable[Task]) -> None:
        cluster = self._cluster
        for task in (each for each in tasks if each.is_once and not each.is_incidental):
            for elder in (each for each in elders(cluster, task) if _is_barred_by(each, task)):
                if elder.key not in cluster.once_child:
                    self._facts.record(elder.result, Fact.ONCE_CHILD, task.name.encode())
                    cluster.unsent_children[elder.key] = []
                if (unsent := cluster.unsent_children.get(elder.key)) is not None:
                    unsent.append(task)
                    cluster.barred_elders.setdefault(task.key, []).append(elder.key)

    def sending(self, task: Task) -> None:
        cluster, name = self._cluster, task.name
        for key in cluster.barred_elders.pop(task.key, ()):
            if cluster.unsent_children.pop(key, None) and cluster.once_child[key] != name:
                self._facts.record(cluster.tasks[key].result, Fact.ONCE_CHILD, name.encode())

    def is_barred(self, task: Task) -> bool:
        """For certain, whatever becomes of its children. A finished task's next run is fenced."""
        key, cluster = task.key, self._cluster
        return key in cluster.once_child and key not in cluster.unsent_children and not task.made

    def objection(self, task: Task) -> Failure | None:
        """Why it can't start again, now that its children have been called off."""
        unsent = self._cluster.unsent_children.get(task.key)
        if unsent is not None and not any(each.active for each in unsent):
            self.clear(task)
        if task.made or (name := self._cluster.once_child.get(task.key)) is None:
            return None
        text = (
            f"was lost or stopped, and starting it again could repeat {name}, which is marked once "
            "or is an actor's. Check what that did, and call `retry` to start it again. If it may "
            "be done twice, annotate this task repeatable"
        )
        return Failure(Cause.CRASHED, text)

    def clear(self, task: Task) -> None:
        self._cluster.unsent_children.pop(task.key, None)
        if task.key in self._cluster.once_child:
            self._facts.record(task.result, Fact.ONCE_CHILD, b"")


def _is_barred_by(elder: Task, task: Task) -> bool:
    """Scripts have a record of their own: see `Resuming`. `retries` may repeat what goes to an
    actor, as it may any other effect, but nothing that was annotated."""
    if (its := elder.options) is None:
        return not elder.made
    if elder.made or its.once or its.repeatable or its.sets_up or its.depth == DRIVER_DEPTH:
        return False
    return not (its.retries and _is_actors(task))


def _is_actors(task: Task) -> bool:
    """It makes one, or takes one: to call it, or to make its handle."""
    return task.is_actor or any(dep.task.is_actor for dep in task.deps)
