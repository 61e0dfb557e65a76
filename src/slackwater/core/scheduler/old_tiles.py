"""Reads the tiles of a format 3 state folder as the plain tasks that they stand for.

Version 0.3 scheduled up to 128 tasks with consecutive keys, its *members*, as one *tile*. Facts
about the first key were facts about them all, until a CUT left the tile fewer members. Their
results were stored together under that key, as a *bundle*, which a spill folder may still hold.
"""

from __future__ import annotations

from array import array
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Batch, Worker
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure, Record
from slackwater.protocol.clients import Submit, TaskSpec

UNBUNDLING_SECONDS = 30.0  # for the next bundle to be taken apart, before recovery goes on without

Told = tuple[int, int, int | Failure | bytes]  # a fact, its key and its value

_OF_EVERY_MEMBER = {Fact.CHECKSUM, Fact.CLEARED, Fact.MADE, Fact.SEEN, Fact.CONTAINS}
_OF_THE_BUNDLE = {Fact.MEANING, Fact.EQUIVALENT}


class Roster(Record):
    sources: list[int]  # the keys that members take
    takes: list[list[int]]  # for each member, its places in those
    names: list[str]
    groups: list[str]
    uses: list[int]
    steps: list[int]


_decode_roster = Decoder(Roster).decode


@dataclass(slots=True)
class _Tile:
    members: int
    delivered: bool = False  # something that was made from one of them


class OldTiles:
    def __init__(self, cluster: Cluster, facts: Facts) -> None:
        self._cluster = cluster
        self._facts = facts
        self._whole: dict[int, _Tile] = {}  # those that still have several members, by first key
        self._bundles: dict[int, int] = {}  # their checksums, by the same
        self._asked: dict[str, set[int]] = {}  # workers by name, to take these bundles apart
        self._patient_until = 0.0

    # As the journal is read.

    def expand(self, submit: Submit) -> Submit:
        if not any(spec.members for spec in submit.tasks):
            return submit
        groups: dict[str, int] = {}
        tasks = [
            replace(task, group=groups.setdefault(group, len(groups)))
            for spec in submit.tasks
            for task, group in self._members(spec, submit.groups)
        ]
        return replace(submit, groups=list(groups), tasks=tasks)

    def translate(self, told: Iterable[Told]) -> Iterator[Told]:
        for fact, key, value in told:
            if (tile := self._whole.get(key)) is not None:
                yield from self._about(tile, fact, key, value)
            elif fact not in (Fact.CUT, Fact.MEMBERS):
                yield fact, key, value

    def open_all(self) -> None:
        """Journals a last cut of every tile, so that each later fact is about one task alone."""
        cluster, whole, self._whole = self._cluster, self._whole, {}
        for key, tile in whole.items():
            members = cluster.results(range(key, key + tile.members))
            for member in members[:1]:
                cluster.history.fact(member, Fact.CUT, 0)
            for member in members if tile.delivered else ():
                if member.children < member.uses:  # or its users still say so themselves
                    self._facts.deliver(member)

    def batch_gone(self, batch: Batch) -> None:
        for key in batch.keys if self._whole or self._bundles else ():
            self._whole.pop(key, None)
            self._bundles.pop(key, None)

    def _members(self, spec: TaskSpec, groups: list[str]) -> Iterator[tuple[TaskSpec, str]]:
        """They share the tile's payload, in which `program.load` finds each by its key."""
        if not spec.members:
            yield spec, groups[spec.group]
            return
        if spec.members > 1:
            self._whole[spec.key] = _Tile(spec.members)
        roster = _decode_roster(spec.roster)
        for at, name in enumerate(roster.names):
            deps = [roster.sources[place] for place in roster.takes[at]]
            task = TaskSpec(spec.key + at, name, 0, deps, spec.payload, roster.uses[at])
            task.steps, task.options = roster.steps[at], spec.options
            yield task, roster.groups[at]

    def _about(self, tile: _Tile, fact: int, key: int, value: int | Failure | bytes) -> list[Told]:
        """A member has its bundle's checksum until its own is known, so it counts as made."""
        members = range(key, key + tile.members)
        match fact, value:
            case Fact.CUT, int(kept):
                tile.members = kept
                if kept <= 1:
                    del self._whole[key]
            case Fact.MEMBERS, bytes(checksums):
                pairs = zip(members, array("q", checksums), strict=False)
                return [(Fact.CHECKSUM, member, checksum) for member, checksum in pairs]
            case Fact.DELIVERED, _:
                tile.delivered = True
            case _, Failure(cause=cause):  # which of them lack an input has been worked out anew
                return [(fact, member, value) for member in members if cause is not Cause.LOST]
            case _ if fact in _OF_EVERY_MEMBER:
                if fact == Fact.CHECKSUM and isinstance(value, int):
                    self._bundles[key] = value
                return [(fact, member, value) for member in members]
            case _ if fact not in _OF_THE_BUNDLE:
                return [(fact, key, value)]
        return []

    # As workers come back.

    @property
    def are_awaited(self) -> bool:
        """Whether more members' results are about to turn up. Their worker may be restarting."""
        return self._cluster.now < self._patient_until and bool(self._asked)

    def takes_apart(self, worker: Worker, held: link.Held) -> bool:
        """Whether this copy is a bundle, which its worker has then been told to unbundle."""
        if is_bundle := self._bundles.get(held.key) == held.checksum:
            self._cluster.tell(worker, link.Unbundle(held.key, held.copy))
            self._asked.setdefault(worker.name, set()).add(held.key)
            self._patient_until = self._cluster.now + UNBUNDLING_SECONDS
        return is_bundle

    def taken_apart(self, worker: Worker, news: link.Unbundled) -> None:
        """The bundle was the one on record, so it gives members' checksums that were missed."""
        self._patient_until = self._cluster.now + UNBUNDLING_SECONDS
        self._asked.get(worker.name, set()).discard(news.key)
        if not self._asked.get(worker.name):
            self._asked.pop(worker.name, None)
        for held in news.members:
            result = self._cluster.result(held.key)
            if result is not None and result.checksum == news.checksum:
                self._facts.record(result, Fact.CHECKSUM, held.checksum)
