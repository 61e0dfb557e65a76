"""Finds the connections whose requests no hook reads, such as those to Redis.

That depends on who opens one. Python's own sockets are asked here, and the gate asks for those of
uvloop and of databases' drivers.
"""

from __future__ import annotations

import ctypes
import sys
from collections.abc import Callable
from contextvars import ContextVar
from functools import partial, wraps
from types import FrameType
from typing import Any

from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.task.process.descriptors import connects

_PLUMBING = "socket", "ssl", "asyncio", "selectors", "uvloop"
# Their requests are seen from above, go to the cluster, or are lines of a log.
_HTTP = "http", "urllib3", "aiohttp", "aiohappyeyeballs", "httpcore"
_READ = *_HTTP, "psycopg2", "slackwater", "logging"
_is_for_httpx = ContextVar("is_for_httpx", default=False)  # which connects in tasks of anyio's
_connects = 0  # the gate's count, when one of Python's sockets last connected

READING = "GET", "HEAD", "OPTIONS", "CONNECT"
NoteRequest = Callable[[str, str], object]  # given its method and its host


def watch(note: Callable[[int], object], note_request: NoteRequest) -> None:
    """`note` gets each one's descriptor, before it connects. The other hears of httpx's."""
    after_import("socket", partial(_install, note), needed_by="socket")
    after_import("httpcore._models", partial(_watch_httpx, note_request), needed_by="httpcore")
    after_import("httpcore._backends.auto", _watch_async_httpx, needed_by="httpcore")

    def judge(descriptor: int) -> None:
        if not _is_read(callers(sys._getframe().f_back)):
            note(descriptor)

    callback = ctypes.CFUNCTYPE(None, ctypes.c_int)(judge)
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(callback))  # for as long as the gate may call it
    writes.gate().slackwater_judge_through(callback)


def callers(frame: FrameType | None) -> list[str]:
    """The packages of that frame and those that led to it."""
    packages = []
    while frame is not None:
        packages.append(str(frame.f_globals.get("__name__")).partition(".")[0])
        frame = frame.f_back
    return packages


def is_from_dialler(error: BaseException) -> bool:
    """Whether it was raised by the code that asked for the latest connection. Arrow's errors have
    no type or number of their own, so only that tells them from a task's."""
    if not isinstance(error, OSError) or (last := error.__traceback__) is None:
        return False
    while last.tb_next is not None:
        last = last.tb_next
    module = str(last.tb_frame.f_globals.get("__name__"))
    if (package := module.partition(".")[0]) == "pyarrow":
        return error.errno is None and connects() > _connects
    return module == __name__ or package in (*_PLUMBING, *_HTTP)


def _watch_httpx(note_request: NoteRequest, module: Any) -> None:
    make = module.Request.__init__

    def make_and_note(request: Any, *args: Any, **kwargs: Any) -> None:
        make(request, *args, **kwargs)
        note_request(request.method.decode(), request.url.host.decode())

    module.Request.__init__ = make_and_note


def _watch_async_httpx(module: Any) -> None:
    def marked(connect: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(connect)
        async def mark_and_connect(*args: Any, **kwargs: Any) -> Any:
            former = _is_for_httpx.set(True)
            try:
                return await connect(*args, **kwargs)
            finally:
                _is_for_httpx.reset(former)

        return mark_and_connect

    for name in "connect_tcp", "connect_unix_socket":
        setattr(module.AutoBackend, name, marked(getattr(module.AutoBackend, name)))


def _install(note: Callable[[int], object], module: Any) -> None:
    """Datagrams to another machine are taken for lookups and metrics, as nothing confirms them."""

    def watched(reach: Callable[..., Any]) -> Callable[..., Any]:
        def note_and_reach(link: Any, *args: Any) -> Any:
            global _connects
            if (is_local := link.family == module.AF_UNIX) or link.type == module.SOCK_STREAM:
                packages = callers(sys._getframe().f_back)
                if not (_is_read(packages) or (is_local and "multiprocessing" in packages[:2])):
                    note(link.fileno())
                try:
                    return reach(link, *args)
                finally:
                    _connects = connects()
                    writes.gate().slackwater_may_abort(link.fileno(), _may_be_reset(packages))
            return reach(link, *args)

        return note_and_reach

    for name in "connect", "connect_ex", "sendto":
        setattr(module.socket, name, watched(getattr(module.socket, name)))


def _is_read(packages: list[str]) -> bool:
    """SQLAlchemy shows the statements of any driver below it."""
    return _opener(packages) in _READ or "sqlalchemy" in packages or _is_for_httpx.get()


def _may_be_reset(packages: list[str]) -> bool:
    """If its run is killed: see the gate's aborts.c. The gate does not see uvloop close one."""
    loop = (events := sys.modules.get("asyncio.events")) and events._get_running_loop()
    is_uvloops = type(loop).__module__ == "uvloop"
    return (_opener(packages) in _HTTP or _is_for_httpx.get()) and not is_uvloops


def _opener(packages: list[str]) -> str:
    return next((each for each in packages if each not in _PLUMBING), "")
