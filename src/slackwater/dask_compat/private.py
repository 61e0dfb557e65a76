"""Dask's private task classes and expressions, under plain names."""

from __future__ import annotations

import sys
from collections.abc import Hashable
from typing import Any

from dask._expr import Expr, HLGExpr, SingletonExpr
from dask._task_spec import Dict, List, Set, Tuple, convert_legacy_task
from dask._task_spec import _execute_subgraph as execute_subgraph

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
    frames = sys.modules.get("dask.dataframe.dask_expr._expr")
    return () if frames is None else (frames.Elemwise, frames.Filter)


def has_distributed_client() -> bool:
    module = sys.modules.get("distributed.client")
    return module is not None and module._get_global_client() is not None


def distributed_joblib_backend() -> Any:
    from joblib._dask import DaskDistributedBackend

    return DaskDistributedBackend
