"""Drops the copies that fsspec's caches have of files which another process has replaced."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from slackwater.system import writes


def copies_of(fs: Any, path: str) -> list[str]:
    """Where a write through this file system would have renewed the file."""
    from fsspec.implementations.cached import WholeFileCacheFileSystem
    from fsspec.implementations.dirfs import DirFileSystem

    if isinstance(fs, DirFileSystem):
        return copies_of(fs.fs, fs._join(path))
    if not isinstance(fs, WholeFileCacheFileSystem):
        return []
    return [os.path.abspath(os.path.join(fs.storage[-1], fs._mapper(fs._strip_protocol(path))))]


@writes.unfenced()
def drop(copies: Iterable[str]) -> None:
    for each in copies:
        with suppress(FileNotFoundError, PermissionError):  # the client drops its private ones
            os.remove(each)


def checking(look_up: Callable[..., Any], turn: Callable[[], int]) -> Callable[..., Any]:
    """A temporary cache sees only its own process's writes, so it asks the store once a turn."""

    def check_and_look_up(cache: Any, path: str) -> Any:
        if cache.storage_options.get("cache_storage", "TMP") == "TMP":
            own = object.__getattribute__(cache, "__dict__")  # `vars` would give its store's
            seen, name = own.setdefault("_versions", {}), cache._strip_protocol(path)
            checked_in, version = seen.get(name, (None, None))
            if checked_in != (now := turn()):
                latest = None
                with suppress(OSError, RuntimeError):  # it is absent, or this is fsspec's own loop
                    latest = cache.fs.ukey(name)
                if checked_in is not None and latest != version:
                    drop(copies_of(cache, name))
                seen[name] = now, latest
        return look_up(cache, path)

    return check_and_look_up
