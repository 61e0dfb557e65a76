"""Copies that a scheduler freed although its state folder may be the wrong one."""

from __future__ import annotations

from itertools import takewhile

from slackwater.core.worker.effects import Copy

KEEP_SECONDS = 3600.0  # for an operator to notice, and to start again from the right folder


class Unclaimed(dict[Copy, float]):
    """Each with the time until which it is kept, oldest first. They give way to anything else."""

    def __init__(self) -> None:
        self.size = 0
        self._in_arena: dict[Copy, None] = {}  # entries go stale

    def add(self, copy: Copy, now: float) -> None:
        if copy not in self:
            self[copy] = now + KEEP_SECONDS
            self.size += copy.size
        if copy.offset >= 0:
            self._in_arena[copy] = None

    def discard(self, copy: Copy) -> None:
        if self.pop(copy, None) is not None:
            self.size -= copy.size
            self._in_arena.pop(copy, None)

    def take_from_arena(self) -> Copy | None:
        """One that could leave memory now. If it stays after all, it must be added again."""
        while self._in_arena:
            copy, _ = self._in_arena.popitem()
            if copy.offset >= 0 and not (copy.pins or copy.busy):
                return copy
        return None

    def expired(self, now: float) -> list[Copy]:
        return list(takewhile(lambda copy: self[copy] <= now, self))
