"""Tells clients that their tasks have ended, and hands them results."""

from __future__ import annotations

from dataclasses import dataclass

from slackwater.core.scheduler.chores import Chore
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, Session, Task, Watcher
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure, basis_of

VALUES_AT_ONCE = 10_000
_RELEASED = Failure(Cause.LOST, "it or an input was released, or belongs to another cluster")


def _watch(task: Task, watcher: Watcher) -> None:
    if task.watchers is None:
        task.watchers = [watcher]
    elif watcher not in task.watchers:
        task.watchers.append(watcher)


@dataclass(slots=True, eq=False)
class _Reporter:
    cluster: Cluster
    session: Session

    def ended(self, task: Task) -> None:
        outbox = self.session.outbox
        latest = outbox[-1] if outbox else None
        if task.failure is None:
            if isinstance(latest, link.Finished):
                latest.keys.append(task.key)
            else:
                self.cluster.reply(self.session, link.Finished([task.key]))
        elif isinstance(latest, link.Failed) and latest.failure is task.failure:
            latest.keys.append(task.key)
        else:
            self.cluster.reply(self.session, link.Failed([task.key], task.failure))


@dataclass(slots=True, eq=False)
class _Collection:
    session: Session
    request: int
    tasks: list[Task]
    fetched: int
    ripe: list[_Collection]
    unfinished: int = 0

    def ended(self, task: Task) -> None:
        self.unfinished -= 1
        if not self.unfinished or task.failure is not None:
            self.ripe.append(self)


class Delivery:
    def __init__(self, cluster: Cluster, history: History, lifecycle: Lifecycle) -> None:
        self._cluster = cluster
        self._history = history
        self._lifecycle = lifecycle
        self._reporters: dict[Session, _Reporter] = {}
        self._open: dict[Session, dict[int, _Collection]] = {}
        self._ripe: list[_Collection] = []

    def connected(self, session: Session) -> None:
        self._reporters[session] = _Reporter(self._cluster, session)
        self._open[session] = {}
        self._lifecycle.chores.start(self._report_wanted(session))

    def _report_wanted(self, session: Session) -> Chore:
        for tasks in session.wanted.pages():
            for task in tasks:
                self.report_end(session, task)
            yield

    def disconnected(self, session: Session) -> None:
        self._reporters.pop(session, None)
        self._open.pop(session, None)

    def report_end(self, session: Session, task: Task) -> None:
        if (reporter := self._reporters.get(session)) is None:
            return
        if task.state >= DONE:
            reporter.ended(task)
        else:
            _watch(task, reporter)

    def collect(self, session: Session, collect: link.Collect) -> None:
        self._open[session].pop(collect.request, None)
        tasks = [task for key in collect.keys if (task := self._cluster.tasks.get(key))]
        if len(tasks) < len(collect.keys):
            self._cluster.reply(session, link.Collected(collect.request, [], failure=_RELEASED))
        elif tasks:
            collection = _Collection(session, collect.request, tasks, collect.fetched, self._ripe)
            self._open[session][collect.request] = collection
            self._ripe.append(collection)

    def advance(self) -> None:
        while self._ripe:
            collection = self._ripe.pop()
            if self._open.get(collection.session, {}).get(collection.request) is collection:
                self._examine(collection)

    def _examine(self, collection: _Collection) -> None:
        """Looks at every task at one moment, since any may have been lost or redone meanwhile."""
        session, request, tasks = collection.session, collection.request, collection.tasks
        unfinished = dict.fromkeys(task for task in tasks if task.state != DONE)
        ended = next((task for task in unfinished if task.state > DONE), None)
        if unfinished and ended is None:
            collection.unfinished = len(unfinished)
            for task in unfinished:
                _watch(task, collection)
            return
        del self._open[session][request]
        if ended is not None:
            failure = ended.failure or _RELEASED
            self._cluster.reply(session, link.Collected(request, [], failure=failure))
            return
        inline = all(task.data is not None for task in tasks)
        final = inline or collection.fetched == basis_of(task.checksum for task in tasks)
        for task in tasks if final else ():
            self._lifecycle.deliver(task)
        # After a crash, a client can vouch only for what it saw, not for what that was made from.
        entangled = final and len(session.held) > len(tasks) and any(task.deps for task in tasks)
        reply = self._history.reply_when_durable if entangled else self._cluster.reply
        for start in range(0, len(tasks), VALUES_AT_ONCE):
            values = [self._value(task) for task in tasks[start : start + VALUES_AT_ONCE]]
            more = start + VALUES_AT_ONCE < len(tasks)
            reply(session, link.Collected(request, values, more, final=final))

    def _value(self, task: Task) -> link.Value:
        source = ""
        if task.data is None and task.holders:
            source = max(task.holders, key=lambda worker: worker.heard).address
        return link.Value(task.key, task.size, task.checksum, task.data, source)
