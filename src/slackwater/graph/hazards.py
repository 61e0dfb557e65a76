"""Dask code that is right in one process, and would be silently wrong across several.

Each case is made right or refused.
"""

from __future__ import annotations

import io
import itertools
import pickle
from contextlib import ExitStack, suppress
from functools import partial
from numbers import Integral
from types import FunctionType
from typing import TYPE_CHECKING, Any

import cloudpickle
import numpy as np
from dask.utils import SerializableLock

from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.relative_paths import anchored
from slackwater.dask_compat.writing import intents
from slackwater.dask_compat.writing.arrays import is_zarr, location
from slackwater.dask_compat.writing.known import with_drafts
from slackwater.graph.batch import GraphError
from slackwater.graph.nodes import qualified_name
from slackwater.system import sources

if TYPE_CHECKING:
    from slackwater.graph.topology import Topology

# Dask's default shuffle goes through a local disk, and its peer-to-peer ones need `distributed`.
DASK_CONFIG: dict[str, Any] = {
    "dataframe.shuffle.method": "tasks",
    "array.rechunk.method": "tasks",
}

_STORE = "dask.array.core.load_store_chunk"
_IN_MEMORY = "memory:// files exist only in this process; use a path that the workers share"
_HOLD_FILES = ("zarr.", "fsspec.", "xarray.", "dask.dataframe.io.")
_ARCHIVE_MODES = {"ZipStore": "_zmode", "ZipFileSystem": "mode"}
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
        raise GraphError(_IN_MEMORY)


def guarded(value: Any) -> Any:
    """What to send in place of a function whose hazard may show only when it runs."""
    if type(value) is Marked:
        return guarded(value.__wrapped__)
    if type(value).__module__.startswith("xarray.backends") and hasattr(value, "datastore"):
        _check_netcdf(value)  # a target of writes: what is only read comes wrapped
    if str(type(value).__module__).startswith(_HOLD_FILES):
        _check_files(value)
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
    intents.before_store(x, out, index)
    with ExitStack() as held:
        for chunk in _partly_written(out, index, region) or ():  # in the same order for every task
            held.enter_context(SerializableLock(chunk))
        if is_zarr(out) and sources.key:
            held.enter_context(sources.signing_by_rename())
        return load_store_chunk(x, out, index, region, lock, *args, **kw)


def _partly_written(target: Any, index: Any, region: Any) -> list[str] | None:
    """Names the objects of a Zarr array that a write must read first, and others may write too."""
    if not is_zarr(target):
        return None
    if region:
        from dask.array.optimization import fuse_slice

        index = fuse_slice(region, index) if index else region
    spans = []
    widths = getattr(target, "shards", None) or target.chunks
    parts = _as_slices(index or (), target.ndim)
    for part, length, width in zip(parts, target.shape, widths, strict=True):
        start, stop, step = part.indices(length)
        starts = range(start - start % width, stop, width)
        spans.append(
            [(at, step == 1 and start <= at < min(at + width, length) <= stop) for at in starts]
        )
    return [
        f"{location(target)}/{[at for at, _ in chunk]}"
        for chunk in itertools.product(*spans)
        if not all(is_whole for _, is_whole in chunk)
    ]


def _as_slices(index: Any, axes: int) -> list[slice]:
    """An index that is not understood may write a part of any chunk."""
    if not all(isinstance(part, slice | Integral) for part in index):
        return [slice(None, None, 2)] * axes
    parts = [part if type(part) is slice else slice(part, part + 1 or None) for part in index]
    return parts + [slice(None)] * (axes - len(parts))


def _check_files(value: Any) -> None:
    """Before it is sent, since even unpickling an archive may empty it."""
    finder = _FileFinder(io.BytesIO())
    with suppress(Exception):  # as in `_check_target`
        finder.dump(value)
    if finder.is_in_memory:
        raise GraphError(_IN_MEMORY)
    if finder.has_archive:
        raise GraphError(
            "this uses a zip archive that is open for writing, which several processes can't "
            "share. Write to a folder and zip that afterwards, or to read it, open it with mode='r'"
        )


class _FileFinder(pickle.Pickler):
    """Looks only into containers, and the objects of libraries that hold files."""

    has_archive = is_in_memory = False

    def persistent_id(self, value: Any) -> int | None:
        kind = type(value)
        if field := _ARCHIVE_MODES.get(kind.__name__):
            self.has_archive |= getattr(value, field, "r") != "r"
        self.is_in_memory |= kind.__module__ == "fsspec.implementations.memory"
        is_searched = kind in (tuple, list, dict) or str(kind.__module__).startswith(_HOLD_FILES)
        return None if is_searched else 0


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
