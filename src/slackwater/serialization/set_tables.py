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
_MOST_COMPARED = 65536  # slots, as in sets.c
_EMPTY, _MEMBER, _REMOVED = range(3)

_view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_size_t, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_allocate = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, ctypes.c_size_t)(("PyMem_Free", ctypes.pythonapi))
_WRITABLE = 0x200  # PyBUF_WRITE

Table = tuple[bytes, int]  # what each slot holds, and where `pop` looks first


def table_of(members: Any) -> Table | None:
    """None if it is small, and adding its members to a new set, as pickle does, gives the same.

    There may be no room for a second large set to compare with.
    """
    if native.IS_PRESENT:
        return native.table_of(members)  # type: ignore[no-any-return]
    table = _read_table(members)
    is_usual = len(table[0]) <= _MOST_COMPARED and _read_table(fresh := set(iter(members))) == table
    return None if is_usual and all(map(operator.is_, fresh, members)) else table


def with_table(kind: Any, members: list[Any], table: Table) -> Any:
    """It is built as usual if the members' hashes are others here, as a client's strings' are."""
    made = kind(members)
    if (native.lay_out if native.IS_PRESENT else _lay_out)((made, members, *table)):
        return made
    del made
    return kind(members)


def _parts(members: Any) -> tuple[memoryview, memoryview]:
    """Its fields up to `finger`, and each slot's member and hash."""
    fields = _memory(id(members) + object.__basicsize__, _SMALL_TABLE_AT).cast("q")
    return fields, _memory(fields[3], (fields[2] + 1) * _ENTRY_BYTES).cast("q")


def _read_table(members: Any) -> Table:
    fields, words = _parts(members)
    slots = struct.iter_unpack("nn", bytes(words))
    return bytes(at and (_REMOVED if hash == -1 else _MEMBER) for at, hash in slots), fields[5]


def _lay_out(given: tuple[Any, list[Any], bytes, int]) -> bool:
    """As `write_table` in sets.c. The new table takes over the old one's references."""
    made, members, kinds, finger = given
    if not kinds.count(_MEMBER) == len(made) == len(members):
        return True
    (emptied := {0}).remove(0)
    blank = {_EMPTY: bytes(_ENTRY_BYTES), _REMOVED: bytes(_parts(emptied)[1][:2])}
    entries = (struct.pack("Pn", id(each), hash(each)) for each in members)
    table = b"".join(blank.get(kind) or next(entries) for kind in kinds)
    start = id(made) + object.__basicsize__
    small, old = start + _SMALL_TABLE_AT, _parts(made)[0][3]
    address = small if len(kinds) == _SMALL_SLOTS else _allocate(len(table))
    if not address:
        raise MemoryError
    counts = len(kinds) - kinds.count(_EMPTY), len(members), len(kinds) - 1
    fields = _FIELDS.pack(*counts, address) + struct.pack("nn", -1, finger)
    places = _memory(address, len(table)), _memory(start, len(fields))
    write: Any = operator.setitem
    list(map(write, places, repeat(slice(None)), (table, fields)))  # no interrupt comes between
    if old != small:
        _free(old)
    return all(map(made.__contains__, members))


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
