"""Tasks that can't begin, as the disk is full, fails or hangs: see journal/sick-spill-disks.md."""

from __future__ import annotations

from slackwater.core.worker.endings import Endings
from slackwater.core.worker.records import Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.base import Cause, Failure

PAUSE_SECONDS = 0.5
REMEMBERED_SECONDS = 5.0


class Refusals:
    """The first is reported at once, so that the task can go elsewhere. If it comes back, the next
    is reported after a pause, in which it has no slot. The worker goes on, as other tasks can."""

    def __init__(
        self, store: Store, slots: Slots, assigned: dict[int, Task], endings: Endings
    ) -> None:
        self._store = store
        self._slots = slots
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
        if self._slots.files.has_refused:
            self._refuse_queued()
        while self._unreported and self._unreported[0][0] <= now:
            _, task, failure = self._unreported.pop(0)
            if self._assigned.get(task.run.key) is task:
                self._endings.end(task, failure)
        lately = now - REMEMBERED_SECONDS
        self._refused_at = {key: at for key, at in self._refused_at.items() if at > lately}

    def _refuse_queued(self) -> None:
        """Set-up can't go elsewhere, so it waits a while for the disk, and then fails."""
        slots, setup = self._slots, self._slots.setup
        for task in [each for each in slots.queue if each.card is None]:
            run, lines = task.run, (setup.everyones, setup.present_line(task.run.user))
            whys = slots.files.refusal(run), *(setup.refusal(each, run.sets_up) for each in lines)
            if why := next(filter(None, whys), ""):
                name = setup.common.identity.name
                failure = Failure(Cause.NO_ROOM, f"can't run on the worker {name}, as {why}")
                if run.sets_up:
                    self._endings.give_up(task, failure)
                else:
                    slots.queue.remove(task)
                    self.add(task, failure)
