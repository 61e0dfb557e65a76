"""Has Dask's own readers and writers take a relative path from the client's working folder.

Keys stay as Dask makes them. Stored tasks name the functions here.
"""

from __future__ import annotations

import glob
import os
from collections.abc import Callable
from functools import partial
from types import FunctionType, SimpleNamespace
from typing import Any
from urllib.parse import quote

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.writing.drafts import save_array

Function = Callable[..., Any]


def install_for_arrays(core: Any) -> None:
    divert(core.to_npy_stack, _to_npy_stack)
    divert(core.from_npy_stack, _from_npy_stack)


def install_for_images(module: Any) -> None:
    divert(module.imread, _imread)


def install_for_reading_parquet(module: Any) -> None:
    divert(module.read_parquet.__wrapped__, _parquet)  # what is called for pandas' frames


def install_for_writing_parquet(module: Any) -> None:
    divert(module.to_parquet, _parquet)


def _parquet(original: Function, *args: Any, **kwargs: Any) -> Any:
    """Dask makes the path absolute itself, unless it is given Arrow's file system."""
    from pyarrow.fs import LocalFileSystem

    options = by_name(original, args, kwargs)
    system = options.get("filesystem") or (options.get("dataset") or {}).get("filesystem")
    if is_on() and isinstance(getattr(system, "fs", system), LocalFileSystem):
        path = options["path"]
        is_several = isinstance(path, list | tuple | set)
        options["path"] = [_local(each) for each in path] if is_several else _local(path)
    return original(**options)


def _local(path: Any) -> Any:
    return path if "://" in str(path) else _absolute(path)


def _imread(original: Function, filename: Any, imread: Any = None, *args: Any, **kw: Any) -> Any:
    """A user's own reader may take more from a name than where the file is, so it gets Dask's."""
    if imread is None and is_on() and not os.path.isabs(filename):
        filename = os.path.join(glob.escape(os.getcwd()), filename)
    return original(filename, imread, *args, **kw)


def _to_npy_stack(original: Function, dirname: Any, *args: Any, **kwargs: Any) -> Any:
    if not is_on():
        return original(dirname, *args, **kwargs)
    names = original.__globals__ | {"np": SimpleNamespace(save=save_array)}
    whole = FunctionType(original.__code__, names, None, original.__defaults__)
    return whole(_absolute(dirname), *args, **kwargs)


def _from_npy_stack(original: Function, dirname: Any, *args: Any, **kwargs: Any) -> Any:
    array = original(dirname, *args, **kwargs)
    if not is_on():
        return array
    graph = {key: (load, _absolute(path), mode) for key, (load, path, mode) in array.dask.items()}
    return type(array)(graph, array.name, array.chunks, array.dtype)


def _absolute(path: Any) -> Any:
    return path if os.path.isabs(path) else os.path.join(os.getcwd(), path)


def anchored(function: Function, name: str) -> Function:
    """What to send in place of the function with this qualified name."""
    if (caller := _CALLERS.get(name)) is None:
        return function
    try:
        return partial(caller, function, os.getcwd())
    except FileNotFoundError:  # it has been deleted, so only absolute paths mean anything
        return function


def call_sql(function: Function, folder: str, /, data: Any, uri: str, *args: Any, **kw: Any) -> Any:
    return function(data, sql_url(uri, folder), *args, **kw)


def sql_url(uri: str, folder: str) -> Any:
    from sqlalchemy import make_url
    from sqlalchemy.util import asbool

    url = make_url(uri)
    if url.get_backend_name() != "sqlite":
        return url
    scheme, path = "", url.database or ""
    if path.startswith("file:") and asbool(url.query.get("uri")):
        scheme, path, folder = "file:", path.removeprefix("file:"), quote(folder)
    if path not in ("", ":memory:"):
        url = url.set(database=scheme + os.path.join(folder, path))
    return url


def call_to_hdf(
    function: Function, folder: str, write: Function, lock: Any, args: list[Any], kwargs: Any
) -> Any:
    frame, path = args
    return function(write, lock, [frame, _within(folder, path)], kwargs)


def call_read_hdf(function: Function, folder: str, part: tuple[Any, ...], **kwargs: Any) -> Any:
    return function((_within(folder, part[0]), *part[1:]), **kwargs)


def _within(folder: str, path: Any) -> Any:
    """pandas expands `~`, and also takes an open store."""
    if not isinstance(path, str | os.PathLike):
        return path
    return os.path.join(folder, os.path.expanduser(path))


_CALLERS: dict[str, Function] = {
    "dask.dataframe.io.sql._read_sql_chunk": call_sql,
    "dask.dataframe.io.sql._to_sql_chunk": call_sql,
    "dask.dataframe.io.hdf._pd_to_hdf": call_to_hdf,
    "dask.dataframe.io.hdf._read_hdf": call_read_hdf,
}
