"""Measures a node, and catches tasks that take memory behind the kernel limit's back."""

from __future__ import annotations

import gc
import os
import time

from slackwater.config.limits import MIB
from slackwater.core.worker.slots import Slot
from slackwater.runtime.measures import (
    REACTION_BYTES,
    anonymous_memory,
    process_tree,
    shared_files,
    shared_maps,
    shared_memory,
)
from slackwater.task import libc

CLOSE_WATCH_SECONDS = 0.001
TRIM_BYTES = 4 * MIB  # of unexplained growth, after which the worker gives free heap back
TRIM_SECONDS = 1.0
HARMLESS_BYTES = MIB  # of shared memory that a task leaves behind, such as semaphores


class Watchdog:
    def __init__(self, cap: int) -> None:
        self.slack = max(8 * MIB, cap // 64)
        self._least = anonymous_memory(os.getpid())
        self._next_trim = 0.0
        self._shared_before: dict[int, int] = {}
        self._children: dict[int, int] = {}

    def overhead(self, heap: int) -> int:
        held = anonymous_memory(os.getpid()) - heap
        if held > self._least + TRIM_BYTES and time.monotonic() > self._next_trim:
            gc.collect()  # it also empties Python's free lists, which pin whole arenas
            libc.trim_heap()
            self._next_trim = time.monotonic() + TRIM_SECONDS
            held = anonymous_memory(os.getpid()) - heap
        return max(held, self._least) + self.slack

    def held(self, slot: Slot, pid: int) -> int:
        """A slot's memory: its process, and what an unguarded task spawned or mapped."""
        if not slot.unguarded:
            self._shared_before.pop(slot.index, None)
            return anonymous_memory(pid)
        tree = list(process_tree(pid))
        self._children[slot.index] = len(tree) - 1
        shared = shared_memory(pid)
        arena = sum(copy.size for copy in (*slot.pinned, slot.output) if copy)
        before = self._shared_before.setdefault(slot.index, shared)
        mapped = max(shared - before, 0, *map(shared_memory, tree[1:])) - arena
        return sum(map(anonymous_memory, tree)) + max(mapped, shared_files(tree))

    def has_leftovers(self, pid: int) -> bool:
        """Whether a finished task left processes or shared memory, which nothing would watch."""
        children = list(process_tree(pid))[1:]
        return bool(children) or shared_maps(pid) + shared_files([pid]) > HARMLESS_BYTES

    def has_overrun(self, slot: Slot, held: int) -> bool:
        if slot.unguarded and slot.need is None:
            # Each child may be filling memory, on a core of its own.
            fillers, scratch = max(self._children[slot.index], 1), slot.allowance - slot.base
            margin = min(fillers * REACTION_BYTES, scratch * min(fillers + 1, 4) // 8)
            return held > slot.allowance - margin
        return held > slot.allowance + self.slack // 2
