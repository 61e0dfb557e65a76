"""Turns placed inputs into values that no earlier task has changed."""

from __future__ import annotations

import gc
import time
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.slots import Placed
from slackwater.serialization import deserialize, is_plain_data, pickle_bytes
from slackwater.task.mapping import ArenaMap
from slackwater.task.outputs import SpillFile
from slackwater.task.snapshot import Snapshot

COSTLY_TO_CHECK = 4 * MIB  # looking for writes in this much takes as long as 10 page faults
COSTLY_PICKLE_BYTES = 32 * KIB
MAX_BUFFER_RATIO = 8  # a value that is mostly buffers is better mapped than kept as a copy
KEEP_SECONDS = 30.0


@dataclass(slots=True)
class _Kept:
    value: Any
    snapshot: Snapshot | None  # None once a task has changed it: the next one would, too
    used: float


class Inputs:
    def __init__(self, arena: ArenaMap, spill_file: SpillFile) -> None:
        self.arena = arena
        self._spill_file = spill_file
        self._kept: dict[tuple[int, int], _Kept] = {}

    @property
    def has_kept(self) -> bool:
        return bool(self._kept)

    def prepare(self, inputs: Collection[Placed]) -> None:
        """Spares a task with a large input the look for writes, if it has no other faults."""
        if any(each.shared and each.size >= COSTLY_TO_CHECK for each in inputs):
            for each in inputs:
                if each.data is None and each.size < COSTLY_TO_CHECK:
                    self.arena.touch(each.offset, each.size)

    def load(self, placed: Placed, only_read: bool = False) -> Any:
        if placed.data is not None:
            return deserialize(memoryview(placed.data), copy=True)
        if placed.on_disk:
            return self._spill_file.load(placed)
        stored = self.arena.read(placed.offset, placed.size)
        if placed.hot or self._kept:
            parsed = pickle_bytes(stored)
            costly = parsed >= max(COSTLY_PICKLE_BYTES, placed.size // MAX_BUFFER_RATIO)
            if costly and (placed.hot or (placed.key, placed.checksum) in self._kept):
                return self._load_costly(placed, stored)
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
            self.drop_kept()
            if self.arena.is_referred_to:
                return False
        self.arena.restore()
        return True

    def drop_kept(self) -> None:
        self._kept.clear()
        gc.collect()

    def drop_stale(self) -> None:
        if self._kept:
            oldest = time.monotonic() - KEEP_SECONDS
            self._kept = {name: kept for name, kept in self._kept.items() if kept.used > oldest}

    def _load_costly(self, placed: Placed, view: memoryview) -> Any:
        name = (placed.key, placed.checksum)
        kept = self._kept.get(name)
        if kept is None:
            kept = self._kept[name] = _Kept(None, None, time.monotonic())
            kept.value = deserialize(view, copy=True)
            kept.snapshot = Snapshot(kept.value)
            return kept.value
        kept.used = time.monotonic()
        if kept.snapshot is not None and kept.snapshot.is_intact():
            return kept.value
        kept.value = kept.snapshot = None
        return deserialize(view, copy=True)
