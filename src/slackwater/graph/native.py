"""Calls system/native/graph. In Python its loops kept a cluster idle: see journal/tiles.md."""

from __future__ import annotations

import ctypes
import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from slackwater.dask_compat import native
from slackwater.dask_compat.expansion.folded import Each
from slackwater.graph import plain
from slackwater.graph.batch import Handle
from slackwater.protocol.clients import TaskSpec


@functools.cache
def library() -> ctypes.PyDLL | None:
    if (loaded := native.library()) is None:
        return None
    handle, column = Handle("key", 1), Each([])
    examples = TaskSpec, handle, handle.id, column, column.values
    loaded.learn_ours(*map(ctypes.py_object, examples))
    return loaded


def call(name: str, *arguments: Any) -> int:
    """Passes integers as they are, None as NULL, arrays as addresses, and the rest as objects."""
    if (loaded := library()) is None:
        return getattr(plain, name)(*arguments) or 0
    return int(getattr(loaded, name)(*map(_converted, arguments)))


@functools.cache
def builtin(name: str) -> Callable[..., Any]:
    """A function that takes only objects, and costs a fiftieth of a `call`."""
    return native.builtin(name) if library() else getattr(plain, name)


def _converted(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        assert value.flags.c_contiguous and value.dtype.char in "i?Bfd"
        return ctypes.c_void_p(value.ctypes.data)
    return value if type(value) is int or value is None else ctypes.py_object(value)
