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
import sysconfig
from collections.abc import Callable, Hashable
from typing import Any

MODULES = ("dask.utils", "xarray.backends.locks")  # each has a class SerializableLock

_process_tokens: set[Hashable] = set()  # of locks that are known to guard only their process


class ClusterLock:
    """Takes the place of the `threading.Lock` within a SerializableLock."""

    def __init__(self, token: Hashable) -> None:
        self._name = "SerializableLock", str(token)
        self._held: Any = None

    def acquire(self, blocking: bool = True, timeout: float | None = -1) -> bool:
        lock = self._lock()
        acquired: bool = lock.acquire(blocking, None if timeout == -1 else timeout)
        if acquired:
            self._held = lock
        return acquired

    def release(self) -> None:
        lock, self._held = self._held, None
        if lock is None:
            raise RuntimeError("release unlocked lock")
        lock.release()

    def locked(self) -> bool:
        return bool(self._lock().locked())

    __enter__ = acquire

    def __exit__(self, *_: object) -> None:
        self.release()

    def _lock(self) -> Any:
        return importlib.import_module("slackwater").Lock(self._name)


def share_with_cluster(module: Any, in_task: Callable[[], bool]) -> None:
    """Changes one of MODULES. Unpickling and copying both pass the token to `__init__`."""
    kind, original = module.SerializableLock, module.SerializableLock.__init__

    def initialise(self: Any, token: Hashable | None = None) -> None:
        original(self, token)
        is_shared = token and token not in _process_tokens and in_task()
        if is_shared and not isinstance(self.lock, ClusterLock):
            self.lock = kind._locks[token] = ClusterLock(token)

    kind.__init__ = initialise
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


def for_one_process(kind: Any, token: Hashable | None = None) -> Any:
    """A lock that is never the cluster's. Stored values name this function."""
    if token is not None:
        _process_tokens.add(token)
    lock = kind(token)
    _process_tokens.add(lock.token)
    return lock


def reduce_lock(lock: Any) -> Any:
    if lock.token in _process_tokens or lock.token in _library_tokens(len(sys.modules)):
        return for_one_process, (type(lock), lock.token)
    return NotImplemented


@functools.lru_cache(maxsize=1)
def _library_tokens(_modules_loaded: int) -> set[Hashable]:
    """Of the locks that are globals of installed packages."""
    kinds = {sys.modules[name].SerializableLock for name in MODULES if name in sys.modules}
    folders = ("site-packages", "dist-packages", sysconfig.get_path("purelib"))
    tokens: set[Hashable] = set()
    for module in list(sys.modules.values()):
        names = getattr(module, "__dict__", {})
        if any(folder in str(names.get("__file__")) for folder in folders):
            tokens.update(each.token for each in list(names.values()) if type(each) in kinds)
    return tokens
