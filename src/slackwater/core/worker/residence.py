"""Tells the scheduler which copies have been written, have left memory, or have come back."""

from __future__ import annotations

from slackwater.core.worker.effects import Copy
from slackwater.protocol.workers import Spilled


class Residence:
    """Gathers changes into one message, which gives each copy's latest place."""

    def __init__(self) -> None:
        self.written: list[int] = []
        self._moved: dict[int, None] = {}

    def moved(self, copy: Copy) -> None:
        self._moved[copy.key] = None

    def take(self, copies: dict[int, Copy]) -> Spilled | None:
        if not (self._moved or self.written):
            return None
        report = Spilled([], [], self.written)
        for copy in filter(None, map(copies.get, self._moved)):
            (report.loaded if copy.ready else report.keys).append(copy.key)
        self.written, self._moved = [], {}
        return report
