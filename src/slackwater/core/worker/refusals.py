"""Tasks that their process could not begin, for want of room on the disk."""

from __future__ import annotations

from slackwater.core.worker.endings import Endings
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import Failure

PAUSE_SECONDS = 0.5
REMEMBERED_SECONDS = 5.0


class Refusals:
    """The first is reported at once, so that the task can go elsewhere. If it comes back, the next
    is reported after a pause, in which it has no slot. The worker goes on, as other tasks can."""

    def __init__(self, store: Store, assigned: dict[int, Task], endings: Endings) -> None:
        self._store = store
        self._assigned = assigned
        self._endings = endings
        self._refused_at: dict[int, float] = {}  # by key
        self._unreported: list[tuple[float, Task, Failure]] = []  # with when each is due

    def add(self, task: Task, failure: Failure) -> None:
        task.has_begun = task.had_effect = False
        if task.run.key in self._refused_at:
            self._unreported.append((self._store.now + PAUSE_SECONDS, task, failure))
        else:
            self._endings.end(task, failure)
        self._refused_at[task.run.key] = self._store.now

    def tick(self) -> None:
        now = self._store.now
        while self._unreported and self._unreported[0][0] <= now:
            _, task, failure = self._unreported.pop(0)
            if self._assigned.get(task.run.key) is task:
                self._endings.end(task, failure)
        lately = now - REMEMBERED_SECONDS
        self._refused_at = {key: at for key, at in self._refused_at.items() if at > lately}
