"""Lets `da.from_array` take a memory-mapped file block by block.

Dask copies the whole file into memory, and then puts it in the graph as one value. Here each block
is a value of its own, so workers need neither see the file nor hold it. The copy is still made at
once, since the file may change, but a large one goes to a temporary file.
"""

from __future__ import annotations

import mmap
import os
import tempfile
from functools import partial
from typing import Any

import dask
import numpy as np
from dask.highlevelgraph import HighLevelGraph

from slackwater.config.limits import MIB
from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.twins import stands_for
from slackwater.system.portable import IS_LINUX

LEAST_ON_DISK = 64 * MIB  # each such copy keeps a file open


class _Copied(np.memmap[Any, Any]):
    def copy(self, order: Any = "C") -> Any:
        """What Dask puts in its graph: the same as for any map, without another copy."""
        return self.view(self.kind)

    kind: type


def install(module: Any) -> None:
    divert(module.from_array, partial(_from_array, module))


def _from_array(module: Any, original: Any, *args: Any, **kwargs: Any) -> Any:
    x = args[0] if args else kwargs.get("x")
    if type(x) not in (np.ndarray, np.memmap) or not _is_mapped(x) or not is_on():
        return original(*args, **kwargs)
    data = _copy_of(x)
    copied = data.view(_Copied)
    copied.kind = type(x)
    given = by_name(original, args, kwargs)
    dasks = original(**given | {"x": copied})
    if given.get("getitem") is not None or not data.ndim:
        return dasks
    blocks = (data[each] for each in module.slices_from_chunks(dasks.chunks))
    keys = ((dasks.name, *at) for at in np.ndindex(dasks.numblocks))
    graph = HighLevelGraph.from_collections(dasks.name, dict(zip(keys, blocks, strict=True)))
    return stands_for(module.Array(graph, dasks.name, dasks.chunks, meta=dasks), lambda: dasks)


def _is_mapped(array: Any) -> bool:
    while isinstance(array, np.ndarray | memoryview):
        array = array.base if isinstance(array, np.ndarray) else array.obj
    return isinstance(array, mmap.mmap)


def _copy_of(array: Any) -> Any:
    if array.nbytes < LEAST_ON_DISK:
        return np.array(array, order="C")
    with tempfile.TemporaryFile(dir=dask.config.get("temporary-directory", None)) as file:
        file.truncate(array.nbytes)
        if IS_LINUX:
            os.posix_fallocate(file.fileno(), 0, array.nbytes)  # a full disk would be SIGBUS later
        data = np.ndarray(array.shape, array.dtype, mmap.mmap(file.fileno(), array.nbytes))
    data[...] = array
    return data
