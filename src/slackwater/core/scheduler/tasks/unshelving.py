"""Brings back the bytes of shelved results that tasks need again, a batch at a time.

They then travel in those tasks' runs, as they did at first. A worker can also fetch each from the
scheduler, which costs several times what its task does. That is left for a read that fails.
"""

from __future__ import annotations

from collections.abc import Callable

from slackwater.core.scheduler.base.events import OwnCopy, Unshelved
from slackwater.core.state.records import Result, Task
from slackwater.core.state.stored import Shelf

READS_AT_ONCE = 4  # batches. The others' results gather meanwhile


class Unshelving:
    def __init__(self, wake: Callable[[list[Task]], None]) -> None:
        """`wake` has the inputs of waiting tasks checked again."""
        self._wake = wake
        self.awaited: dict[int, tuple[Result, list[Task]]] = {}  # by key, with the tasks held up
        self._due: dict[int, list[OwnCopy]] = {}  # by batch
        self._reading = 0

    def add(self, result: Result) -> None:
        if result.key not in self.awaited:
            self.awaited[result.key] = result, []
            copy = OwnCopy(result.key, result.checksum, result.batch.key, Shelf.FACTS)
            self._due.setdefault(copy.batch, []).append(copy)

    def holds_up(self, task: Task) -> bool:
        """Whether one of its inputs is being read. If so, it is woken afterwards."""
        for dep in task.deps:
            if dep.key in self.awaited:
                self.awaited[dep.key][1].append(task)
                return True
        return False

    def take_due(self) -> list[list[OwnCopy]]:
        """Each list is of one batch, and must be answered with `Unshelved`."""
        due = []
        while self._due and self._reading < READS_AT_ONCE:
            due.append(self._due.pop(next(iter(self._due))))
            self._reading += 1
        return due

    def read(self, event: Unshelved) -> None:
        self._reading -= 1
        woken: list[Task] = []
        for copy in event.copies:
            result, tasks = self.awaited.pop(copy.key)
            if result.ready and result.is_shelved and result.checksum == copy.checksum:
                result.data = event.found.get(copy.key)
            woken += tasks
        self._wake(woken)
