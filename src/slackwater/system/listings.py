"""Has fsspec's remote file systems forget their listings once another process may have written."""

from __future__ import annotations

from collections.abc import Callable
from functools import wraps
from operator import attrgetter
from typing import Any

from slackwater.system.cached_files import checking, checking_async
from slackwater.system.imports import after_import

_turn = 0


def outdate() -> None:
    """Each file system notices when it next asks whether it has a listing."""
    global _turn
    _turn += 1


def install() -> None:
    after_import("fsspec.spec", _check_listings, needed_by="fsspec")
    after_import("fsspec.implementations.cached", _check_copies, needed_by="fsspec")


def _check_copies(cached: Any) -> None:
    for kind in (cached.SimpleCacheFileSystem, cached.CachingFileSystem):
        kind._check_file = checking(kind._check_file, lambda: _turn)
    for kind in (cached.SimpleCacheFileSystem, cached.WholeFileCacheFileSystem):
        if hasattr(kind, "_check_file_async"):
            kind._check_file_async = checking_async(kind._check_file_async, lambda: _turn)


def _check_listings(spec: Any) -> None:
    """Not in `cache[path]`, which follows `path in cache` and must not fail."""
    for name in ("__contains__", "__iter__", "get"):
        setattr(spec.DirCache, name, _forgetting(getattr(spec.DirCache, name), lambda cache: cache))
    kind = spec.AbstractFileSystem
    kind._ls_from_cache = _forgetting(kind._ls_from_cache, attrgetter("dircache"))


def _forgetting(method: Callable[..., Any], cache_of: Callable[[Any], Any]) -> Callable[..., Any]:
    @wraps(method)
    def check_and_call(owner: Any, *args: Any, **kwargs: Any) -> Any:
        cache, turn = cache_of(owner), _turn
        if not isinstance(cache, dict) and vars(cache).get("_listed_in", 0) != turn:
            cache.clear()
            cache._listed_in = turn
        return method(owner, *args, **kwargs)

    return check_and_call
