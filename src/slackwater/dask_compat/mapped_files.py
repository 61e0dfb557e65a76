"""Lets `da.from_array` take a memory-mapped file block by block.

Dask copies the whole file into memory, and then puts it in the graph as one value. Here each block
is a view of the file, which the client reads as it sends it. So workers need not see the file.
"""

from __future__ import annotations

import mmap
from typing import Any

import numpy as np

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import is_on


class _Mapped(np.ndarray[Any, Any]):
    def copy(self, order: Any = "C") -> Any:
        """What Dask puts in its graph. Only a map that this process can write to needs a copy."""
        plain = np.asarray(self)
        return plain.copy() if _can_change(self) else plain


def install(module: Any) -> None:
    divert(module.from_array, _from_array)


def _from_array(original: Any, *args: Any, **kwargs: Any) -> Any:
    x = args[0] if args else kwargs.get("x")
    if type(x) in (np.ndarray, np.memmap) and isinstance(_owner(x), mmap.mmap) and is_on():
        mapped = {"x": np.asarray(x).view(_Mapped), "lock": False}
        return original(**by_name(original, args, kwargs) | mapped)
    return original(*args, **kwargs)


def _owner(array: Any) -> Any:
    while isinstance(array, np.ndarray | memoryview):
        array = array.base if isinstance(array, np.ndarray) else array.obj
    return array


def _can_change(array: Any) -> bool:
    with memoryview(_owner(array)) as whole:
        return not whole.readonly
