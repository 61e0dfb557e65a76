"""Dask code that is right in one process, and would be silently wrong across several.

Each case is made right or refused. A lock is made right by running its tasks one at a time.
"""

from __future__ import annotations

import io
import itertools
import sys
from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from functools import partial
from inspect import signature
from types import FunctionType
from typing import TYPE_CHECKING, Any

import cloudpickle
import numpy as np
from dask.task_spec import Alias, DataNode, GraphNode, TaskRef
from dask.utils import SerializableLock

from slackwater.dask_compat.private import Dict, List, Tuple
from slackwater.graph.batch import GraphError, Handle
from slackwater.graph.nodes import TRANSPARENT, Reader, is_fused, qualified_name

if TYPE_CHECKING:
    from slackwater.graph.topology import Topology

# Dask's default shuffle goes through a local disk, and its peer-to-peer ones need `distributed`.
DASK_CONFIG: dict[str, Any] = {
    "dataframe.shuffle.method": "tasks",
    "array.rechunk.method": "tasks",
}

_STORE = "dask.array.core.load_store_chunk"
# These lock only because a file library is not thread-safe, and a task process runs one task.
_READERS = frozenset(
    {f"dask.array.core.{name}" for name in ("getter", "getter_nofancy", "getter_inline")}
    | {"dask.array.core.load_chunk", "dask.dataframe.io.hdf._read_single_hdf"}
)
_XARRAY_LOCKS = frozenset({"SerializableLock", "CombinedLock"})
_MEMORY_STORES = frozenset({"MemoryStore", "GpuMemoryStore", "KVStore", "MemoryFileSystem"})
_COMPUTED = object()  # an argument that only the cluster will know

Call = tuple[Any, list[Any], dict[str, Any]]


def is_notable(value: Any) -> bool:
    """A quick test of every function and argument, for those that need a closer look."""
    if type(value) is FunctionType:
        if value.__name__ == "load_store_chunk" or _is_peer_to_peer(value):
            return True
        carries_values = value.__closure__ or value.__module__ == "__main__"
        return bool(carries_values) and any(_locks_in(value))
    if type(value) is partial:
        return any(map(is_notable, (value.func, *value.args, *value.keywords.values())))
    return _is_lock(value)


def inspect(topology: Topology) -> dict[int, set[Hashable]]:
    """Raises GraphError, or returns what nodes must have to themselves while they run."""
    roots = topology.live & (topology.edges.reversed().uses() == 0)
    for number in np.flatnonzero(roots).tolist():
        key = topology.keys[number]
        if type(key) is tuple and len(key) == 1 and str(key[0]).startswith(("partd-", "zpartd-")):
            raise GraphError(
                "this graph shuffles through one machine's disk, which would lose rows on a "
                "cluster. Create the Client before the collection, or ask for the 'tasks' "
                "method (shuffle='tasks' for a bag, shuffle_method='tasks' for a dataframe)"
            )

    def look_up(key: Hashable) -> Any:
        number = int(topology.target[topology.index[key]])
        node = topology.nodes[number]
        return _known(node.value) if type(node) is DataNode else _COMPUTED

    claims: dict[int, set[Hashable]] = {}
    checked: set[int] = set()
    for number in topology.notable:
        if not topology.live[number]:
            continue
        calls: list[Call] = []
        _trace(topology.nodes[number], look_up, topology.reader, calls)
        try:
            claimed = {claim for call in calls for claim in _claims(*call, checked)}
        except GraphError as error:
            raise GraphError(f"task {topology.keys[number]}: {error}") from None
        if claimed:
            claims[number] = claimed
    return claims


def check_pickle(data: bytes) -> None:
    """Called for every function and small argument."""
    if b"fsspec.implementations.memory" in data:
        raise GraphError(
            "memory:// files exist only in this process; use a path that the workers share"
        )


def guarded(value: Any) -> Any:
    """What to send in place of a function whose hazard may show only when it runs."""
    return (
        _store_chunk if type(value) is FunctionType and qualified_name(value) == _STORE else value
    )


def _store_chunk(x: Any, out: Any, *args: Any, **kwargs: Any) -> Any:
    from dask.array.core import load_store_chunk

    _check_target(out)  # a task may have made it, and then each store has a copy of its own
    return load_store_chunk(x, out, *args, **kwargs)


def _known(value: Any) -> Any:
    return _COMPUTED if isinstance(value, Handle) else value


def _trace(node: Any, look_up: Callable[[Any], Any], reader: Reader, calls: list[Call]) -> Any:
    """Lists the calls that a node makes, and returns its value if that is known already."""
    if type(node) is DataNode:
        return _known(node.value)
    if type(node) is Alias:
        return look_up(node.target)
    if isinstance(node, TaskRef):
        return look_up(node.key)
    if type(node) not in TRANSPARENT:
        return _COMPUTED if isinstance(node, GraphNode) else _known(node)
    if is_fused(node):
        layout = reader.layout(node)
        values = {k: _trace(node.args[n], look_up, reader, calls) for k, n in layout.inputs.items()}
        for key in layout.order:
            values[key] = _trace(layout.graph[key], values.__getitem__, reader, calls)
        return values[node.args[1]]
    args = [_trace(a, look_up, reader, calls) for a in node.args]
    kwargs = {name: _trace(a, look_up, reader, calls) for name, a in node.kwargs.items()}
    if isinstance(node, Dict):
        return dict(zip(args[::2], args[1::2], strict=True))
    if isinstance(node, List | Tuple):
        return node.klass(args)
    calls.append((node.func, args, kwargs))
    return _COMPUTED


def _claims(
    function: Any, args: list[Any], kwargs: dict[str, Any], checked: set[int]
) -> Iterator[Hashable]:
    while type(function) is partial:
        args, kwargs = [*function.args, *args], function.keywords | kwargs
        function = function.func
    if _is_peer_to_peer(function):
        raise GraphError(
            "this 'p2p' graph was built for dask.distributed; make the Client before "
            "the collection, and let it be the default"
        )
    name = qualified_name(function)
    if name == _STORE:
        given = signature(function).bind(*args, **kwargs).arguments
        target = given["out"]
        if target is not _COMPUTED and id(target) not in checked:
            _check_target(target)
            checked.add(id(target))
        if (chunks := _zarr_chunks(target, given["index"], given["region"])) is not None:
            yield from chunks
        elif given["lock"]:
            yield from [*_locks_in(given["lock"])] or [_STORE]
    elif name not in _READERS:
        for value in (function, *args, *kwargs.values()):
            yield from _locks_in(value)


def _is_peer_to_peer(function: Any) -> bool:
    return type(function) is FunctionType and str(function.__module__).startswith(
        "distributed.shuffle"
    )


def _is_lock(value: Any) -> bool:
    kind = type(value)
    return issubclass(kind, SerializableLock) or kind.__name__ in _XARRAY_LOCKS


def _locks_in(value: Any) -> Iterator[Hashable]:
    held = [value]
    if type(value) is FunctionType:
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # an empty cell
                held.append(cell.cell_contents)
        if value.__module__ == "__main__":  # a library's own locks guard only its own process
            held += map(value.__globals__.get, value.__code__.co_names)
    for lock in held:
        if _is_lock(lock):
            for part in getattr(lock, "locks", [lock]):
                yield "lock", getattr(part, "token", id(part))


def _zarr_chunks(target: Any, index: Any, region: Any) -> list[Hashable] | None:
    """The stored objects that a write to a Zarr array touches: only these need taking in turn."""
    zarr = sys.modules.get("zarr")
    if zarr is None or not isinstance(target, zarr.Array) or _COMPUTED in (index, region):
        return None
    if region:
        from dask.array.optimization import fuse_slice

        index = fuse_slice(region, index) if index else region
    if len(index) != len(target.shape) or not all(type(part) is slice for part in index):
        return None
    spans = []
    widths = getattr(target, "shards", None) or target.chunks
    for part, length, width in zip(index, target.shape, widths, strict=True):
        start, stop, _ = part.indices(length)
        spans.append(range(start // width, -(-stop // width)))
    place = str(target.store), target.path
    return [(place, chunk) for chunk in itertools.product(*spans)]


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
