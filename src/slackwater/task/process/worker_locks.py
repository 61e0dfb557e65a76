"""Makes the locks and counters of a user's set-up hold across the worker's task processes.

Libraries keep many for their own memory, and sharing those would have every task take turns.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import math
import os
import struct
import threading
import time
import weakref
from collections.abc import Iterator
from itertools import count, islice
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.system.linux import memfd_create
from slackwater.task import worker
from slackwater.task.process.belongings import MOST_MEMBERS, is_tuple, search, within

PAUSE_SECONDS = 0.002
LOCKS: tuple[type, ...] = type(threading.Lock()), type(threading.RLock())
MOST_SEARCHED = 30_000  # members
_FLOCK = struct.Struct("hhqqi4x")  # type, whence, start, length and process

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
        """Only asks, since two that tried to take it would each show the other that it is held."""
        is_held_here = self._depths.get(os.getpid()) or getattr(self._original, "locked", bool)()
        if is_held_here or not _is_task_process():
            return bool(is_held_here)
        question = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, self._byte, 1, 0)
        kind: int = _FLOCK.unpack(fcntl.fcntl(self._file, fcntl.F_GETLK, question))[0]
        return kind != fcntl.F_UNLCK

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
    """Replaces those within them, and the tuples that have any.

    Of a `set_up` that processes may repeat, only the locks."""
    first = xxh3_64_intdigest(os.fsencode(set_up) or os.urandom(8))
    searched = list(islice(search(owners, first), MOST_SEARCHED))
    kinds: dict[type, Any] = dict.fromkeys(LOCKS, WorkerLock)
    if not set_up:
        kinds[count] = WorkerCount
    found = [each for each in searched if type(each[2]) in (*kinds, threading.Condition)]
    # A thread that waited for such a condition would keep the byte meanwhile.
    waited_on = {id(vars(it)["_lock"]) for *_, it, _ in found if type(it) is threading.Condition}
    new = {
        id(value): _shared.setdefault(id(value), kind(value, within(place, name)))
        for place, name, value, _ in found
        if (kind := kinds.get(type(value))) and id(value) not in waited_on
    }
    for *_, value, _ in reversed(searched) if new else ():  # inner tuples first
        if is_tuple(value) and not new.keys().isdisjoint(map(id, value[:MOST_MEMBERS])):
            members = (new.get(id(each), each) for each in value)
            new.setdefault(id(value), tuple.__new__(type(value), members))
    for _, name, value, put in searched if new else ():
        if put and id(value) in new:
            with contextlib.suppress(AttributeError):  # a read-only slot, as a partial's arguments
                put(name, new[id(value)])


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
