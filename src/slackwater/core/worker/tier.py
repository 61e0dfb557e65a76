"""The packed tier: spilled copies whose bytes, made shorter, have not had to reach the disk."""

from __future__ import annotations

from slackwater.core.worker.effects import Copy, Flush, Pack
from slackwater.core.worker.eviction import ABANDONED_SECONDS
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.holdings import Holdings
from slackwater.core.worker.ledger import Ledger
from slackwater.protocol.base import session_of

MARGIN_SHARE = 16  # an estimate may be short by this fraction of the plain size
PLAIN_SHARE = 8  # unused results stay plain, up to this fraction of what is packed


class Tier(Holdings):
    """A packed copy has its place on disk, so it can always go there, and counts as spilled.

    Whoever reads that place is given the bytes at `Copy.packed` instead, until they are flushed.
    """

    def __init__(self, ledger: Ledger, disk_limit: int) -> None:
        super().__init__(ledger, disk_limit)
        self.packed_bytes = self.unflushed = 0  # of those that could be flushed: packed, and plain
        self.loans: dict[Copy, int] = {}  # the pins of those who may be reading packed bytes
        self._packed: dict[Copy, None] = {}  # those that could be flushed, oldest first
        self._rooms: dict[Copy, tuple[int, int]] = {}  # in the arena, from a Pack until it is freed
        self._is_shrinking = False  # the latest copy that was spilled did

    def shrinks(self, copy: Copy, estimate: int) -> None:
        """Answers a driver that would rather pack a copy than write it as it is."""
        size = whole_pages(estimate + copy.size // MARGIN_SHARE)
        offset = self.ledger.reserve_pages(size) if copy.number and size < copy.size else None
        if offset is not None:
            self._rooms[copy] = offset, size
        self.effects.append(Pack(copy) if offset is None else Pack(copy, offset, size))

    def flush(self, copy: Copy) -> bool:
        """Sees that a packed copy is on its way to the disk. False if that won't take it."""
        if copy in self._packed:
            if self.disk.refuses(self.now):
                return False
            self._unlist(copy)
            if copy.offset >= 0:
                self.eviction.discard(copy)
            copy.pins += 1
            self.leaving += copy.packed_size
            self.effects.append(Flush(copy))
        return True

    def free_disk(self, copy: Copy) -> None:
        if copy.packed_size:
            self._unlist(copy)
            self._free_room(copy)
            copy.packed, copy.packed_size = -1, 0
        super().free_disk(copy)

    def _end_pack(self, copy: Copy, size: int, is_kept: bool) -> None:
        copy.packed_size, self._is_shrinking = size, size > 0
        if is_kept:
            copy.packed, room = self._rooms[copy]
            self.ledger.arena.free(copy.packed + size, room - size)
            self._rooms[copy] = copy.packed, size
            self._list(copy)
        else:
            self._free_room(copy)

    def _end_flush(self, copy: Copy, is_written: bool) -> None:
        copy.pins -= 1
        self.leaving -= copy.packed_size
        if is_written:
            copy.packed = -1
            self._end_read(copy)
        else:
            self._list(copy)

    def _end_read(self, copy: Copy) -> None:
        """Flushed bytes stay in memory for those who had begun to read them there."""
        if copy.packed < 0 < copy.packed_size and not (copy.busy or copy in self.loans):
            self._free_room(copy)

    def _flushed_before(self, victim: Copy | None) -> Copy | None:
        """Packing a plain copy frees memory without the disk, so that mostly comes first."""
        if not self._packed:
            return None
        oldest, newest = next(iter(self._packed)), next(reversed(self._packed))
        if victim is None:
            return newest
        plain = self.eviction.kept_with(victim)
        if session_of(oldest.key) != session_of(victim.key) and self.packed_bytes > plain:
            return oldest
        if oldest.touched + ABANDONED_SECONDS < victim.touched and not self._is_shrinking:
            return oldest
        return newest if plain < self.packed_bytes // PLAIN_SHARE else None

    def _list(self, copy: Copy) -> None:
        self._packed[copy] = None
        self.packed_bytes += copy.packed_size
        self.unflushed += whole_pages(copy.size)

    def _unlist(self, copy: Copy) -> None:
        if copy in self._packed:
            del self._packed[copy]
            self.packed_bytes -= copy.packed_size
            self.unflushed -= whole_pages(copy.size)

    def _free_room(self, copy: Copy) -> None:
        if room := self._rooms.pop(copy, None):
            self.ledger.arena.free(*room)
