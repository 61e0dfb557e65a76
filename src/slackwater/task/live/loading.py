"""Loads a stored value so that it outlasts its stored bytes, if that is worth doing."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import mmap
import weakref
from collections.abc import Iterator
from typing import Any

from slackwater.protocol.live import COSTLY_BYTES, LARGE_VALUE
from slackwater.protocol.slots import Placed
from slackwater.serialization import deserialize, is_plain_data, pickle_bytes, tables
from slackwater.system import pages
from slackwater.task.live import heap, native

MOST_MAPPED = 64  # a value that is this many times more mapped than copied is better not kept
CHEAP = object()


def load_if_costly(arena: int, placed: Placed, stored: memoryview) -> Any:
    """The value, or CHEAP."""
    if is_plain_data(stored):
        return CHEAP
    if placed.size < LARGE_VALUE:
        is_costly = pickle_bytes(stored) >= max(COSTLY_BYTES, placed.size // MOST_MAPPED)
        return deserialize(stored, copy=True) if is_costly else CHEAP
    # Only loading shows which buffers a value copies, as a forest does, and which it points at.
    mapping = _Mapping(arena, placed)
    tables.insert = native.library().table_insert
    with heap.laid_out_for_forks():
        value = deserialize(mapping.bytes, copy=mapping.lend)
    if placed.size - sum(map(len, mapping.lent.values())) < placed.size // MOST_MAPPED:
        return CHEAP
    for buffer in mapping.lent.values():
        view = memoryview(buffer).cast("B")
        view[:: mmap.PAGESIZE] = bytes(view[:: mmap.PAGESIZE])  # a write copies its page
        view[-1] = view[-1]
    return value


@contextlib.contextmanager
def no_collections() -> Iterator[None]:
    """Collecting garbage takes most of the time of loading many containers, and finds none."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class _Mapping:
    """A private map of one value's stored bytes, which lasts while a buffer in it does."""

    def __init__(self, arena: int, placed: Placed) -> None:
        address = pages.map_file(arena, placed.offset, placed.size, mmap.MAP_PRIVATE)
        weakref.finalize(self, pages.unmap, address, placed.size)
        self.bytes = pages.view_of(address, placed.size)
        self.lent: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    def lend(self, view: memoryview) -> Any:
        if len(view) < COSTLY_BYTES:
            return bytearray(view)
        address = pages.address_of(view)
        buffer: Any = (ctypes.c_ubyte * len(view)).from_address(address)
        buffer.mapping, self.lent[address] = self, buffer
        return memoryview(buffer).cast("B")
