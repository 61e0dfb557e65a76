"""Turns placed inputs into values that no earlier task has changed."""

from __future__ import annotations

import gc
from collections.abc import Collection
from typing import Any

from slackwater.config.limits import MIB
from slackwater.protocol.slots import Placed
from slackwater.serialization import deserialize, is_plain_data
from slackwater.task.draws import Given, Noting
from slackwater.task.live.kept import Kept
from slackwater.task.mapping import ArenaMap
from slackwater.task.outputs import SpillFile

COSTLY_TO_CHECK = 4 * MIB  # looking for writes in this much takes as long as 10 page faults


class Inputs:
    def __init__(self, arena: ArenaMap, spill_file: SpillFile) -> None:
        self.arena = arena
        self.spill_file = spill_file
        self.kept = Kept(arena, spill_file)

    def prepare(self, inputs: Collection[Placed], bundles: list[Placed]) -> None:
        """Spares a task with a large input the look for writes, if it has no other faults."""
        if any(each.shared and each.size >= COSTLY_TO_CHECK for each in inputs):
            for each in inputs:
                is_read = each.size < COSTLY_TO_CHECK or (each in bundles and not each.on_disk)
                if each.data is None and is_read:
                    self.arena.touch(each.offset, each.size)

    def load(self, placed: Placed, only_read: bool, given: list[Given]) -> Any:
        """Adds the value's random generators to those `given`."""
        if placed.data is None and (placed.keep or placed.is_absent) and self.kept.has(placed):
            return self.kept.lend(placed, given)
        with Noting(given, placed.key):
            return self._load_afresh(placed, only_read)

    def _load_afresh(self, placed: Placed, only_read: bool) -> Any:
        if placed.data is not None:
            return deserialize(memoryview(placed.data), copy=True)
        if placed.on_disk:
            return self.spill_file.load(placed)
        stored = self.arena.read(placed.offset, placed.size)
        only_read = only_read and is_plain_data(stored)
        if not (placed.shared or only_read):
            return deserialize(stored, copy=True)
        del stored
        return deserialize(self.arena.lend(placed.offset, placed.size, only_read))

    def let_go(self) -> bool:
        """False if something still refers to the arena, whose space is about to be reused."""
        for generation in range(3):
            if not self.arena.is_referred_to:
                break
            gc.collect(generation)
        if self.arena.is_referred_to:
            return False
        self.arena.restore()
        return True
