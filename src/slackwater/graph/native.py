"""Calls system/native/graph. In Python its loops kept a cluster idle: see journal/tiles.md."""

from __future__ import annotations

import ctypes
import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.private import Dict, List, Set, Tuple, execute_subgraph
from slackwater.graph.batch import Handle
from slackwater.system import build

_KNOWN = Task, List, Tuple, Set, Dict, TaskRef, Alias, DataNode, GraphNode, Handle, execute_subgraph


@functools.cache
def _library() -> ctypes.PyDLL:
    library = ctypes.PyDLL(str(build.library("graph")))
    slots = [
        (Task("key", abs, 1), "func args kwargs"),
        (TaskRef("key"), "key"),
        (Alias("key", "target"), "target"),
        (DataNode("key", "value"), "value"),
        (Handle("key", 1), "id"),
        (slice(1, 2, 3), "start stop step"),
    ]
    examples = [(owner, getattr(owner, name)) for owner, names in slots for name in names.split()]
    library.learn(ctypes.py_object(_KNOWN), ctypes.py_object(examples))
    return library


def call(name: str, *arguments: Any) -> int:
    """Passes integers as they are, arrays as addresses, and anything else as an object."""
    return int(getattr(_library(), name)(*map(_converted, arguments)))


@functools.cache
def builtin(name: str) -> Callable[..., Any]:
    """A function that takes only objects, and costs a fiftieth of a `call`."""
    address = ctypes.c_void_p
    new = ctypes.PYFUNCTYPE(ctypes.py_object, address, address, address)
    method = ctypes.addressof(ctypes.c_char.in_dll(_library(), f"{name}_method"))
    function: Callable[..., Any] = new(("PyCFunction_NewEx", ctypes.pythonapi))(method, None, None)
    return function


def _converted(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        assert value.flags.c_contiguous and value.dtype.char in "i?Bf"
        return ctypes.c_void_p(value.ctypes.data)
    return value if type(value) is int else ctypes.py_object(value)
