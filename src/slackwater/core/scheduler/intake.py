"""Applies clients' changes: new tasks, holds, names and files. Also replays them at a restart."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable
from functools import partial
from itertools import count

import msgspec

from slackwater.config.limits import MAX_SESSION_TASKS
from slackwater.core.scheduler.chores import Chore
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.history import Fact, History, Shelf
from slackwater.core.state import facts
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, Batch, Session, Task
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure, session_of
from slackwater.protocol.workers import File

decode = msgspec.msgpack.decode


class Intake:
    def __init__(self, cluster: Cluster, history: History, engine: Engine) -> None:
        self._cluster = cluster
        self._history = history
        self._lifecycle = engine.lifecycle
        self._batches = engine.batches
        self._delivery = engine.delivery
        self.datasets: dict[str, tuple[int, link.Publish, list[Task]]] = {}
        self.files: dict[str, tuple[int, File]] = {}
        self._detached: dict[int, Task] = {}
        self.departed: deque[int] = deque(maxlen=10_000)  # sessions that have been ended
        self._row_numbers = count(1)

    def apply(self, session: Session, change: link.Change) -> None:
        if change.seq <= session.seq:
            return
        session.seq = change.seq
        self._history.advanced(session)
        match change:
            case link.Submit():
                self._submit(session, change)
            case link.Release():
                self._release(session, change.keys)
            case link.Want():
                self._want(session, change.keys)
            case link.Cancel():
                for task in self._known(change.keys):
                    if task.group.session is session:
                        self._lifecycle.cancel(task, Failure(Cause.CANCELLED, "was cancelled"))
            case link.Detach():
                for task in self._known(change.keys):
                    self._detach(task)
            case link.Publish() if change.override or change.name not in self.datasets:
                self._unpublish(change.name)
                self._history.replace(Shelf.DATASET, self._publish(change), change)
            case link.Unpublish():
                self._unpublish(change.name)
            case link.UploadFile():
                self._history.replace(Shelf.FILE, self._add_file(change), change)

    def end_session(self, session: Session) -> None:
        self._lifecycle.chores.start(self._release_all(session))
        self._cluster.sessions.pop(session.number, None)
        self.departed.append(session.number)
        self._history.left(session)

    def ended(self, task: Task) -> None:
        """A detached task has run to its end."""
        if self._detached.pop(task.key, None):
            self._history.fact(task, Fact.DETACHED, 0)
            self._lifecycle.let_go(task)

    def restore(self, rows: Iterable[tuple[int, int, bytes]]) -> list[str]:
        """Rebuilds every task and hold. Returns the names of the workers to wait for."""
        cluster, workers, present, last_row = self._cluster, [], set(), 0
        datasets: list[tuple[int, link.Publish]] = []
        for shelf, name, blob in rows:
            if shelf == Shelf.BATCH:
                submit = decode(blob, type=link.Submit)
                self._add_batch(self._session(session_of(name)), submit, Batch(name))
            elif shelf == Shelf.FACTS:
                for fact, key, value in decode(blob, type=list[tuple[int, int, int | Failure]]):
                    if task := cluster.tasks.get(key):
                        self._replay(task, fact, value)
            elif shelf == Shelf.SESSION:
                session = self._session(name)
                session.user, session.seq = decode(blob)
                session.principal = cluster.users.named(session.user)
                present.add(name)
            elif shelf == Shelf.DATASET:
                datasets.append((name, decode(blob, type=link.Publish)))
            elif shelf == Shelf.FILE:
                self._add_file(decode(blob, type=link.UploadFile), name)
            elif shelf == Shelf.WORKERS:
                workers = decode(blob)
            if shelf in (Shelf.DATASET, Shelf.FILE):
                last_row = max(last_row, name)
        for name, publish in datasets:
            self._publish(publish, name)
        self._row_numbers = count(last_row + 1)
        for number in cluster.sessions.keys() - present:
            session = cluster.sessions[number]
            self._release(session, list(session.held))  # at once, or they would be run again
            self.end_session(session)
        return workers

    def _session(self, number: int) -> Session:
        return self._cluster.sessions.setdefault(number, Session(number, ""))

    def _replay(self, task: Task, fact: int, value: int | Failure) -> None:
        facts.apply(self._cluster, task, fact, value)
        if isinstance(value, Failure):
            return
        if fact in (Fact.HELD, Fact.WANTED):
            self._hold(self._session(value), task, fact == Fact.WANTED)
        elif fact == Fact.RELEASED:
            self._let_go(self._session(value), task.key)
        elif fact == Fact.DETACHED and value:
            self._detach(task, record=False)
        elif fact == Fact.DETACHED and task.key in self._detached:
            del self._detached[task.key]
            self._lifecycle.let_go(task)

    def _known(self, keys: list[int]) -> list[Task]:
        return [task for key in keys if (task := self._cluster.tasks.get(key))]

    def _submit(self, session: Session, submit: link.Submit) -> None:
        if max(submit.job_steps, session.tasks + len(submit.tasks)) > MAX_SESSION_TASKS:
            text = f"a client may have at most {MAX_SESSION_TASKS:,} tasks at the scheduler"
            self._refuse(session, submit, Failure(Cause.REFUSED, text))
        elif submit.tasks:
            batch = Batch(submit.tasks[0].key)
            self._history.submitted(batch, submit)
            if not self._add_batch(session, submit, batch):
                self._refuse(session, submit, Failure(Cause.LOST, "an input has been released"))
        self._release(session, submit.release)

    def _refuse(self, session: Session, submit: link.Submit, failure: Failure) -> None:
        if keys := [key for key in submit.want if key not in session.held]:
            self._cluster.reply(session, link.Failed(keys, failure))
        if submit.job:
            self._cluster.reply(session, link.JobFailed(submit.job, failure))

    def _add_batch(self, session: Session, submit: link.Submit, batch: Batch) -> bool:
        return self._batches.add(session, submit, batch, partial(self._hold, session))

    def _hold(self, session: Session, task: Task, wanted: bool) -> None:
        if task.key not in session.held:
            session.held[task.key] = task
            self._lifecycle.hold(task)
        if wanted:
            session.wanted[task.key] = task
            self._delivery.report_end(session, task)

    def _want(self, session: Session, keys: list[int]) -> None:
        for task in self._known(keys):
            self._history.fact(task, Fact.WANTED, session.number)
            self._hold(session, task, wanted=True)
            self._lifecycle.activate(task)
        if gone := [key for key in keys if key not in session.held]:
            self._cluster.reply(session, link.Failed(gone, Failure(Cause.LOST, "was released")))

    def _let_go(self, session: Session, key: int, stop: bool = False) -> Task | None:
        if (task := session.held.get(key)) is not None:
            del session.held[key]
            if key in session.wanted:
                del session.wanted[key]
            self._lifecycle.let_go(task, stop)
        return task

    def _release(self, session: Session, keys: list[int], stop: bool = False) -> None:
        for key in keys:
            if task := self._let_go(session, key, stop):
                self._history.fact(task, Fact.RELEASED, session.number)

    def _release_all(self, session: Session) -> Chore:
        for tasks in session.held.pages():
            self._release(session, [task.key for task in tasks], stop=True)
            yield

    def _detach(self, task: Task, record: bool = True) -> None:
        if task.state < DONE and task.key not in self._detached:
            self._detached[task.key] = task
            self._lifecycle.hold(task)
            task.watchers = [*(task.watchers or ()), self]
            self._lifecycle.activate(task)
            if record:
                self._history.fact(task, Fact.DETACHED, 1)

    def _publish(self, publish: link.Publish, row: int = 0) -> int:
        row, tasks = row or next(self._row_numbers), self._known(publish.keys)
        self.datasets[publish.name] = row, publish, tasks
        for task in tasks:
            self._lifecycle.hold(task)
            self._lifecycle.activate(task)
        return row

    def _unpublish(self, name: str) -> None:
        if name in self.datasets:
            row, _, tasks = self.datasets.pop(name)
            self._history.replace(Shelf.DATASET, row, None)
            for task in tasks:
                self._lifecycle.let_go(task)

    def _add_file(self, upload: link.UploadFile, row: int = 0) -> int:
        file = File(upload.name, upload.content)
        row = row or self.files.get(file.name, (next(self._row_numbers),))[0]
        self.files[file.name] = row, file
        for worker in self._cluster.workers.values():
            self._cluster.tell(worker, file)
        return row
