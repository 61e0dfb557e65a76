"""Answers the clients that look for earlier work. Any step may come twice."""

from __future__ import annotations

from array import array
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Any

from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from slackwater.core.replicas.orders import Order, OrderFailed
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.recall.cache import Caching
from slackwater.core.scheduler.recall.heritage import Heritage, Index
from slackwater.core.state.records import Result, Session
from slackwater.core.state.stored import StoredFile
from slackwater.protocol import recall as steps
from slackwater.protocol.plugins import PLUGIN_SUFFIX, owner_of
from slackwater.protocol.recall import FOUND, NAME, Finding, strings_in

SLICE = 20_000  # names that are looked for in one turn
MOST_NAMED = 200  # strings of a plugin that count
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
        self._digests: dict[int, tuple[str, list[str]]] = {}  # of uploaded files, by version

    def answer(self, asker: Session, step: steps.Step) -> Order:
        if (script := getattr(step, "script", 0)) and not self.heritage.is_own(script, asker):
            raise OrderFailed("this run of the script has been given up")
        match step:
            case steps.Survey():
                workers = self._engine.environments.workers_for(asker)
                packages: Any = yield from self._engine.probes.packages(workers)
                return replace(self._surroundings(asker), packages=packages)
            case steps.Earlier(_, run):
                return (yield from self.heritage.past(script, run))
            case steps.Written(_, sent):
                return self.heritage.changed(script, sent)
            case steps.Changers(_, run, digests):
                return (yield from self.heritage.changers(script, run, digests))
            case steps.AtRisk():
                return self.heritage.at_risk(script)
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

    def _surroundings(self, asker: Session) -> steps.Surroundings:
        """Every upload counts, as its tasks can import or open any. They come in import order."""
        files = self._durable.files
        uploads = ((at, file) for at, file in files.versions.items() if at not in files.kits)
        ranked = [((f.session == asker.number, f.user == asker.user, at), f) for at, f in uploads]
        seen: dict[str, tuple[int, StoredFile]] = {}
        for (_, _, version), file in sorted(ranked, key=itemgetter(0), reverse=True):
            seen.setdefault(file.name, (version, file))
        known, self._digests = self._digests, {}
        texts, plugins, named = [asker.environment], [], list[str]()
        for name, (version, file) in seen.items():
            digest, strings = self._digests[version] = known.get(version) or _look_at(file)
            if not name.endswith(PLUGIN_SUFFIX):
                texts.append(f"{name} {digest} {file.user == asker.user}")
            elif file.content and files.reaches(file, asker) and owner_of(name) in ("", asker.user):
                plugins.append((version, digest))
                named += (each for each in strings if file.user == asker.user or each[0] == "/")
        texts += (digest for _, digest in sorted(plugins))
        common = xxh3_128_hexdigest("\0".join(texts).encode())
        return steps.Surroundings(common, sorted({*named}), [digest for _, digest in plugins])


_NEW = None, Finding.NEW


def _look_at(file: StoredFile) -> tuple[str, list[str]]:
    """Its digest and, if it is a plugin, the strings by which it may name files and modules."""
    strings = strings_in(file.content) if file.name.endswith(PLUGIN_SUFFIX) else []
    named = [each for each in strings if each and each.isprintable()]
    return xxh3_128_hexdigest(file.content), named[:MOST_NAMED]
