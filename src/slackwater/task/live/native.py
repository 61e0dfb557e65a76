"""The library that is built from system/native/live. Few processes load it."""

from __future__ import annotations

import ctypes
import functools
import sys

HAS_IMMORTALS = sys.version_info >= (3, 12)
# The first word of an object that is never freed. On 3.11 it is a count that never runs out.
IMMORTAL = {11: 1 << 60, 14: 1 << 48 | 3 << 30}.get(sys.version_info.minor, 0xFFFF_FFFF)


@functools.cache
def library() -> ctypes.PyDLL:
    from slackwater.system import build

    native = ctypes.PyDLL(str(build.library("live")))
    address, number, anything = ctypes.c_void_p, ctypes.c_int64, ctypes.py_object
    native.watch_new.restype = address
    native.watch_dict_changes.restype = number
    for name in "free", "seal", "inherit", "find_written":
        getattr(native, f"watch_{name}").argtypes = [address]
    native.watch_mark.argtypes = [address, ctypes.c_int, address, number]
    native.watch_is_intact.argtypes = [address, ctypes.c_int]
    native.watch_walk.argtypes = [address, *[anything] * 4, address, number]
    native.watch_immortalise.argtypes = [anything, number]
    native.table_insert.argtypes = [anything, anything]
    native.heap_share_numbers.argtypes = [ctypes.c_int, address, number, address]
    return native
