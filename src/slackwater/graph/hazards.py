"""Dask code that is right in one process, and would be silently wrong across several.

Each case is made right or refused.
"""

from __future__ import annotations

import io
import itertools
import os
import sys
from contextlib import ExitStack, suppress
from functools import partial
from types import FunctionType
from typing import TYPE_CHECKING, Any

import cloudpickle
import numpy as np
from dask.utils import SerializableLock

from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.relative_paths import anchored
from slackwater.dask_compat.writing.known import with_drafts
from slackwater.graph.batch import GraphError
from slackwater.graph.nodes import qualified_name
from slackwater.system import fence

if TYPE_CHECKING:
    from slackwater.graph.topology import Topology

# Dask's default shuffle goes through a local disk, and its peer-to-peer ones need `distributed`.
DASK_CONFIG: dict[str, Any] = {
    "dataframe.shuffle.method": "tasks",
    "array.rechunk.method": "tasks",
}

_STORE = "dask.array.core.load_store_chunk"
_MEMORY_STORES = frozenset({"MemoryStore", "GpuMemoryStore", "KVStore", "MemoryFileSystem"})


def refuse_disk_shuffle(topology: Topology) -> None:
    roots = topology.live & (topology.edges.reversed().uses() == 0)
    for number in np.flatnonzero(roots).tolist():
        key = topology.keys[number]
        if type(key) is tuple and len(key) == 1 and str(key[0]).startswith(("partd-", "zpartd-")):
            raise GraphError(
                "this graph shuffles through one machine's disk, which would lose rows on a "
                "cluster. Create the Client before the collection, or ask for the 'tasks' "
                "method (shuffle='tasks' for a bag, shuffle_method='tasks' for a dataframe)"
            )


def check_pickle(data: bytes) -> None:
    """Called for every function and small argument."""
    if b"fsspec.implementations.memory" in data:
        raise GraphError(
            "memory:// files exist only in this process; use a path that the workers share"
        )


def guarded(value: Any) -> Any:
    """What to send in place of a function whose hazard may show only when it runs."""
    if type(value) is Marked:
        return guarded(value.__wrapped__)
    if type(value).__module__.startswith("xarray.backends") and hasattr(value, "datastore"):
        _check_netcdf(value)  # a target of writes: what is only read comes wrapped
    function = value.func if type(value) is partial else value
    if (drafting := with_drafts(value)) is not value or type(function) is not FunctionType:
        return drafting
    if str(function.__module__).startswith("distributed.shuffle"):
        raise GraphError(
            "this 'p2p' graph was built for dask.distributed; make the Client before "
            "the collection, and let it be the default"
        )
    name = qualified_name(value)
    return _store_chunk if name == _STORE else anchored(value, name)


def _store_chunk(
    x: Any, out: Any, index: Any, region: Any, lock: Any, *args: Any, **kw: Any
) -> Any:
    from dask.array.core import load_store_chunk

    _check_target(out)
    shared = _partly_written(out, index, region)
    with ExitStack() as held:
        for chunk in shared or ():  # every task takes them in the same order
            held.enter_context(SerializableLock(chunk))
        if shared != []:
            held.enter_context(fence.lifted())
        return load_store_chunk(x, out, index, region, lock, *args, **kw)


def _partly_written(target: Any, index: Any, region: Any) -> list[str] | None:
    """Names the objects of a Zarr array that a write must read first, and others may write too."""
    zarr = sys.modules.get("zarr")
    if zarr is None or not isinstance(target, zarr.Array):
        return None
    if region:
        from dask.array.optimization import fuse_slice

        index = fuse_slice(region, index) if index else region
    if len(index) != len(target.shape) or not all(type(part) is slice for part in index):
        return None
    spans = []
    widths = getattr(target, "shards", None) or target.chunks
    for part, length, width in zip(index, target.shape, widths, strict=True):
        start, stop, step = part.indices(length)
        starts = range(start - start % width, stop, width)
        spans.append(
            [(at, step == 1 and start <= at < min(at + width, length) <= stop) for at in starts]
        )
    return [
        f"{_location(target)}/{[at for at, _ in chunk]}"
        for chunk in itertools.product(*spans)
        if not all(is_whole for _, is_whole in chunk)
    ]


def _location(array: Any) -> str:
    """The same for every handle of one Zarr array. Other arrays may share it."""
    store = array.store
    if isinstance(root := getattr(store, "root", getattr(store, "path", None)), str | os.PathLike):
        is_local = getattr(getattr(store, "fs", None), "local_file", not hasattr(store, "fs"))
        return (os.path.realpath if is_local else os.path.normpath)(os.path.join(root, array.path))
    return f"{type(store).__name__}/{array.path}"


def _check_target(target: Any) -> None:
    if type(target).__module__.startswith("xarray.backends"):
        return _check_netcdf(target)
    inspector = _StorageFinder(getattr(target, "shape", None))
    with suppress(Exception):  # an unpicklable target is reported when its task is encoded
        inspector.dump(target)
    if inspector.found or isinstance(target, list | dict | bytearray):
        raise GraphError(
            f"this stores into a {type(target).__name__} that lives in one process's memory, so "
            "workers would write only to copies of it. Use target[...] = array.compute(), or "
            "store to a Zarr array on storage that the workers share"
        )


def _check_netcdf(target: Any) -> None:
    """xarray takes the cluster's lock, and closes the file after each write, only if it is told."""
    if not getattr(getattr(target, "datastore", None), "autoclose", False):
        raise GraphError(
            "this netCDF file was opened for one process, and several can't write it safely; "
            "make the Client, as the default one, before calling to_netcdf"
        )


class _StorageFinder(cloudpickle.Pickler):  # type: ignore[misc]
    """A target that carries its contents along when it is pickled can't be written remotely."""

    def __init__(self, shape: Any) -> None:
        super().__init__(io.BytesIO())
        self.shape = shape
        self.found = False

    def reducer_override(self, value: Any) -> Any:
        is_array = isinstance(value, np.ndarray)
        if (is_array and self.shape in (None, value.shape)) or (
            type(value).__name__ in _MEMORY_STORES
        ):
            self.found = True
        return (int, ()) if self.found or is_array else super().reducer_override(value)
