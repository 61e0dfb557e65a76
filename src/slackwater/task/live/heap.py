"""Lays a large value out so that forks copy little of it: see native/live/heap.c."""

from __future__ import annotations

import contextlib
import ctypes
import sys
from collections.abc import Iterator

from slackwater.system.cgroups import usable_cores
from slackwater.system.linux import memfd_create
from slackwater.task.live import native

_NUMBERS = {"numpy": ("float64", "float32", "int64", "int32"), "datetime": ("date",)}


@contextlib.contextmanager
def laid_out_for_forks() -> Iterator[None]:
    tracer = sys.modules.get("_tracemalloc")
    if tracer and tracer.is_tracing():  # it would remove our allocator when it stops
        yield
        return
    native.library().heap_set_loading(usable_cores())
    try:
        yield
    finally:
        native.library().heap_set_loading(0)


def share_numbers() -> None:
    """They are never freed after this."""
    kinds = [float, int]
    for module in _NUMBERS.keys() & sys.modules.keys():
        kinds += [getattr(sys.modules[module], name) for name in _NUMBERS[module]]
    table = (ctypes.c_void_p * (len(kinds) + 1))(*map(id, kinds))
    charge = ctypes.cast(ctypes.PyDLL(None).slackwater_hold, ctypes.c_void_p)
    # The file stays open, so that those who measure the node from outside can find it.
    native.library().heap_share_numbers(
        memfd_create("slackwater-numbers"), table, native.IMMORTAL, charge
    )
