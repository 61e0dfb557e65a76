"""Marks the partitions of a dataframe that is made under `dask.annotate(cache=...)`."""

from __future__ import annotations

from typing import Any

from dask._collections import new_collection
from dask.dataframe.dask_expr._collection import FrameBase
from dask.dataframe.dask_expr._expr import Expr
from dask.task_spec import Task, TaskRef

from slackwater.dask_compat.expansion.frames import uniform
from slackwater.dask_compat.lifetimes import cached


class Cached(Expr):
    """Dask moves and fuses nothing across it, so its partitions are the same whatever follows."""

    _parameters = ["frame", "seconds"]  # noqa: RUF012

    @property
    def _meta(self) -> Any:
        return self.frame._meta

    def _divisions(self) -> Any:
        return self.frame.divisions

    @uniform
    def _task(self, name: Any, index: Any) -> Task:
        return Task(name, cached, TaskRef((self.frame._name, index)), self.seconds)


def as_cached(frame: Any, seconds: int) -> Any:
    if not isinstance(frame, FrameBase) or type(frame.expr) is Cached:
        return frame
    return new_collection(Cached(frame.expr, seconds))  # type: ignore[no-untyped-call]
