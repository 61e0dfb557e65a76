"""Where every byte of a node's cap is promised. Nothing is used before it is reserved here."""

from __future__ import annotations

from slackwater.config.limits import ARENA_SPAN
from slackwater.core.worker.effects import Effect, Punch
from slackwater.core.worker.extents import MOST_PACKED, Extents, whole_pages


class Ledger:
    """Divides a node's cap, and refuses what would pass it.

        cap = overhead + heap + allowances + arena.used + available

    `available` is negative only after memory was found to be in use already (a larger
    `overhead`, or `Reservation.record`). Every request is then refused until enough is freed.
    """

    def __init__(self, cap: int, overhead: int, effects: list[Effect]) -> None:
        self.cap = cap
        self.overhead = overhead  # the worker process as measured, and slack
        self.heap = 0  # bookkeeping and tiny results, inside the worker process
        self.allowances = 0  # what task processes may hold
        self.arena = Extents(cap * ARENA_SPAN)  # results, in shared memory
        self._effects = effects

    @property
    def usable(self) -> int:
        return self.cap - self.overhead

    @property
    def available(self) -> int:
        return self.cap - self.overhead - self.heap - self.allowances - self.arena.used

    @property
    def untouched(self) -> int:
        """What is available without giving up warm pages: freed ones that the arena still has."""
        return self.available - self.arena.warm

    def for_heap(self) -> Reservation:
        """An empty reservation for memory inside the worker process."""
        return Reservation(self, in_worker=True)

    def for_process(self) -> Reservation:
        """An empty reservation for a task process and its children."""
        return Reservation(self, in_worker=False)

    def reserve_pages(self, size: int) -> int | None:
        """The offset of a new range of the arena, or None if it does not fit."""
        offset = self.arena.allocate(size) if whole_pages(size) <= self.available else None
        self.settle()
        return offset

    def reserve_packed(self, size: int) -> int | None:
        """The same, but a small range shares its pages, and so may round up by one page."""
        if size > MOST_PACKED:
            return self.reserve_pages(size)
        offset = self.arena.pack(size) if size <= self.available else None
        self.settle()
        return offset

    def settle(self) -> None:
        """Gives back as many warm pages as stand in the way of what has been reserved."""
        if (short := -self.untouched) > 0:
            self._effects.extend(Punch(*extent) for extent in self.arena.cool(short))


class NarrowLedger(Ledger):
    """For an arena whose address space is limited, as by `ulimit -v`, and so can fragment.

    No more is available than fits in its widest gap, and freed pages are given back at once.
    """

    def __init__(self, cap: int, overhead: int, effects: list[Effect], span: int) -> None:
        super().__init__(cap, overhead, effects)
        self.arena = _ColdExtents(span, effects)

    @property
    def available(self) -> int:
        return min(super().available, self.arena.widest)


class _ColdExtents(Extents):
    """Keeps nothing warm, since a warm gap can't merge with a cold one."""

    def __init__(self, span: int, effects: list[Effect]) -> None:
        super().__init__(span)
        self._effects = effects

    def free(self, start: int, size: int) -> None:
        super().free(start, size)
        self._effects.extend(Punch(*extent) for extent in self.cool(self.warm))


class Reservation:
    """One holder's part of the ledger. `size` changes only through these methods."""

    __slots__ = ("_in_worker", "_ledger", "size")

    def __init__(self, ledger: Ledger, in_worker: bool) -> None:
        self.size = 0
        self._ledger = ledger
        self._in_worker = in_worker

    def grow(self, size: int) -> bool:
        """Adds this much. False, with nothing changed, if it does not fit."""
        if size > max(self._ledger.available, 0):
            return False
        self.record(self.size + size)
        return True

    def shrink(self, size: int) -> None:
        assert 0 <= size <= self.size
        self.record(self.size - size)

    def release(self) -> None:
        self.record(0)

    def record(self, total: int) -> None:
        """Sets the size to what is in use already, which it is too late to refuse."""
        change, self.size = total - self.size, total
        if self._in_worker:
            self._ledger.heap += change
        else:
            self._ledger.allowances += change
        if change > 0:
            self._ledger.settle()
