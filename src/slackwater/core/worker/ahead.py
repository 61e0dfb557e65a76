"""Picks results to write before their memory is needed, so that the disk works from the start.

They stay in memory until it is needed. Being spread evenly, they also keep the disk evenly
busy when they are read back.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Container

from slackwater.core.worker.effects import Copy


class WriteAhead:
    def __init__(self) -> None:
        self._owed = 0.0
        self._due: OrderedDict[int, Copy] = OrderedDict()
        self._begun: dict[int, Copy] = {}

    def __contains__(self, key: int) -> bool:
        return key in self._begun

    def consider(self, copy: Copy, share: float) -> None:
        """Picks this share of new results."""
        self._owed += share
        if self._owed >= 1 and copy.offset >= 0:
            self._owed -= 1
            self._due[copy.key] = copy
        self._owed = min(self._owed, 1)

    def begin(self) -> Copy | None:
        """The next to write. One that a peer has read meanwhile may be dropped instead."""
        while self._due:
            key, copy = self._due.popitem(last=False)
            if copy.number and copy.disk < 0 and not (copy.busy or copy.elsewhere):
                self._begun[key] = copy
                return copy
        return None

    def written(self, uses: Container[int]) -> Copy | None:
        """The oldest that nothing is using. It can leave memory for free."""
        for copy in self._begun.values():
            if not (copy.busy or copy.pins or copy.hot or copy.key in uses):
                return copy
        return None

    def forget(self, key: int) -> None:
        self._due.pop(key, None)
        self._begun.pop(key, None)
