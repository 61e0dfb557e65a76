"""Which connection is which worker or session: greetings, mail and hanging up."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.events import ClientSpoke, Closed, Lead, Link, Ready
from slackwater.core.scheduler.clients.clients import Clients
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.leadership import culprits
from slackwater.core.scheduler.naming.coordination import Coordination
from slackwater.core.scheduler.naming.names import SUSPENDED, Names
from slackwater.core.scheduler.naming.plugins import left_behind
from slackwater.core.state.records import Session, Worker
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Message, Rejected
from slackwater.protocol.store import UseStore
from slackwater.protocol.viewers import dashboard_key, key_for

FREES_AT_ONCE = 20_000  # in one message, which a worker holds outside its ledger
REVOKED = "its token has been revoked, or is not in the state folder; ask an operator for a new one"
UNKNOWN_TOKEN = "its token is not in the state folder, which is another or an older one"


@dataclass(slots=True)
class _Newcomer:
    """A worker that has not been let in yet."""

    inventory: list[workers.Held] = field(default_factory=list)
    hello: workers.Register | None = None  # set while it waits to see if a namesake is alive
    later: list[workers.FromWorker] = field(default_factory=list)
    namesake_heard: float | None = None
    waited: float = 0.0
    worker: Worker | None = None  # set while its inventory is being judged
    closed: Closed | None = None  # meanwhile


def _orders_to_free(copies: list[tuple[int, int]]) -> list[workers.Free]:
    if len(copies) <= FREES_AT_ONCE:
        return [workers.Free(copies)]
    starts = range(0, len(copies), FREES_AT_ONCE)
    return [workers.Free(copies[at : at + FREES_AT_ONCE]) for at in starts]


class Links:
    """Nothing that arrives on a link counts once that link has been closed from either end."""

    def __init__(
        self,
        engine: Engine,
        durable: Durable,
        names: Names,
        clients: Clients,
        coordination: Coordination,
    ) -> None:
        self.identity = Lead()
        self.workers: dict[Link, Worker] = {}
        self.sessions: dict[Link, Session] = {}
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._names = names
        engine.second_runs.restored.note = self._note_restore
        self._clients = clients
        self._coordination = coordination
        self._link_of: dict[Worker | Session, Link] = {}
        self._newcomers: dict[Link, _Newcomer] = {}
        self._greetings: list[tuple[Link, list[Message]]] = []
        self._closing: dict[Link, None] = {}
        self._replaced = False
        self._joining: Worker | None = None
        self._queued: dict[Link, None] = {}  # behind that one

    def _note_restore(self) -> None:
        self._names.note_restore()
        self._clients.note_restore()

    def workers_spoke(self, spoke: list[tuple[Link, list[workers.FromWorker]]]) -> None:
        for link, messages in spoke:
            if (worker := self.workers.get(link)) is None:
                self._newcomer_spoke(link, messages)
            else:
                self._engine.worker_said(worker, messages)

    def _newcomer_spoke(self, link: Link, messages: list[workers.FromWorker]) -> None:
        if link in self._closing:
            return
        newcomer = self._newcomers.setdefault(link, _Newcomer())
        for message in messages:
            if isinstance(message, workers.Inventory):
                newcomer.inventory += message.held
            elif isinstance(message, workers.Register):
                message.inventory[:0] = newcomer.inventory
                newcomer.hello = message
            else:
                newcomer.later.append(message)
        self._consider(link, newcomer)

    def client_spoke(self, event: ClientSpoke) -> None:
        link, messages = event.link, event.messages
        if link not in self.sessions and messages and isinstance(messages[0], clients.ClientHello):
            self._welcome_client(link, messages[0], event.ticket, event.token)
        if (session := self.sessions.get(link)) is not None:
            self._clients.said(session, messages)

    def closed(self, event: Closed) -> None:
        if (newcomer := self._newcomers.get(event.link)) and newcomer.worker:
            newcomer.closed = event
            return
        self._newcomers.pop(event.link, None)
        if worker := self.workers.get(event.link):
            if not event.by_own_fault:
                self._engine.membership.link_closed(worker)  # it may be kept on record a while
        elif session := self.sessions.pop(event.link, None):
            del self._link_of[session]
            self._clients.leave(session)

    def excuse_silence(self, heard: Iterable[Link]) -> None:
        self._engine.membership.hear_all(filter(None, map(self.workers.get, heard)))

    def of_express_workers(self) -> list[Link]:
        express = (w for each in self._engine.placement.values() for w in each.express_workers)
        return [self._link_of[worker] for worker in express if worker in self._link_of]

    def cycle(self, elapsed: float) -> None:
        for link, newcomer in list(self._newcomers.items()):
            if newcomer.hello is not None:
                newcomer.waited += elapsed
                self._consider(link, newcomer)
        for session in self._clients.suspended():
            self._reject(self._link_of[session], Rejected(SUSPENDED, final=False))
            self._clients.leave(session)
        for session in self._clients.revoked():
            if session in self._link_of:
                self._reject(self._link_of[session], Rejected(REVOKED))
            self._clients.end(session)

    def collect_mail(self, ready: Ready) -> None:
        cluster, link_of = self._cluster, self._link_of
        mail: list[tuple[Link, list[Any]]] = self._greetings
        worker_mail, cluster.worker_mail = cluster.worker_mail, {}
        if self._joining:  # its mail follows its welcome
            worker_mail.pop(self._joining, None)
        self._names.mailing(worker_mail)
        self._collect(worker_mail, mail)
        client_mail, cluster.client_mail = cluster.client_mail, {}
        for session in client_mail:
            replies, session.outbox = session.outbox, []
            if replies and (link := link_of.get(session)) is not None:
                mail.append((link, replies))
        ready.mail, ready.close, ready.replaced = mail, list(self._closing), self._replaced
        ready.busy_workers = len(cluster.workers) - self._engine.placement.idle_workers
        self._greetings, self._closing = [], {}

    def _collect(self, readers: dict[Worker, None], mail: list[tuple[Link, list[Any]]]) -> None:
        """Empties their outboxes, with orders to free copies first. Hangs up on the dead."""
        for worker in readers:
            messages, worker.outbox = worker.outbox, []
            if struck := worker.struck:
                worker.struck = []
                self._cluster.struck.pop(worker, None)
                messages[:0] = _orders_to_free(struck)
            if (link := self._link_of.get(worker)) is None:
                continue
            if not worker.alive:
                self._hang_up(link)
            elif messages:
                mail.append((link, messages))

    def _consider(self, link: Link, newcomer: _Newcomer) -> None:
        """A namesake may be this worker's own dead predecessor: its next heartbeat tells."""
        if self._joining:
            self._queued[link] = None
            return
        if (hello := newcomer.hello) is None or self._is_fenced(link, hello.superseded):
            return
        if (name := culprits.worker_name(hello)) in self.identity.refused:
            # Not for good, or it would exit, and its results could go with it.
            return self._reject(link, Rejected(culprits.refusal(name).text, final=False))
        if (rival := self._rival(hello)) is not None:
            if newcomer.namesake_heard is None:
                newcomer.namesake_heard = rival.heard if newcomer.waited else None
                return
            if rival.heard != newcomer.namesake_heard:
                is_address = rival.address == hello.address
                what = (
                    f"has the address {hello.address}" if is_address else f"is named {hello.name!r}"
                )
                return self._reject(link, Rejected(f"another worker {what}"))
            if newcomer.waited < self._cluster.settings.worker_timeout:
                return
        self._engine.lifecycle.chores.start(self._let_in(link, newcomer, hello))

    def _let_in(self, link: Link, newcomer: _Newcomer, hello: workers.Register) -> Chore:
        if hello.stamps is not None:
            self._names.compare(hello.stamps, hello.plugins)
        self._names.compare_newest(hello.heard)
        is_old, is_news = self._names.take_findings()
        if is_news:
            self._engine.folder_is_old()
        elif is_old:
            self._engine.storing.folder_is_old()
        self._names.cancel_again(hello.cancelled)
        identity, strangers = self.identity, self._names.strangers(hello.met)
        worker, joining = self._engine.worker_joins(hello)
        self._joining = newcomer.worker = worker
        yield from joining
        self._joining = self._cluster.worker_mail[worker] = None
        del self._newcomers[link]
        plugins = self._durable.files.plugins()
        url = self._cluster.settings.store
        welcome = workers.WorkerWelcome(
            identity.instance, identity.certificate, strangers, plugins, has_store=bool(url)
        )
        self._greetings.append((link, [welcome]))
        if url:
            self._greetings.append((link, [UseStore(url, identity.porter_bytes)]))
        self.workers[link], self._link_of[worker] = worker, link
        if strangers:
            self._engine.bequests.may_have(worker)
        self._names.introduce(worker)
        self._clients.access.introduce(worker)
        self._coordination.worker_joined(worker, hello.held_locks)
        if newcomer.later:
            self._engine.worker_said(worker, newcomer.later)
        if newcomer.closed:
            self.closed(newcomer.closed)
        queued, self._queued = self._queued, {}
        for other in queued:
            if other in self._newcomers:
                self._consider(other, self._newcomers[other])

    def _rival(self, hello: workers.Register) -> Worker | None:
        """Another process with its name or address, which may be alive."""
        rival = self._cluster.workers.get(hello.name) or self._cluster.addresses.get(hello.address)
        if rival is None or rival.process == hello.process:
            return None
        if (rival.name, rival.address) != (hello.name, hello.address):
            return rival
        # With both, it is most likely a restart, whose results must not be called lost meanwhile.
        old, new = rival.identity, hello.identity
        is_twin = old and new and not self._engine.membership.is_expected_back(rival)
        return rival if is_twin else None

    def _welcome_client(
        self, link: Link, hello: clients.ClientHello, ticket: int, token: str
    ) -> None:
        if self._is_fenced(link, hello.superseded):
            return
        if self._clients.is_suspended(ticket):
            return self._reject(link, Rejected(SUSPENDED, final=False))
        keys = self._durable.keys
        has_rights = self._clients.still_accepts(ticket, token)
        if not (has_rights or self._clients.may_lock(ticket)):
            if hello.met and self._names.strangers([hello.met]):
                return self._reject(link, Rejected(UNKNOWN_TOKEN, final=False))
            self._clients.turned_away(hello)
            return self._reject(link, Rejected(REVOKED))
        session, identity = self._clients.join(hello, ticket, token), self.identity
        distinct, warnings = {}, []
        if session is not None:
            environments = self._engine.environments
            distinct = {str(w.versions): w.versions for w in environments.workers_for(session)}
            warnings = [*filter(None, [environments.objection(session)])]
            warnings += left_behind(self._durable.files, session, self._cluster)
            if (former := self._link_of.get(session)) is not None:
                self._hang_up(former)
            self.sessions[link], self._link_of[session] = session, link
        user = session.user if session else ""
        own = session.principal.ticket if session and session.by_token else 0
        key = dashboard_key(keys.stored.users_key if ticket else token)
        welcome = clients.ClientWelcome(
            identity.instance,
            session.seq if session else -1,
            [identity.versions, *distinct.values()],
            identity.dashboard_port,
            (key_for(key, user, own) if ticket else key) if has_rights else "",
            user,
            warnings,
            keys.passes(ticket),
        )
        self._greetings.append((link, [welcome]))

    def _is_fenced(self, link: Link, superseded: list[int]) -> bool:
        """Once any peer has seen this scheduler's successor, it lets no one in."""
        self._replaced |= self.identity.instance in superseded
        if self._replaced:
            self._reject(link, Rejected("this scheduler has been replaced", final=False))
        return self._replaced

    def _reject(self, link: Link, rejection: Rejected) -> None:
        self._greetings.append((link, [rejection]))
        self._hang_up(link)

    def _hang_up(self, link: Link) -> None:
        self._closing[link] = None
        self._newcomers.pop(link, None)
        if peer := self.workers.pop(link, None) or self.sessions.pop(link, None):
            del self._link_of[peer]
