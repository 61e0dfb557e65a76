"""Steps in before the things that a memory limit would break, or can't see."""

from __future__ import annotations

import _posixsubprocess
import ctypes
import importlib._bootstrap
import os
import posix
import signal
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from importlib.machinery import ExtensionFileLoader, ModuleSpec, SourceFileLoader
from itertools import product
from typing import Any

from slackwater.config.limits import MIB
from slackwater.runtime.measures import (
    REACTION_BYTES,
    SHARED_MEMORY_FILES,
    anonymous_memory,
    process_tree,
)
from slackwater.task import libc
from slackwater.task.allowance import Allowance
from slackwater.task.shortage import ShortageWatch

THREAD_STACK_BYTES = 2 * MIB  # small, because stacks are charged in full
MODULE_MARGIN = 3 * MIB
EXTENSION_MARGIN = 8 * MIB  # relocating a large library touches this much at once
IMPORT_STRIDE = 8 * MIB
RESTORED_SCRATCH = 16 * MIB  # most of a task's headroom that is asked for again after imports

_STANDARD_LIBRARY = os.path.dirname(os.__file__)
_THREAD_STARVED = signal.SIGRTMIN + 3
_EVENTS = frozenset({"os.fork", "os.forkpty", "mmap.__new__", "open"})
# It takes the buffer even for one number. numpy 2.6 hides the allocator itself.
_CHOLESKY = ("scipy_dpotrf_64_", "scipy_dpotrf_", "dpotrf_64_", "dpotrf_")
_SPAWNERS = (
    (_posixsubprocess, "fork_exec"),
    *product((os, posix), ("posix_spawn", "posix_spawnp", "system")),
)


class Hooks:
    def __init__(
        self, allowance: Allowance, watch: ShortageWatch, unmap_arena: Callable[[], None]
    ) -> None:
        self.import_seconds = 0.0
        self.import_failed = False  # for want of memory, so a library may be half set up
        self.in_step = False
        self.thread_starved = False  # during the latest step
        self.unguarded = False
        self._main_thread = threading.get_ident()
        self._allowance = allowance
        self._watch = watch
        self._unmap_arena = unmap_arena
        self._scratch = 0  # the running task's headroom before its first import
        self._refused = False
        self._new_extension = False
        self._blas_libraries: set[str] = set()

    def install(self) -> None:
        libc.set_thread_stack_size(THREAD_STACK_BYTES)
        bootstrap: Any = importlib._bootstrap
        load = bootstrap._load_unlocked
        start_thread = threading.Thread.start

        def create_file_in_memory(create: Callable[..., int], /, *args: Any, **kwargs: Any) -> int:
            self._announce_unguarded()
            return create(*args, **kwargs)

        def audit(event: str, args: tuple[Any, ...]) -> None:
            if event not in _EVENTS:
                return
            if event.startswith("os.fork"):
                self._make_room_for_a_fork()
            elif _is_shared_memory(args[0]):
                self._announce_unguarded()

        def start(thread: threading.Thread) -> None:
            if self._allowance.headroom() < 2 * THREAD_STACK_BYTES:
                self._allowance.grow(4 * THREAD_STACK_BYTES)
            start_thread(thread)

        bootstrap._load_unlocked = lambda spec: self._import(load, spec)
        if hasattr(os, "memfd_create"):  # conda's Python has none
            os.memfd_create = partial(create_file_in_memory, os.memfd_create)
        for module, name in _SPAWNERS:
            setattr(module, name, partial(self._spawn, getattr(module, name)))
        threading.Thread.start = start  # type: ignore[method-assign, assignment]
        sys.addaudithook(audit)
        threading.excepthook = self._on_thread_error
        signal.signal(_THREAD_STARVED, self._interrupt_step)

    def begin_task(self) -> None:
        self.import_seconds = 0.0
        self.unguarded = self._refused = False
        self._scratch = 0

    def _on_thread_error(self, details: threading.ExceptHookArgs) -> None:
        """A step may be waiting for a thread that has died of a shortage, so it is stopped."""
        if not isinstance(details.exc_value, MemoryError) or not self.in_step:
            threading.__excepthook__(details)
            return
        self._watch.record(0)
        self.thread_starved = True
        while self.in_step and self.thread_starved:
            signal.pthread_kill(self._main_thread, _THREAD_STARVED)
            time.sleep(0.05)

    def _interrupt_step(self, *_: object) -> None:
        if self.in_step and self.thread_starved and not self._allowance.is_busy:
            self.in_step = False
            raise MemoryError("a thread that the task started ran out of memory")

    def _announce_unguarded(self) -> None:
        if not self.unguarded:
            self.unguarded = True
            # The watchdog counts mapped pages, so old results that left would hide new memory.
            self._unmap_arena()
            self._allowance.grow(0, unguarded=True)

    def _spawn(self, start: Callable[..., int], /, *args: Any, **kwargs: Any) -> int:
        """A program can't ask for more, so it inherits no limit: the watchdog answers for it."""
        self._announce_unguarded()
        with self._allowance.lifted():
            return start(*args, **kwargs)

    def _make_room_for_a_fork(self) -> None:
        """A fork's memory counts in full at once, which is too fast for the watchdog."""
        self._announce_unguarded()
        allowance = self._allowance
        if not allowance.is_answered:
            return
        tree = [anonymous_memory(pid) for pid in process_tree(os.getpid())]
        needed = sum(tree) + tree[0]
        if (short := needed + REACTION_BYTES - allowance.bytes) > 0:
            allowance.grow(short)
        if needed > allowance.bytes:
            self._watch.record(0)
            raise MemoryError(f"there is no room to fork a process of {tree[0] // MIB} MiB")

    def _import(self, load: Callable[[ModuleSpec], Any], spec: ModuleSpec) -> Any:
        allowance = self._allowance
        is_extension = isinstance(spec.loader, ExtensionFileLoader)
        outermost, started = not allowance.is_lifted, time.perf_counter()
        if not self._scratch:
            self._scratch = min(max(allowance.headroom(), MODULE_MARGIN), RESTORED_SCRATCH)
        self._keep_margin(EXTENSION_MARGIN if is_extension else MODULE_MARGIN, spec)
        if outermost and _is_user_code(spec):
            return load(spec)  # it may load any amount of data, so it stays under the limit
        self._new_extension |= is_extension
        with allowance.lifted():
            try:
                module = load(spec)
            finally:
                if outermost:
                    self._prepare_libraries()
                    self.import_seconds += time.perf_counter() - started
            self._keep_margin(MODULE_MARGIN, spec)
        if outermost and not self._refused and allowance.headroom() < self._scratch // 2:
            self._refused = not allowance.grow(self._scratch)
        return module

    def _keep_margin(self, margin: int, spec: ModuleSpec) -> None:
        allowance = self._allowance
        if allowance.headroom() >= (0 if self._refused else margin):
            return
        self._refused = not allowance.grow(margin + IMPORT_STRIDE)
        if allowance.headroom() < 0 and allowance.is_answered:
            self.import_failed = True
            self._watch.record(0)
            raise MemoryError(f"there is no room to import {spec.name}")

    def _prepare_libraries(self) -> None:
        self._watch.hook_libraries()
        if not self._new_extension:
            return
        self._new_extension = False
        with open("/proc/self/maps", errors="surrogateescape") as maps:
            paths = {line[line.index("/") : -1] for line in maps if "openblas" in line}
        for path in paths - self._blas_libraries:
            self._blas_libraries.add(path)
            _reserve_blas_buffer(path)


def _reserve_blas_buffer(path: str) -> None:
    """OpenBLAS maps 32 MiB or more on first use, keeps it, and exits if it is refused."""
    try:
        library = ctypes.CDLL(path, os.RTLD_NOLOAD)
        factorise = next(getattr(library, name) for name in _CHOLESKY if hasattr(library, name))
    except (OSError, StopIteration):
        return  # some other file with that word in its path
    size, matrix, status = (ctypes.c_long * 1)(1), (ctypes.c_double * 1)(1), (ctypes.c_long * 1)()
    factorise(b"L", size, matrix, size, status)


def _is_user_code(spec: ModuleSpec) -> bool:
    origin = spec.origin or ""
    installed = origin.startswith(_STANDARD_LIBRARY) or "-packages/" in origin
    return isinstance(spec.loader, SourceFileLoader) and not installed


def _is_shared_memory(file: object) -> bool:
    """Takes a path or a descriptor."""
    if isinstance(file, int):
        try:
            file = os.readlink(f"/proc/self/fd/{file}")
        except OSError:
            return file == -1  # an anonymous map
    return isinstance(file, str | os.PathLike) and str(file).startswith(SHARED_MEMORY_FILES)
