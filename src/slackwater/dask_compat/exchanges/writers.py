"""Keeps Dask's writers from copying all of a large partition in memory. Stored tasks name these."""

from __future__ import annotations

import os
from types import FunctionType
from typing import Any

from dask.task_spec import Task

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import declaring, is_on, runs_exchanges
from slackwater.task.worker import memory_limit

JSON_CELLS = 100_000  # in a slice
MOST_COPIED = 1 / 8  # of the cap


def install_for_json(module: Any) -> None:
    divert(module.to_json, _to_json)


def install_for_parquet(module: Any) -> None:
    divert(module.ToParquetData._task, _parquet_task)


def _to_json(original: Any, *args: Any, **kwargs: Any) -> Any:
    """It makes its graph at once, before it names the scheduler to Dask."""
    options = by_name(original, args, kwargs)
    given = options.get("compute_kwargs") if options.get("compute", True) else None
    if not (is_on() or runs_exchanges((given or {}).get("scheduler"))):
        return original(*args, **kwargs)
    names = original.__globals__ | {"write_json_partition": write_json_partition}
    with declaring():
        return FunctionType(original.__code__, names, None, original.__defaults__)(*args, **kwargs)


def write_json_partition(frame: Any, openfile: Any, options: dict[str, Any]) -> Any:
    """A frame's lines of records are written a slice at a time. Indented ones can't be cut."""
    step = max(JSON_CELLS * len(frame) // max(frame.size, 1), 1)
    with openfile as file:
        if not options["lines"] or options.get("indent") or frame.ndim == 1 or len(frame) <= step:
            frame.to_json(file, **options)
        else:
            for start in range(0, len(frame), step):
                frame.iloc[start : start + step].to_json(file, **options)
    return os.path.normpath(openfile.path)


def _parquet_task(original: Any, expr: Any, name: Any, index: int) -> Any:
    task = original(expr, name, index)
    if not (expr.partition_on and is_on()):
        return task
    frame, *others = task.args
    return Task(name, task.func, Task(None, in_groups, frame, tuple(expr.partition_on)), *others)


def in_groups(frame: Any, by: tuple[Any, ...]) -> Any:
    """A large frame in the order of its groups, in files. pandas then has no rows to move."""
    import numpy as np
    import pandas as pd

    from slackwater.exchange import sharing
    from slackwater.system.linux import trim_heap
    from slackwater.task import scratch

    is_usual = type(frame) is pd.DataFrame and set(by) <= set(frame)
    if not is_usual or frame.memory_usage().sum() < MOST_COPIED * memory_limit():
        return frame
    groups = frame.groupby(list(by), dropna=False, observed=False).ngroup().to_numpy()
    order = np.argsort(groups, kind="stable")
    del groups
    dtypes = list(frame.dtypes)
    alone = [[at] for at, each in enumerate(dtypes) if isinstance(each, np.dtype)]
    blocks = sharing.Blocks(alone, dtypes, len(frame), scratch.empty)
    for place, (_, column) in enumerate(frame.items()):
        if place in blocks.shared:
            np.take(column.to_numpy(), order, out=blocks.shared[place], mode="clip")
        else:
            blocks.put(place, scratch.moved(column.array.take(order)))
        trim_heap()
    return blocks.frame().set_axis(frame.columns, axis=1).__finalize__(frame)
