"""Measures a node, and catches tasks that take memory behind the kernel limit's back."""

from __future__ import annotations

import os

from slackwater.core.worker.slots import Slot
from slackwater.limits import MIB
from slackwater.runtime.processes import anonymous_memory, process_tree, shared_memory

CLOSE_WATCH_SECONDS = 0.001
REACTION_BYTES = 24 * MIB  # what a task may fill between two looks and the kill


class Watchdog:
    def __init__(self, cap: int) -> None:
        self.slack = max(8 * MIB, cap // 64)
        self._least = anonymous_memory(os.getpid())
        self._shared_before: dict[int, int] = {}

    def overhead(self, heap: int) -> int:
        return max(anonymous_memory(os.getpid()) - heap, self._least) + self.slack

    def held(self, slot: Slot, pid: int) -> int:
        """A slot's memory: its process, and what an unguarded task spawned or mapped."""
        if not slot.unguarded:
            self._shared_before.pop(slot.index, None)
            return anonymous_memory(pid)
        tree = list(process_tree(pid))
        shared = shared_memory(pid)
        arena = sum(copy.size for copy in (*slot.pinned, slot.output) if copy)
        before = self._shared_before.setdefault(slot.index, shared)
        mapped = max(shared - before - arena, 0, *map(shared_memory, tree[1:]))
        return sum(map(anonymous_memory, tree)) + mapped

    def has_overrun(self, slot: Slot, held: int) -> bool:
        if slot.unguarded and slot.need is None:
            return held > slot.allowance - min(REACTION_BYTES, (slot.allowance - slot.base) // 4)
        return held > slot.allowance + self.slack // 2
