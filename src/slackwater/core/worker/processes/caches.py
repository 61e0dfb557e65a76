"""Treats what a client's tasks leave in a process, such as a model, as one more loaded value.

That is done only if a copy for each slot would not fit. The process then becomes a holder or, if it
can't be forked, only as many processes are used as fit.
"""

from __future__ import annotations

from slackwater.config.limits import MIB
from slackwater.core.worker.files import Files
from slackwater.core.worker.processes.holders import Holders
from slackwater.core.worker.processes.process import Process, Value
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of
from slackwater.protocol.live import CACHE_KEY
from slackwater.protocol.tasks import Input

MOST_REMEMBERED = 64  # sessions
LEAST_CACHE = 16 * MIB
LEAST_WITH_IMPORTS = 256 * MIB  # a line shares those, with every client
_STAND_IN = Input(CACHE_KEY, 0, 0)


class Caches:
    def __init__(self, holders: Holders, files: Files, store: Store, slots: int) -> None:
        self._holders = holders
        self._ledger = store.ledger
        self._slots = slots
        self._files = files
        self._known: dict[tuple[int, str], tuple[Value, int]] = {}  # with the group that made it

    def note_gain(self, process: Process, task: Task, queue: list[Task]) -> None:
        """The task has just ended, and its process holds more than it did."""
        gain, run = process.held - process.base - process.repeated_size, task.run
        least = LEAST_WITH_IMPORTS if process.has_imported else LEAST_CACHE
        if self._slots == 1 or gain < max(least, self._ledger.usable * 2 // 3 // self._slots):
            return
        if run.sets_up or process.kept or process.twin_of:
            return
        if any(e.key != CACHE_KEY for e in process.values):
            return
        if process.holder and not process.holder.values.isdisjoint(process.taken):
            return  # it may only have copied their pages
        if self._known.get(owner := self._owner(task), (None, None))[1] != run.group:
            self._known[owner] = Value(CACHE_KEY, 0, gain, is_reused=True), run.group
            if len(self._known) > MOST_REMEMBERED:
                del self._known[next(iter(self._known))]
            for each in queue:
                self.add_to(each)
        process.values = {self._known[owner][0]}

    def add_to(self, task: Task) -> None:
        if self._known and self.of(task) and _STAND_IN not in task.reused:
            task.reused.append(_STAND_IN)

    def wants_holder(self, values: list[Value]) -> bool:
        return any(
            each.key == CACHE_KEY and not (each.is_apart or each.is_cheap) for each in values
        )

    def of(self, task: Task) -> list[Value]:
        """A client's other tasks may want it too, but are not expected to make it."""
        value, group = self._known.get(self._owner(task), (None, None))
        if value is None or task.run.sets_up or any(each.stays for each in task.stored):
            return []
        is_held = any(value in each.values for each in self._holders.sound())
        return [value] if is_held or group == task.run.group else []

    def _owner(self, task: Task) -> tuple[int, str]:
        return session_of(task.run.key), self._files.variables_of(task.run)
