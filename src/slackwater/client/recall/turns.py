"""Has `as_completed` give a resuming script its futures in the order that its earlier run got."""

from __future__ import annotations

import heapq
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import Generic, TypeVar

T = TypeVar("T")


class Turns(Generic[T]):
    """Those that no earlier run was given come after the others, as they end."""

    def __init__(self, ranks: Mapping[int, int]) -> None:
        self._ranks = ranks  # by the futures' ids
        self._due: list[int] = []  # a heap of ranks
        self._ended = defaultdict[int | None, deque[T]](deque)

    def expect(self, id: int) -> None:
        if id in self._ranks:
            heapq.heappush(self._due, self._ranks[id])

    def holds_back(self, id: int, future: T) -> bool:
        """It has ended. If this is true, `next` will give it."""
        if is_held := bool(self._due or self._ended):
            self._ended[self._ranks.get(id)].append(future)
        return is_held

    def next(self) -> T | None:
        if (rank := self._due[0] if self._due else None) not in self._ended:
            return None
        future = self._ended[rank].popleft()
        if not self._ended[rank]:
            del self._ended[rank]
        if self._due:
            heapq.heappop(self._due)
        return future
