"""The scheduler's state machine.

Its driver sets `cluster.now`, reports events, then calls `advance` until `busy` is false and
sends what `take_mail` returns. It calls `tick` about every TICK_SECONDS, and writes
`history.take()` to disk, reporting back with `durable`.
"""

from __future__ import annotations

import operator
from collections.abc import Generator, Iterable, Iterator
from typing import Any

from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.manager import Guard
from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.intake import Intake
from slackwater.core.scheduler.questions import Questions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Worker
from slackwater.protocol import clients, workers

TICK_SECONDS = 0.025
LONGEST_TICK = 0.25  # a longer gap was the scheduler's own stall, and counts against no one


class SchedulerMachine:
    def __init__(
        self,
        settings: SchedulerSettings,
        now: float,
        rows: Iterable[tuple[int, int, bytes]],
        policies: list[Policy],
        guard: Guard = operator.call,
    ) -> None:
        self.cluster = cluster = Cluster(settings, now)
        self.history = history = History()
        self.engine = engine = Engine(cluster, history, policies, guard)
        self.delivery, members = engine.delivery, engine.membership
        self.intake = Intake(cluster, history, engine)
        self.questions = Questions(
            cluster, engine.lifecycle, members, self.intake, engine.manager, engine.orders
        )
        self._asked: list[tuple[Session, int, Order]] = []
        self._cycled = self._pursued = now
        self._catching_up = False
        cluster.recovering = True
        members.await_workers(self.intake.restore(rows))
        cluster.recovering = bool(cluster.tasks or cluster.sessions)

    @property
    def busy(self) -> bool:
        return self.engine.busy

    def __getattr__(self, name: str) -> Any:
        return getattr(self.engine, name)

    def worker_joined(self, hello: workers.Register) -> Worker:
        worker = self.engine.worker_joined(hello)
        for _, file in self.intake.files.values():
            self.cluster.tell(worker, file)
        return worker

    def client_joined(self, hello: clients.ClientHello) -> Session:
        """The driver sends ClientWelcome, with the session's `seq`, before any mail."""
        session = self.cluster.sessions.setdefault(hello.session, Session(hello.session, ""))
        session.principal = self.cluster.users.named(hello.user)
        session.user, session.connected, session.absent = hello.user, True, 0.0
        if session.number in self.intake.departed:
            session.seq = -1  # its keys may linger, so the client must not send them again
        session.joined = self.cluster.now
        session.outbox.clear()
        self._asked = [each for each in self._asked if each[0] is not session]
        self.delivery.connected(session)
        self.history.advanced(session)
        return session

    def client_left(self, session: Session) -> None:
        session.connected = False
        self.delivery.disconnected(session)

    def client_said(self, session: Session, messages: list[clients.FromClient]) -> None:
        for message in messages:
            if not session.connected:
                return
            match message:
                case clients.Change():
                    self.intake.apply(session, message)
                case clients.Collect():
                    self.delivery.collect(session, message)
                case clients.Delivered():
                    for key, checksum in message.results:
                        if task := self.cluster.tasks.get(key):
                            self.lifecycle.seen_as(task, checksum)
                case clients.Ask():
                    order = self.ask(message.verb, message.arguments)
                    if self._pursue(session, message.request, order):
                        self._asked.append((session, message.request, order))
                case clients.Goodbye():
                    self.client_left(session)
                    self.intake.end_session(session)

    def ask(self, verb: str, arguments: dict[str, Any]) -> Order:
        if verb.startswith("_") or not hasattr(self.questions, verb):
            raise OrderFailed(f"{verb!r} is not a question that the scheduler knows")
        while self.cluster.recovering and verb != "status":
            yield
        answer = getattr(self.questions, verb)(**arguments)
        return (yield from answer) if isinstance(answer, Generator) else answer

    def durable(self, acks: list[tuple[Session, clients.ToClient]]) -> None:
        for session, message in acks:
            self.cluster.reply(session, message)

    def advance(self, behind: bool = False) -> None:
        """`behind` means that the driver has further reports waiting."""
        engine = self.engine
        engine.advance(behind)
        due = self.cluster.now - self._pursued > 1e-4 * len(self.cluster.workers)
        if self._asked and (due or engine.copies_settled):
            self._pursue_all()  # a scatter should not wait for the next tick
            engine.arbiter.advance()
        engine.copies_settled = False

    def tick(self) -> None:
        cluster = self.cluster
        self.engine.tick()
        self._pursue_all()
        if (elapsed := cluster.now - self._cycled) >= cluster.settings.policy_interval:
            longest = cluster.settings.policy_interval + LONGEST_TICK
            # After a stall, timers fire before sockets are read, so no one is judged just yet.
            self._catching_up = elapsed > longest and not self._catching_up
            if not self._catching_up:
                self._cycled = cluster.now
                self._cycle(min(elapsed, longest))

    def take_mail(self) -> Iterator[tuple[Worker | Session, list[Any]]]:
        """Each peer's messages. A worker that is no longer `alive` must be disconnected."""
        cluster = self.cluster
        worker_mail, cluster.worker_mail = cluster.worker_mail, {}
        for worker in worker_mail:
            mail, worker.outbox = worker.outbox, []
            if worker.struck:
                mail.insert(0, workers.Free(worker.struck))
                worker.struck = []
            yield worker, mail
        client_mail, cluster.client_mail = cluster.client_mail, {}
        for session in client_mail:
            replies, session.outbox = session.outbox, []
            yield session, replies

    def _cycle(self, elapsed: float) -> None:
        cluster = self.cluster
        self.engine.cycle(elapsed)
        if cluster.recovering:
            return
        for session in [each for each in cluster.sessions.values() if not each.connected]:
            session.absent += elapsed
            if session.absent > cluster.settings.client_grace:
                self.intake.end_session(session)

    def _pursue_all(self) -> None:
        self._pursued = self.cluster.now
        self._asked = [each for each in self._asked if self._pursue(*each)]

    def _pursue(self, session: Session, request: int, order: Order) -> bool:
        """Takes an order one step on. True while it has more to do."""
        try:
            next(order)
            return True
        except StopIteration as end:
            answer = clients.Answer(request, end.value)
        except (OrderFailed, TypeError) as error:  # a TypeError is a wrong argument
            answer = clients.Answer(request, error=str(error))
        self.cluster.reply(session, answer)
        return False
