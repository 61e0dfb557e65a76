"""Has fsspec's remote file systems forget their listings once another process may have written."""

from __future__ import annotations

from functools import wraps
from typing import Any

from slackwater.system.cached_files import checking, checking_async
from slackwater.system.imports import after_import

_turn = 0


def outdate() -> None:
    """Each file system notices at its next call, so no call loses a listing that it is using."""
    global _turn
    _turn += 1


def install() -> None:
    after_import("fsspec.asyn", _check_before_calls, needed_by="fsspec")
    after_import("fsspec.implementations.cached", _check_copies, needed_by="fsspec")


def _check_copies(cached: Any) -> None:
    for kind in (cached.SimpleCacheFileSystem, cached.CachingFileSystem):
        kind._check_file = checking(kind._check_file, lambda: _turn)
    for kind in (cached.SimpleCacheFileSystem, cached.WholeFileCacheFileSystem):
        if hasattr(kind, "_check_file_async"):
            kind._check_file_async = checking_async(kind._check_file_async, lambda: _turn)


def _check_before_calls(asyn: Any) -> None:
    sync = asyn.sync

    @wraps(sync)
    def check_and_sync(loop: Any, func: Any, *args: Any, **kwargs: Any) -> Any:
        system = getattr(func, "__self__", args[0] if args else None)
        if isinstance(system, asyn.AsyncFileSystem) and vars(system).get("_listed_in", 0) != _turn:
            system._listed_in = _turn
            system.dircache.clear()
        return sync(loop, func, *args, **kwargs)

    asyn.sync = check_and_sync
