"""The scheduler's state machine.

Its driver sets `cluster.now`, reports events, then calls `advance` until `busy` is false and
sends what `take_mail` returns. It calls `tick` about every TICK_SECONDS, and writes
`history.take()` to disk, reporting back with `durable`.
"""

from __future__ import annotations

import operator
from collections.abc import Generator, Iterable, Iterator
from itertools import islice
from math import inf
from statistics import median
from typing import Any

from slackwater.config.settings import SchedulerSettings
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.manager import Guard, Manager
from slackwater.core.replicas.orders import Order, OrderFailed, Orders
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.delivery import Delivery
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.intake import Intake
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.membership import Membership
from slackwater.core.scheduler.outcomes import Outcomes
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.questions import Questions
from slackwater.core.scheduler.records import Session, Worker
from slackwater.core.scheduler.runs import describe
from slackwater.core.scheduler.stealing import Stealing
from slackwater.core.scheduler.turns import Turns
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Output

TICK_SECONDS = 0.025
LONGEST_TICK = 0.25  # a longer gap was the scheduler's own stall, and counts against no one
REMEMBERED_JOBS = 1_000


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
        self.transfers = transfers = Transfers(cluster)
        self.arbiter = arbiter = Arbiter(cluster, transfers)
        self.manager = manager = Manager(cluster, arbiter, policies, guard)
        self.placement = placement = Placement(cluster, by_memory=bool(policies))
        self.turns = Turns()
        self.stealing = Stealing(cluster, placement)
        self.lifecycle = lifecycle = Lifecycle(cluster, history, placement, transfers.gone)
        self.delivery = Delivery(cluster, history, lifecycle)
        self.intake = Intake(cluster, history, lifecycle, self.delivery)
        self.membership = members = Membership(
            cluster, history, lifecycle, placement, transfers, arbiter
        )
        self.orders = Orders(cluster, history, arbiter, members.reinstate)
        self.outcomes = Outcomes(
            cluster, history, lifecycle, placement, members, transfers, arbiter, manager
        )
        self.questions = Questions(cluster, lifecycle, members, self.intake, manager, self.orders)
        self._asked: list[tuple[Session, int, Order]] = []
        self._cycled = self._pursued = now
        self._catching_up = False
        cluster.recovering = True
        members.await_workers(self.intake.restore(rows))
        cluster.recovering = bool(cluster.tasks or cluster.sessions)

    @property
    def busy(self) -> bool:
        hungry = self.placement.hungry or self.turns.waiting
        return not self.cluster.recovering and (self.lifecycle.busy or bool(hungry))

    def worker_joined(self, hello: workers.Register) -> Worker:
        worker = self.membership.join(hello)
        for _, file in self.intake.files.values():
            self.cluster.tell(worker, file)
        return worker

    def worker_left(self, worker: Worker) -> None:
        self.membership.link_closed(worker)

    def worker_said(self, worker: Worker, messages: list[workers.FromWorker]) -> None:
        if not worker.alive:
            return
        outcomes = self.outcomes
        self.membership.hear(worker)
        if self.cluster.recovering:
            self.membership.overhear(worker, messages)
        for message in messages:
            match message:
                case workers.Done():
                    outcomes.done(worker, message)
                case workers.Health():
                    if message != worker.health or not worker.open:
                        self.membership.health(worker, message)
                case workers.Locate():
                    outcomes.locate(worker, message)
                case workers.Fetched():
                    outcomes.fetched(worker, message)
                    if not self.arbiter.coming:
                        self._pursued = -inf  # an order may have been waiting for just this
                case workers.Spilled():
                    outcomes.spilled(worker, message)
                case workers.Returned():
                    for task in filter(None, map(worker.assigned.get, message.keys)):
                        self.placement.unassign(task, worker)
                        self.stealing.returned(task)
                case workers.Describe():
                    # Always answered, as the worker's whole queue waits behind it.
                    described = worker.assigned.get(message.key)
                    recall = workers.Recall([message.key], stop=True)
                    self.cluster.tell(worker, describe(described) if described else recall)
                case workers.Declined():
                    outcomes.fetch_ended(worker, message.key)
                case workers.Offer():
                    self.manager.offered(worker, message)
                case workers.Vouched():
                    self.arbiter.vouched(worker, message)
                case workers.Erred():
                    outcomes.erred(worker, message)
                case workers.Damaged():
                    outcomes.damaged(worker, message)
                case Output():
                    if printing := worker.assigned.get(message.key):
                        self.cluster.reply(printing.group.session, message)

    def client_joined(self, hello: clients.ClientHello) -> Session:
        """The driver sends ClientWelcome, with the session's `seq`, before any mail."""
        session = self.cluster.sessions.setdefault(hello.session, Session(hello.session, ""))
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
        if self.cluster.recovering:
            return
        self.lifecycle.advance()
        self.turns.admit(self.placement.hungry, self.cluster.now, behind)
        self.placement.dispatch()
        if not self.turns.waiting:  # or tasks would be moved for a delay that is the scheduler's
            self.stealing.balance()
        self.delivery.advance()
        if self._asked and self.cluster.now - self._pursued > 1e-4 * len(self.cluster.workers):
            self._pursue_all()  # a scatter should not wait for the next tick
        self.arbiter.advance()

    def tick(self) -> None:
        cluster = self.cluster
        if not cluster.recovering:
            self.orders.tick(cluster.weakened.values())
            self.manager.changed.extend(cluster.weakened.values())
            cluster.weakened.clear()
        self._pursue_all()
        self.membership.end_recovery_if_ready()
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
        self.membership.tick(elapsed)
        if cluster.recovering:
            return
        self.arbiter.tick()
        self.outcomes.tick(elapsed)
        self.placement.spread_idle()
        rates = (worker.health.network_rate for worker in cluster.workers.values())
        if measured := list(islice(filter(None, rates), 64)):
            cluster.network_rate = median(measured)
        if self.manager.policies:
            cluster.room = sum(worker.health.room for worker in cluster.workers.values())
            cluster.room += cluster.idle_replica_bytes()
        self.manager.cycle()
        for session in [each for each in cluster.sessions.values() if not each.connected]:
            session.absent += elapsed
            if session.absent > cluster.settings.client_grace:
                self.intake.end_session(session)
        if (excess := len(cluster.jobs) - REMEMBERED_JOBS) > 0:
            for job in list(islice((job for job in cluster.jobs.values() if not job.live), excess)):
                del cluster.jobs[job.id], job.session.jobs[job.number]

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
