"""Work that grows with a graph, cut into slices so that no turn of the scheduler is long."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import TypeVar

from slackwater.core.state.records import Task

T = TypeVar("T")
Chore = Iterator[None]  # yields between slices

TASKS_AT_ONCE = 2_000
INPUTS_AT_ONCE = 20_000  # of those tasks, though one task's are never divided


class Chores:
    """Generators that each get one slice in turn."""

    def __init__(self) -> None:
        self.pending: deque[Chore] = deque()
        self._fresh = 0  # those at the front, which have had only their first slice
        self.spent = 0  # in this turn: see `spend`

    def start(self, chore: Chore) -> None:
        """Does the first slice now, which is all that most have."""
        for _ in chore:
            self.pending.insert(self._fresh, chore)
            self._fresh += 1
            break

    def advance(self) -> None:
        """A new one may only have found its turn spent, so it waits for no round of long ones."""
        if self._fresh:
            self._fresh -= 1
            has_older = len(self.pending) > self._fresh + 1
            self._resume(0)
            if not has_older:
                return
        if self.pending:
            self._resume(self._fresh)

    def _resume(self, place: int) -> None:
        chore, self.spent = self.pending[place], 0
        del self.pending[place]
        for _ in chore:
            self.pending.append(chore)
            break

    def spend(self, count: int) -> Chore:
        """`yield from` this before working on so many records. It waits only once the turn has had
        a whole slice, so a little work is done at once, and many littles are divided as one."""
        if self.spent >= TASKS_AT_ONCE:
            yield
        self.spent += count


def some_of(queue: deque[Task]) -> Iterator[Task]:
    """Takes one slice from the front of a queue, which may grow meanwhile."""
    inputs = 0
    for _ in range(TASKS_AT_ONCE):
        if not queue or inputs >= INPUTS_AT_ONCE:
            return
        task = queue.popleft()
        inputs += task.degree
        yield task


def pieces(items: list[T]) -> Iterator[list[T]]:
    return (items[at : at + TASKS_AT_ONCE] for at in range(0, len(items), TASKS_AT_ONCE))


def consume(items: list[T]) -> Iterator[list[T]]:
    """Empties a list a slice at a time, first items first."""
    items.reverse()
    while items:
        piece = items[: -TASKS_AT_ONCE - 1 : -1]
        del items[-TASKS_AT_ONCE:]
        yield piece
