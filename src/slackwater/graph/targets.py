"""Finds the files, folders and tables that a graph's writers write to: see `writing.targets`."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from slackwater.dask_compat.expansion.folded import Each
from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.writing import hdf, sql
from slackwater.dask_compat.writing.arguments import calls_in
from slackwater.dask_compat.writing.arrays import is_zarr
from slackwater.dask_compat.writing.clearing import Place, zarr_place
from slackwater.dask_compat.writing.drafts import save_array
from slackwater.dask_compat.writing.known import rule_for
from slackwater.dask_compat.writing.targets import target_of
from slackwater.graph.topology import Topology

MOST_TARGETS = 16  # more are named by their folders


def targets_of(topology: Topology, writers: Iterable[int]) -> list[str]:
    numbers = np.fromiter(writers, np.int64)
    places: dict[str, Any] = {}  # with their file systems
    seen, tables = set[int](), set[str]()
    for first in np.unique(topology.firsts(numbers)).tolist() if len(numbers) else ():
        for function, args in calls_in(topology.nodes[first], {}):
            if function is sql.begin and len(args) > 2:  # not in a graph from an older version
                tables.add(f"table:{args[2]}".lower())
            places.update((path, fs) for fs, path in _places(function, args, seen))
    while len(places) > MOST_TARGETS and (folders := _folders(places)).keys() != places.keys():
        places = folders
    return sorted(tables | {target_of(fs, path) for path, fs in places.items()})


def _folders(places: dict[str, Any]) -> dict[str, Any]:
    """The deepest give way to their folders."""
    depth = max(max(path.count("/") for path in places), 2)
    return {(os.path.dirname(k) if k.count("/") == depth else k): fs for k, fs in places.items()}


def _places(function: Any, args: list[Any], seen: set[int]) -> Iterator[Place]:
    from fsspec import filesystem
    from fsspec.core import OpenFile

    if type(function) is Marked:
        function = function.__wrapped__
    if not rule_for(function):
        return
    if type(function).__name__ == "ToParquetFunctionWrapper":
        yield function.fs, function.path
    elif function is save_array or function is hdf.begin:
        yield from ((filesystem("file"), path) for path in _values(args[0]))
    elif function.__module__ == "dask.dataframe.io.orc.arrow":
        yield args[2], args[1]
    elif function.__name__ == "load_store_chunk":
        if id(array := args[1]) not in seen and is_zarr(array):
            seen.add(id(array))
            yield from filter(None, [zarr_place(array)])
    else:
        yield from ((each.fs, each.path) for each in args if isinstance(each, OpenFile))


def _values(argument: Any) -> Iterable[Any]:
    return argument.values if type(argument) is Each else [argument]
