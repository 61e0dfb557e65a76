"""Groups a worker's tasks by their tables, once those don't fit in its memory together.

In key order, each partition would take every table in turn, and load it again. So a task whose
table would push another out is *set aside*, and the worker goes on with the tables that it has.
When it runs out of those tasks, or the partitions that wait take too much room, or later work has
passed them for long, it *changes* to one more table, for all that has been set aside. Tables that
fit leave the order as it is. See journal/several-tables.md.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import chain, islice

from slackwater.config.limits import MIB
from slackwater.core.scheduler.placement.queues import Queue, rank
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.tuning import LANE_INPUT, SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker

LEAST_USES = 16  # of a table that is not hot
MOST_INPUTS = 64  # of a task; a wider one gathers, and is never set aside
WATCHED = 0.25  # of a worker's room: tables that take less are never grouped
FITTING = 0.8  # of it, for tables that have not yet been seen to leave its memory
# The partitions that wait may take this share of the room, with the largest set of tables; or at
# least so much; or so many times the tables' size, within a share of the disk.
WAITING, LEAST_WAITING, TIMES_TABLES, DISK_SHARE = 0.75, 0.1, 8, 0.25
LEAST_PATIENCE, BYTES_A_SECOND = 5.0, 25 * MIB

Tables = tuple[Result, ...]


def tables_of(task: Task) -> Tables:
    """Its large inputs that many other tasks take too."""
    if task.degree > MOST_INPUTS:
        return ()
    return tuple([dep for dep in task.deps if dep.size >= LANE_INPUT and _is_shared(dep)])


def patience(size: int) -> float:
    """Seconds for which later work may pass a task, to spare loading tables of this size.

    It is about ten times as long as the loading.
    """
    return max(size / BYTES_A_SECOND, LEAST_PATIENCE)


def came_together(task: Task, other: Task) -> bool:
    """In one batch or one graph, which ends. Any other job may grow for ever."""
    job = task.group.job
    return task.batch is other.batch or (job is other.group.job and job.declared > 0)


def _is_shared(result: Result) -> bool:
    uses = max(result.uses, result.children)
    return result.hot or (uses >= LEAST_USES and uses > result.group.live)


class Shelf:
    """The tables that one worker's tasks wait for, and which of them it can use at no cost."""

    def __init__(self, worker: Worker) -> None:
        self.worker = worker
        self.known: dict[Result, None] = {}
        self.size = 0  # of those
        self.largest = 0  # of one task's
        self._latest: Tables = ()  # that it was sent a task for
        self._loaded: dict[Result, None] = {}  # least recently used first
        self._lost: set[Result] = set()  # those that have had to make way

    @property
    def is_crowded(self) -> bool:
        return self.size > WATCHED * self.worker.health.room > 0

    def note(self, tables: Tables) -> None:
        if new := [each for each in tables if each not in self.known]:
            self.known.update(dict.fromkeys(new))
            self.size += _bytes(new)
            self.largest = max(self.largest, _bytes(tables))

    def forget_unwanted(self) -> None:
        self.known = {each: None for each in self.known if each.waiter_count}
        self.size = _bytes(self.known)
        self._loaded = {each: None for each in self._loaded if each in self.known}
        self._lost.intersection_update(self.known)
        self._latest = tuple(filter(self.known.__contains__, self._latest))

    def has_at_hand(self, tables: Tables) -> bool:
        """Whether a task could have them without pushing out a table that is still wanted."""
        for each in filter(self._has_left, tables):
            del self._loaded[each]
            self._lost.add(each)
        if not (lacking := [each for each in tables if each not in self._loaded]):
            return True
        if not (wanted := _bytes(each for each in self._loaded if each.waiter_count)):
            return True
        fits = wanted + _bytes(lacking) <= FITTING * self.worker.health.room
        return fits and self._lost.isdisjoint(lacking)

    def loaded_share(self, tables: Tables) -> float:
        return _bytes(filter(self._loaded.__contains__, tables)) / max(_bytes(tables), 1)

    def use(self, tables: Tables) -> None:
        if tables == self._latest:
            return
        self.note(tables)
        self._latest, loaded = tables, self._loaded
        is_new = not all(map(loaded.__contains__, tables))
        for each in tables:
            loaded[each] = loaded.pop(each, None)
        self._lost.difference_update(tables)
        if is_new:
            wanted = [each for each in loaded if each.waiter_count]
            excess = _bytes(wanted) - FITTING * self.worker.health.room
            for each in wanted:
                if excess <= 0 or each in tables:
                    break
                del loaded[each]
                excess -= each.size

    def clear(self) -> None:
        """Lets other tables take the place of all that are loaded."""
        self._loaded, self._lost, self._latest = {}, set(), ()

    def room_to_wait(self, waiting: int) -> float:
        """The bytes that partitions may take while their tasks are set aside, as `waiting` do."""
        worker, room = self.worker, self.worker.health.room
        here = (e for e in self.known if e.key in worker.held and e.key not in worker.on_disk)
        spare = _bytes(each for each in here if each.holder_count > 1)
        others = max(worker.in_memory - spare - waiting, 0)
        in_memory = max(WAITING * room - self.largest - others, LEAST_WAITING * room)
        return max(in_memory, min(TIMES_TABLES * self.size, DISK_SHARE * worker.health.disk_room))

    def _has_left(self, table: Result) -> bool:
        worker, key = self.worker, table.key
        is_out = key in worker.on_disk or not (key in worker.held or key in worker.incoming)
        if not is_out or table not in self._loaded or table in self._latest:
            return False
        return not any(table in task.deps for task in worker.assigned.values())


class Grouped(Queue):
    """One client's queue for a worker whose shelf is crowded."""

    __slots__ = (
        *("_aside", "_changed_until", "_cluster", "_head", "_is_full", "_kept", "_share"),
        *("_since", "shelf"),
    )

    def __init__(self, cluster: Cluster, share: Share, shelf: Shelf, plain: Queue | None) -> None:
        super().__init__(shelf.worker)
        self.shelf = shelf
        self._cluster = cluster
        self._share = share
        self._aside: dict[Tables, Queue] = {}  # the oldest first
        self._since: dict[Tables, float] = {}
        self._kept = _Kept()
        self._is_full = False  # of partitions that wait
        self._changed_until = 0  # the last rank that the latest change was for
        self._head: tuple[Task, Tables] | None = None  # of the queue itself, once it has passed
        while plain and (task := plain.first()) is not None:
            self.push(task, plain.is_first_hurried())
            plain.drop_first()

    @property
    def is_reordering(self) -> bool:
        return bool(self._aside)

    @property
    def would_change_early(self) -> bool:
        """Whether its first task needs another table, though more could still be set aside."""
        if not self._aside or self._is_full or self._next_change() is None:
            return False
        return self._overdue(super().first()) is None

    def __len__(self) -> int:
        return super().__len__() + sum(map(len, self._aside.values()))

    def first(self) -> Task | None:
        tables = self._next_change()
        return super().first() if tables is None else self._aside[tables].first()

    def drop_first(self) -> None:
        """The worker is taken to run it. Its entry stays, and is skipped once it has left."""
        if (tables := self._next_change()) is not None:
            self._change_to(tables)
        elif self._head and self._head[1]:
            self.shelf.use(self._head[1])

    def last(self, count: int, /) -> list[Task]:
        """A group at a time, so that a thief needs few tables."""
        groups = (each.last(count) for each in reversed(self._aside.values()))
        tasks = dict.fromkeys(islice(chain.from_iterable(groups), count))
        return list(tasks | dict.fromkeys(super().last(count - len(tasks))))

    def trim(self) -> None:
        super().trim()
        for each in self._aside.values():
            each.trim()

    def _next_change(self) -> Tables | None:
        """The tables of the first task, if that is one which has been set aside."""
        for tables in list(self._aside) if self._share.has_priorities else ():
            self._take_back(tables)
        while (task := super().first()) is not None:
            if (overdue := self._overdue(task)) is not None:
                return overdue
            if self._is_full and rank(task) > self._changed_until and not self.is_first_hurried():
                if (change := self._best_change()) is not None:
                    return change
            elif (self._head and self._head[0] is task) or not self._sets_aside(task):
                return None
        return self._overdue(None) or self._best_change()

    def _overdue(self, head: Task | None) -> Tables | None:
        """Those that have waited longest, if later work, which may never end, still passes them."""
        if (tables := next(iter(self._aside), None)) is None:
            return None
        if self._cluster.now < self._since[tables] + patience(self.shelf.size):
            return None
        if (task := self._aside[tables].first()) is None:
            self._take_back(tables)
            return None
        passing = head or next(reversed(self.shelf.worker.assigned.values()), task)
        is_later = rank(passing) > max(rank(task), self._changed_until)
        return tables if is_later and not came_together(passing, task) else None

    def _sets_aside(self, task: Task) -> bool:
        tables = tables_of(task)
        is_free = not (self._share.has_priorities or _has_team(task))
        if tables and is_free and not self.shelf.has_at_hand(tables):
            parts = [dep for dep in task.deps if dep.holder_count and dep not in tables]
            if parts or self._aside or not all(each.hot for each in tables):  # else a lane chose it
                super().drop_first()
                if tables not in self._aside:
                    self._aside[tables] = Queue(self.shelf.worker)
                    self._since[tables] = self._cluster.now
                    self.shelf.note(tables)
                self._aside[tables].push(task, False)
                if self._kept.add(tables, parts):
                    self._weigh()
                return True
        self._head = task, tables
        return False

    def _best_change(self) -> Tables | None:
        while self._aside:
            choices = {}
            for tables, queue in list(islice(self._aside.items(), 4 * SAMPLE)):
                if (task := queue.first()) is None:
                    self._take_back(tables)
                else:
                    choices[tables] = -self.shelf.loaded_share(tables), rank(task)
            if choices:
                return min(choices, key=choices.__getitem__)
        return None

    def _change_to(self, tables: Tables) -> None:
        """If the partitions come back from disk, each had better meet as many tables as fit."""
        shelf = self.shelf
        if is_spilling := self._kept.size > WAITING * shelf.worker.health.room:
            shelf.clear()
        for each in [tables, *islice(self._aside, 4 * SAMPLE * is_spilling)]:
            if each in self._aside and (each == tables or shelf.has_at_hand(each)):
                shelf.use(each)
                self._take_back(each)

    def _take_back(self, tables: Tables) -> None:
        for task in self._aside.pop(tables).tasks():
            self.push(task, False)
            self._changed_until = max(self._changed_until, rank(task))
        del self._since[tables]
        self._kept.remove(tables)
        self._weigh()

    def _weigh(self) -> None:
        size = self._kept.size
        self._is_full = size > 0 and size > self.shelf.room_to_wait(size)


class _Kept:
    """The partitions that wait for tasks which have been set aside."""

    def __init__(self) -> None:
        self.size = 0
        self._parts: dict[Tables, set[int]] = {}  # keys
        self._groups = Counter[int]()  # that each waits for
        self._sizes: dict[int, int] = {}

    def add(self, tables: Tables, parts: list[Result]) -> bool:
        """Returns whether their size has grown."""
        own, before = self._parts.setdefault(tables, set()), self.size
        for each in parts:
            if each.key not in self._sizes:
                self._sizes[each.key] = each.size
                self.size += each.size
            self._groups[each.key] += each.key not in own
            own.add(each.key)
        return self.size > before

    def remove(self, tables: Tables) -> None:
        for key in self._parts.pop(tables):
            self._groups[key] -= 1
            if not self._groups[key]:
                del self._groups[key]
                self.size -= self._sizes.pop(key)


def _has_team(task: Task) -> bool:
    return task.options is not None and task.options.team is not None


def _bytes(results: Iterable[Result]) -> int:
    return sum([each.size for each in results])
