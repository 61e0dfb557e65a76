"""Finds the connections of Python's whose requests no hook reads, such as those to Redis."""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any

from slackwater.system.imports import after_import

_PLUMBING = "socket", "ssl", "asyncio", "selectors"
# Their requests are seen from above, or go to the cluster.
_READ = "http", "urllib3", "aiohttp", "aiohappyeyeballs", "httpcore", "slackwater"


def watch(note: Callable[[int], object], note_request: Callable[[], object]) -> None:
    """`note` gets each one's descriptor, before it connects. The other hears of httpx's changes."""
    after_import("socket", partial(_install, note), needed_by="socket")
    after_import("httpcore._models", partial(_watch_httpx, note_request), needed_by="httpcore")


def _watch_httpx(note_request: Callable[[], object], module: Any) -> None:
    make = module.Request.__init__

    def make_and_note(request: Any, *args: Any, **kwargs: Any) -> None:
        make(request, *args, **kwargs)
        if request.method.upper() not in (b"GET", b"HEAD", b"OPTIONS", b"CONNECT"):
            note_request()

    module.Request.__init__ = make_and_note


def _install(note: Callable[[int], object], module: Any) -> None:
    def watched(connect: Callable[..., Any]) -> Callable[..., Any]:
        def note_and_connect(link: Any, address: Any) -> Any:
            is_tcp = link.family != module.AF_UNIX and link.type == module.SOCK_STREAM
            if is_tcp and not _is_read(sys._getframe().f_back):
                note(link.fileno())
            return connect(link, address)

        return note_and_connect

    for name in "connect", "connect_ex":
        setattr(module.socket, name, watched(getattr(module.socket, name)))


def _is_read(frame: FrameType | None) -> bool:
    """SQLAlchemy shows the statements of any driver below it."""
    packages = []
    while frame is not None:
        packages.append(str(frame.f_globals.get("__name__")).partition(".")[0])
        frame = frame.f_back
    opener = next((each for each in packages if each not in _PLUMBING), "")
    return opener in _READ or "sqlalchemy" in packages
