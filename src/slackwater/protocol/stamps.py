"""When published names last changed. Workers remember this, so an old state folder is noticed."""

from __future__ import annotations

from heapq import nsmallest

from slackwater.protocol.base import Message

REMEMBERED_NAMES = 256  # 5 KiB in each worker's greeting


class Stamps(Message):
    """Stamps rise with each change, across restarts too. Merging in any order gives the same."""

    latest: dict[int, int] = {}  # by the digest of a name
    forgotten: int = 0  # the highest stamp that has been left out for room

    def merge(self, other: Stamps) -> None:
        latest = self.latest
        for name, stamp in other.latest.items():
            latest[name] = max(stamp, latest.get(name, 0))
        self.forgotten = max(self.forgotten, other.forgotten)
        for name in nsmallest(len(latest) - REMEMBERED_NAMES, latest, key=latest.__getitem__):
            self.forgotten = max(self.forgotten, latest.pop(name))
