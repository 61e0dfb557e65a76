"""Turns the tiles of version 0.3 into the plain tasks that they stand for.

It scheduled up to 128 tasks with consecutive keys, its *members*, as one *tile*. Facts about the
first key were facts about them all, until a CUT left the tile fewer members. Their results were
stored together under that key, as a *bundle*: see `spill`.
"""

from __future__ import annotations

import io
import pickle
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from msgspec.msgpack import Decoder

from slackwater.core.state.facts import Fact
from slackwater.former import payloads
from slackwater.former.batches import Task
from slackwater.protocol.base import Cause, Failure, Record, basis_of
from slackwater.protocol.clients import TaskSpec

CUT = 13  # the fact that a tile keeps this many members, or 0 for one
MEMBERS = 14  # the fact that has each member's checksum, as 64-bit integers

Told = tuple[int, int, int | Failure | bytes]  # a fact, its key and its value

_OF_EVERY_MEMBER = {Fact.CLEARED, Fact.MADE, Fact.SEEN, Fact.CONTAINS}
_OF_THE_BUNDLE = {Fact.MEANING, Fact.EQUIVALENT}
_PLAIN = {"slice", "range", "complex", "Ellipsis"}


class Roster(Record):
    sources: list[int]  # the keys that members take
    takes: list[list[int]]  # for each member, its places in those
    names: list[str]
    groups: list[str]
    uses: list[int]
    steps: list[int]


_decode_roster = Decoder(Roster).decode


def stand_in(bundle: int) -> int:
    """A member's checksum until MEMBERS gives its own, which two crashes may have lost. No copy
    has it, but one that came out of that bundle has its complement for a basis."""
    return basis_of([bundle, 1])


class _Opener(pickle.Unpickler):
    """A payload's own pickle has only plain values, so opening it runs none of a user's code."""

    def find_class(self, module: str, name: str) -> Any:
        if module != "builtins" or name not in _PLAIN:
            raise pickle.UnpicklingError(f"a tile names {module}.{name}")
        return super().find_class(module, name)


@dataclass(slots=True)
class _Tile:
    batch: int
    uses: list[int]  # of each member that it still has
    delivered: bool = False  # something that was made from one of them


class Tiles:
    """Is given a folder's batches and facts in their order."""

    def __init__(self) -> None:
        self._whole: dict[int, _Tile] = {}  # those that still have several members, by first key
        self._takers: Counter[int] = Counter()  # of members, by key
        self._taken: dict[int, list[int]] = {}  # the members that a task takes, by its key

    def members(self, tile: Task, batch: int) -> Iterator[tuple[TaskSpec, str]]:
        """Each with the name of its group."""
        roster = _decode_roster(tile.roster)
        if tile.members > 1:
            self._whole[tile.key] = _Tile(batch, roster.uses)
            self._takers.update(dict.fromkeys(range(tile.key, tile.key + tile.members), 0))
        first, _, _, chains = _Opener(io.BytesIO(tile.payload)).load()
        for at, name in enumerate(roster.names):
            deps = [roster.sources[place] for place in roster.takes[at]]
            payload = payloads.of_member(chains[tile.key + at - first], roster.takes[at])
            task = TaskSpec(tile.key + at, name, 0, deps, payload, roster.uses[at])
            task.steps, task.options = roster.steps[at], tile.options
            yield task, roster.groups[at]

    def note_inputs(self, task: TaskSpec) -> None:
        if self._takers and (members := [key for key in task.deps if key in self._takers]):
            self._taken[task.key] = members
            self._takers.update(members)

    def translate(self, told: Iterable[Told]) -> Iterator[Told]:
        for fact, key, value in told:
            if fact == Fact.SAVED:  # so it takes nothing any more
                self._takers.subtract(self._taken.pop(key, ()))
            if (tile := self._whole.get(key)) is not None:
                yield from self._about(tile, fact, key, value)
            elif fact not in (CUT, MEMBERS):
                yield fact, key, value

    def last_facts(self) -> Iterator[tuple[int, list[Told]]]:
        """By batch. A member counts as delivered unless its users are all there to say."""
        for first, tile in self._whole.items():
            if tile.delivered:
                keys = [at for at, uses in enumerate(tile.uses, first) if self._takers[at] < uses]
                yield tile.batch, [(Fact.DELIVERED, key, 1) for key in keys]

    def _about(self, tile: _Tile, fact: int, key: int, value: int | Failure | bytes) -> list[Told]:
        members = range(key, key + len(tile.uses))
        match value:
            case int(kept) if fact == CUT:
                del tile.uses[kept:]
                if kept <= 1:
                    del self._whole[key]
            case bytes(checksums) if fact == MEMBERS:
                pairs = zip(members, array("q", checksums), strict=False)
                return [(Fact.CHECKSUM, member, checksum) for member, checksum in pairs]
            case int(bundle) if fact == Fact.CHECKSUM:
                return [(fact, member, bundle and stand_in(bundle)) for member in members]
            case _ if fact == Fact.DELIVERED:
                tile.delivered = True
            case Failure(cause=cause):  # which of them lack an input is worked out anew
                return [(fact, member, value) for member in members if cause is not Cause.LOST]
            case _ if fact in _OF_EVERY_MEMBER:
                return [(fact, member, value) for member in members]
            case _ if fact not in _OF_THE_BUNDLE:
                return [(fact, key, value)]
        return []
