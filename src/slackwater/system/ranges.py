"""Reads many ranges of a file at once, without the GIL: see journal/moving-bytes.md."""

from __future__ import annotations

import ctypes
import functools
from array import array
from collections.abc import Callable

from slackwater.system.build import library


@functools.cache
def _function() -> Callable[[int, int, int], None]:
    function = ctypes.CDLL(str(library("disk"))).read_ranges
    function.argtypes, function.restype = [ctypes.c_int, ctypes.c_void_p, ctypes.c_long], None
    return function


def read_ranges(descriptor: int, ranges: list[int]) -> None:
    """Each range is three numbers: an address, a size, and a position in the file.

    One that can't be read is left as it was.
    """
    packed = array("q", ranges)
    _function()(descriptor, packed.buffer_info()[0], len(packed) // 3)
