"""Clients coming and going, and the order in which their messages are taken."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from slackwater.core.scheduler.base.tuning import PATIENCE_SECONDS
from slackwater.core.scheduler.clients.access import Proof
from slackwater.core.scheduler.clients.intake import Intake, NoRoom
from slackwater.core.scheduler.clients.questions import Questions
from slackwater.core.scheduler.clients.revoked import RevokedWork
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.leadership import culprits
from slackwater.core.scheduler.naming.coordination import Coordination
from slackwater.core.state.facts import Fact
from slackwater.core.state.records import Session
from slackwater.core.state.stored import Shelf, StoredSession, StoredWorker
from slackwater.protocol import clients as link
from slackwater.protocol.base import TASK_TICKET, Cause, Failure, Ping
from slackwater.protocol.coordination import Acquire, Coordinate, Process
from slackwater.protocol.kits import SAME_KIT
from slackwater.protocol.parts import Joiner, Part
from slackwater.protocol.tokens import WORKER_TICKET

AWAY_SECONDS = 3.0  # of silence, after which a user may have given it up. Clients speak every 2 s
HEARING_SECONDS = 2.5  # after a client's last word; an idle one pings more often than this
ONLY_LOCKS = "this task's user has been revoked, so it may only take locks"


@dataclass(slots=True)
class _Connection(Proof):
    parent: Session | None  # whose task this client is in
    sent: int  # as in its hello
    inbox: deque[link.FromClient] = field(default_factory=deque)
    parts: Joiner = field(default_factory=Joiner)
    finished: set[int] = field(default_factory=set)  # as it heard before it reconnected
    kit: bytes = SAME_KIT  # the last that it has sent. This one is refused
    held_for: float = 0.0  # seconds since one of its changes last found room, if one has not


class Clients:
    """Takes each client's messages in order. One that finds no room holds back those behind it."""

    def __init__(
        self,
        engine: Engine,
        durable: Durable,
        intake: Intake,
        questions: Questions,
        coordination: Coordination,
    ) -> None:
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._intake = intake
        self._questions = questions
        self._coordination = coordination
        self._revoked_work = RevokedWork(engine, durable)
        self._connections: dict[Session, _Connection] = {}
        self._in_tasks: dict[Session, Process] = {}
        self._only_locking: set[Session] = set()  # see `may_lock`
        self._failing_for = 0.0
        self._heard_at = -inf
        self._culprits: set[str] = set()
        self.access = questions.access
        self.access.proofs = self._connections
        questions.scripts.drivers.end_clients = self._end_for_good

    def refuse(self, names: list[str]) -> None:
        """Before recovery ends. These requests and jobs have made a scheduler fail twice."""
        self._culprits = set(names)
        for task in self._cluster.tasks.values() if names else ():
            name = culprits.job_name(task.group.session, task.group.job.number)
            if name in self._culprits and not (task.failure or task.result.literal):
                failure = culprits.refusal(name)
                failure.task = task.name
                self._engine.facts.record(task.result, Fact.FAILED, failure)

    def note_restore(self) -> None:
        """Any cache may have been cleared since the backup, and nothing else would show it."""
        for user in list(self._durable.named.caches):
            self._questions.recall.caching.clear(user)
        self.access.note_restore()

    def accepts(self, ticket: int) -> bool:
        if parent := self._parent(ticket):
            is_doubted = parent.by_token and self.is_suspended(parent.principal.ticket)
            return not (self._durable.keys.has_revoked(parent) or is_doubted)
        return not ticket or (ticket in self._durable.tickets and not self.is_suspended(ticket))

    def may_lock(self, ticket: int) -> bool:
        """A task of a revoked user's datasets may need a lock, as xarray's readers do. So while
        one is running, its token gets a client that can do nothing else."""
        parent = self._parent(ticket)
        jobs = self._cluster.jobs.values() if parent and not self.accepts(ticket) else ()
        return any(each.active and each.session is parent for each in jobs)

    def still_accepts(self, ticket: int, token: str) -> bool:
        """What a link has proved may have been revoked or replaced since."""
        keys = self._durable.keys
        if ticket == WORKER_TICKET:
            return token in keys.workers.tokens
        return self.accepts(ticket) if ticket else not token or token in keys.tokens

    def is_suspended(self, ticket: int) -> bool:
        return ticket in self._durable.folder.suspended and ticket in self._durable.tickets

    def suspended(self) -> list[Session]:
        """They joined before the state folder was known to be old."""
        return [each for each, its in self._connections.items() if self.is_suspended(its.ticket)]

    def turned_away(self, hello: link.ClientHello) -> None:
        """It calls to give back the locks that it held when its token stopped working."""
        self._coordination.hand_back([hello.session, *hello.former], hello.unsettled)

    def join(self, hello: link.ClientHello, ticket: int = 0, token: str = "") -> Session | None:
        """None if the number can't be used: its session has ended, or is another user's."""
        durable, number = self._durable, hello.session
        if parent := self._parent(ticket):
            user = parent.user
        else:
            user = durable.tickets[ticket].name if ticket else hello.user
        stored = durable.sessions.get(number) or StoredSession(user, 0)
        if number in durable.departed or stored.user != user:
            return None
        by_token = parent.by_token if parent else bool(ticket)
        place = hello.process.place if parent and hello.process else ""
        row = replace(stored, by_token=by_token, place=place, grace=hello.grace)
        durable.commit(Shelf.SESSION, number, row)
        session = self._cluster.sessions[number]
        if session.connected:
            self.leave(session)
        session.connected, session.absent, session.joined = True, 0.0, self._cluster.now
        session.operator = not ticket
        if parent and not self.accepts(ticket):
            self._only_locking.add(session)
        self._engine.environments.joined(session, hello.environment, parent)
        session.outbox.clear()
        self._connections[session] = _Connection(ticket, token, parent, hello.sent)
        if parent and hello.process:
            self._in_tasks[session] = hello.process
        if parent:
            self._questions.scripts.drivers.client_joined(session, parent)
        for former in filter(None, map(self._cluster.sessions.get, hello.former)):
            if former.user == user and former is not session:
                self.end(former)
        self._coordination.reinstate(session, hello.former, hello.leases)
        self._coordination.inherit(session, hello.former, hello.unsettled)
        for refusal in stored.refusals:
            self._cluster.reply(session, refusal)
        self._engine.printing.connected(session)
        self._engine.delivery.connected(session)
        self._cluster.history.acknowledge(session)
        return session

    def leave(self, session: Session) -> None:
        if (connection := self._connections.pop(session, None)) is None:
            return
        session.connected = False
        self._engine.delivery.disconnected(session)
        self._questions.abandon(session)
        self._coordination.disconnected(session)
        if any(isinstance(message, link.Goodbye) for message in connection.inbox):
            self.end(session, for_good=True, is_lost=False)

    def end(self, session: Session, for_good: bool = False, is_lost: bool = True) -> None:
        self.leave(session)
        self._questions.recall.ending(session, is_lost)
        self._in_tasks.pop(session, None)
        self._only_locking.discard(session)
        self._coordination.ended(session, for_good)
        if session.number in self._durable.sessions:
            self._durable.commit(Shelf.SESSION, session.number, None)

    def said(self, session: Session, messages: list[link.FromClient]) -> None:
        if (connection := self._connections.get(session)) is None:
            return
        self._coordination.heard(session)
        if self._cluster.now - session.heard_at > AWAY_SECONDS or session.joined > session.heard_at:
            session.back_at = self._cluster.now
        self._heard_at = session.heard_at = self._cluster.now
        held_back = bool(connection.inbox)
        for message in messages:
            if isinstance(message, link.Submit) and message.kit == SAME_KIT:
                message.kit = connection.kit
            elif isinstance(message, link.Submit) and message.kit:
                connection.kit = message.kit
            if isinstance(message, link.CloseJob):  # which nothing may hold back
                session.closing.discard(message.job)
            elif not isinstance(message, Part):
                connection.inbox.append(message)
            elif frame := connection.parts.add(message):
                connection.inbox.extend(link.FROM_CLIENT.decode(frame))
        if not held_back:
            self._read(session, connection)
        history = self._cluster.history
        if history.awaited and messages and isinstance(messages[-1], link.Ask | Ping):
            history.urgent = True  # the client now waits, so there is nothing to gather

    def is_busy(self, number: int) -> None:
        """Its grace period starts only when it is gone."""
        if session := self._cluster.sessions.get(number):
            session.absent = 0.0

    def suspects(self) -> list[Process]:
        """Processes that may have ended, if that would free a lock or a task, or end a wait."""
        absent = (process for each, process in self._in_tasks.items() if not each.connected)
        fenced = filter(None, (each.identity for each in self._engine.states.strays.lost()))
        awaited = self._engine.orders.too_large.values()
        workers = [each.process for each in awaited if isinstance(each, StoredWorker)]
        if self._cluster.retiring and not self._cluster.staying:
            workers += [each.process for each in self._engine.failures.absences.peers()]
        suspects = [*self._coordination.suspects(), *self._engine.failures.suspects()]
        return [
            *suspects,
            *absent,
            *fenced,
            *filter(None, workers),
            *self._engine.leases.suspects(),
        ]

    def process_ended(self, process: Process) -> None:
        self._coordination.process_ended(process)
        self._engine.failures.absences.process_ended(process)
        self._engine.states.strays.process_ended(process)
        self._engine.leases.process_ended(process)
        for session in [each for each, its in self._in_tasks.items() if its == process]:
            self.end(session, for_good=True)

    def revoked(self) -> list[Session]:
        """A task's client lasts while its parent or its parent's tasks do, or it holds a lock.
        But none keeps its rights past its user's token."""
        sessions = (e for e in self._cluster.sessions.values() if e not in self._only_locking)
        return [each for each in sessions if self._durable.keys.has_revoked(each)] or [
            session
            for session, each in self._connections.items()
            if not self._may_stay(session, each)
        ]

    def _may_stay(self, session: Session, connection: _Connection) -> bool:
        if (parent := connection.parent) is None:
            return self.still_accepts(connection.ticket, connection.token)
        if parent.number in self._durable.keys.stored.barred and session not in self._only_locking:
            return False
        return self._is_in_use(parent) or self._coordination.has_receipts(session)

    @property
    def hears_anyone(self) -> bool:
        """A scheduler that hears nobody may be the one that is cut off."""
        hears_clients = self._cluster.now - self._heard_at < HEARING_SECONDS
        return hears_clients or self._engine.membership.hears_workers

    def cycle(self, elapsed: float) -> None:
        self._revoked_work.cycle()
        for session, connection in list(self._connections.items()):
            if connection.inbox:
                connection.held_for += 0.0 if session in self._intake.busy else elapsed
                self._read(session, connection)
        self._failing_for = self._failing_for + elapsed if self._cluster.history.error else 0.0
        if self._failing_for > PATIENCE_SECONDS:
            self._failing_for = PATIENCE_SECONDS - 1
            self._report_stall()
        if self.hears_anyone and not self._cluster.recovering:
            self._count_absences(elapsed)

    def _count_absences(self, elapsed: float) -> None:
        """A task's client can't call while its worker is cut off, though its run may go on."""
        absent = [each for each in self._cluster.sessions.values() if not each.connected]
        cut_off = self._engine.membership.places_cut_off() if absent else ()
        for session in absent:
            stored = self._durable.sessions.get(session.number)
            if not (stored and stored.place in cut_off):
                session.absent += elapsed
                if session.absent > (
                    (stored and stored.grace) or self._cluster.settings.client_grace
                ):
                    self.end(session)

    def _end_for_good(self, numbers: list[int]) -> None:
        for session in filter(None, map(self._cluster.sessions.get, numbers)):
            self.end(session, for_good=True)
        self._coordination.hand_back(numbers, [])

    def _parent(self, ticket: int) -> Session | None:
        if ticket < TASK_TICKET:
            return None
        number, cluster = ticket - TASK_TICKET, self._cluster
        departed = (job.session for job in cluster.jobs.values() if job.live)
        return cluster.sessions.get(number) or next(
            (each for each in departed if each.number == number), None
        )

    def _is_in_use(self, session: Session) -> bool:
        """A stopped run counts, or its client's error would unwind it."""
        if session.tasks or session.number in self._cluster.sessions:
            return True
        strays = (stray for w in self._cluster.workers.values() for stray in w.strays.values())
        return any(each.task and each.task.group.session is session for each in strays)

    def _read(self, session: Session, connection: _Connection) -> None:
        inbox = connection.inbox
        while inbox and session.connected and session not in self._intake.busy:
            message = inbox.popleft()
            try:
                self._take(session, connection, message)
            except NoRoom as lack:
                assert isinstance(message, link.Change)
                if connection.held_for < PATIENCE_SECONDS:
                    inbox.appendleft(message)
                    return
                self._intake.refuse(session, message, Failure(Cause.NO_ROOM, str(lack)))
            else:
                if isinstance(message, link.Submit | link.Publish | link.UploadFile):
                    connection.held_for = 0.0

    def _take(self, session: Session, connection: _Connection, message: link.FromClient) -> None:
        if self._culprits and self._refuse_culprit(session, message):
            return
        if self._only_locking and session in self._only_locking and not _is_for_locks(message):
            return self._refuse(session, message, Failure(Cause.REFUSED, ONLY_LOCKS))
        match message:
            case link.Change():
                if isinstance(message, link.Cancel) and connection.finished:
                    self._spare_finished(session, connection, message)
                if isinstance(message, link.Submit) and message.seq <= connection.sent:
                    self._engine.recovery.resent(message)
                self._intake.take(session, message)
                if isinstance(message, link.Submit) and message.seq <= connection.sent:
                    self._engine.recovery.took_resent(message)
                if isinstance(message, link.Submit) and connection.finished:
                    keys = connection.finished.intersection([*message.want, *message.hold])
                    self._engine.generations.count_finished(self._cluster.results(sorted(keys)))
                if isinstance(message, link.Settle):  # which does no harm a second time
                    self._coordination.settle(message.receipt, message.undo)
            case Coordinate():
                self._coordination.ask(session, message)
            case link.Collect():
                self._questions.recall.heritage.collecting(session, message.keys)
                self._engine.delivery.collect(session, message)
            case link.Delivered():
                for key, checksum in message.results:
                    if result := self._cluster.result(key):
                        self._engine.generations.seen_as(result, checksum)
            case link.Unseen():
                self._engine.delivery.take_back(session, message)
            case link.SeenFinished():
                connection.finished |= self._not_made(message.keys)
                self._engine.generations.count_finished(self._cluster.results(message.keys))
            case link.Ask():
                self._questions.ask(session, message)
            case link.Confirmed():
                self._intake.confirmed(session, message.seq)
            case link.Goodbye():
                self.end(session, for_good=True, is_lost=False)

    def _not_made(self, keys: Collection[int]) -> set[int]:
        """As far as is recorded. Their Submit may be yet to come."""
        return set(keys) - {each.key for each in self._cluster.results(keys) if each.task.made}

    def _spare_finished(
        self, session: Session, connection: _Connection, cancel: link.Cancel
    ) -> None:
        connection.finished = self._not_made(connection.finished)
        own = [each for each in self._cluster.results(cancel.keys) if each.group.session is session]
        self._engine.generations.spare(self._cluster.results(connection.finished), own)

    def _refuse_culprit(self, session: Session, message: link.FromClient) -> bool:
        if not isinstance(message, culprits.Request):
            return False
        names = {culprits.request_name(session, message)}
        if isinstance(message, link.Submit):
            names.add(culprits.job_name(session, message.job))
        if self._culprits.isdisjoint(names):
            return False
        self._refuse(session, message, culprits.refusal(min(names & self._culprits)))
        return True

    def _refuse(self, session: Session, message: link.FromClient, failure: Failure) -> None:
        if not isinstance(message, culprits.Request):
            return
        if isinstance(message, link.Collect):
            self._cluster.reply(session, link.Collected(message.request, [], failure=failure))
        elif not isinstance(message, link.Change):
            self._cluster.reply(session, link.Answer(message.request, error=failure.text))
        elif message.seq > session.seq:
            self._intake.refuse(session, message, failure)

    def _report_stall(self) -> None:
        requests = defaultdict[Session, set[int]](set)
        for session, message in self._cluster.history.withheld():
            waiting = requests[session]
            if isinstance(message, link.Collected | link.Answer):
                waiting.add(message.request)
        reason = f"the scheduler {self._cluster.history.error}"
        for session, waiting in requests.items():
            self._cluster.reply(session, link.Stalled(reason, sorted(waiting)))


def _is_for_locks(message: link.FromClient) -> bool:
    if isinstance(message, Coordinate):
        return isinstance(message.step, Acquire)
    return isinstance(message, link.Settle | link.Confirmed | link.Goodbye)
