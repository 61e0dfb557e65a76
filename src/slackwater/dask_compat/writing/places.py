"""Finds the files, folders and tables that Dask's writers write to: see `targets`."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from typing import Any

from slackwater.dask_compat.expansion.folded import Each
from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.writing import hdf, sql
from slackwater.dask_compat.writing.arguments import calls_in
from slackwater.dask_compat.writing.arrays import is_zarr
from slackwater.dask_compat.writing.drafts import save_array
from slackwater.dask_compat.writing.inputs import Place, zarr_place
from slackwater.dask_compat.writing.known import rule_for
from slackwater.dask_compat.writing.targets import target_of

MOST_TARGETS = 16  # more are named by their folders


class Places:
    """Of the writers among these tasks."""

    def __init__(self, nodes: Iterable[Any]) -> None:
        self.paths: dict[str, Any] = {}  # with their file systems
        self._names, seen = set[str](), set[int]()
        for node in nodes:
            for function, args in calls_in(node, {}):
                for each in _places(function, args, seen):
                    if isinstance(each, str):
                        self._names.add(each)
                    else:
                        self.paths[each[1]] = each[0]

    def targets(self) -> list[str]:
        places = self.paths
        while len(places) > MOST_TARGETS and (folders := _folders(places)).keys() != places.keys():
            places = folders
        return sorted(self._names | {target_of(fs, path) for path, fs in places.items()})


def _folders(places: dict[str, Any]) -> dict[str, Any]:
    """The deepest give way to their folders."""
    depth = max(max(path.count("/") for path in places), 1)
    return {(os.path.dirname(k) if k.count("/") == depth else k): fs for k, fs in places.items()}


def _places(function: Any, args: list[Any], seen: set[int]) -> Iterator[Place | str]:
    """What is in no file system has a name instead."""
    if type(function) is Marked:
        function = function.__wrapped__
    if not rule_for(function):
        return
    from fsspec import filesystem
    from fsspec.core import OpenFile

    if type(function).__name__ == "ToParquetFunctionWrapper":
        yield function.fs, function.path
    elif function is sql.begin:  # which had no name in older versions
        yield from (f"table:{name}".lower() for name in args[2:])
    elif function.__name__ == "_to_sql_chunk":
        yield f"table:{args[1]}".lower()
    elif function.__name__ == "_pd_to_hdf":
        yield "array:hdf"
    elif function is save_array or function is hdf.begin:
        yield from ((filesystem("file"), path) for path in _values(args[0]))
    elif function.__module__ == "dask.dataframe.io.orc.arrow":
        yield args[2], args[1]
    elif function.__name__ == "load_store_chunk":
        if id(array := args[1]) not in seen:
            seen.add(id(array))
            yield _place_of_array(array) or f"array:{type(array).__name__}"
    else:
        yield from ((each.fs, each.path) for each in args if isinstance(each, OpenFile))


def _place_of_array(array: Any) -> Place | None:
    """Zarr's, or a variable in one of xarray's netCDF files."""
    from fsspec import filesystem

    if is_zarr(array):
        return zarr_place(array)
    is_xarrays = type(array).__module__.startswith("xarray.backends.")
    path = getattr(getattr(array, "datastore", None), "_filename", None) if is_xarrays else None
    return (filesystem("file"), path) if isinstance(path, str) else None


def _values(argument: Any) -> Iterable[Any]:
    return argument.values if type(argument) is Each else [argument]
