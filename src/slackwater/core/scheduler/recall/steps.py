"""Answers the clients that look for earlier work. Any step may come twice."""

from __future__ import annotations

from array import array
from collections.abc import Iterable
from dataclasses import dataclass, field

from xxhash import xxh3_128_hexdigest

from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.recall.cache import Caching
from slackwater.core.scheduler.recall.heritage import Heritage, Index
from slackwater.core.state.records import Result, Session
from slackwater.core.state.stored import StoredFile
from slackwater.protocol import recall as steps
from slackwater.protocol.plugins import PLUGIN_SUFFIX
from slackwater.protocol.recall import FOUND, NAME, Finding

SLICE = 20_000  # names that are looked for in one turn
PATIENCE_SECONDS = 60.0  # for another client's submission, after which the work is done twice


@dataclass(slots=True)
class _Claim:
    script: int
    since: float = 0.0
    wanted: set[bytes] = field(default_factory=set)  # of the cache
    held: list[Result] = field(default_factory=list)
    inherited: list[int] = field(default_factory=list)


class Recall:
    def __init__(self, engine: Engine, durable: Durable) -> None:
        self.heritage = Heritage(engine, durable)
        self.caching = Caching(engine, durable)
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._claims: dict[tuple[Session, int], _Claim] = {}
        self._digests: dict[int, str] = {}  # of uploaded files, by version

    def answer(self, asker: Session, step: steps.Step) -> Order:
        if (script := getattr(step, "script", 0)) and not self.heritage.is_own(script, asker):
            raise OrderFailed("this run of the script has been given up")
        match step:
            case steps.Survey():
                return self._surroundings(asker, script)
            case steps.Earlier(_, run):
                return (yield from self.heritage.past(script, run))
            case steps.Written(_, sent):
                return self.heritage.changed(script, sent)
            case steps.Look():
                return (yield from self._look(asker, step))
            case steps.Taken(number, outcomes, is_last):
                if claim := self._end_claim(asker, number):
                    self.heritage.taken(claim.script, claim.inherited, is_last)
                    known = outcomes.keys() & steps.OUTCOMES.values()
                    counts = {each: outcomes[each] for each in sorted(known)}
                    self._durable.named.cache_of(asker.user).outcomes.update(counts)
            case steps.List():
                return self.caching.views(asker)
            case steps.Clear(user):
                if user not in ("", asker.user) and not asker.operator:
                    raise OrderFailed(f"that cache is {user}'s, and you are {asker.user}")
                return self.caching.clear(user or asker.user)
        return None

    def _look(self, asker: Session, look: steps.Look) -> Order:
        names = [look.names[at : at + NAME.size] for at in range(0, len(look.names), NAME.size)]
        if len(look.cached) != len(names) or len(look.repeats) not in (0, 4 * len(names)):
            raise OrderFailed("a look needs as many flags as names")
        self._end_claim(asker, look.number)
        claim = self._claims[asker, look.number] = _Claim(look.script)
        index: Index | None = None
        if look.repeats:
            index = yield from self.heritage.index(look.script, look.run)
            index.askers[asker] = None
        wanted = {name for name, is_cached in zip(names, look.cached, strict=True) if is_cached}
        while self._is_claimed(asker, wanted):
            yield
        claim.since, claim.wanted = self._cluster.now, wanted
        cache, findings = self._durable.named.cache_of(asker.user), bytearray()
        repeats = array("I", look.repeats)
        for at, name in enumerate(names):
            if at % SLICE == SLICE - 1:
                yield
            if self._claims.get((asker, look.number)) is not claim:
                raise OrderFailed("that submission has been given up")
            entry = index.find(name, repeats[at]) if index else None
            task = self._cluster.tasks.get(entry[0]) if entry else None
            if entry and task:
                claim.inherited.append(task.key)
                findings += FOUND.pack(*entry, self.heritage.finding(look.script, task))
                continue
            result, finding = self.caching.find(cache, name) if name in wanted else _NEW
            if result is not None:
                claim.held.append(result)
                self._engine.lifecycle.hold(result)
                self._engine.lifecycle.activate(result)
            findings += FOUND.pack(result.key if result else 0, 0, finding)
        undone = self.heritage.undone(look.script, look.run) if index else ""
        return steps.Found(bytes(findings), undone)

    def _is_claimed(self, asker: Session, wanted: set[bytes]) -> bool:
        """Whether another submission of its user's is about to bring some of these."""
        since = self._cluster.now - PATIENCE_SECONDS
        return any(
            session.user == asker.user
            and claim.since > since
            and not wanted.isdisjoint(claim.wanted)
            for (session, _), claim in self._claims.items()
        )

    def _end_claim(self, session: Session, number: int) -> _Claim | None:
        if claim := self._claims.pop((session, number), None):
            for result in claim.held:
                self._engine.lifecycle.let_go(result)
        return claim

    def ending(self, session: Session, is_lost: bool) -> None:
        for _, number in [each for each in self._claims if each[0] is session]:
            self._end_claim(session, number)
        if is_lost and not self._cluster.recovering:
            self.heritage.lost(session)

    def tick(self) -> None:
        if self._engine.storing.is_on and not self._cluster.recovering:
            self.caching.tick()

    def cycle(self) -> None:
        if not self._cluster.recovering:
            self.heritage.cycle()
            self.caching.cycle()

    def _surroundings(self, asker: Session, script: int) -> steps.Surroundings:
        """A script tells of its own plugins, and never names what an earlier run uploaded."""
        files = self._durable.files
        runs = self._durable.scripts.all[script].clients if script else {}
        seen: dict[str, tuple[tuple[bool, bool, int], StoredFile]] = {}
        for version in sorted(files.versions.keys() - files.kits.keys()):
            if (file := files.versions[version]).session not in runs:
                rank = file.session == asker.number, file.user == asker.user, version
                if file.name not in seen or rank > seen[file.name][0]:
                    seen[file.name] = rank, file
        known, self._digests = self._digests, {}
        by_user: dict[str, set[str]] = {asker.user: {asker.environment}}
        for name, ((_, _, version), file) in seen.items():
            digest = self._digests[version] = known.get(version) or xxh3_128_hexdigest(file.content)
            if not name.endswith(PLUGIN_SUFFIX):
                by_user.setdefault(file.user, set()).add(f"{name} {digest}")
            elif file.content and files.reaches(file, asker):
                by_user[asker.user].add(digest)
        digests = {user: _digest(texts) for user, texts in by_user.items()}
        others = [f for _, f in seen.values() if f.user != asker.user and f.user in digests]
        modules = {file.name.partition(".")[0]: digests[file.user] for file in others}
        return steps.Surroundings(digests[asker.user], modules)


_NEW = None, Finding.NEW


def _digest(texts: Iterable[str]) -> str:
    return xxh3_128_hexdigest("\0".join(sorted(texts)).encode())
