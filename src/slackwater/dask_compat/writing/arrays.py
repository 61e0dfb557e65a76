"""Makes `store` run `once` where a run that is stopped can't safely start again."""

from __future__ import annotations

import os
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from dask.blockwise import Blockwise

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_for_us
from slackwater.dask_compat.expansion.folded import Unfolding
from slackwater.dask_compat.marks import Mark, Marked, current_mark
from slackwater.dask_compat.writing.arguments import Finder, calls_in
from slackwater.system.imports import imported


def install(core: Any) -> None:
    divert(core.store, _store)


def _store(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    given = by_name(original, args, kwargs)
    sources, targets = given.get("sources", ()), given.get("targets", ())
    if hasattr(sources, "dask"):
        sources, targets = [sources], [targets]
    if current_mark() or not (is_for_us(given.get("scheduler")) and _is_fragile(sources, targets)):
        return original(*args, **kwargs)
    once = Marked(Mark.ONCE, original.__globals__["load_store_chunk"])
    names = original.__globals__ | {"load_store_chunk": once}
    return FunctionType(original.__code__, names, None, original.__defaults__)(*args, **kwargs)


def _is_fragile(sources: Any, targets: Any) -> bool:
    """A killed writer can ruin a netCDF file, and an update would read what it had written."""
    if any(hasattr(each, "datastore") and not hasattr(type(each), "dask") for each in targets):
        return True
    written = set(map(_place, targets))
    finder = Finder(lambda value: _place(value) in written)
    return any(_place(each) in written for source in sources for each in _read_by(source, finder))


def _read_by(array: Any, finder: Finder) -> Iterator[Any]:
    """What was given to `from_array`, among other things."""
    for layer in getattr(getattr(array, "dask", None), "layers", {}).values():
        if isinstance(layer, Blockwise):
            yield from (value for value, index in layer.indices if index is None)
            yield from getattr(layer.task, "args", ())
        elif layer.is_materialized():
            tasks = vars(layer).get("mapping")
            for node in (tasks.folded() if isinstance(tasks, Unfolding) else layer).values():
                for _, args in calls_in(node, {}):
                    yield from finder.within(args)


def _place(array: Any) -> object:
    return location(array) if is_zarr(array := unwrapped(array)) else id(array)


def unwrapped(array: Any) -> Any:
    if type(array).__name__ == "DataNode":
        array = array.value
    # xarray wraps it many times. But a DataArray's `array` is a coordinate, which has itself.
    while type(array).__module__.startswith("xarray.") and not hasattr(type(array), "coords"):
        array = getattr(array, "array", getattr(array, "_array", None))
    return array


def is_zarr(array: Any) -> bool:
    return (zarr := imported("zarr")) is not None and isinstance(array, zarr.Array)


def location(array: Any) -> str:
    """The same for every handle of one Zarr array. Other arrays may share it."""
    store = array.store
    if isinstance(root := getattr(store, "root", getattr(store, "path", None)), str | os.PathLike):
        is_local = getattr(getattr(store, "fs", None), "local_file", not hasattr(store, "fs"))
        return (os.path.realpath if is_local else os.path.normpath)(os.path.join(root, array.path))
    return f"{type(store).__name__}/{array.path}"
