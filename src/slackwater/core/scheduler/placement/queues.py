# mypy: disable-error-code="empty-body"
"""The one queue of tasks: in backlogs and lanes, and for resources or room."""

from __future__ import annotations

from typing import Any

from slackwater.core.state.native import native_type
from slackwater.core.state.records import QUEUED, Task, Worker
from slackwater.protocol.base import KEY_MASK


def rank(task: Task) -> int:
    """Lower goes first: by the user's priority, then by key, which is the graph's running order."""
    return task.key if task.options is None else task.key - (KEY_MASK + 1) * task.options.priority


def priority(task: Task) -> int:
    return 0 if task.options is None else task.options.priority


@native_type
class Queue:
    """Tasks in one state that wait for one worker, or for any if that is None, in order of rank.

    It is never searched. A task that is cancelled or moved leaves its entry behind, which is
    skipped when it comes up, so the length may be too high.
    """

    def __init__(self, worker: Worker | None, state: int = QUEUED) -> None:
        self._state = state
        self._worker = worker
        self._window = None if worker is None else worker.assigned  # a task in that has left

    def __len__(self) -> int: ...

    def push(self, task: Task, hurried: bool, /) -> None:
        """A hurried one goes before the others of its priority."""

    def first(self) -> Task | None: ...

    def is_first_hurried(self) -> bool: ...

    def drop_first(self) -> None: ...

    def tasks(self) -> list[Task]:
        return self.last(len(self))[::-1]

    def last(self, count: int, /) -> list[Task]:
        """Up to `count` tasks, the last first. Those that are pushed elsewhere have left."""

    def trim(self) -> None:
        """Forgets entries at the end whose tasks have left."""


def drop_empty(queues: dict[Any, Queue]) -> None:
    for name in [name for name, queue in queues.items() if queue.first() is None]:
        del queues[name]
