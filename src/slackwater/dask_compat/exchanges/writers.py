"""Keeps Dask's writers from copying all of a large partition in memory. Stored tasks name these."""

from __future__ import annotations

import os
from types import FunctionType
from typing import Any

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import declaring, is_on, runs_exchanges

JSON_CELLS = 100_000  # in a slice


def install_for_json(module: Any) -> None:
    divert(module.to_json, _to_json)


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


def in_groups(frame: Any, by: tuple[Any, ...]) -> Any:
    """Only tasks that earlier releases stored call this, before they write to folders."""
    return frame
