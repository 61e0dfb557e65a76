"""Chooses which unused result leaves memory next."""

from __future__ import annotations

from collections import OrderedDict

from slackwater.core.worker.effects import Copy
from slackwater.protocol.base import COUNTER_BITS, KEY_MASK

STALE_SECONDS = 30.0


def _distance(copy: Copy) -> int:
    """Keys run in rising order. A result with no known use is farther than any with one."""
    return copy.next_use or KEY_MASK + copy.key


class Eviction:
    """Least recently used first, within the session that keeps the most here."""

    def __init__(self, use_hints: bool = True) -> None:
        self._use_hints = use_hints
        self._copies: dict[int, OrderedDict[int, Copy]] = {}
        self._bytes: dict[int, int] = {}

    def add(self, copy: Copy) -> None:
        owner = copy.key >> COUNTER_BITS
        if (copies := self._copies.get(owner)) is None:
            copies = self._copies[owner] = OrderedDict()
            self._bytes[owner] = 0
        if copy.key not in copies:
            copies[copy.key] = copy
            self._bytes[owner] += copy.size

    def discard(self, copy: Copy) -> None:
        owner = copy.key >> COUNTER_BITS
        copies = self._copies.get(owner)
        if copies is not None and copies.get(copy.key) is copy:
            del copies[copy.key]
            self._bytes[owner] -= copy.size
            if not copies:
                del self._copies[owner], self._bytes[owner]

    def pop(self, now: float) -> Copy | None:
        if not self._bytes:
            return None
        copies = self._copies[max(self._bytes, key=self._bytes.__getitem__)]
        while (victim := next(iter(copies.values()))).lives:
            victim.lives -= 1
            copies.move_to_end(victim.key)
        if self._use_hints and not victim.hot and now - victim.touched < STALE_SECONDS:
            newest = next(reversed(copies.values()))
            if not newest.hot and _distance(newest) > _distance(victim):
                victim = newest
        self.discard(victim)
        return victim
