"""Has a write that runs on a task's own threads name its targets, and wait for earlier writers.

Most tasks that load Dask begin no write, so the rest is imported only when one may.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from inspect import unwrap
from typing import Any

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.system.imports import after_import

_IN_MEMORY = "array:ndarray"

Find = Callable[[dict[str, Any]], list[str]]  # given a call's arguments


def install() -> None:
    """The others clear or create their target before any of their graph runs."""
    after_import("dask.local", _divert_scheduler)
    for module, name, find in (
        ("dask.dataframe.dask_expr.io.parquet", "to_parquet", _of_parquet),
        ("dask.dataframe.io.sql", "to_sql", lambda given: [f"table:{given['name']}".lower()]),
        ("dask.array.core", "to_zarr", _of_zarr),
    ):
        after_import(module, partial(_divert_writer, name, find), needed_by=module)


def _divert_scheduler(local: Any) -> None:
    divert(local.start_state_from_dask, _start)
    divert(local.get_async, _compute)


def _compute(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    from slackwater.dask_compat.writing import targets

    with targets.writing_in_task():
        return original(*args, **kwargs)


def _divert_writer(name: str, find: Find, module: Any) -> None:
    divert(getattr(module, name), partial(_write, find))


def _write(find: Find, original: Any, /, *args: Any, **kwargs: Any) -> Any:
    from slackwater.dask_compat.writing import clearing, targets

    with targets.writing_in_task():
        if targets.is_in_task() and clearing.client_for() is None:
            targets.name_as_the_tasks(find(by_name(unwrap(original), args, kwargs)))
        return original(*args, **kwargs)


def _of_parquet(given: dict[str, Any]) -> list[str]:
    from slackwater.dask_compat.writing import clearing, targets

    return [targets.target_of(*each) for each in clearing.parquet_places(given)]


def _of_zarr(given: dict[str, Any]) -> list[str]:
    from slackwater.dask_compat.writing import clearing, targets

    return [targets.target_of(*place)] if (place := clearing.array_place(given)) else []


def _start(original: Any, dsk: Any, *args: Any, **kwargs: Any) -> Any:
    from slackwater.dask_compat.writing import places, targets

    state = original(dsk, *args, **kwargs)
    if targets.is_in_task():
        found = places.Places(map(dsk.get, state["dependencies"])).targets()
        targets.name_as_the_tasks([each for each in found if each != _IN_MEMORY])
    return state
