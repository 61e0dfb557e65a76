"""The one queue of tasks: in backlogs and lanes, and for resources or room."""

from __future__ import annotations

from heapq import heappop, heappush
from typing import Any

from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import QUEUED, Task, Worker
from slackwater.protocol.base import KEY_MASK

# An entry packs (-priority, not hurried, key) into one integer, for the heap.
_HURRIED = KEY_MASK + 1


def rank(task: Task) -> int:
    """Lower goes first: by the user's priority, then by key, which is the graph's running order."""
    return task.key if task.options is None else task.key - 2 * _HURRIED * task.options.priority


def priority(task: Task) -> int:
    return 0 if task.options is None else task.options.priority


class Queue:
    """Tasks in one state that wait for one worker, or for any if that is None, in order of rank.

    It is never searched. A task that is cancelled or moved leaves its entry behind, which is
    skipped when it comes up, so the length may be too high.
    """

    __slots__ = ("_ranks", "_state", "_tasks", "_worker")

    def __init__(self, tasks: KeyMap[Task], worker: Worker | None, state: int = QUEUED) -> None:
        self._tasks = tasks
        self._state = state
        self._worker = worker
        self._ranks: list[int] = []  # a heap

    def __len__(self) -> int:
        return len(self._ranks)

    def push(self, task: Task, hurried: bool = False) -> None:
        task.worker = self._worker
        entry = task.key if task.options is None else rank(task)
        heappush(self._ranks, entry - _HURRIED if hurried else entry)

    def first(self) -> Task | None:
        ranks = self._ranks
        while ranks:
            if (task := self._waiting(ranks[0])) is not None:
                return task
            heappop(ranks)
        return None

    def is_first_hurried(self) -> bool:
        return bool(self._ranks[0] & _HURRIED)

    def drop_first(self) -> None:
        heappop(self._ranks)

    def tasks(self) -> list[Task]:
        return self.last(len(self))[::-1]

    def last(self, count: int) -> list[Task]:
        """Up to `count` tasks, the last first. Those that are pushed elsewhere have left."""
        self._ranks.sort()
        self.trim()
        latest = dict.fromkeys(self._ranks[: -count - 1 : -1])
        return [task for task in map(self._waiting, latest) if task is not None]

    def trim(self) -> None:
        """Forgets entries at the end whose tasks have left."""
        ranks = self._ranks
        while ranks and self._waiting(ranks[-1]) is None:
            ranks.pop()

    def _waiting(self, entry: int) -> Task | None:
        task, worker = self._tasks.get(entry & KEY_MASK), self._worker
        if task is None or task.state != self._state or task.worker is not worker:
            return None
        return None if worker is not None and task.key in worker.assigned else task


def drop_empty(queues: dict[Any, Queue]) -> None:
    for name in [name for name, queue in queues.items() if queue.first() is None]:
        del queues[name]
