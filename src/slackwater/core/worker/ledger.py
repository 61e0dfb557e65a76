"""Where every byte of a node's cap is promised. Nothing is used before it is reserved here."""

from __future__ import annotations

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Effect, Punch, Warm
from slackwater.core.worker.extents import Extents

# The arena's address space is sparse, and this much wider than the cap, so it never fragments.
ARENA_SPAN = 64
LEAST_WARMED = 256 * MIB


class Ledger:
    def __init__(self, cap: int, overhead: int, effects: list[Effect]) -> None:
        self.cap = cap
        self.overhead = overhead  # the worker process, and slack
        self.heap = 0  # bookkeeping and tiny results, inside the worker process
        self.allowances = 0  # task processes
        self.arena = Extents(cap * ARENA_SPAN)
        self._effects = effects

    @property
    def usable(self) -> int:
        return self.cap - self.overhead

    @property
    def available(self) -> int:
        return self.cap - self.overhead - self.heap - self.allowances - self.arena.used

    @property
    def untouched(self) -> int:
        """What is available without giving up warm pages."""
        return self.available - self.arena.warm

    def allocate(self, size: int) -> int:
        offset = self.arena.allocate(size)
        assert offset is not None, "the arena's address space is used up"
        self.settle()
        if size >= LEAST_WARMED:
            self._effects.append(Warm(offset, size))
        return offset

    def settle(self) -> None:
        """Makes new reservations real by giving back warm pages."""
        if (short := -self.untouched) > 0:
            self._effects.extend(Punch(*extent) for extent in self.arena.cool(short))
