"""Lends the slot of one of Dask's readers while it waits for storage, so that its core has work.

The reader keeps its process and its memory, and goes on only once it has a slot again. So no more
tasks run than there are slots. A writer that only waits for its commit needs none again.
See journal/waiting-for-storage.md.
"""

from __future__ import annotations

from collections import deque

from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Task
from slackwater.core.worker.restarts import Reason
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.slots import Granted

MOST_A_SLOT, MOST_BEYOND_SLOTS = 7, 24  # loans at once
PROCESS_SECONDS = 0.2  # of waiting, which is worth one more process and its client for the storage
BRIEF_SECONDS = 2.0  # in a slot; a reader would wait too long for a task that takes more
MOST_IN_PROCESSES, MOST_FOR_ONE = 0.5, 0.7  # of memory: for another loan; a lone slot's first
PROMPT_SECONDS = 0.05  # within which a task that begins by reading gives its slot up
NEAR = 3  # queued tasks
IDLE_SECONDS = 2.0  # with no wait, after which it starts afresh
STUCK_SECONDS = 1.0
UNRETURNED_SECONDS = 5.0  # with no slot for any reader, which may hold a file's lock
LONGEST_TICK_SECONDS = 0.5  # in a longer one, the worker was frozen
MOST_BARRED = 64


class Lending:
    def __init__(self, store: Store, slots: Slots) -> None:
        self.is_on = False  # a reader has waited lately
        self.most = 0  # loans at once since then; the scheduler sends as many more tasks
        self.has_put_off = False  # a reader's return, which `advance` must see to again
        self._store = store
        self._slots = slots
        self._away: dict[Process, tuple[Task, float]] = {}  # since when
        self._back: dict[Process, Task] = {}  # these wait for a slot
        self._waited: dict[Task, float] = {}
        self._is_brief: dict[int, bool] = {}  # by group
        self._is_prompt: dict[int, bool] = {}
        self._barred = deque[int](maxlen=MOST_BARRED)  # groups that did not get a slot back
        self._in_all = self._latest = self._moved_at = self._ticked_at = 0.0
        self._unserved = 0.0  # seconds for which readers have waited, and none has had a slot

    def away(self, slot: Process, for_good: bool) -> None:
        """One that will need a slot again lends only if it could start again at no other cost."""
        if (task := slot.task) is None or task.run.group in self._barred:
            return
        is_tied = task.is_tied and not for_good
        if not (is_tied or task.run.sets_up or task.reasons or slot.is_irreplaceable):
            self.is_on, self._away[slot] = True, (task, now := self._store.now)
            if task not in self._waited:
                self._is_prompt[task.run.group] = now - slot.started < PROMPT_SECONDS

    def back(self, slot: Process) -> None:
        if slot not in self._away:
            return self._slots.tell(slot, Granted())
        self._back[slot] = self._end_wait(slot)

    def _end_wait(self, slot: Process) -> Task:
        (task, since), now = self._away.pop(slot), self._store.now
        self._waited[task] = self._waited.get(task, 0.0) + now - since
        self._in_all, self._latest, slot.has_lent = self._in_all + now - since, now, False
        return task

    def finished(self, task: Task, seconds: float) -> None:
        for slot in [each for each, (its, _) in self._away.items() if its is task]:
            self._end_wait(slot)
        is_brief = seconds - self._waited.pop(task, 0.0) < BRIEF_SECONDS
        self._is_brief[task.run.group] = is_brief

    def advance(self, is_short: bool, may_put_off: bool) -> None:
        """Comes before tasks are started. `is_short` says that some task lacks memory."""
        slots, present = self._slots, set(self._slots.all)
        for slot in [p for p, e in self._away.items() if p.task is not e[0] or p not in present]:
            self._end_wait(slot)
        self._back = {p: task for p, task in self._back.items() if p.task is task and p in present}
        free = slots.count - len(self._running()) if self._back else 0
        due = sorted(self._back, key=lambda each: each.started)[: max(free, 0)]
        due[:0] = [slot for slot, task in self._back.items() if task.is_tied and slot not in due]
        for slot in self._back:
            slot.has_lent = False
        self.has_put_off = bool(due) and may_put_off and not is_short and self._reads_ahead(due)
        if self.has_put_off:
            due.pop().has_lent = True
        for slot in due:
            del self._back[slot]
            self._unserved = 0.0
            slots.tell(slot, Granted())
        loans = 0 if is_short or not self._away else self._most_loans()
        for number, slot in enumerate(self._away):
            slot.has_lent = number < loans
        slots.lent_at = self._store.now if loans > 0 else slots.lent_at
        self.most = max(self.most, min(loans, len(self._away)))

    def _reads_ahead(self, due: list[Process]) -> bool:
        """Whether the next reader should begin first, so that its wait passes as these compute."""
        if self._away or len(self._back) > len(due) or self._unserved > BRIEF_SECONDS:
            return False
        is_near = any(self._is_prompt.get(task.run.group) for task in self._slots.queue[:NEAR])
        return is_near and self._most_loans() > 0

    def tick(self) -> tuple[Process, Reason] | None:
        """Returns a reader that must start again, as those in the slots may be waiting for it."""
        now = self._store.now
        if not (self._away or self._back) and now > self._latest + IDLE_SECONDS:
            self.is_on, self.most, self._in_all = False, 0, 0.0
            self._is_brief.clear()
            self._is_prompt.clear()
        tasks = {each.task for each in self._slots.all}
        self._waited = {task: seconds for task, seconds in self._waited.items() if task in tasks}
        back = [slot for slot, task in self._back.items() if slot.task is task and task in tasks]
        if not back or self._store.leaving or not all(e.waiting_since for e in self._running()):
            self._moved_at = now
        step, self._ticked_at = min(now - self._ticked_at, LONGEST_TICK_SECONDS), now
        self._unserved = self._unserved + step if back else 0.0
        if (reader := max(back, key=lambda each: each.started, default=None)) is None:
            return None
        if now > self._moved_at + STUCK_SECONDS:
            return reader, Reason.OUSTED
        if self._unserved <= UNRETURNED_SECONDS:
            return None
        if (group := self._back[reader].run.group) not in self._barred:
            self._barred.append(group)
        return reader, Reason.UNRETURNED

    def _running(self) -> list[Process]:
        """With those that wait for a lock or the like, as they may go on at any moment."""
        busy = [e for e in self._slots.all if e.task and not e.has_seceded]
        return [each for each in busy if each not in self._away and each not in self._back]

    def _most_loans(self) -> int:
        slots, now = self._slots, self._store.now
        if not all(self._is_brief.get(task.run.group) for task in slots.queue):
            return 0
        waited = self._in_all + sum(now - since for _, since in self._away.values())
        worth = max(int(waited / PROCESS_SECONDS), len(slots.all) - slots.count)
        busy = [each for each in slots.all if each.task]
        least = sum(max(each.held, each.expected) for each in busy)
        warm = sum(max(each.held + each.reused_heap(now), each.expected) for each in busy)
        usable, in_parents = self._store.ledger.usable, sum(each.held for each in slots.parents)
        fit, first = (
            int((share * usable - in_parents) * len(busy) // max(size, 1)) - slots.count
            for share, size in ((MOST_IN_PROCESSES, warm), (MOST_FOR_ONE, least))
        )
        fit = max(fit, min(first, 1)) if slots.count == 1 else fit
        return min(worth, fit, MOST_A_SLOT * slots.count, slots.count + MOST_BEYOND_SLOTS)
