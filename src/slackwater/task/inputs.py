"""Turns placed inputs into values that no earlier task has changed.

The whole arena is mapped once, read-only. A shared input is a window on that mapping which
Python believes is writable, because libraries refuse read-only arrays that they never write to.
A real write ends the process with SIGSEGV, and the worker runs the task again on copies.
"""

from __future__ import annotations

import ctypes
import gc
import os
import signal
import time
import weakref
from dataclasses import dataclass
from typing import Any, NoReturn

from slackwater.config.limits import KIB
from slackwater.protocol.slots import Placed
from slackwater.serialization import deserialize, is_plain_data, pickle_bytes
from slackwater.task.outputs import SpillFile
from slackwater.task.snapshot import Snapshot

COSTLY_PICKLE_BYTES = 32 * KIB
MAX_BUFFER_RATIO = 8  # a value that is mostly buffers is better mapped than kept as a copy
KEEP_SECONDS = 30.0


@dataclass(slots=True)
class _Kept:
    value: Any
    snapshot: Snapshot | None  # None once a task has changed it: the next one would, too
    used: float


def insist_on_copies() -> NoReturn:
    """Ends the process as a write to a shared input would."""
    signal.signal(signal.SIGSEGV, signal.SIG_DFL)
    signal.raise_signal(signal.SIGSEGV)
    os._exit(1)


class Inputs:
    def __init__(self, address: int, arena_bytes: int, spill_file: SpillFile) -> None:
        self._spill_file = spill_file
        self.may_keep = True
        self._address = address
        self._window_type = ctypes.c_ubyte * arena_bytes
        self._arena = memoryview(self._window_type.from_address(self._address)).cast("B")
        self._window: weakref.ref[Any] | None = None
        self._kept: dict[tuple[int, int], _Kept] = {}

    @property
    def has_shared(self) -> bool:
        """Whether an input has been shared since the last successful `let_go`."""
        return self._window is not None

    @property
    def has_kept(self) -> bool:
        return bool(self._kept)

    def load(self, placed: Placed, only_read: bool = False) -> Any:
        if placed.data is not None:
            return deserialize(memoryview(placed.data), copy=True)
        if placed.on_disk:
            return self._spill_file.load(placed)
        span = slice(placed.offset, placed.offset + placed.size)
        if (placed.hot or self._kept) and self.may_keep:
            parsed = pickle_bytes(self._arena[span])
            costly = parsed >= max(COSTLY_PICKLE_BYTES, placed.size // MAX_BUFFER_RATIO)
            if costly and (placed.hot or (placed.key, placed.checksum) in self._kept):
                return self._load_costly(placed, self._arena[span])
        if not (placed.shared or (only_read and is_plain_data(self._arena[span]))):
            return deserialize(self._arena[span], copy=True)
        window = None if self._window is None else self._window()
        if window is None:
            window = self._window_type.from_address(self._address)
            self._window = weakref.ref(window)
        return deserialize(memoryview(window).cast("B")[span])

    def is_referred_to(self) -> bool:
        return self._window is not None and self._window() is not None

    def let_go(self) -> bool:
        """False if something still refers to the arena, whose space is about to be reused."""
        for generation in range(3):
            if not self.is_referred_to():
                break
            gc.collect(generation)
        if self.is_referred_to():
            self.drop_kept()
            if self.is_referred_to():
                return False
        self._window = None
        return True

    def drop_kept(self) -> None:
        self._kept.clear()
        gc.collect()

    def drop_stale(self) -> None:
        if self._kept:
            oldest = time.monotonic() - KEEP_SECONDS
            self._kept = {name: kept for name, kept in self._kept.items() if kept.used > oldest}

    def _load_costly(self, placed: Placed, view: memoryview) -> Any:
        name = (placed.key, placed.checksum)
        kept = self._kept.get(name)
        if kept is None:
            kept = self._kept[name] = _Kept(None, None, time.monotonic())
            kept.value = deserialize(view, copy=True)
            kept.snapshot = Snapshot(kept.value)
            return kept.value
        kept.used = time.monotonic()
        if kept.snapshot is not None and kept.snapshot.is_intact():
            return kept.value
        kept.value = kept.snapshot = None
        return deserialize(view, copy=True)
