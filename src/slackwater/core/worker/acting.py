"""What tasks with side effects are known to need, as memory can't be taken back from them."""

from __future__ import annotations

from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store

MOST_GROUPS = 64
FADING = 0.99  # of the greatest need, with each task that needs less
DOUBTFUL_SECONDS = 6.0  # in which the first of a kind may only be resting between two steps


class Acting:
    def __init__(self, store: Store, slots: Slots) -> None:
        self._store = store
        self._slots = slots
        self._needs: dict[int, int] = {}  # the most that such a task has lately taken, by group

    def learn(self, slot: Process, group: int, scratch: int, size: int) -> int:
        """One has made a result of this size. Returns the scratch to expect of similar tasks."""
        # A cache is filled once. What is added to earlier leavings may be added again, with slack.
        scratch += 2 * max(min(slot.held - slot.base, slot.left_behind), 0)
        if len(self._needs) > MOST_GROUPS:
            self._needs.clear()
        self._needs[group] = max(scratch + size, int(self._needs.get(group, 0) * FADING))
        if scratch > self._slots.small_grant:
            for task in self._slots.queue:  # these were sent before the scheduler knew it
                if task.run.group == group and task.is_untried:
                    task.scratch = max(task.scratch, scratch)
                    task.longest = max(task.longest, self._store.now - slot.started)
        return scratch

    def is_in_turns(self, task: Task) -> bool:
        """Whether its like can't all run at once. It is then lent nothing that it could keep."""
        need, count = self._needs.get(task.run.group, 0), self._slots.count
        return count > 1 and need > self._store.ledger.usable // count

    def need_of(self, task: Task) -> int:
        return self._needs.get(task.run.group, task.scratch)

    def to_come(self, slot: Process) -> int:
        """How much more its running task may yet take."""
        task, now, usable = slot.task, self._store.now, self._store.ledger.usable
        assert task is not None
        known = self.need_of(task)
        if (left := slot.base + known + known // 8 - slot.held) <= 0 and slot.is_growing(now):
            return usable
        if known > self._slots.small_grant:
            return max(left, 0)
        return usable // 2 if task.is_untried and now < slot.started + DOUBTFUL_SECONDS else 0

    def needed_to_finish(self, task: Task) -> int:
        """One that will have an effect can't move later. So with no disk to spill to, it starts
        only beside all that it and its like may still take."""
        needs, disk = self._needs, self._store.disk
        if not (needed := needs.get(task.run.group, 0)):
            return 0
        needed += sum(needs.get(each.task.run.group, 0) for each in self._slots.all if each.task)
        if not (disk.error or disk.room < needed):
            return 0
        ledger, inputs = self._store.ledger, sum(each.size for each in task.resident_inputs)
        most = ledger.usable * 15 // 16 - ledger.heap - inputs - self._slots.held
        return min(needed + needed // 8, most)
