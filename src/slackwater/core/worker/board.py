"""The board, from which a process that ends a task takes its next without waiting for the worker.

Every task reaches its process on a card. An idle process is dealt one, with a suit. From then on
it takes the first card on offer, for as long as that is of its suit, and otherwise it rests. So
what the worker knows of an idle process is always true, but a running one may have gone on.

`clear` makes that true as well, and keeps it so, as no suit is used again. It must come before
anything is done to a running task that would be wrong for its successor, such as killing it.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.records import Card, Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.memory import SPARE
from slackwater.protocol.slots import Result, WentOn

MEMORY = 16  # tasks, over which the usual time of one is taken
LONG_SECONDS = 0.05  # a task counts as no longer, so that a rare long one is soon forgotten


class Cards(Protocol):
    """The shared memory. Neither call waits, and only these can't be events or effects."""

    def withdraw(self, card: int) -> bool:
        """False if a process has taken it. The next `collect` then says which."""

    def collect(self) -> list[WentOn]:
        """Each step from one card to the next since the last call, in order for each process."""


class Untaken:
    """The cards of a driver whose processes always rest."""

    def withdraw(self, card: int) -> bool:
        return True

    def collect(self) -> list[WentOn]:
        return []


class Board:
    """A task on offer stays in the queue, with its inputs pinned and space for its result."""

    def __init__(
        self,
        store: Store,
        slots: Slots,
        cards: Cards,
        finish: Callable[[Process, Result, bool], None],
    ) -> None:
        self.offered: dict[int, Task] = {}  # by card
        self.size = 0  # the sum of theirs
        self.seconds = LONG_SECONDS  # that a task usually takes
        self.steps = 0  # ever taken from one card to the next
        self._store = store
        self._slots = slots
        self._cards = cards
        self._finish = finish

    def note_time(self, seconds: float) -> None:
        self.seconds += (min(seconds, LONG_SECONDS) - self.seconds) / MEMORY

    def collect(self) -> None:
        if self.offered:
            for step in self._cards.collect():
                self._follow(step)

    def _follow(self, step: WentOn) -> None:
        """Notes what a process holds, finishes its old task and begins the new."""
        slots = self._slots
        slot, task = slots.tree.by_index[step.slot], self.offered[step.card]
        result, size, peak, free_heap, _ = step.outcome
        size = min(size + SPARE, slot.allowance)  # it goes on with the allowance that it has
        slot.free_heap = min(free_heap, size)
        slot.held, slot.peak = size - slot.free_heap, max(peak, slot.peak)
        self._finish(slot, result, True)
        card = self._take(task)
        slots.begin(slot, task, card.expected)
        slot.card, slot.pinned, slot.output = card.number, card.pinned, card.output
        if task.reused:
            slots.sharing.place(slot, task, [])
        self.steps += 1

    def withdraw(self, task: Task) -> bool:
        """False if it has begun. It has then left the queue, and may even have ended."""
        if task.card is None:
            return True
        if not self._cards.withdraw(task.card.number):
            self.collect()
            return False
        card = self._take(task)
        self._slots.spare_cards.append(card.number)
        for copy in card.pinned:
            self._store.unpin(copy)
        if card.output is not None:
            self._store.release(card.output)
        return True

    def clear(self) -> bool:
        """Each running process will rest after the task that it is now known to have.

        False if nothing was on offer, so that nothing else has changed.
        """
        self._slots.suits.clear()
        tasks = [each for each in self._slots.queue if each.card] if self.offered else []
        for task in reversed(tasks):  # so that none is taken out of turn
            self.withdraw(task)
        return bool(tasks)

    def _take(self, task: Task) -> Card:
        card, task.card = task.card, None
        assert card is not None
        del self.offered[card.number]
        self.size -= card.size
        return card
