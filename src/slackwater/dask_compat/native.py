"""Loads system/native/graph, and shows it how Dask's task classes are laid out."""

from __future__ import annotations

import ctypes
import functools
from collections.abc import Callable
from types import MemberDescriptorType
from typing import Any

from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.private import Dict, List, Set, Tuple, execute_subgraph
from slackwater.system.portable import speed_up

_CLASSES = Task, List, Tuple, Set, Dict, TaskRef, Alias, DataNode, GraphNode
_KNOWN: tuple[Any, ...] = *_CLASSES, execute_subgraph, {}
_OF_A_TASK = "func args kwargs _dependencies _data_producer key _token _repr _is_coro"


@functools.cache
def library() -> ctypes.PyDLL | None:
    if (loaded := speed_up("graph")) is None:
        return None
    task = object.__new__(Task)
    for name in _OF_A_TASK.split():
        setattr(task, name, object())
    slots = [
        (TaskRef("key"), "key"),
        (Alias("key", "target"), "target"),
        (DataNode("key", "value"), "value"),
        (slice(1, 2, 3), "start stop step"),
        (task, _OF_A_TASK),
    ]
    examples = [_example(owner, name) for owner, names in slots for name in names.split()]
    loaded.learn(ctypes.py_object(_KNOWN), ctypes.py_object(examples))
    return loaded


def _example(owner: Any, name: str) -> tuple[Any, Any]:
    if type(getattr(type(owner), name, None)) is not MemberDescriptorType:
        raise TypeError(f"in this version of Dask, {type(owner).__name__}.{name} is no slot")
    return owner, getattr(owner, name)


def _make_task(key: Any, function: Any, values: Any, are_keys: bytes, keywords: Any) -> Task:
    pairs = zip(values, are_keys, strict=True)
    return Task(
        key, function, *(TaskRef(each) if is_key else each for each, is_key in pairs), **keywords
    )


def _rename_task(key: Any, task: Task, _: Any, renamed: Callable[[Any], Any]) -> Task:
    arguments = (renamed(e) if isinstance(e, GraphNode | TaskRef) else e for e in task.args)
    return Task(key, task.func, *arguments)


_PLAIN: dict[str, Callable[..., Any]] = {"make_task": _make_task, "rename_task": _rename_task}


@functools.cache
def builtin(name: str) -> Callable[..., Any]:
    """A function that takes only objects, and costs a fiftieth of a call through ctypes."""
    if (loaded := library()) is None:
        return _PLAIN[name]
    address = ctypes.c_void_p
    new = ctypes.PYFUNCTYPE(ctypes.py_object, address, address, address)
    method = ctypes.addressof(ctypes.c_char.in_dll(loaded, f"{name}_method"))
    function: Callable[..., Any] = new(("PyCFunction_NewEx", ctypes.pythonapi))(method, None, None)
    return function
