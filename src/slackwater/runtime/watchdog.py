"""Measures what a worker holds that its ledger has not handed out."""

from __future__ import annotations

import gc
import os
import time

from slackwater.config.limits import MIB
from slackwater.runtime.measures import anonymous_memory
from slackwater.system.linux import trim_heap

TRIM_BYTES = 4 * MIB  # of unexplained growth, after which the worker gives free heap back
TRIM_SECONDS = 1.0


class Watchdog:
    def __init__(self, cap: int) -> None:
        self.slack = max(8 * MIB, cap // 64)
        self._least = anonymous_memory(os.getpid())
        self._next_trim = 0.0

    def overhead(self, heap: int) -> int:
        held = anonymous_memory(os.getpid()) - heap
        if held > self._least + TRIM_BYTES and time.monotonic() > self._next_trim:
            gc.collect()  # it also empties Python's free lists, which pin whole arenas
            trim_heap()
            self._next_trim = time.monotonic() + TRIM_SECONDS
            held = anonymous_memory(os.getpid()) - heap
        return max(held, self._least) + self.slack
