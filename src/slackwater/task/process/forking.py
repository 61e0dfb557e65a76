"""Forks a parent into a new process of the worker's, and says when that would not work."""

from __future__ import annotations

import _socket  # `socket` would add 0.2 MiB to every task process
import contextlib
import ctypes
import gc
import os
import re
import sys
import threading
import time
import weakref
from _queue import SimpleQueue  # `queue` would add a native module to every task process
from pathlib import Path
from typing import Any

from slackwater.system.kinship import adopt_orphans, die_with_parent
from slackwater.task.process.descriptors import open_files
from slackwater.task.process.inherited_files import part_offsets
from slackwater.task.process.worker_locks import LOCKS

LOCK_SECONDS = 5.0  # for which a fork waits for other threads to let go of their locks
_OMP_PAUSE_HARD = 2
_HARMLESS = "jemalloc_bg_thd", "AwsEventLoop"  # Arrow's S3 client starts the second, unused

_own_files: set[tuple[int, int]] = set()
_never_free: weakref.WeakSet[Any] = weakref.WeakSet()  # locks that were waited for in vain


def fork(address: bytes, link: int, arena: int) -> bool:
    """True in the new process, whose `link` is then its own connection to the worker.

    It is forked twice, so that the worker adopts it and learns how it ends.
    """
    worker = os.getppid()
    with contextlib.closing(_socket.socket(_socket.AF_UNIX)) as new_link:
        new_link.setblocking(True)  # whatever default timeout user code has set
        try:
            new_link.connect(address)
        except OSError:  # it is no longer wanted
            return False
        locks = _locks_of_threads()
        gc.freeze()  # a collection writes to every object, which would copy their pages
        adopt_orphans(False)
        spare = os.dup(arena)  # any fork loses the arena, so that a task's children can't write
        _wait_until_free(locks)
        try:
            between = os.fork()
        except OSError:  # the worker sees the new link close
            between = -1
        if between:
            if between > 0:
                with contextlib.suppress(ChildProcessError):  # user code ignores SIGCHLD, or reaps
                    os.waitpid(between, 0)
            os.close(spare)
            adopt_orphans()
            return False
        try:
            between = os.getpid()
            if os.fork():
                os._exit(0)
            while os.getppid() == between:
                time.sleep(0.0001)
            die_with_parent()
            if os.getppid() != worker:
                os._exit(0)
            os.setpgid(0, 0)
            adopt_orphans()
            os.dup2(spare, arena, inheritable=False)
            os.close(spare)
            os.dup2(new_link.fileno(), link, inheritable=False)
            os.write(link, os.getpid().to_bytes(4, "little"))
        except OSError:
            os._exit(1)
    for lock in filter(_is_held, locks):  # by a thread that this process does not have
        lock._at_fork_reinit()
    part_offsets()
    _forget_pool_threads()
    return True


def prepare_libraries() -> None:
    """GNU OpenMP hangs in a fork of a process that has used it, unless its threads are ended."""
    with open("/proc/self/maps", errors="surrogateescape") as maps:
        paths = {line[line.index("/") : -1] for line in maps if "/libgomp" in line}
    for path in paths:
        with contextlib.suppress(OSError, AttributeError):
            ctypes.CDLL(path, os.RTLD_NOLOAD).omp_pause_resource_all(_OMP_PAUSE_HARD)


def can_fork_after_loading() -> bool:
    """False if that has left threads that a fork would lack, or files that it would share."""
    prepare_libraries()
    # Such as mmap.mmap(-1, size), through which a fork would write to its parent.
    if re.search(rb"(?m)^\S+ rw.s (?!.*/memfd:slackwater-)", Path("/proc/self/maps").read_bytes()):
        return False
    is_alone = threading.active_count() == 1 and not foreign_pool()
    return is_alone and _own_files.issuperset(open_files().values())


def note_own_files(spill_path: str) -> None:
    """Those that are open before any task runs, and one that is opened now and then."""
    spill_file = os.stat(spill_path)
    _own_files.clear()
    _own_files.update(open_files().values(), [(spill_file.st_dev, spill_file.st_ino)])


def foreign_pool() -> str:
    """The name of a native thread that a fork would wait for in vain, or "".

    The gate names each after its library, unless that is known to survive a fork (threads.c).
    """
    python = {thread.native_id for thread in threading.enumerate()}
    own = Path("/proc/self/comm").read_text().strip()
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text().strip()
            if int(thread.name) not in python and name != own and not name.startswith(_HARMLESS):
                return name
    return ""


def _locks_of_threads() -> list[Any]:
    """Those that another thread could hold. Some locks only signal, and are held while idle."""
    if threading.active_count() == 1:
        return []
    gc.unfreeze()
    conditions = _with_subclasses(threading.Condition)
    found = gc.get_referrers(*LOCKS, *conditions)
    waiters = (list(each._waiters) for each in found if type(each) in conditions)
    signals = {id(lock) for each in waiters for lock in each}
    signals.update(id(getattr(each, "_tstate_lock", None)) for each in threading.enumerate())
    return [each for each in found if type(each) in LOCKS and id(each) not in signals]


def _wait_until_free(locks: list[Any]) -> None:
    """So that a fork does not find what they guard half changed."""
    deadline = time.monotonic() + LOCK_SECONDS
    while held := [each for each in locks if _is_held(each) and each not in _never_free]:
        if time.monotonic() > deadline:
            return _never_free.update(held)
        time.sleep(0.002)


def _is_held(lock: Any) -> bool:
    if not hasattr(lock, "_is_owned"):
        return bool(lock.locked())
    return repr(lock).startswith("<locked") and not lock._is_owned()


def _forget_pool_threads() -> None:
    """An inherited ThreadPoolExecutor would count on threads that a fork doesn't have."""
    module: Any = sys.modules.get("concurrent.futures.thread")
    if module and module._threads_queues:
        module._threads_queues.clear()
        gc.unfreeze()
        for pool in gc.get_referrers(*_with_subclasses(module.ThreadPoolExecutor)):
            if issubclass(type(pool), module.ThreadPoolExecutor):
                pool._threads, pool._work_queue = set(), SimpleQueue()
                pool._idle_semaphore = threading.Semaphore(0)
        gc.freeze()


def _with_subclasses(kind: type) -> list[type]:
    children: list[type] = kind.__subclasses__()
    return [kind, *(each for child in children for each in _with_subclasses(child))]
