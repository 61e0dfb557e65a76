"""Picks results to write before their memory is needed, so that the disk works from the start.

They stay in memory until it is needed. Being spread evenly, they also keep the disk evenly
busy when they are read back.
"""

from __future__ import annotations

from slackwater.core.worker.effects import Copy


class WriteAhead:
    def __init__(self) -> None:
        self.due: dict[int, Copy] = {}
        self.writing: set[int] = set()
        self._owed = 0.0

    def consider(self, copy: Copy, share: float) -> None:
        """Picks this share of new results."""
        self._owed += share
        if self._owed >= 1 and copy.offset >= 0:
            self._owed -= 1
            self.due[copy.key] = copy
        self._owed = min(self._owed, 1)

    def begin(self) -> Copy | None:
        """The next to write. If the disk lags, the oldest stay, as they will be needed first.

        One that a peer has read meanwhile may be dropped instead.
        """
        while self.due:
            key, copy = self.due.popitem()
            if copy.number and copy.disk < 0 and not (copy.busy or copy.elsewhere):
                self.writing.add(key)
                return copy
        return None

    def forget(self, key: int) -> None:
        self.due.pop(key, None)
        self.writing.discard(key)
