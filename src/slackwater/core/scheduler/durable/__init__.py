"""The state that outlives a scheduler: sessions, tasks, holds, and all that goes by name."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from itertools import chain, pairwise

from slackwater.core.scheduler.base.quota import LITERAL
from slackwater.core.scheduler.durable.files import Files
from slackwater.core.scheduler.durable.holds import Holds
from slackwater.core.scheduler.durable.named import Named
from slackwater.core.scheduler.durable.scripts import ScriptRows
from slackwater.core.scheduler.durable.shared import Shared
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.keys import Keys
from slackwater.core.state.records import Batch, Session
from slackwater.core.state.specs import Specs
from slackwater.core.state.stored import (
    GIVEN_UP,
    Record,
    Row,
    Shelf,
    StoredDataset,
    StoredFile,
    StoredFolder,
    StoredSession,
    StoredUser,
    decode,
)
from slackwater.core.state.users import User
from slackwater.protocol.base import Failure, session_of

REMEMBERED_SESSIONS = 10_000  # that have ended


class Durable:
    """Changes only through `apply`, which a live change, a restart and a standby all call.

    A live change is a `commit`, which also journals it. Rows that are read back are `replay`ed.
    """

    def __init__(self, engine: Engine) -> None:
        self.sessions: dict[int, StoredSession] = {}
        self.departed: dict[int, None] = {}  # sessions that have ended, oldest first
        self.batches: dict[int, Batch] = {}
        self.datasets: dict[str, tuple[int, StoredDataset]] = {}  # with their rows' names
        self.tickets: dict[int, User] = {}
        self.keys = Keys()
        self.roster: list[str] = []  # as last read back
        self.folder = StoredFolder()
        self.holds = Holds(engine)
        self.files = Files(engine.cluster)
        self.shared = Shared(self.holds, engine.quota)
        self.scripts = ScriptRows(self.holds)
        self.named = Named(engine, self.holds)
        self._engine = engine
        self._cluster = engine.cluster
        self._quota = engine.quota
        self._published: dict[int, str] = {}  # the name of the dataset in each row

    def commit(self, shelf: Shelf, name: int, value: object) -> None:
        self._cluster.history.replace(shelf, name, value)
        self.apply(Record(shelf, name, value))

    def commit_batch(self, specs: Specs, blob: bytes) -> Batch:
        key = specs.keys[0]
        self._cluster.history.submitted(key, blob, len(specs.keys))
        self._add_batch(key, specs, len(blob))
        self.batches[key].stored_in = self._cluster.history.taken + 1
        self.batches[key].is_new = True
        return self.batches[key]

    def replay(self, rows: Iterable[Row]) -> None:
        """Takes a whole journal, or any run of whole writes that follows what it has taken."""
        for row, following in pairwise(chain(rows, [(0, 0, None)])):
            if row[2] is None and following[:2] == row[:2] and following[2] is not None:
                continue  # the first half of a replacement
            self.apply(decode(*row))

    def apply(self, record: Record) -> None:
        shelf, name, value, size = record
        match shelf:
            case Shelf.SESSION if value is None:
                self._end_session(name)
            case Shelf.SESSION:
                self.sessions[name] = value
                session = self._name_session(name, value.user)
                session.seq, session.by_token = value.seq, value.by_token
            case Shelf.ENVIRONMENT if value is None:
                self._engine.environments.drop(name)
            case Shelf.ENVIRONMENT:
                known = self._engine.environments.sessions.get(name)
                self._engine.environments.apply(known or self.holds.session(name), value)
            case Shelf.BATCH if value is None:
                self._drop_batch(name)
            case Shelf.BATCH:
                self._add_batch(name, Specs(value), size)
            case Shelf.FACTS:
                self._read_facts(self.batches.get(name) or Batch(name), value or ())
            case Shelf.WANTS:
                self.holds.read_wants(name, value)
            case Shelf.DATASET:
                self._set_dataset(name, value)
            case Shelf.FILE:
                self._set_file(name, value)
            case Shelf.USER:
                self._set_user(value)
            case Shelf.KEYS:
                self.keys.apply(value)
                self.files.keep(value.kept)
            case Shelf.ITEM:
                self.shared.apply_item(name, value)
            case Shelf.RECEIPT:
                self.shared.apply_receipt(name, value)
            case Shelf.SCRIPT:
                self.scripts.apply(name, value)
            case Shelf.OUTPUT:
                self.scripts.apply_piece(name, value)
            case Shelf.CACHE:
                self.named.apply_row(name, value)
            case Shelf.WORKERS if name == GIVEN_UP:
                self._cluster.given_up = dict.fromkeys(value)
            case Shelf.WORKERS if name:
                self._cluster.drained = dict.fromkeys(value)
            case Shelf.WORKERS:
                self.roster = value
            case Shelf.WORKER:
                self._engine.failures.absences.apply(name, value)
            case Shelf.STAKE:
                self._cluster.plugins.apply(name, value)
            case Shelf.STORE:
                self._cluster.objects.store = value
            case Shelf.OBJECT:
                self._cluster.objects.apply(name, value)
            case Shelf.DRAW:
                self._engine.draws.apply(name, value)
            case Shelf.JURIES:
                self._engine.leases.juries.apply(value)
            case Shelf.UPGRADES:
                self._cluster.upgrades.stored = value
            case Shelf.FOLDER:
                self.folder = value
            case Shelf.JOB:
                self._engine.accounts.read_back(name, value)
            case Shelf.PAST_JOB | Shelf.PAST_DAY:
                self._cluster.past.apply(shelf, name, value)

    def value_of(self, shelf: int, name: int) -> object:
        """What a row holds, or None if that is not kept as it was written, as tasks are not."""
        kept: dict[int, Mapping[int, object]] = {
            Shelf.SESSION: self.sessions,
            Shelf.DATASET: dict(self.datasets.values()),
            Shelf.FILE: self.files.versions,
            Shelf.FOLDER: {0: self.folder},
            Shelf.KEYS: {0: self.keys.stored},
            Shelf.JURIES: {0: self._engine.leases.juries.stored},
            Shelf.STORE: {0: self._cluster.objects.store},
            Shelf.OBJECT: self._cluster.objects.rows,
            Shelf.CACHE: self.named.rows,
            Shelf.ITEM: self.shared.items,
            Shelf.RECEIPT: self.shared.receipts.get(session_of(name), {}),
        }
        return kept.get(shelf, {}).get(name)

    def end_replay(self) -> None:
        """Ends the sessions that only tasks and facts mention: they had left."""
        for number in sorted(self._cluster.sessions.keys() - self.sessions.keys()):
            self.apply(Record(Shelf.SESSION, number, None))
        self.holds.end_guest_copies()

    def settle(self) -> list[int]:
        """Stops counting what has been forgotten since the last write. Returns its literals."""
        self._engine.accounts.settle()
        for batch in self._cluster.history.dead_batches:
            self._drop_batch(batch.key)
        for key in self._cluster.history.dead_literals:
            self._quota.refund(LITERAL, key)
        return self._cluster.history.dead_literals

    def _name_session(self, number: int, user: str) -> Session:
        session = self.holds.session(number)
        if user or not session.user:
            session.user, session.principal = user, self._cluster.users.named(user)
        return session

    def _end_session(self, number: int) -> None:
        self.sessions.pop(number, None)
        self.departed[number] = None
        if len(self.departed) > REMEMBERED_SESSIONS:
            del self.departed[next(iter(self.departed))]
        if session := self._cluster.sessions.pop(number, None):
            session.latest_groups.clear()  # a cycle, which a busy scheduler would not collect
            releasing = self.holds.let_go_of_all(session)
            if self._cluster.recovering:
                list(releasing)  # at once, or its tasks would be run again
            else:
                self._engine.lifecycle.chores.start(releasing)

    def _add_batch(self, key: int, specs: Specs, size: int) -> None:
        submit = specs.submit
        session = self._name_session(session_of(key), submit.user)
        if session.number not in self.sessions:
            session.by_token = submit.by_token
        batch = self.batches[key] = Batch(key, files=submit.files, at=submit.named_at - submit.age)
        with self._engine.batches.containing(batch):
            self._engine.batches.add(session, specs, batch, partial(self.holds.hold_all, session))
        session.jobs[submit.job].targets = submit.targets
        self.files.batch_added(key, submit, session.jobs[submit.job])
        if submit.names:
            self.named.batch_added(batch, submit, session.jobs[submit.job])
        self._quota.charge(Shelf.BATCH, key, session.principal.name, size)
        for literal, length in specs.uploaded_literals():
            self._quota.charge(LITERAL, literal, session.principal.name, length)

    def _read_facts(
        self, batch: Batch, facts: Sequence[tuple[int, int, int | Failure | bytes]]
    ) -> None:
        containing = self._engine.batches.containing
        if not batch.fault:
            with containing(batch):
                return self.holds.apply_all(facts)
        for fact in facts:  # the others say which results are held, and which copies are right
            with containing(batch):
                self.holds.apply_all([fact])

    def _drop_batch(self, key: int) -> None:
        if batch := self.batches.pop(key, None):
            if batch.live:
                self._engine.batches.drop(batch)
            self._quota.refund_kept(batch)
        self.files.batch_gone(key)
        self.named.batch_gone(key)
        self._quota.refund(Shelf.BATCH, key)

    def _set_dataset(self, row: int, dataset: StoredDataset | None) -> None:
        name = self._published.pop(row, None)
        if name is not None and self.datasets[name][0] == row:
            del self.datasets[name]
        self._quota.refund(Shelf.DATASET, row)
        if dataset is not None:
            self._published[row], self.datasets[dataset.name] = dataset.name, (row, dataset)
            self._quota.charge(Shelf.DATASET, row, dataset.user, len(dataset.description))
        self.holds.hold_for_row(Shelf.DATASET, row, dataset.keys if dataset else ())
        self._engine.storing.publish(row, dataset.keys if dataset else ())

    def _set_file(self, version: int, file: StoredFile | None) -> None:
        self.files.apply(version, file)
        kit = self.files.kits.get(version)
        self.holds.hold_for_row(Shelf.FILE, version, kit.keys if kit else ())
        if file is None:
            self._quota.refund(Shelf.FILE, version)
        else:
            self._quota.charge(Shelf.FILE, version, file.user, len(file.content))

    def _set_user(self, stored: StoredUser) -> None:
        user = self._cluster.users.named(stored.name)
        self.tickets.pop(user.ticket, None)
        user.ticket, user.weight = stored.ticket, stored.weight
        user.state_quota, user.kept_quota = stored.state_quota, stored.kept_quota
        user.min_slots, user.max_slots = stored.min_slots, stored.max_slots
        self._cluster.users.any_bounded |= bool(user.min_slots or user.max_slots)
        if user.ticket:
            self.tickets[user.ticket] = user
