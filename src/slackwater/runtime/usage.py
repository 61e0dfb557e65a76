"""How much of a core each running task is using."""

from __future__ import annotations

from collections.abc import Iterator

from slackwater.core.worker.events import Computed
from slackwater.runtime.measures import cpu_seconds, process_tree


class Usage:
    def __init__(self) -> None:
        self._seconds: dict[int, float] = {}  # by slot, at the last look
        self._looked_at = 0.0

    def look(self, pids: dict[int, int], now: float) -> Iterator[Computed]:
        """Since the last look, for those of these slots that were in it."""
        before, elapsed, self._looked_at = self._seconds, now - self._looked_at, now
        self._seconds = {at: sum(map(cpu_seconds, process_tree(pid))) for at, pid in pids.items()}
        for slot in self._seconds.keys() & before.keys():
            yield Computed(slot, (self._seconds[slot] - before[slot]) / elapsed)
