"""Stands before the writers that clear or create their target in the client, ahead of any task.

They wait for its earlier writers, and refuse to clear what their own job is yet to read.
"""

from __future__ import annotations

import os
from functools import cache
from inspect import unwrap
from typing import Any

from dask.base import get_scheduler
from dask.core import flatten
from dask.optimization import cull

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import runs_exchanges
from slackwater.dask_compat.writing import arrays
from slackwater.dask_compat.writing.drafts import is_disk
from slackwater.dask_compat.writing.inputs import Database, Inputs, Place, zarr_place
from slackwater.dask_compat.writing.servers import (
    check_is_the_tasks_store,
    is_one_database,
    is_one_store,
)
from slackwater.dask_compat.writing.targets import (
    await_earlier_writers,
    path_in,
    target_of,
)


def install_for_parquet(module: Any) -> None:
    divert(module.to_parquet, _to_parquet)


def install_for_arrays(core: Any) -> None:
    divert(core.to_zarr, _to_zarr)
    divert(core.to_npy_stack, _to_npy_stack)


def client_for(scheduler: Any = None) -> Any:
    """The one that will run the write, if that is ours."""
    try:
        get = get_scheduler(scheduler=scheduler)
    except RuntimeError:  # a cluster is asked for, and there is no client yet
        return None
    client = getattr(get, "__self__", None)
    return client if runs_exchanges(client) and hasattr(client, "session") else None


def parquet_places(given: dict[str, Any]) -> list[Place]:
    """Given the arguments of `to_parquet`, which refuses any number but one."""
    from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
    from fsspec.utils import stringify_path

    find: Any = ArrowDatasetEngine.extract_filesystem
    path, options = stringify_path(given["path"]), given.get("storage_options")
    fs, paths, _, _ = find(path, given.get("filesystem"), {}, {}, options)
    return [(fs, each) for each in paths]


def array_place(given: dict[str, Any]) -> Place | None:
    """Given those of an array's `to_zarr`."""
    inner = given.get("component") or given.get("name")
    return zarr_place(given["url"], inner, given.get("storage_options"))


def _to_parquet(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    given = by_name(unwrap(original), args, kwargs)
    if client := client_for((given.get("compute_kwargs") or {}).get("scheduler")):
        for place in parquet_places(given):
            if given.get("overwrite"):
                _check_clearing(place, [given["df"]])
            await_earlier_writers(client, [target_of(*place)])
    return original(*args, **kwargs)


def _to_npy_stack(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    before_creating(by_name(unwrap(original), args, kwargs)["dirname"])
    return original(*args, **kwargs)


def before_creating(path: Any) -> None:
    """A file or a folder on a disk."""
    if client := client_for():
        await_earlier_writers(client, [os.path.realpath(os.path.expanduser(path))])


def _to_zarr(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    given = by_name(unwrap(original), args, kwargs)
    if client := client_for():
        clears = given.get("mode") == "w" or given.get("overwrite")
        is_cleared = clears and not arrays.is_zarr(given["url"])
        _before_zarr(client, array_place(given), [given["arr"]] if is_cleared else [])
    return original(*args, **kwargs)


def before_xarray(given: dict[str, Any]) -> None:
    """Given the arguments of its `to_zarr`."""
    if client := client_for():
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
        if sources_if_cleared:
            _check_clearing(place, sources_if_cleared)
        await_earlier_writers(client, [target_of(*place)])


def _check_clearing(cleared: Place, sources: list[Any]) -> None:
    """Dask's own checks compare paths as they were typed."""
    fs, folder = path_in(*cleared)
    real = cache(os.path.realpath)
    if on_disk := is_disk(fs):
        if not os.path.isdir(folder):
            return
        if real(folder) == os.getcwd():
            raise ValueError("Cannot clear the contents of the current working directory!")
    check_is_the_tasks_store(fs)
    inputs = Inputs(map(_plan_of, sources))
    sep = os.sep if on_disk else "/"
    starts = folder + sep, (real(folder) if on_disk else folder) + sep
    for its_fs, path in (path_in(*each) for each in inputs.files):
        names = [path]
        if on_disk:
            parent, name = os.path.split(path)
            names.append(real(path) if os.path.islink(path) else os.path.join(real(parent), name))
        if any((each + sep).startswith(starts) for each in names) and is_one_store(fs, its_fs):
            raise ValueError(
                f"Cannot overwrite a path that you are reading from in the same task graph: that "
                f"would remove {path} before it is read. Write to another folder"
            )
    if inputs.futures and fs.exists(folder):
        _finish(sources)


def before_table(frame: Any, written: Database, schema: str | None, table: str) -> None:
    """Before `to_sql` replaces it."""
    from slackwater.dask_compat.writing.tables import reads_table

    by_source: dict[str, tuple[Database, list[Any]]] = {}
    for query, read in Inputs([frame.expr]).queries:
        by_source.setdefault(repr(read), (read, []))[1].append(query)
    for read, queries in by_source.values():
        if is_one_database(written.uri, read.uri) and reads_table(
            queries, read, written, schema, table
        ):
            raise ValueError(
                f"Cannot replace a table that you are reading from in the same task graph: that "
                f"would empty {table!r} before it is read. Write to another table"
            )
    _finish([frame])


def _plan_of(source: Any) -> Any:
    return source.expr if hasattr(type(source), "expr") else source


def _finish(sources: list[Any]) -> None:
    """The tasks of a persisted collection may be yet to read what is about to be cleared."""
    for source in sources:
        futures = Inputs([_plan_of(source)]).futures
        if any(each.status != "finished" for each in futures):
            futures = Inputs([_culled(source)]).futures
        if futures:
            futures[0].await_success(futures)


def _culled(source: Any) -> dict[Any, Any]:
    """Its graph, without the partitions that it does not use."""
    if hasattr(type(source), "optimize"):
        source = source.optimize()
    graph = dict(source.__dask_graph__())
    return cull(graph, list(flatten(source.__dask_keys__())))[0]  # type: ignore[no-any-return]
