"""Tells the worker while one of Dask's readers or writers waits: see core/worker/lending.py.

fsspec and zarr each have one function through which a thread waits for their event loop. The
task's stack shows whose wait it is. No slot is given up while a function of the user's is on it.

A writer gives its slot up only in a wait after which its task runs nothing more, and for good. If
it had to wait for a slot it might be started again, though it has committed.
"""

from __future__ import annotations

import enum
import functools
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from types import FrameType
from typing import Any

from slackwater.objects import routes
from slackwater.protocol.slots import Away, Back
from slackwater.system.imports import after_import
from slackwater.task import worker
from slackwater.task.link import Link
from slackwater.task.process import file_systems
from slackwater.task.process.stacks import current_frames

LOOK_SECONDS = 0.003  # between looks at a wait
ZARR_LOOK_SECONDS = 0.005  # its codecs' threads show their time only at each of the kernel's ticks
MOST_BUSY = 0.25  # of a core, for a process that only waits
_OURS = {"dask", "slackwater"}
_READERS = {
    *("getter", "read_block_from_file", "file_to_blocks", "read_json_file", "read_json_chunk"),
    *("read_partition", "_fragment_to_table", "_are_alike", "read_each", "open_each"),
    "_read_block",
}
_LIBRARIES = {
    *("fsspec", "s3fs", "gcsfs", "adlfs", "zarr", "xarray", "pandas", "pyarrow", "numpy", "toolz"),
    *("contextlib", "functools", "threading", "concurrent", *_OURS),
    *("gzip", "bz2", "lzma", "_compression", "compression"),
}
_WAITS_FOR_THREADS = (
    "pyarrow.",
    "dask.dataframe.io.parquet.arrow",
    "slackwater.task.plugins.arrow_datasets",
)


class Role(enum.Enum):
    READER = enum.auto()
    FILE_WRITER = enum.auto()  # a writer's step ends with this call
    ARRAY_WRITER = enum.auto()


_WRITERS = {
    ("slackwater.objects.uploads", "__exit__"): Role.FILE_WRITER,
    ("dask.array.core", "load_store_chunk"): Role.ARRAY_WRITER,
}


class Readers:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._away: worker.Task | None = None
        routes.is_dasks_read = _is_dasks_read
        after_import("fsspec.asyn", self._watch_fsspec, needed_by="fsspec")
        after_import("zarr.core.sync", self._watch_zarr, needed_by="zarr")

    def _watch_fsspec(self, module: Any) -> None:
        wait = module.sync

        @functools.wraps(wait)
        def sync(loop: Any, func: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
            def start(*args: Any, **kwargs: Any) -> Any:
                return self._watched(func(*args, **kwargs), threading.get_ident(), LOOK_SECONDS)

            try:
                return wait(loop, start, *args, **kwargs)
            finally:
                self._come_back()

        module.sync = sync

    def _watch_zarr(self, module: Any) -> None:
        wait = module.sync

        @functools.wraps(wait)
        def sync(coro: Any, *args: Any, **kwargs: Any) -> Any:
            if file_systems.are_any():  # or its store is local
                coro = self._watched(coro, threading.get_ident(), ZARR_LOOK_SECONDS)
            try:
                return wait(coro, *args, **kwargs)
            finally:
                self._come_back()

        module.sync = sync

    async def _watched(self, work: Awaitable[Any], thread: int, seconds: float) -> Any:
        """On the library's loop. `thread` waits for it."""
        loop, task = sys.modules["asyncio"].get_running_loop(), worker.task
        timer: Any

        def look(used: float) -> None:
            nonlocal timer
            is_idle = (now := time.process_time()) - used < MOST_BUSY * seconds
            if not is_idle or self._leave(task, thread):
                timer = loop.call_later(seconds, look, now)

        timer = loop.call_later(seconds, look, time.process_time())
        try:
            return await work
        finally:
            timer.cancel()

    def _leave(self, task: worker.Task | None, thread: int) -> bool:
        """Returns whether to look again, as another thread's wait may end before this one."""
        if not self._link.lock.acquire(blocking=False):
            return True
        try:
            # One that has used a client may hold a lock, which those in the slots would wait for.
            if task is None or task is not worker.task or task.access or task.is_ending:
                return False
            main = threading.main_thread().ident or 0
            if self._away is not task and not self._link.has_left_slot:
                with current_frames() as frames:
                    role = role_of(frames[main], thread == main)
                if role is Role.READER:
                    if self._come_back not in task.at_end:
                        task.at_end.append(self._come_back)
                    self._away = task
                elif role is None or not task.is_in_last_step:
                    return False
                elif role is Role.ARRAY_WRITER and not routes.being_piped:
                    return True  # it has yet to encode its chunk
                else:
                    self._link.has_left_slot = True
                self._link.send(Away(for_good=self._link.has_left_slot))
            return thread != main
        finally:
            self._link.lock.release()

    def _come_back(self) -> None:
        if self._away is not None:
            with self._link.lock:
                if self._away is not None and self._away is worker.task:
                    began = time.perf_counter()
                    self._link.exchange(Back())
                    self._link.seconds_waited += time.perf_counter() - began
                self._away = None


def _is_dasks_read() -> bool:
    """Whether the running task is in one of Dask's readers, and in no code of the user's."""
    with current_frames() as frames:
        frame = frames[threading.main_thread().ident or 0]
        while frame.f_back and frame.f_globals.get("__package__") == "asyncio":
            frame = frame.f_back  # it is still handing this very call to the loop
        return role_of(frame, True) is Role.READER


def role_of(frame: FrameType | None, waits_itself: bool) -> Role | None:
    """What a task with this stack is, if it is in no code of the user's.

    Arrow reads on threads of its own, while the call that started them waits.
    """
    found = None
    while frame is not None:
        module = str(frame.f_globals.get("__name__"))
        if module == "slackwater.task.execution":
            return found
        package = module.partition(".")[0]
        if package not in _LIBRARIES or not (waits_itself or module.startswith(_WAITS_FOR_THREADS)):
            return None
        if package in _OURS and frame.f_code.co_name in _READERS:
            found = Role.READER
        elif role := _WRITERS.get((module, frame.f_code.co_name)):
            found = found or (None if frame.f_locals.get("return_stored") else role)
        frame, waits_itself = frame.f_back, True
    return None
