"""Makes the locks and counters of a user's set-up hold across the worker's task processes.

Libraries keep many for their own memory, and sharing those would have every task take turns. Of
other installed packages, it shares the global locks, and those of the objects that the user holds.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import gc
import math
import os
import threading
import time
import weakref
from collections.abc import Iterator
from itertools import count, cycle, islice
from types import BuiltinMethodType
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.system.linux import memfd_create
from slackwater.task import worker
from slackwater.task.belongings import (
    MOST_MEMBERS,
    others_attributes,
    others_globals,
    search,
    within,
)
from slackwater.task.imports import is_library

PAUSE_SECONDS = 0.002
LOCKS: tuple[type, ...] = type(threading.Lock()), type(threading.RLock())
MOST_SEARCHED = 30_000  # members
_COUNTERS = count, cycle, map, type(iter(range(0)))
_INERT = (*_COUNTERS, int, float, str, bytes, list, tuple, type(iter([0])), type(iter((0,))))

common_file = ""  # one that all of the worker's processes can open
_task_process = os.getpid()  # a task's own forks have plain copies, as on one machine
_shared: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


class WorkerLock:
    """Takes the original, and then a byte of a file, which the kernel frees if its holder dies."""

    def __init__(self, original: Any, place: int) -> None:
        self._original = original
        self._file, self._byte = _open(), place >> 2
        self._depths: dict[int, int] = {}  # by process, since a fork inherits no lock on a file

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        deadline = time.monotonic() + (0 if not blocking else math.inf if timeout < 0 else timeout)
        if not self._original.acquire(blocking, timeout):
            return False
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self._original.release)
            if not (self._take_file() or self._wait_for_file(deadline)):
                return False
            on_failure.pop_all()
        self._depths = {os.getpid(): self._depths.get(os.getpid(), 0) + 1}
        return True

    def release(self) -> None:
        depth = max(self._depths.get(os.getpid(), 0) - 1, 0)
        self._depths = {os.getpid(): depth}
        if not depth and _is_task_process():
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, self._byte)
        self._original.release()

    def locked(self) -> bool:
        if is_free := not self._depths.get(os.getpid()) and self.acquire(blocking=False):
            self.release()
        return not is_free

    def __hash__(self) -> int:
        return hash(self._original)

    def __enter__(self) -> bool:
        return self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def _is_owned(self) -> bool:
        """This and the next two are for a Condition."""
        original = self._original
        return bool(original._is_owned() if hasattr(original, "_is_owned") else original.locked())

    def _release_save(self) -> int:
        depth = self._depths.get(os.getpid()) or 1
        for _ in range(depth):
            self.release()
        return depth

    def _acquire_restore(self, depth: int) -> None:
        for _ in range(depth):
            self.acquire()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """For `isinstance`, by which a `__getstate__` may leave locks out."""
        return type(self._original)

    def __reduce__(self) -> Any:
        """Raises, as the original's does under any protocol but the oldest."""
        return self._original.__reduce_ex__(2)

    def _at_fork_reinit(self) -> None:
        self._original._at_fork_reinit()

    def _wait_for_file(self, deadline: float) -> bool:
        with worker.blocked():
            while time.monotonic() < deadline:
                time.sleep(PAUSE_SECONDS)
                if self._take_file():
                    return True
        return False

    def _take_file(self) -> bool:
        if not _is_task_process():
            return True
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._byte)
        except BlockingIOError:
            return False
        return True


class WorkerCount(count):  # type: ignore[type-arg]
    """Takes the original past the numbers that other processes have drawn from their copies."""

    def __new__(cls, *_: object) -> WorkerCount:
        return super().__new__(cls)  # type: ignore[return-value]

    def __init__(self, original: Any, place: int) -> None:
        self._original, self._drawn_here = original, 0
        self._lock = WorkerLock(threading.RLock(), place)
        self._file, places = _tallies(os.getpid())
        self._at = next(places)

    def __next__(self) -> Any:
        if not _is_task_process():
            return next(self._original)
        with self._lock:
            drawn = int.from_bytes(os.pread(self._file, 8, self._at))
            os.pwrite(self._file, (drawn + 1).to_bytes(8), self._at)
            skipped, self._drawn_here = drawn - self._drawn_here, drawn + 1
            return next(islice(self._original, skipped, None))

    def __reduce__(self) -> Any:
        return self._original.__reduce__()

    def __repr__(self) -> str:
        return repr(self._original)


def share(owners: list[object], set_up: str = "") -> None:
    """Replaces those within them. Of a `set_up` that processes may repeat, only the locks."""
    first = xxh3_64_intdigest(os.fsencode(set_up) or os.urandom(8))
    members = list(islice(search(owners, first), MOST_SEARCHED))
    kinds: dict[type, Any] = dict.fromkeys(LOCKS, WorkerLock)
    if not set_up:
        kinds |= dict.fromkeys(_COUNTERS, WorkerCount)
        members += _of_others([value for *_, value, _ in members], first)
    found = [each for each in members if type(each[2]) in (*kinds, threading.Condition)]
    conditions = [each for each in found if type(each[2]) is threading.Condition]
    with contextlib.ExitStack() as held:
        # A thread that is using such a condition would keep the byte as it waits.
        locks = {id(it._lock): it._lock for *_, it, _ in conditions if type(it._lock) in LOCKS}
        in_use = {at for at, lock in locks.items() if not lock.acquire(False)}
        for at in locks.keys() - in_use:
            held.callback(locks[at].release)
        in_use.update(id(it._lock) for *_, it, _ in conditions if it._waiters)
        for place, name, value, put in found:
            lock = vars(value)["_lock"] if type(value) is threading.Condition else value
            kind = kinds.get(type(lock))
            if kind and put and id(lock) not in in_use and (kind is WorkerLock or _is_inert(lock)):
                shared = _shared.setdefault(id(lock), kind(lock, within(place, name)))
                put(name, shared) if lock is value else value.__init__(shared)


def _of_others(values: list[object], first: int) -> Iterator[tuple[int, Any, Any, Any]]:
    attributes = ((names, list(names)) for names in map(others_attributes, values))
    for owner, names in (*others_globals(), *attributes):
        is_users = is_library(str(owner.get("__name__")))  # so set-up has put them there
        kinds = (*LOCKS, threading.Condition, *_COUNTERS * is_users)
        for name in names:
            if type(value := owner.get(name)) in kinds:
                yield within(first, id(owner)), name, value, owner.__setitem__


def _is_inert(counter: object) -> bool:
    """Whether it can be taken past others' numbers without running any user's code."""
    parts = [counter]
    for each in islice(parts, MOST_MEMBERS):
        if not (type(each) is BuiltinMethodType and type(each.__self__) is str):
            if type(each) not in _INERT and each is not count and each is not cycle:
                return type(counter) is count
            parts += gc.get_referents(each) if type(each) is not type else ()
    return len(parts) <= MOST_MEMBERS


def after_fork() -> None:
    global _task_process
    _task_process = os.getpid()


def _is_task_process() -> bool:
    return os.getpid() == _task_process


@functools.cache
def _tallies(_maker: int) -> tuple[int, Iterator[int]]:
    """A file for the counters that one process shares with its forks, and its free places."""
    return memfd_create("slackwater-counters"), count(step=8)


@functools.cache
def _open() -> int:
    """Never closed, since that would free all of this process's locks."""
    return os.open(common_file, os.O_WRONLY)
