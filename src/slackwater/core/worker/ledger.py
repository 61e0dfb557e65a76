"""Where every byte of a node's cap is promised. Nothing is used before it is reserved here."""

from __future__ import annotations

from math import inf

from slackwater.config.limits import ARENA_SPAN, LEAST_HUGE, MIB
from slackwater.core.worker.effects import Effect, Punch
from slackwater.core.worker.extents import MOST_PACKED, Extents, whole_pages


class Ledger:
    """Divides a node's cap, and refuses what would pass it.

        cap = overhead + heap + allowances + arena.used + available

    `available` is negative only after memory was found to be in use already (a larger
    `overhead`, or a charge). Every request is then refused until enough is freed.
    """

    def __init__(self, cap: int, overhead: int, effects: list[Effect], span: int = 0) -> None:
        """`span` is the arena's address space, if that is limited, as by `ulimit -v`."""
        self.cap = cap
        self.overhead = overhead  # the worker process as measured, and slack
        self.swelled_at = -inf  # when that last jumped
        self.heap = 0  # bookkeeping and tiny results, inside the worker process
        self.allowances = 0  # what task processes may hold
        self.may_fragment = 0 < span < cap * ARENA_SPAN
        self.arena = Extents(span if self.may_fragment else cap * ARENA_SPAN)  # for results
        self.effects = effects
        self.modest_bytes = 0  # ever reserved in ranges too short for huge pages of their own

    @property
    def usable(self) -> int:
        return self.cap - self.overhead

    @property
    def for_one_task(self) -> int:
        """With every result spilled."""
        return self.usable - self.heap

    @property
    def available(self) -> int:
        free = self.cap - self.overhead - self.heap - self.allowances - self.arena.used
        if self.may_fragment:  # nothing stays warm then, as a warm gap can't merge with a cold one
            self._cool(self.arena.warm)
            return min(free, self.arena.widest)
        return free

    @property
    def untouched(self) -> int:
        """What is available without giving up warm pages: freed ones that the arena still has."""
        return self.available - self.arena.warm

    def measured(self, overhead: int, now: float) -> None:
        if 0 < self.overhead < overhead - MIB:
            self.swelled_at = now
        self.overhead = overhead
        self.settle()

    def charge(self, heap: int = 0, allowances: int = 0) -> None:
        """Adds what is in use already, which it is too late to refuse, or takes off what is not."""
        self.heap += heap
        self.allowances += allowances
        if heap + allowances > 0 and (warm := self.arena.warm):
            taken = self.overhead + self.heap + self.allowances + self.arena.used
            if taken + warm > self.cap or self.may_fragment:
                self.settle()

    def reserve(self, heap: int = 0, allowances: int = 0) -> bool:
        """False, with nothing changed, if it does not fit."""
        if fits := heap + allowances <= max(self.available, 0):
            self.charge(heap, allowances)
        return fits

    def reserve_pages(self, size: int, packed: bool = False) -> int | None:
        """The offset of a new range of the arena, or None if it does not fit.

        A small range that is `packed` shares its pages, and so may round up by one page.
        """
        arena, available = self.arena, self.available
        most = available + arena.used
        if packed and size <= MOST_PACKED:
            offset = arena.pack(size) if size <= available else None
        else:
            offset = arena.allocate(size) if whole_pages(size) <= available else None
        if size < LEAST_HUGE:
            self.modest_bytes += size
        if arena.used + arena.warm > most:
            self.settle()
        return offset

    def settle(self, spare: int = 0) -> None:
        """Gives back as many warm pages as stand in the way of what is reserved, and `spare`."""
        if (short := spare - self.available + self.arena.warm) > 0:
            self._cool(short)

    def _cool(self, size: int) -> None:
        self.effects.extend(Punch(*extent) for extent in self.arena.cool(size))
