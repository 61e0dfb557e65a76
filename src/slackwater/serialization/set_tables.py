"""Reads and restores where a set's members lie in its table, which is the order they come in.

That follows from the set's whole past, and Python has no call for it. So this works on
`PySetObject`, which is laid out alike in CPython 3.11 to 3.14.
"""

from __future__ import annotations

import ctypes
import operator
import re
import struct
from functools import cache
from typing import Any

_FIELDS = struct.Struct("nnnP")  # `fill`, `used`, `mask` and `table`
_FINGER = struct.Struct("n")  # where `pop` looks first. It is after those and `hash`
_FINGER_AT = _FIELDS.size + 8
_SMALL_TABLE_AT = _FINGER_AT + _FINGER.size
_ENTRY_BYTES = 16  # a member's address and its hash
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
    """None if adding its members to a new set, as pickle does, gives the same table."""
    (entries, finger), fresh = _read(members), set(iter(members))
    if (entries, finger) == _read(fresh):
        return None
    slots = {0: _EMPTY, _dummy(): _REMOVED}
    return bytes([slots.get(each, _MEMBER) for each in memoryview(entries).cast("Q")[::2]]), finger


def with_table(kind: Any, members: list[Any], table: Table) -> Any:
    """It is built as usual if the members' hashes are others here, as a client's strings' are."""
    slots, finger = table
    made = kind(members)
    if len(made) == len(members) == slots.count(_MEMBER):
        _lay_out(made, members, slots, finger)
        if not all(map(made.__contains__, members)):
            return kind(members)
    return made


def _lay_out(made: Any, members: list[Any], slots: bytes, finger: int) -> None:
    """The new table takes over the old one's references, which are to the same objects."""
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
    old = _FIELDS.unpack_from(fields)[-1]
    filled = len(slots) - slots.count(_EMPTY)
    fields[: _FIELDS.size] = _FIELDS.pack(filled, len(members), len(slots) - 1, address)
    _FINGER.pack_into(fields, _FINGER_AT, finger)
    if old != id(made) + object.__basicsize__ + _SMALL_TABLE_AT:
        _free(old)


def _read(members: Any) -> tuple[bytes, int]:
    """Its entries and its finger.

    The table is found and copied within one call, so that no other thread can free it in between.
    """
    words = (fields := _fields(members)).cast("q")
    size = map(operator.mul, map(operator.add, words[2:3], [1]), [_ENTRY_BYTES])
    entries = next(map(bytes, map(_view, words[3:4], size, [_WRITABLE])))
    return entries, _FINGER.unpack_from(fields, _FINGER_AT)[0]


@cache
def _dummy() -> int:
    """The address that marks a removal."""
    (emptied := {0}).remove(0)
    return memoryview(_read(emptied)[0]).cast("Q")[0]


def _fields(members: Any) -> memoryview:
    return _memory(id(members) + object.__basicsize__, _SMALL_TABLE_AT)


def _memory(address: int, size: int) -> memoryview:
    return _view(address, size, _WRITABLE)  # type: ignore[no-any-return]
