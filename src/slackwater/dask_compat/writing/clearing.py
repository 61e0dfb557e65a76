"""Stands before the writers that clear or create their target in the client, ahead of any task.

They wait for its earlier writers, and refuse to clear what their own job is yet to read.
"""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from functools import cache
from inspect import unwrap
from typing import Any

from dask.base import get_scheduler
from dask.delayed import Delayed
from dask.task_spec import DataNode, Task

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import runs_exchanges
from slackwater.dask_compat.writing import arrays
from slackwater.dask_compat.writing.arguments import calls_in
from slackwater.dask_compat.writing.drafts import beneath, is_disk, protocols
from slackwater.dask_compat.writing.targets import await_earlier_writers, path_in, target_of
from slackwater.objects import is_s3

Place = tuple[Any, str]  # a file system, and a path in it


def install_for_parquet(module: Any) -> None:
    divert(module.to_parquet, _to_parquet)


def install_for_arrays(core: Any) -> None:
    divert(core.to_zarr, _to_zarr)
    divert(core.to_npy_stack, _to_npy_stack)


def _client(scheduler: Any = None) -> Any:
    """The one that will run the write, if that is ours."""
    try:
        get = get_scheduler(scheduler=scheduler)
    except RuntimeError:  # a cluster is asked for, and there is no client yet
        return None
    client = getattr(get, "__self__", None)
    return client if runs_exchanges(client) and hasattr(client, "session") else None


def _to_parquet(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
    from fsspec.utils import stringify_path

    given = by_name(unwrap(original), args, kwargs)
    if client := _client((given.get("compute_kwargs") or {}).get("scheduler")):
        find: Any = ArrowDatasetEngine.extract_filesystem
        path, options = stringify_path(given["path"]), given.get("storage_options")
        fs, paths, _, _ = find(path, given.get("filesystem"), {}, {}, options)
        for folder in paths:  # Dask refuses any but one
            if given.get("overwrite"):
                _check_clearing((fs, folder), _files_read(given["df"].expr))
            await_earlier_writers(client, [target_of(fs, folder)])
    return original(*args, **kwargs)


def _to_npy_stack(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    if client := _client():
        folder = by_name(unwrap(original), args, kwargs)["dirname"]
        await_earlier_writers(client, [os.path.realpath(folder)])
    return original(*args, **kwargs)


def _to_zarr(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    given = by_name(unwrap(original), args, kwargs)
    if client := _client():
        inner = given.get("component") or given.get("name")
        place = zarr_place(given["url"], inner, given.get("storage_options"))
        clears = given.get("mode") == "w" or given.get("overwrite")
        is_cleared = clears and not arrays.is_zarr(given["url"])
        _before_zarr(client, place, [given["arr"]] if is_cleared else [])
    return original(*args, **kwargs)


def before_xarray(given: dict[str, Any]) -> None:
    """Given the arguments of its `to_zarr`."""
    if client := _client():
        place = zarr_place(given.get("store"), given.get("group"), given.get("storage_options"))
        cleared = _variables(given["self"]) if given.get("mode") == "w" else []
        _before_zarr(client, place, [each._data for each in cleared])


def _variables(value: Any) -> list[Any]:
    if hasattr(type(value), "subtree"):
        return [each for node in value.subtree for each in node.variables.values()]
    if hasattr(type(value), "variables"):
        return [*value.variables.values()]
    return [value.variable, *value.coords.variables.values()]


def _before_zarr(client: Any, place: Place | None, sources_if_cleared: list[Any]) -> None:
    if place:
        read = (zarr_place(e) for source in sources_if_cleared for e in arrays.zarr_inputs(source))
        if sources_if_cleared:
            _check_clearing(place, filter(None, read))
        await_earlier_writers(client, [target_of(*place)])


def zarr_place(store: Any, inner: str | None = None, options: Any = None) -> Place | None:
    """Of an array, a store or a URL. None if it is in no file system."""
    from fsspec import filesystem, url_to_fs
    from fsspec.utils import get_protocol

    if arrays.is_zarr(store):
        store, inner = store.store, store.path
    if type(store).__name__ == "StorePath":
        store, inner = store.store, f"{store.path}/{inner or ''}"
    if isinstance(store, str | os.PathLike):
        *wrappers, url = os.fspath(store).split("::")  # opening an archive would read it
        options = (options or {}).get(get_protocol(url)) if wrappers else options
        fs, root = url_to_fs(url, **options or {})
    else:
        fs = getattr(store, "fs", None) or filesystem("file")
        fs, root = getattr(fs, "sync_fs", fs), getattr(store, "root", getattr(store, "path", None))
    if not isinstance(root, str | os.PathLike):
        return None
    return fs, "/".join([os.fspath(root).rstrip("/"), *filter(None, (inner or "").split("/"))])


def _check_clearing(cleared: Place, inputs: Iterable[Place]) -> None:
    """Dask's own checks compare paths as they were typed."""
    fs, folder = path_in(*cleared)
    real = cache(os.path.realpath)
    if on_disk := is_disk(fs):
        if not os.path.isdir(folder):
            return
        if real(folder) == os.getcwd():
            raise ValueError("Cannot clear the contents of the current working directory!")
    sep = os.sep if on_disk else "/"
    starts = folder + sep, (real(folder) if on_disk else folder) + sep
    for its_fs, path in (path_in(*each) for each in inputs):
        names = [path]
        if on_disk:
            parent, name = os.path.split(path)
            names.append(real(path) if os.path.islink(path) else os.path.join(real(parent), name))
        if any((each + sep).startswith(starts) for each in names) and _is_one_store(fs, its_fs):
            raise ValueError(
                f"Cannot overwrite a path that you are reading from in the same task graph: that "
                f"would remove {path} before it is read. Write to another folder"
            )


def _is_one_store(one: Any, other: Any) -> bool:
    if is_disk(one) or is_disk(other):
        return is_disk(one) and is_disk(other)
    if is_s3(one) and is_s3(other):
        return _endpoint(one) == _endpoint(other)
    return not protocols(one).isdisjoint(protocols(other))


def _endpoint(fs: Any) -> str:
    return str(fs.endpoint_url or fs.client_kwargs.get("endpoint_url") or "").rstrip("/")


def _files_read(top: Any) -> Iterator[Place]:
    """Those of Dask's own readers. A persisted frame has been read, as far as Dask is concerned."""
    from dask.dataframe.dask_expr.io.parquet import ReadParquetFSSpec, ReadParquetPyarrowFS
    from fsspec.implementations.arrow import ArrowFSWrapper

    seen = set[int]()
    for expr in top.walk():
        if isinstance(expr, ReadParquetFSSpec):
            parts = [] if expr._plan["empty"] else expr._plan["parts"]
            yield from _planned(expr._dataset_info["fs"], parts)
        elif isinstance(expr, ReadParquetPyarrowFS):
            fs = ArrowFSWrapper(expr.fs)
            yield from ((fs, each.fragment.path) for each in expr._dataset_info["fragments"])
        else:
            yield from _opened_in(expr.operands, seen)


def _planned(fs: Any, parts: list[Any]) -> Iterator[Place]:
    """Off a disk there are no links, so one file stands for its folder."""
    pieces = (each for part in parts for each in (part if type(part) is list else [part]))
    named = (each["piece"][0] for each in pieces if type(each) is dict and "piece" in each)
    paths: Iterable[str] = (each for each in named if isinstance(each, str))
    if not is_disk(beneath(fs, "")[0]):
        paths = {path.rpartition("/")[0]: path for path in paths}.values()
    return ((fs, path) for path in paths)


def _opened_in(value: Any, seen: set[int]) -> Iterator[Place]:
    """The files in a reader's parts, or in the graphs of delayed partitions."""
    from fsspec.core import OpenFile

    inner: Iterable[Any] = ()
    if isinstance(value, OpenFile):
        yield value.fs, value.path
    elif type(value) in (list, tuple):
        inner = value
    elif isinstance(value, Task):
        for function, args in calls_in(value, {}):
            for each in (function, *args):
                is_reader = type(each).__name__ == "ParquetFunctionWrapper"
                yield from _planned(each.fs, args) if is_reader else _opened_in(each, seen)
    elif type(value) is DataNode:
        inner = [value.value]
    elif isinstance(value, Delayed):
        layers = getattr(value.dask, "layers", {"": value.dask}).values()
        new = [layer for layer in layers if id(layer) not in seen]
        seen.update(map(id, new))
        inner = (task for layer in new for task in layer.values())
    for each in inner:
        yield from _opened_in(each, seen)
