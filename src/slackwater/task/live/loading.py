"""Loads a stored value so that it outlasts its stored bytes, if that is worth doing."""

from __future__ import annotations

import ctypes
import gc
import mmap
import weakref
from typing import Any

from slackwater.config.limits import MIB
from slackwater.protocol.live import COSTLY_BYTES, LARGE_VALUE
from slackwater.protocol.slots import Placed
from slackwater.serialization import deserialize, is_plain_data, pickle_bytes
from slackwater.system import pages
from slackwater.system.linux import checked, libc
from slackwater.task.live import native
from slackwater.task.live.indexes import is_lookup_table

LEAST_LAID_OUT = 4 * MIB  # as stored: a smaller value would not fill the special heap's chunks
MOST_MAPPED = 64  # a value that is this many times more mapped than copied is better not kept
CHEAP = object()
_PIECE_BYTES = 4 * MIB
_MAP_FIXED = 0x10


def load_if_costly(placed: Placed, file: int, stored: memoryview) -> Any:
    """The value, or CHEAP. `file` is the arena or the spill file."""
    if is_plain_data(stored):
        return CHEAP
    if placed.size < LEAST_LAID_OUT:
        is_costly = pickle_bytes(stored) >= max(COSTLY_BYTES, placed.size // MOST_MAPPED)
        if not is_costly and placed.size < LARGE_VALUE:
            return CHEAP
        value = deserialize(stored, copy=True)
        return value if is_costly or is_lookup_table(value, placed) else CHEAP
    # Only loading shows which buffers a value copies, as a forest does, and which it points at.
    mapping = _Mapping(file, placed)
    value = CHEAP
    try:
        with native.laid_out_for_forks():
            value = deserialize(mapping.bytes, copy=mapping.lend)
        copied = placed.size - sum(map(len, mapping.lent.values()))
        is_mapped = copied < placed.size // MOST_MAPPED and not placed.on_disk
        if is_mapped and not is_lookup_table(value, placed):
            value = CHEAP
    finally:  # loading may have put the value elsewhere too, as in a table of instances
        for generation in range(3):
            if value is CHEAP and mapping.lent:
                gc.collect(generation)
        mapping.detach()
    return value


class _Mapping:
    """A private map of one value's stored bytes, which lasts while a buffer in it does."""

    def __init__(self, file: int, placed: Placed) -> None:
        address = pages.map_file(file, placed.offset, placed.size, mmap.MAP_PRIVATE)
        weakref.finalize(self, pages.unmap, address, placed.size)
        self._span = range(address, address + placed.size + -placed.size % mmap.PAGESIZE)
        self.bytes = pages.view_of(address, placed.size)
        self.lent: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    def lend(self, view: memoryview) -> Any:
        if len(view) < COSTLY_BYTES:
            return bytearray(view)
        address = pages.address_of(view)
        buffer: Any = (ctypes.c_ubyte * len(view)).from_address(address)
        buffer.mapping, self.lent[address] = self, buffer
        return memoryview(buffer).cast("B")

    def detach(self) -> None:
        """Puts memory of the process's own in its place, with the buffers that are still in use."""
        done = self._span.start
        for address, buffer in sorted(self.lent.items()):
            start, end = max(address - address % mmap.PAGESIZE, done), address + len(buffer)
            _make_anonymous(done, start - done)
            done = end + -end % mmap.PAGESIZE
            for at in range(start, done, _PIECE_BYTES):
                view = pages.view_of(at, min(done - at, _PIECE_BYTES))
                piece = bytes(view)
                _make_anonymous(at, len(view))
                view[:] = piece
        if done > self._span.start:
            _make_anonymous(done, self._span.stop - done)


def _make_anonymous(address: int, size: int) -> None:
    if size:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANON | _MAP_FIXED
        checked(libc.mmap(address, size, pages.WRITABLE, flags, -1, 0))
