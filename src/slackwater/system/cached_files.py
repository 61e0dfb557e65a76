"""Drops the copies that fsspec's caches have of files which another process has replaced."""

from __future__ import annotations

import fcntl
import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from slackwater.system import sources, writes

ANSWER_SECONDS = 3  # a named cache must work with its store away
AWAY_SECONDS = 30  # for which that store is then not asked


def copies_of(fs: Any, path: str) -> list[str]:
    """Where a write through this file system would have renewed the file."""
    from fsspec.implementations.cached import WholeFileCacheFileSystem
    from fsspec.implementations.dirfs import DirFileSystem

    if isinstance(fs, DirFileSystem):
        return copies_of(fs.fs, fs._join(path))
    if not isinstance(fs, WholeFileCacheFileSystem):
        return []
    return [os.path.abspath(os.path.join(fs.storage[-1], fs._mapper(fs._strip_protocol(path))))]


@writes.tidying_cache()
def drop(copies: Iterable[str]) -> None:
    for each in copies:
        with suppress(FileNotFoundError, PermissionError):  # the client drops its private ones
            os.remove(each)


def _drop_if_rewritten(cache: Any, own: dict[str, Any], name: str) -> None:
    """By one of Dask's writers. A note beside the copy has the latest signature that was seen."""
    if type(cache.fs).__module__ != "s3fs.core" or time.monotonic() < own.get("_away_until", 0):
        return
    try:
        metadata = cache.fs.metadata(name, refresh=True, timeout=ANSWER_SECONDS)
    except (FileNotFoundError, PermissionError, RuntimeError):
        return
    except Exception:
        own["_away_until"] = time.monotonic() + AWAY_SECONDS
        return
    signature = metadata.get(sources.IN_METADATA)
    for copy in copies_of(cache, name) if signature else ():
        path = "{}/.slackwater-{}".format(*os.path.split(copy))
        with suppress(OSError), open(path, "a+") as note:
            fcntl.flock(note, fcntl.LOCK_EX)
            note.seek(0)
            if note.read() != signature:
                drop([copy])
                note.truncate(0)
                note.write(signature)


def checking(look_up: Callable[..., Any], turn: Callable[[], int]) -> Callable[..., Any]:
    """A cache sees only its own process's or machine's writes, so it asks the store once a turn."""

    def check_and_look_up(cache: Any, path: str) -> Any:
        own = object.__getattribute__(cache, "__dict__")  # `vars` would give its store's
        seen, name = own.setdefault("_versions", {}), cache._strip_protocol(path)
        checked_in, version = seen.get(name, (None, None))
        if checked_in != (now := turn()):
            latest = None
            if cache.storage_options.get("cache_storage", "TMP") != "TMP":
                _drop_if_rewritten(cache, own, name)
            else:
                with suppress(OSError, RuntimeError):  # it is absent, or this is fsspec's own loop
                    latest = cache.fs.ukey(name)
            if checked_in is not None and latest != version:
                drop(copies_of(cache, name))
            seen[name] = now, latest
        return look_up(cache, path)

    return check_and_look_up
