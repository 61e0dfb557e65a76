"""The library that is built from system/native/live. Few processes load it."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import sys
from collections.abc import Iterator

from slackwater.system.cgroups import usable_cores
from slackwater.system.linux import memfd_create

HAS_IMMORTALS = sys.version_info >= (3, 12)
# The first word of an object that is never freed. On 3.11 it is a count that never runs out.
IMMORTAL = {11: 1 << 60, 14: 1 << 48 | 3 << 30}.get(sys.version_info.minor, 0xFFFF_FFFF)
_NUMBERS = {"numpy": ("float64", "float32", "int64", "int32"), "datetime": ("date",)}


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
    native.watch_walk.argtypes = [address, *[anything] * 5, address, number, ctypes.c_int]
    native.watch_drop_dicts.argtypes = [address, anything]
    native.watch_immortalise.argtypes = [anything, number]
    native.heap_share_numbers.argtypes = [ctypes.c_int, address, number, address]
    native.undo_note_items.argtypes = [anything, anything, address]
    native.undo_match.argtypes = [anything, anything, number, number, ctypes.c_int]
    native.undo_find_changed.argtypes = [anything, anything, address, number]
    native.undo_match.restype = native.undo_find_changed.restype = number
    native.undo_note_references.argtypes = [anything, address]
    native.undo_has_new_references.argtypes = [anything, address]
    return native


@contextlib.contextmanager
def laid_out_for_forks() -> Iterator[None]:
    """For loading a large value so that forks copy little of it: see heap.c."""
    tracer = sys.modules.get("_tracemalloc")
    if tracer and tracer.is_tracing():  # it would remove our allocator when it stops
        yield
        return
    library().heap_set_loading(usable_cores())
    try:
        yield
    finally:
        library().heap_set_loading(0)


def share_numbers() -> None:
    """They are never freed after this."""
    kinds = [float, int]
    for module in _NUMBERS.keys() & sys.modules.keys():
        kinds += [getattr(sys.modules[module], name) for name in _NUMBERS[module]]
    table = (ctypes.c_void_p * (len(kinds) + 1))(*map(id, kinds))
    charge = ctypes.cast(ctypes.PyDLL(None).slackwater_hold, ctypes.c_void_p)
    # The file stays open, so that those who measure the node from outside can find it.
    library().heap_share_numbers(memfd_create("slackwater-numbers"), table, IMMORTAL, charge)
