"""Drops the copies that fsspec's caches have of files which another process has replaced."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from slackwater.system import sources, writes
from slackwater.system.portable import lock_file


def copies_of(fs: Any, path: str) -> list[str]:
    """Where a write through this file system would have renewed the file."""
    from fsspec.implementations.cached import WholeFileCacheFileSystem
    from fsspec.implementations.dirfs import DirFileSystem

    if isinstance(fs, DirFileSystem):
        return copies_of(fs.fs, fs._join(path))
    if not isinstance(fs, WholeFileCacheFileSystem):
        return []
    return [_copy_of(fs, path)]


def _copy_of(cache: Any, path: str) -> str:
    name: str = cache._mapper(cache._strip_protocol(path))
    return os.path.abspath(os.path.join(str(cache.storage[-1]), name))


@writes.exempt()
def drop(copies: Iterable[str]) -> None:
    for each in copies:
        with suppress(FileNotFoundError, PermissionError):  # the client drops its private ones
            os.remove(each)


def _is_named(cache: Any) -> bool:
    return bool(cache.storage_options.get("cache_storage", "TMP") != "TMP")


def _renew(cache: Any, name: str, details: dict[str, Any] | None) -> None:
    """A note beside the copy has the store's version from before that copy was made.

    With no `details`, the store lacks the file. A named cache then serves its copy.
    """
    if details is None and _is_named(cache):
        return
    # Not `ukey`, which for HTTP is only the URL. A redirect's URL may be signed anew each time.
    version = str({key: value for key, value in (details or {}).items() if key != "url"})
    copy = _copy_of(cache, name)
    path = "{}/.slackwater-{}".format(*os.path.split(copy))
    with writes.exempt(), suppress(OSError), open(path, "a+") as note:
        lock_file(note)
        note.seek(0)
        if note.read() != version:
            with suppress(FileNotFoundError):
                os.remove(copy)
            note.truncate(0)
            note.write(version)


def _checked(cache: Any) -> dict[str, int]:
    """The turn in which each file last was. `vars` would give those of the cache's store."""
    checked: dict[str, int] = object.__getattribute__(cache, "__dict__").setdefault("_checked", {})
    return checked


def checking(look_up: Callable[..., Any], turn: Callable[[], int]) -> Callable[..., Any]:
    """A cache sees only its own process's or machine's writes, so it asks the store once a turn."""

    def check_and_look_up(cache: Any, path: str) -> Any:
        if sources.key and _is_named(cache) and not copies_of(cache, path):
            raise ValueError(
                "several processes can't share a blockcache's cache_storage, and would mix old "
                "and new bytes. Leave that option out, or use filecache::"
            )
        if _checked(cache).get(name := cache._strip_protocol(path)) != (now := turn()):
            cache.fs.invalidate_cache(name)  # a listing has other details than the file itself
            with suppress(NotImplementedError):  # in fsspec's own loop
                details = None
                with suppress(FileNotFoundError):
                    details = cache.fs.info(name)
                _renew(cache, name, details)
                _checked(cache)[name] = now
        return look_up(cache, path)

    return check_and_look_up


def checking_async(look_up: Callable[..., Any], turn: Callable[[], int]) -> Callable[..., Any]:
    """The same, for Zarr's reads. Their file systems take no blocking call."""

    async def check_and_look_up(cache: Any, path: str) -> Any:
        if _checked(cache).get(name := cache._strip_protocol(path)) != (now := turn()):
            cache.fs.invalidate_cache(name)
            details = None
            with suppress(FileNotFoundError):
                details = await cache.fs._info(name)
            _renew(cache, name, details)
            _checked(cache)[name] = now
        return await look_up(cache, path)

    return check_and_look_up
