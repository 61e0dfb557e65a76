"""Dask's private task classes and expressions, under plain names."""

from __future__ import annotations

from collections.abc import Hashable
from functools import cache
from typing import Any

import dask

from slackwater.system.imports import imported, refuse_unknown_versions

try:
    from dask._expr import Expr, HLGExpr, SingletonExpr
    from dask._task_spec import Dict, List, Set, Tuple, convert_legacy_task
    from dask._task_spec import _execute_subgraph as execute_subgraph
except ImportError:
    refuse_unknown_versions()  # which names the cause
    raise

__all__ = [
    "Dict",
    "Expr",
    "HLGExpr",
    "List",
    "Set",
    "SingletonExpr",
    "Tuple",
    "convert_legacy_task",
    "execute_subgraph",
]


def name_of_expression(expr: Any) -> Hashable:
    """The first part of its partitions' keys."""
    name: str = expr._name
    return name


def column_operations() -> tuple[type, ...]:
    """Dataframe expressions that work row by row. None are in use unless their module is loaded."""
    frames = imported("dask.dataframe.dask_expr._expr")
    return () if frames is None else (frames.Elemwise, frames.Filter)


@cache
def slicing_functions() -> tuple[Any, Any]:
    """What slices a block, and what takes from one, whose index comes second in a pair."""
    from dask.array._shuffle import _getitem
    from dask.array.chunk import getitem

    return getitem, _getitem


def real_client_is_default() -> bool:
    """Whether a real client has become the default, or this is a real worker's task."""
    worker, client = imported("distributed.worker"), imported("distributed.client")
    if worker is None or client is None:
        return False
    if worker._worker_cvar.get(None) is not None:
        return True
    has_client = client._get_global_client() is not None
    return has_client and dask.config.get("scheduler", None) == "dask.distributed"


def distributed_joblib_backend() -> Any:
    from joblib._dask import DaskDistributedBackend

    return DaskDistributedBackend
