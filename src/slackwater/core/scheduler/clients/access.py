"""Operators' orders about who gets in: changing the cluster's token, and keeping an environment."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.naming.names import OLD_FOLDER, Names
from slackwater.core.state.records import Session, Worker
from slackwater.core.state.stored import Shelf
from slackwater.protocol import questions as q
from slackwater.protocol.tokens import Tokens, is_operators, user_token

MOST_TOKENS = 4  # that are accepted at once
ANSWER_SECONDS = 10.0  # for which the end of a change waits for workers to have the new token
MOST_NAMED = 5
RESTORED = (
    f"{OLD_FOLDER}, so users' limits and the cluster's token are as they were then. If that token "
    "has been changed since, start the scheduler again with the present one in SLACKWATER_TOKEN"
)
SUPERSEDED = (
    "a later token has taken the place of the restored backup's, which has ended. If "
    "SLACKWATER_TOKEN was set to it by mistake, restore the backup again"
)


@dataclass(slots=True, repr=False)
class Proof:
    """What a client has connected with."""

    ticket: int  # of the user's token, or 0 for the cluster's own
    token: str


class Access:
    """A change has two steps. After the first, both tokens work, and every worker is given the new
    one. The second ends the former, once nothing that is connected depends on it."""

    def __init__(self, engine: Engine, durable: Durable, names: Names) -> None:
        self.proofs: Mapping[Session, Proof] = {}  # of the connected clients
        self.published: Callable[[], None] = lambda: None  # hears of a new token, once on disk
        self._cluster = engine.cluster
        self._durable = durable
        self._keys = durable.keys
        self._names = names
        self._held: dict[int, str] = {}  # each worker's newest token, by process, during a change
        self._inherited: list[str] = []  # digests of the folder's tokens, before this start
        engine.on(Tokens, self._worker_has)

    def lead(self, users_key: str) -> None:
        if users_key and not self._keys.stored.users_key:
            self._commit(self._keys.first(users_key, self._durable.tickets))
        self._inherited = self._keys.digests()
        self._note_given()

    def _note_given(self) -> None:
        before, after = self._keys.stored, self._keys.with_given()
        if after.tokens != before.tokens:
            self._cluster.warnings.append(SUPERSEDED)
        if after != before:
            self._commit(after)

    def introduce(self, worker: Worker) -> None:
        if self._keys.stored.tokens:
            self._cluster.tell(worker, Tokens(self._keys.workers.tokens))

    def answer(self, asker: Session, question: q.AboutAccess) -> object:
        match question:
            case q.UserToken(name):
                ticket = self._cluster.users.named(name).ticket
                return user_token(self._keys.stored.users_key, ticket) if ticket else None
            case q.ChangeToken(token):
                self._change(token)
                return None
            case q.FinishChange(force):
                return self._finish(asker, force)
            case q.KeepEnvironment(name, users):
                return self._keep(name, users)
        raise NotImplementedError(question)

    def bar_revoked(self) -> None:
        """Before a user gets a token, which must not revive those that their tasks had."""
        stored, sessions = self._keys.stored, self._sessions()
        barred = [n for n, each in sessions.items() if self._keys.has_revoked(each)]
        if barred != stored.barred:
            self._commit(replace(stored, barred=barred))

    def _sessions(self) -> dict[int, Session]:
        """Those whose tasks have tokens, in order."""
        departed = (job.session for job in self._cluster.jobs.values() if job.live)
        found = {each.number: each for each in (*self._cluster.sessions.values(), *departed)}
        return dict(sorted(found.items()))

    def _change(self, token: str) -> None:
        keys = self._keys
        if not is_operators(token):
            raise OrderFailed("that is a user's or the workers' token")
        if token in keys.tokens:  # asked again, after a broken connection
            return
        if len(keys.tokens) >= MOST_TOKENS:
            raise OrderFailed(f"{MOST_TOKENS} tokens are in use: run `slackwater token finish`")
        self._commit(keys.with_new(token))
        self._cluster.history.after_disk(self._announce)

    def _finish(self, asker: Session, force: bool) -> Order:
        """Returns whether a change was under way."""
        cluster, keys = self._cluster, self._keys
        deadline = cluster.now + ANSWER_SECONDS
        while len(keys.tokens) > 1 and self._lagging() and cluster.now < deadline:
            yield
        if len(keys.tokens) < 2:
            return False
        if self.proofs[asker].token != keys.tokens[0]:
            raise OrderFailed("set SLACKWATER_TOKEN to the new token, which this step needs")
        former = [each.user for each, its in self.proofs.items() if its.token in keys.tokens[1:]]
        for names, what in (former, "clients of {}"), (self._lagging(), "the workers {}"):
            if names and not force:
                listed = ", ".join(sorted(set(names))[:MOST_NAMED])
                raise OrderFailed(
                    f"{what.format(listed)} still depend on the former token. Try again later, "
                    "or give --force to lock them out"
                )
        self._end_former()
        return True

    def note_restore(self) -> None:
        """A change may have been finished since, or made, because of a leak."""
        if len(self._keys.stored.tokens) > 1:
            self._end_former()
        if self._inherited:
            self._commit(replace(self._keys.stored, doubted=self._inherited))
            self._note_given()
        self._cluster.warnings.append(RESTORED)

    def _end_former(self) -> None:
        self._commit(self._keys.without_former(self._durable.tickets, self._sessions()))
        self._cluster.history.after_disk(self._announce)
        self._held.clear()

    def _lagging(self) -> list[str]:
        newest, workers = self._keys.workers.tokens[0], self._cluster.workers.values()
        return [each.name for each in workers if self._held.get(each.process) != newest]

    def _worker_has(self, worker: Worker, said: Tokens) -> None:
        if len(self._keys.tokens) > 1 and said.tokens:
            self._held[worker.process] = said.tokens[0]

    def _announce(self) -> None:
        for worker in self._cluster.workers.values():
            self.introduce(worker)
        for session, proof in self.proofs.items():
            if proof.ticket or not proof.token or proof.token in self._keys.tokens:
                self._cluster.reply(session, Tokens(self._keys.passes(proof.ticket)))
        self.published()

    def _keep(self, name: str, users: list[str] | None) -> dict[str, list[str]]:
        """Returns who may use each environment that is kept."""
        stored = self._keys.stored
        if name:
            kept = {each: its for each, its in stored.kept.items() if each != name}
            self._commit(replace(stored, kept=kept | ({name: users} if users else {})))
            self._names.environments_changed()
        return self._keys.stored.kept

    def _commit(self, row: object) -> None:
        self._durable.commit(Shelf.KEYS, 0, row)
