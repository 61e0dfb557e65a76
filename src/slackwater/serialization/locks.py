"""Makes a `SerializableLock`, of Dask's or xarray's, lock the whole cluster in a task.

Such a lock is a token, and locks only the threads of one process. Here each slot is a process, so
a task that is given the token takes the cluster's `Lock` of that name instead.

A lock that a library keeps as a global only guards C code that is not thread-safe, such as HDF5.
It stays a lock of its process, or a cluster would read one file at a time.
"""

from __future__ import annotations

import functools
import importlib
import sys
import threading
from collections.abc import Callable, Hashable
from typing import Any

from slackwater.system.imports import imported

MODULES = ("dask.utils", "xarray.backends.locks")  # each has a class SerializableLock

_process_tokens: set[Hashable] = set()  # of locks that are known to guard only their process


class ClusterLock:
    """Takes the place of the `threading.Lock` within a SerializableLock.

    Only a task has a client, so outside one it takes that `local` lock after all.
    """

    def __init__(
        self, token: Hashable, local: Any, in_task: Callable[[], bool], is_reentrant: bool = False
    ) -> None:
        self._name = "SerializableLock", str(token)
        self._local, self._in_task = local, in_task
        self._held: list[Any] = []
        self._is_reentrant = is_reentrant
        self._owners: list[int] = []  # the thread that holds it, once for each time
        if local.locked():  # by this process, which is the only one that has its token so far
            if in_task():
                self.acquire()
            self._held.append(local)

    def acquire(self, blocking: bool = True, timeout: float | None = -1) -> bool:
        if self._is_reentrant and threading.get_ident() in self._owners:
            self._owners.append(threading.get_ident())
            return True
        lock = self._lock()
        acquired: bool = lock.acquire(blocking, *(() if timeout in (-1, None) else (timeout,)))
        if acquired:
            self._held, self._owners = [lock], [threading.get_ident()]
        return acquired

    def release(self) -> None:
        self._owners = self._owners[1:]
        if self._owners:
            return
        held, self._held = self._held, []
        for lock in held or [self._local]:  # which a thread may have been waiting for
            lock.release()

    def locked(self) -> bool:
        return bool(self._lock().locked())

    __enter__ = acquire

    def __exit__(self, *_: object) -> None:
        self.release()

    def _lock(self) -> Any:
        return (
            importlib.import_module("slackwater").Lock(self._name)
            if self._in_task()
            else self._local
        )


def share_with_cluster(module: Any, in_task: Callable[[], bool]) -> None:
    """Changes one of MODULES. A lock is the cluster's from when its token leaves or arrives."""
    kind = module.SerializableLock
    original, state_of = kind.__init__, kind.__getstate__

    def share(self: Any) -> None:
        if not (isinstance(self.lock, ClusterLock) or guards_one_process(self)):
            lock = ClusterLock(self.token, self.lock, in_task, _is_reentrant(self))
            self.lock = kind._locks[self.token] = lock

    def initialise(self: Any, token: Hashable | None = None, *rest: Any, **named: Any) -> None:
        original(self, token, *rest, **named)
        if token:  # as unpickling and copying pass it
            share(self)

    def get_state(self: Any) -> Any:
        share(self)
        return state_of(self)

    kind.__init__, kind.__getstate__ = initialise, get_state
    if hasattr(module, "CombinedLock"):
        _take_in_one_order(module.CombinedLock)


def _take_in_one_order(kind: Any) -> None:
    """xarray orders a combination's locks by address, which differs from process to process."""
    original = kind.__init__

    def name(lock: Any) -> str:
        return str(lock.token) if isinstance(getattr(lock, "lock", None), ClusterLock) else ""

    def initialise(self: Any, locks: Any) -> None:
        original(self, locks)
        self.locks = tuple(sorted(self.locks, key=name))

    kind.__init__ = initialise


def for_one_process(kind: Any, token: Hashable | None = None, is_reentrant: bool = False) -> Any:
    """A lock that is never the cluster's. Stored values name this function."""
    if token is not None:
        _process_tokens.add(token)
    lock = kind(token, reentrant=True) if is_reentrant else kind(token)
    _process_tokens.add(lock.token)
    return lock


def reduce_lock(lock: Any) -> Any:
    if not guards_one_process(lock):
        return NotImplemented
    arguments = type(lock), lock.token
    return for_one_process, (*arguments, True) if _is_reentrant(lock) else arguments


def guards_one_process(lock: Any) -> bool:
    return lock.token in _process_tokens or lock.token in _library_tokens(len(sys.modules))


def _is_reentrant(lock: Any) -> bool:
    """Only xarray's can be, as its own are in version 2026.12."""
    return bool(getattr(lock, "reentrant", False))


@functools.lru_cache(maxsize=1)
def _library_tokens(_modules_loaded: int) -> set[Hashable]:
    """Of the locks that are globals of installed packages."""
    import sysconfig  # which would otherwise be in every task process

    kinds = {module.SerializableLock for module in map(imported, MODULES) if module}
    folders = ("site-packages", "dist-packages", sysconfig.get_path("purelib"))
    tokens: set[Hashable] = set()
    for module in list(sys.modules.values()):
        names = getattr(module, "__dict__", {})
        if any(folder in str(names.get("__file__")) for folder in folders):
            tokens.update(each.token for each in list(names.values()) if type(each) in kinds)
    return tokens
