"""Reads and restores where a set's members lie in its table, which is the order they come in.

That follows from the set's whole past, and Python has no call for it. So this works on
`PySetObject`, which is laid out alike in CPython 3.11 to 3.14.
"""

from __future__ import annotations

import ctypes
import operator
import re
import struct
from functools import cache, partial
from itertools import count, repeat, takewhile
from typing import Any

_FIELDS = struct.Struct("nnnP")  # `fill`, `used`, `mask` and `table`
_FINGER = struct.Struct("n")  # where `pop` looks first. It is after those and `hash`
_FINGER_AT = _FIELDS.size + 8
_SMALL_TABLE_AT = _FINGER_AT + _FINGER.size
_ENTRY_BYTES = 16  # a member's address and its hash
_SMALL_SLOTS = 8  # within the set's own object
_SLOTS_AT_ONCE = 1 << 16
_EMPTY, _MEMBER, _REMOVED = range(3)

_allocate = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t, ctypes.c_size_t)(
    ("PyMem_Calloc", ctypes.pythonapi)
)
_free = ctypes.PYFUNCTYPE(None, ctypes.c_size_t)(("PyMem_Free", ctypes.pythonapi))
_view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_size_t, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_WRITABLE = 0x200  # PyBUF_WRITE

Table = tuple[bytes, int]  # what each slot holds, and the finger


def table_of(members: Any) -> Table | None:
    """None if it is small, and adding its members to a new set, as pickle does, gives the same.

    There may be no room for a second large set to compare with.
    """
    table = _table(members)
    is_small = len(table[0]) <= _SLOTS_AT_ONCE
    return None if is_small and _is_laid_out(set(iter(members)), members, table) else table


def with_table(kind: Any, members: list[Any], table: Table) -> Any:
    """It is built as usual if the members' hashes are others here, as a client's strings' are."""
    slots, finger = table
    made = kind(members)
    if len(made) == len(members) == slots.count(_MEMBER) and not _is_laid_out(made, members, table):
        _lay_out(made, members, slots, finger)
        if not all(map(made.__contains__, members)):
            del made
            return kind(members)
    return made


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


def _is_laid_out(made: Any, members: Any, table: Table) -> bool:
    return all(map(operator.is_, made, members)) and _table(made) == table


def _lay_out(made: Any, members: list[Any], slots: bytes, finger: int) -> None:
    """The new table takes over the old one's references, which are to the same objects."""
    _drop_table(made)
    if not (address := _allocate(len(slots), _ENTRY_BYTES)):
        raise MemoryError
    words = _memory(address, _ENTRY_BYTES * len(slots)).cast("q")
    left = iter(members)
    for found in re.finditer(b"[^\0]", slots):
        if slots[at := found.start()] == _MEMBER:
            words[2 * at], words[2 * at + 1] = id(member := next(left)), hash(member)
        else:
            words[2 * at], words[2 * at + 1] = _dummy(), -1
    fields = _fields(made)
    filled = len(slots) - slots.count(_EMPTY)
    fields[: _FIELDS.size] = _FIELDS.pack(filled, len(members), len(slots) - 1, address)
    _FINGER.pack_into(fields, _FINGER_AT, finger)


def _drop_table(made: Any) -> None:
    """Leaves it empty, without letting go of its members."""
    fields, small = _fields(made), id(made) + object.__basicsize__ + _SMALL_TABLE_AT
    old, size = _FIELDS.unpack_from(fields)[-1], _SMALL_SLOTS * _ENTRY_BYTES
    _memory(small, size)[:] = bytes(size)
    fields[: _FIELDS.size] = _FIELDS.pack(0, 0, _SMALL_SLOTS - 1, small)
    if old != small:
        _free(old)


def _table(members: Any) -> Table:
    kinds = {0: _EMPTY, _dummy(): _REMOVED}
    parts = takewhile(len, map(partial(_addresses, members), count(0, _SLOTS_AT_ONCE)))
    slots = b"".join(bytes(map(kinds.get, part, repeat(_MEMBER))) for part in parts)
    return slots, _FINGER.unpack_from(_fields(members), _FINGER_AT)[0]


def _addresses(members: Any, start: int) -> memoryview:
    """What some of its slots point to.

    The table is found and read within one call, so that no other thread can free it in between.
    """
    words = _fields(members).cast("q")
    size = map(operator.mul, map(operator.add, words[2:3], [1]), [_ENTRY_BYTES])
    part = operator.itemgetter(slice(start * _ENTRY_BYTES, (start + _SLOTS_AT_ONCE) * _ENTRY_BYTES))
    entries = next(map(bytes, map(part, map(_view, words[3:4], size, [_WRITABLE]))))
    return memoryview(entries).cast("Q")[::2]


@cache
def _dummy() -> int:
    """The address that marks a removal."""
    (emptied := {0}).remove(0)
    return _addresses(emptied, 0)[0]


def _fields(members: Any) -> memoryview:
    return _memory(id(members) + object.__basicsize__, _SMALL_TABLE_AT)


def _memory(address: int, size: int) -> memoryview:
    return _view(address, size, _WRITABLE)  # type: ignore[no-any-return]
