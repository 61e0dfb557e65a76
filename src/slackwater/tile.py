"""What a tile's payload means. Nothing here imports Dask.

A tile is a run of *members* with consecutive keys, each a list of steps as in `program`. Its
payload is a pickled tuple: its first key, its *sources*, each member's number of users, and the
members. A step's input positions are places in the sources, which are the keys of members, here or
in other tiles, and of ordinary results.

Any run of its members can be one scheduled task. The result of one member is its value. That of
several is a bundle with a place for each, which is empty if all its users were in that run.
"""

from __future__ import annotations

import pickle
from array import array
from bisect import bisect_right
from collections.abc import Callable, Sequence
from typing import Any

from slackwater import program
from slackwater.config.limits import ALWAYS_SHARED
from slackwater.protocol.base import basis_of
from slackwater.serialization import Bundle, Packed, Serialized, deserialize, serialize

_NOTHING = Packed([], 0)


class Tile:
    """Keeps what members make as bytes, and gives each user its own copy.

    So a member gets exactly what it would if it were scheduled by itself.
    """

    def __init__(self, payload: bytes, key: int, count: int, inputs: list[tuple[int, int]]) -> None:
        """Runs `count` members from `key`. `inputs` has each input's key and number of members."""
        first, self.sources, uses, members = pickle.loads(payload)
        self.size = 0  # of the values that are kept
        self.checksums = array("q")  # of every member's value, if there are several
        self._key, self._inputs = key, inputs
        self._members = members[key - first :][:count]
        self._uses: list[int] = uses[key - first :]
        self._made: list[Packed] = []
        self._order = sorted((key, position) for position, (key, _) in enumerate(inputs))

    def __len__(self) -> int:
        """How many members have finished."""
        return len(self._made)

    @property
    def is_at_last(self) -> bool:
        return len(self._made) + 1 == len(self._members)

    def next_steps(self) -> list[program.Step]:
        return program.begin(self._members[len(self._made)])

    def positions(self, step: program.Step) -> list[int]:
        """The inputs that a step needs."""
        keys = (self.sources[at] for at in step.inputs)
        return [self._position(key) for key in keys if not self._is_own(key)]

    def turns(self, step: program.Step) -> list[tuple[list[int], Sequence[int]]]:
        """Each bundle that a step needs, and then its other inputs, with the sources in them.

        A lone bundle goes with those: its last member may be too large to copy.
        """
        bundles: dict[int, list[int]] = {}
        others: list[int] = []
        rest: list[int] = []
        for at in step.inputs:
            if self._is_own(key := self.sources[at]):
                rest.append(at)
            elif self._inputs[position := self._position(key)][1] > 1:
                bundles.setdefault(position, []).append(at)
            else:
                others.append(position)
                rest.append(at)
        if len(bundles) == 1:
            return [([*bundles, *others], step.inputs)]
        return [*(([position], places) for position, places in bundles.items()), (others, rest)]

    def value(
        self,
        at: int,
        load: Callable[[int], Any],
        bundle: Callable[[int], Any],
        is_mapped: Callable[[int], bool] = lambda _: False,
    ) -> Any:
        """A source's value. The functions take an input's position. `bundle`'s is only read.

        A large value is left in its bundle if `load` maps that, as it would a result by itself.
        """
        key = self.sources[at]
        if self._is_own(key):
            return deserialize(self._made[key - self._key].parts[0], copy=True)
        position = self._position(key)
        first, members = self._inputs[position]
        if members == 1:
            return load(position)
        if bundle(position)[key - first].size >= ALWAYS_SHARED and is_mapped(position):
            return deserialize(load(position)[key - first].parts[0])
        return program.open_piece(bundle(position), key - first)

    def finish(self, steps: Sequence[program.Step], value: Serialized, is_last: bool) -> None:
        """Unless it `is_last`, the value is copied: later members could change what it views."""
        kept = Packed(value.parts if is_last else [memoryview(value.tobytes())], value.size)
        kept.meaning = value.meaning
        for key in {self.sources[at] for step in steps for at in step.inputs}:
            if self._is_own(key):
                index = key - self._key
                self._uses[index] -= 1
                if not self._uses[index]:
                    self.size -= self._made[index].size
                    self._made[index] = _NOTHING
        self._made.append(kept)
        if len(self._members) > 1:
            self.checksums.append(kept.checksum())
        self.size += kept.size

    def result(self) -> Serialized:
        """Of the members that have finished."""
        if len(made := self._made) == 1:
            return made[0]
        result = serialize(Bundle(made))
        if any(each.meaning for each in made):
            result.meaning = basis_of(each.meaning or each.checksum() for each in made) or 1
        return result

    def _is_own(self, key: int) -> bool:
        return 0 <= key - self._key < len(self._members)

    def _position(self, key: int) -> int:
        return self._order[bisect_right(self._order, (key, len(self._order))) - 1][1]


def run_alone(tile: Tile, inputs: Sequence[Any]) -> Any:
    """Runs a tile in this process, on its inputs' values. Returns the last member's value."""
    while True:
        steps, value, load = tile.next_steps(), None, inputs.__getitem__
        for step in steps:
            value = step.run(value, {at: tile.value(at, load, load) for at in step.inputs})
        if tile.is_at_last:
            return value
        tile.finish(steps, serialize(value), is_last=False)
