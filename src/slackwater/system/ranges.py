"""Works on ranges of a file in ways that `os` does not offer: see journal/moving-bytes.md."""

from __future__ import annotations

import ctypes
import functools
from array import array
from collections.abc import Callable

from slackwater.system.build import library

_KEEP_SIZE, _PUNCH_HOLE = 0x01, 0x02
_fallocate = ctypes.CDLL(None).fallocate64
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    """Gives a range's space back, if the file system can."""
    _fallocate(descriptor, _PUNCH_HOLE | _KEEP_SIZE, offset, size)


def set_room_aside(descriptor: int, size: int) -> None:
    """For the file to grow to this size, if there is room. Its size stays as it is."""
    _fallocate(descriptor, _KEEP_SIZE, 0, size)


@functools.cache
def _function() -> Callable[[int, int, int], None]:
    function = ctypes.CDLL(str(library("disk"))).read_ranges
    function.argtypes, function.restype = [ctypes.c_int, ctypes.c_void_p, ctypes.c_long], None
    return function


def read_ranges(descriptor: int, ranges: list[int]) -> None:
    """All at once, without the GIL. Each is an address, a size, and a position in the file.

    One that can't be read is left as it was.
    """
    packed = array("q", ranges)
    _function()(descriptor, packed.buffer_info()[0], len(packed) // 3)
