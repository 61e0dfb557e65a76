"""Checks the arguments that dask.distributed's methods share."""

from __future__ import annotations

import operator
import warnings
from collections.abc import Collection, Hashable, Iterable, Mapping
from datetime import timedelta
from typing import Any

from dask.base import get_annotations
from dask.utils import parse_timedelta

from slackwater.graph.annotations import resource_amounts, warn_of_slips
from slackwater.protocol.clients import Options
from slackwater.unsupported import ARGUMENTS

Timeout = float | str | timedelta | None
Workers = str | int | Iterable[str | int] | None
Resources = Mapping[str, float] | None

# Arguments of dask.distributed that we lack, with the values that ask for nothing of them.
_HARMLESS: dict[str, tuple[object, ...]] = {
    "actor": (False,),
    "actors": (False,),
    "asynchronous": (False,),
    "nanny": (False,),
}
# These only tune how dask.distributed does something, and can't change what comes of it.
_TUNING = frozenset(
    {"branching_factor", "connection_limit", "direct", "fifo_timeout", "heartbeat_interval"}
)
CALL_ARGUMENTS = ("actor", "actors", "fifo_timeout")
# Dask hands every scheduler these too, though they are meant for its optimisers and local
# pools, or left over from xarray's writers. They can't change a result.
_NOT_FOR_US = frozenset({"chunksize", "flush", "fuse", "num_workers", "optimize_graph", "traverse"})
MAX_PRIORITY = (1 << 31) - 1


def refuse(method: str, arguments: dict[str, Any], only: Collection[str] | None = None) -> None:
    """Takes out each of `arguments` (or `only` those), and raises if it asks for anything."""
    for name in [name for name in arguments if only is None or name in only]:
        value = arguments.pop(name)
        if name not in _TUNING and value is not None and value not in _HARMLESS.get(name, ()):
            instead = f"; use {ARGUMENTS[name]}" if name in ARGUMENTS else ""
            raise TypeError(
                f"Slackwater's {method} does not support the argument {name!r}{instead}"
            )


def refuse_forwarded(method: str, arguments: dict[str, Any], through_dask: bool) -> None:
    """Dask's interface requires a scheduler to take any keyword, so strange ones only warn."""
    arguments = {name: value for name, value in arguments.items() if name not in _NOT_FOR_US}
    refuse(method, arguments, [*_HARMLESS, *_TUNING] if through_dask else None)
    for name in arguments:
        warnings.warn(f"Slackwater does not support the argument {name!r}", stacklevel=3)


def seconds(timeout: Timeout) -> float | None:
    if timeout is None:
        return None
    try:
        value = float(parse_timedelta(timeout))
    except (KeyError, IndexError, TypeError, ValueError):
        raise ValueError(f"timeout must be seconds or text like '30s', not {timeout!r}") from None
    return None if value == float("inf") else value


def worker_names(workers: Workers) -> list[str]:
    if workers is None:
        return []
    many = [workers] if isinstance(workers, str | int) else workers
    return [str(worker).strip().removeprefix("tcp://") for worker in many]


def whole_number(name: str, value: Any, least: int, most: int = MAX_PRIORITY) -> int:
    if isinstance(value, Mapping):
        raise TypeError(f"{name} must be one number; use dask.annotate to vary it by task")
    try:
        number = operator.index(
            int(value) if isinstance(value, float) and value % 1 == 0 else value
        )
    except TypeError:
        raise TypeError(f"{name} must be a whole number, not {value!r}") from None
    if not least <= number <= most:
        raise ValueError(f"{name} must be from {least} to {most}, not {number}")
    return number


class CallOptions:
    """Those of `submit` or `map`. Where one is not given, `dask.annotate` has its say."""

    def __init__(self, **given: Any) -> None:
        annotations = get_annotations()
        warn_of_slips(annotations)
        self._values: dict[str, Any] = {
            name: annotations.get(name) if given.get(name) is None else given[name]
            for name in ("workers", "allow_other_workers", "retries", "priority", "resources")
        }
        self._by_key = [
            name
            for name, value in self._values.items()
            if callable(value) and given.get(name) is None
        ]
        self._common = task_options(**self._values | dict.fromkeys(self._by_key))

    def of(self, key: Hashable) -> Options | None:
        """An annotation may be a function of the key."""
        if not self._by_key:
            return self._common
        return task_options(**self._values | {e: self._values[e](key) for e in self._by_key})


def task_options(
    workers: Workers,
    allow_other_workers: bool | None,
    retries: int | None,
    priority: int | None,
    resources: Resources,
) -> Options | None:
    if workers is None and not (retries or priority or resources):
        return None
    if isinstance(workers, Mapping):
        raise TypeError("workers must be names or addresses; use dask.annotate to vary it by task")
    return Options(
        priority=whole_number("priority", priority or 0, -MAX_PRIORITY),
        retries=whole_number("retries", retries or 0, 0),
        workers=worker_names(workers),
        allow_other_workers=bool(allow_other_workers),
        resources=resource_amounts(resources or {}),
    )
