"""Keeps the partitions of persisted collections loaded, if that spares later queries much work.

Each is kept by a task process, not by a holder, and its tasks prefer that process. It is a cache,
which goes as soon as memory is wanted.
"""

from __future__ import annotations

from slackwater.core.worker.processes.process import Process, Value
from slackwater.core.worker.processes.tree import Tree
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of
from slackwater.protocol.live import LARGE_VALUE, Costly

MOST_REMEMBERED = 1_024  # partitions, and sessions
MOST_IN_PROCESSES, MOST_IN_ALL = 0.6, 0.75  # of memory, for one more to be kept
LONGEST_WAIT = 1.0  # seconds, for the process that has one


class Partitions:
    def __init__(self, tree: Tree, store: Store) -> None:
        self._tree = tree
        self._store = store
        self._seconds: dict[int, float] = {}  # that each one's load takes, by key
        self._looking_up: dict[int, float] = {}  # the same for an index, by session

    def note_costly(self, said: Costly) -> None:
        """Loaded objects are kept from their second use on, since watching them costs something.

        An index costs so much more to build that its siblings are kept from their first.
        """
        if self._is_held(said.key):
            known = self._looking_up if said.is_index else self._seconds
            known[session_of(said.key) if said.is_index else said.key] = said.seconds
            if len(known) > MOST_REMEMBERED:
                del known[next(iter(known))]

    def add_to(self, task: Task) -> None:
        """Adds them to the `reused` inputs of a task that has just come."""
        if (self._seconds or self._looking_up) and not task.run.sets_up:
            for each in task.stored:
                is_costly = each.size >= LARGE_VALUE and self._cost(each.key)
                if is_costly and not (each.hot or each.single) and self._is_held(each.key):
                    task.reused.append(each)

    def fits(self, value: Value, process: Process | None = None) -> bool:
        """Whether this process has it, or by default any, or else there is room to spare."""
        if any(value in each.values for each in ([process] if process else self._tree.leaves)):
            return True
        ledger = self._store.ledger
        size = value.likely_size + sum(each.held for each in self._tree.by_index.values())
        in_all = size + ledger.arena.used + ledger.heap
        return size < MOST_IN_PROCESSES * ledger.usable and in_all < MOST_IN_ALL * ledger.usable

    def pays(self, value: Value) -> bool:
        """After a task that was to keep it. False if it did not, or if most have had to load it."""
        return 0 < value.loads <= 3 + value.uses // 2

    def must_wait(self, task: Task, values: list[Value]) -> bool:
        """For a busy process that has these, for as long as another would take to load them.

        That time begins once the idle ones have no tasks on partitions of their own.
        """
        leaves, store = self._tree.leaves, self._store
        if all(each.lacks(values) or not each.task for each in leaves):
            return False
        task.waiting_since = task.waiting_since or store.now
        seconds = min(sum(self._cost(each.key) for each in values), LONGEST_WAIT)
        if any(value.key in store.uses for each in leaves if each.is_idle for value in each.values):
            seconds = LONGEST_WAIT
        return store.now < task.waiting_since + seconds

    def _cost(self, key: int) -> float:
        return self._seconds.get(key) or self._looking_up.get(session_of(key), 0.0)

    def _is_held(self, key: int) -> bool:
        copy = self._store.copies.get(key)
        return copy is not None and not (copy.next_use or copy.assembled)
