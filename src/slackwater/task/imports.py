"""Times imports, which say nothing of how long tasks like this one take."""

from __future__ import annotations

import sys
import time

LONGEST_MODULE = 0.1  # a longer gap between two imports is the task's own work


class ImportClock:
    """A finder that finds nothing, and adds up the time between the imports that pass it."""

    def __init__(self) -> None:
        self.seconds = self._last = 0.0
        sys.meta_path.insert(0, self)

    def reset(self) -> None:
        self.seconds = self._last = 0.0

    def find_spec(self, *_: object, **__: object) -> None:
        now = time.perf_counter()
        if now - self._last < LONGEST_MODULE:
            self.seconds += now - self._last
        self._last = now
