"""Sees that a rank, or a task which is marked `once`, is never started a second time."""

from __future__ import annotations

from slackwater.core.scheduler.tasks.once_children import OnceChildren
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun, Fact, Facts, process_mark
from slackwater.core.state.records import RUNNING, Result, Task, Worker
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.workers import Register

_ON_LOST_WORKER = (
    "is marked once, and may have begun on a worker that was lost, or in a run that was stopped"
)
_UNRECORDED: dict[int, str] = {
    Begun.BEFORE_UPGRADE: "adds rows, and may have begun before the cluster was upgraded",
    Begun.SINCE_BACKUP: "must not be repeated, and may have run since the copy of the state folder "
    "that the scheduler was started from",
}


class Once:
    """The journal says where such a task is sent, before it is. Only the word of that very process
    that it never began, or its user's `retry`, takes that back."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._facts = Facts(cluster)
        self.children = OnceChildren(cluster)

    def objection(self, task: Task) -> Failure | None:
        """Why it can't be sent now."""
        if self._cluster.begun.get(task.key) == Begun.UNSAVED:
            text = (
                "has finished and had side effects, but its result is lost, and the scheduler "
                "could not save it. What it did stands. `retry` would repeat its requests"
            )
            return Failure(Cause.CRASHED, text)
        if task.made:
            text = (
                "is marked once, and has finished, but its result is lost. What it did stands. "
                "Have it return less, raise saved_per_user, or `replicate` its result"
            )
            return Failure(Cause.LOST, text)
        if where := self._cluster.begun.get(task.key):
            advice = "Check whether it had its effect, and call `retry` to start it again"
            return Failure(Cause.CRASHED, f"{_UNRECORDED.get(where, _ON_LOST_WORKER)}. {advice}")
        return None

    def sending(self, task: Task, worker: Worker) -> None:
        self._facts.record(task.result, Fact.BEGUN, process_mark(worker.process))
        self.children.sending(task)
        self._cluster.history.urgent = self._cluster.history.has_effects = True

    def clear(self, task: Task) -> None:
        where = self._cluster.begun.get(task.key)
        if where and not (where == Begun.UNSAVED and task.result.holders):  # that outlasts a finish
            self._facts.record(task.result, Fact.BEGUN, Begun.NOT)

    def returned(self, worker: Worker, key: int) -> None:
        """Only a run that was told to stop is given back after it has begun."""
        is_resumed = self._cluster.begun.get(key) == Begun.RESUMED  # so its next run is fenced too
        if (
            (attempt := worker.attempt(key))
            and attempt.task
            and not attempt.stopped
            and not is_resumed
        ):
            self.clear(attempt.task)

    def folder_is_old(self) -> None:
        """Whatever it has as unfinished may have run since, unless a worker shows how it ended."""
        for task in self._cluster.tasks.values():
            if (its := task.options) and (its.once or its.opens or its.gang) and not task.made:
                is_inherited = not task.batch.stored_in
                if is_inherited and task.state != RUNNING:
                    self._facts.record(task.result, Fact.BEGUN, Begun.SINCE_BACKUP)

    def recovered(self) -> None:
        """An upgrade doubts every unfinished append. Only now is it known which had its inputs."""
        for key, where in list(self._cluster.begun.items()):
            task = self._cluster.tasks[key]
            if where == Begun.BEFORE_UPGRADE and not all(map(_was_made, task.deps)):
                self.clear(task)

    def joining(self, hello: Register) -> list[Task]:
        """Returns what was sent to it, but was lost on the way or given back on a broken link."""
        unbegun = []
        if self._cluster.begun:
            mark, known = process_mark(hello.process), {*hello.running, *hello.begun}
            for key, process in list(self._cluster.begun.items()):
                task = self._cluster.tasks[key]
                if process == mark and key not in known and task.failure is None:
                    self.clear(task)
                    unbegun.append(task)
        return unbegun


def is_call(task: Task) -> bool:
    """Of an actor. It waits for one write, which has itself, its start and the last one's end."""
    return task.options is not None and task.options.is_call and task.options.once


def _was_made(result: Result) -> bool:
    return bool(result.checksum or result.task.made)
