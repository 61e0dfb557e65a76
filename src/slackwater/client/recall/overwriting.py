"""Keeps `to_parquet(overwrite=True)` from undoing what a restarted script would take over.

A run that resumes puts its clearing off until it knows that the write is not the earlier run's.
"""

from __future__ import annotations

import glob
import inspect
import os
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial, wraps
from typing import Any, Protocol

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.system.changes import ADDING, CLEARING, EMPTYING, REMOVING, WENT, tell_driver


class Run(Protocol):
    @property
    def is_looking(self) -> bool: ...


@dataclass
class Overwrite:
    clear: Callable[[], object] | None = None  # None if there is no folder, or it has been cleared

    def go_ahead(self) -> None:
        clear, self.clear = self.clear, None
        if clear:
            clear()


pending: ContextVar[Overwrite | None] = ContextVar("overwrite", default=None)


def install(run: Run, module: Any) -> None:
    divert(module.to_parquet, partial(_to_parquet, run))


def remove_tree(original: Any, path: Any, *args: Any, **kwargs: Any) -> Any:
    """The gate would show only the files that are there now."""
    if kwargs.get("dir_fd") is not None or os.path.islink(path):
        return original(path, *args, **kwargs)
    tell_driver(EMPTYING, name := _name_of(os.fsdecode(path)))
    if tell_driver(REMOVING, name):
        original(path, *args, **kwargs)
        tell_driver(WENT)
    return None


def watch_s3fs(module: Any) -> None:
    """Likewise."""

    @wraps(remove := module.S3FileSystem._rm)
    async def tell_and_remove(fs: Any, path: Any, recursive: bool = False, **named: Any) -> Any:
        is_whole = recursive and isinstance(path, str) and not glob.has_magic(path)
        if is_whole and named.get("maxdepth") is None:
            tell_driver(EMPTYING, _name_of(fs.unstrip_protocol(path)))
        return await remove(fs, path, recursive, **named)

    module.S3FileSystem._rm = tell_and_remove


def _name_of(folder: str) -> str:
    """As tasks list it."""
    protocol, _, rest = folder.rpartition("://")
    is_local = protocol in ("", "file", "local")
    return (os.path.realpath(os.path.expanduser(rest)) if is_local else rest).rstrip("/") + "/"


def _to_parquet(run: Run, original: Any, /, *args: Any, **kwargs: Any) -> Any:
    from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
    from fsspec.utils import stringify_path

    options = inspect.signature(original).bind(*args, **kwargs).arguments
    is_at_once = options.get("compute", True) and not options.get("compute_kwargs") and is_on()
    is_plain = is_at_once and not (options.get("filesystem") or options.get("engine"))
    if options.get("append"):
        tell_driver(ADDING, _name_of(stringify_path(options["path"])))
    if not (options.get("overwrite") and is_plain):
        return original(*args, **kwargs)
    find: Any = ArrowDatasetEngine.extract_filesystem
    fs, (folder, *_), _, _ = find(
        stringify_path(options["path"]), None, {}, {}, options.get("storage_options")
    )
    tell_driver(EMPTYING, _name_of(stringify_path(options["path"])))
    remove, overwrite = fs.rm, Overwrite()

    def clear() -> None:
        tell_driver(CLEARING, os.path.realpath(folder) if os.path.isabs(folder) else folder)
        try:
            remove(folder, recursive=True)
        finally:
            tell_driver(CLEARING)
        fs.mkdirs(folder, exist_ok=True)

    def in_its_place(path: Any, *more: Any, **named: Any) -> None:
        if path != folder or pending.get() is not overwrite:
            remove(path, *more, **named)
        elif run.is_looking:
            overwrite.clear = clear
        else:
            clear()

    entered, fs.rm = pending.set(overwrite), in_its_place
    try:
        return original(*args, **kwargs)
    finally:
        pending.reset(entered)
        fs.rm = remove
