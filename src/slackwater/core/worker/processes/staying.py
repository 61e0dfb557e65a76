"""Which task process has the value of each result that can't be pickled."""

from __future__ import annotations

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store


class Staying:
    """The store has only a stub. It is lost, like a damaged copy, when its process ends."""

    def __init__(self, store: Store) -> None:
        self.keepers: dict[Process, list[Copy]] = {}
        self._store = store

    def add(self, process: Process, copy: Copy) -> None:
        self.keepers.setdefault(process, []).append(copy)

    def keeper_for(self, task: Task) -> Process | None:
        """The process that a task must run in, if there is one."""
        keys = {each.key for each in task.stored if each.stays}
        for process, copies in self.keepers.items() if keys else ():
            if any(copy.key in keys and self._is_held(copy) for copy in copies):
                return process
        return None

    def take_freed(self, process: Process) -> list[int]:
        """The keys whose values the process can drop."""
        copies = self.keepers.pop(process)
        if held := list(filter(self._is_held, copies)):
            self.keepers[process] = held
        return list({copy.key for copy in copies} - {copy.key for copy in held})

    def process_ended(self, process: Process) -> None:
        for copy in filter(self._is_held, self.keepers.pop(process, ())):
            self._store.damaged(copy)

    def _is_held(self, copy: Copy) -> bool:
        return self._store.copies.get(copy.key) is copy
