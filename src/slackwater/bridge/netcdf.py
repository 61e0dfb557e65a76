"""Writes in this process the netCDF files that no other safely can: the cluster computes them."""

from __future__ import annotations

import os
from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import Any

from slackwater.dask_compat.diverting import by_name, divert

Original = Callable[..., Any]

is_written_here = ContextVar("is_written_here", default=False)


def change_xarray(xarray: Any, is_ours: Callable[[], bool]) -> None:
    for name in ("Dataset", "DataArray", "DataTree"):
        if kind := getattr(xarray, name, None):  # trees came in 2024.10
            divert(kind.to_netcdf, partial(_to_netcdf, is_ours))
    divert(xarray.backends.common.ArrayWriter.sync, _sync)


def _to_netcdf(is_ours: Callable[[], bool], original: Original, *args: Any, **kwargs: Any) -> Any:
    """Workers can't reach bytes or an open file, and SciPy keeps a whole file in memory.

    A worker that is killed can ruin any file. Still they append, since their tasks may read it."""
    given = by_name(original, args, kwargs)
    is_path = isinstance(path := given.get("path", given.get("filepath")), str | os.PathLike)
    if is_path and is_ours():
        from slackwater.dask_compat.writing.clearing import before_creating

        before_creating(path)
    is_shared = is_path and given.get("engine") != "scipy" and given.get("mode") == "a"
    token = is_written_here.set(not is_shared and given.get("compute", True) and is_ours())
    try:
        return original(*args, **kwargs)
    finally:
        is_written_here.reset(token)


def _sync(original: Original, writer: Any, *args: Any, **kwargs: Any) -> Any:
    if is_written_here.get() and not any(writer.regions):
        from slackwater.dask_compat.hdf5 import store_here

        store_here(writer.sources, writer.targets)
        writer.sources, writer.targets, writer.regions = [], [], []
    return original(writer, *args, **kwargs)
