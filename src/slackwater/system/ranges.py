"""Works on ranges of a file in ways that `os` does not offer: see journal/moving-bytes.md."""

from __future__ import annotations

import ctypes
import functools
from array import array

from slackwater.system.build import library

_KEEP_SIZE, _PUNCH_HOLE = 0x01, 0x02
_fallocate = ctypes.CDLL(None).fallocate64
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    """Gives a range's space back, if the file system can."""
    _fallocate(descriptor, _PUNCH_HOLE | _KEEP_SIZE, offset, size)


def give_blocks(descriptor: int, offset: int, size: int) -> None:
    """To a range, if the file system can. Its bytes stay as they are, but the file may grow."""
    _fallocate(descriptor, 0, offset, size)


def set_room_aside(descriptor: int, size: int) -> None:
    """For the file to grow to this size, if there is room. Its size stays as it is."""
    _fallocate(descriptor, _KEEP_SIZE, 0, size)


@functools.cache
def _native() -> ctypes.CDLL:
    native = ctypes.CDLL(str(library("disk")))
    native.move_ranges.argtypes = [ctypes.c_void_p, ctypes.c_long]
    native.read_ranges.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_long]
    return native


def read_ranges(descriptor: int, ranges: list[int]) -> None:
    """All at once, without the GIL. Each is an address, a size, and a position in the file.

    One that can't be read is left as it was.
    """
    if packed := array("q", ranges):
        _native().read_ranges(descriptor, packed.buffer_info()[0], len(packed) // 3)


def move_ranges(ranges: list[int]) -> None:
    """In order, without the GIL. Each is an address, a size, and the address to copy from."""
    if packed := array("q", ranges):
        _native().move_ranges(packed.buffer_info()[0], len(packed) // 3)
