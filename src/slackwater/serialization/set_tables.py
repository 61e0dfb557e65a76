"""Reads and restores where a set's members lie in its table, which is the order they come in.

That follows from the set's whole past, and Python has no call for it. So this works on
`PySetObject`, which is laid out alike in CPython 3.11 to 3.14.
"""

from __future__ import annotations

import ctypes
import operator
import struct
from itertools import repeat
from typing import Any

from slackwater.serialization import native

_FIELDS = struct.Struct("nnnP")  # `fill`, `used`, `mask` and `table`
_SMALL_TABLE_AT = _FIELDS.size + 16  # after those, `hash` and `finger`
_ENTRY_BYTES = 16  # a member's address and its hash
_SMALL_SLOTS = 8  # within the set's own object

_view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_size_t, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_WRITABLE = 0x200  # PyBUF_WRITE

Table = tuple[bytes, int]  # what each slot holds, and where `pop` looks first


def table_of(members: Any) -> Table | None:
    """None if it is small, and adding its members to a new set, as pickle does, gives the same.

    There may be no room for a second large set to compare with.
    """
    table: Table | None = native.table_of(members)
    return table


def with_table(kind: Any, members: list[Any], table: Table) -> Any:
    """It is built as usual if the members' hashes are others here, as a client's strings' are."""
    made = kind(members)
    if native.lay_out((made, members, *table)):
        return made
    del made
    return kind(members)


def swap(one: Any, other: Any) -> None:
    """Gives two sets, even frozen ones, each other's contents. No other thread may have them."""
    starts = [id(each) + object.__basicsize__ for each in (one, other)]
    bodies = [_memory(start, _SMALL_TABLE_AT + _SMALL_SLOTS * _ENTRY_BYTES) for start in starts]
    copies = [bytearray(body) for body in reversed(bodies)]
    for copy, source, target in zip(copies, reversed(starts), starts, strict=True):
        *counts, address = _FIELDS.unpack_from(copy)
        if address == source + _SMALL_TABLE_AT:
            _FIELDS.pack_into(copy, 0, *counts, target + _SMALL_TABLE_AT)
    write: Any = operator.setitem
    list(map(write, bodies, repeat(slice(None)), copies))  # no interrupt comes between


def _memory(address: int, size: int) -> memoryview:
    return _view(address, size, _WRITABLE)  # type: ignore[no-any-return]
