"""Makes the locks that set-up leaves on the worker or a plugin hold across its task processes."""

from __future__ import annotations

import contextlib
import fcntl
import math
import os
import threading
import time
import weakref
from collections.abc import Iterable
from typing import Any

from slackwater.task import worker

PAUSE_SECONDS = 0.002
LOCKS: tuple[type, ...] = type(threading.Lock()), type(threading.RLock())


class WorkerLock:
    """Takes the original, and then a lock on a file, which the kernel frees if its holder dies."""

    def __init__(self, original: Any) -> None:
        self._original = original
        self._file = os.memfd_create("slackwater-lock")
        self._depths: dict[int, int] = {}  # by process, since a fork inherits no lock on a file
        weakref.finalize(self, os.close, self._file).atexit = False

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
        if not depth:
            fcntl.lockf(self._file, fcntl.LOCK_UN)
        self._original.release()

    def locked(self) -> bool:
        if is_free := self.acquire(blocking=False):
            self.release()
        return not is_free

    def __enter__(self) -> bool:
        return self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def _is_owned(self) -> bool:
        """A Condition asks this."""
        return bool(self._depths.get(os.getpid()))

    def _wait_for_file(self, deadline: float) -> bool:
        with worker.blocked():
            while time.monotonic() < deadline:
                time.sleep(PAUSE_SECONDS)
                if self._take_file():
                    return True
        return False

    def _take_file(self) -> bool:
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True


def share(owners: Iterable[object]) -> None:
    """Replaces their attributes that are locks."""
    shared: dict[int, WorkerLock] = {}
    for attributes in (getattr(each, "__dict__", {}) for each in owners):
        for name, value in list(attributes.items()):
            if type(value) in LOCKS:
                attributes[name] = shared[id(value)] = shared.get(id(value)) or WorkerLock(value)
