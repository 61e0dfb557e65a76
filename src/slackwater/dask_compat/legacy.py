"""Reads the tasks that Dask writes as tuples."""

from __future__ import annotations

from collections.abc import Container, Hashable
from typing import Any

from dask.task_spec import GraphNode, Task, TaskRef

from slackwater.dask_compat.private import Dict, List, Tuple, convert_legacy_task


def modernise(value: Any, keys: Container[Hashable]) -> Any:
    """Converts a legacy task as Dask does, but leaves containers of plain data as they are."""
    kind = type(value)
    if kind is tuple and value and callable(value[0]):
        arguments = [modern_argument(argument, keys) for argument in value[1:]]
        return Task(None, value[0], *arguments)
    if kind is tuple or kind is str or kind is int:
        if _is_key(value, keys):
            return TaskRef(value)
        if kind is not tuple:
            return value
    if isinstance(value, TaskRef):
        return value
    if kind is list or kind is tuple:
        items = [modernise(item, keys) for item in value]
        if not any(isinstance(item, GraphNode | TaskRef) for item in items):
            return value
        return List(items) if kind is list else Tuple(tuple(items))
    return convert_legacy_task(None, value, keys)


def modern_argument(value: Any, keys: Container[Hashable]) -> Any:
    if not isinstance(value, dict):
        return modernise(value, keys)
    nodes = any(isinstance(item, GraphNode | TaskRef) for item in (*value, *value.values()))
    return Dict(value) if nodes or type(value) is not dict else value


def _is_key(value: Any, keys: Container[Hashable]) -> bool:
    try:
        return value in keys
    except TypeError:
        return False
