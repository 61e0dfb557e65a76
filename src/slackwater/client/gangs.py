"""Recognises the ranks of distributed training, which libraries submit as unrelated calls.

Ranks wait for each other, so one that started alone, or started again, would never end.
"""

from __future__ import annotations

import secrets
import threading
from collections.abc import Hashable
from contextvars import ContextVar
from typing import Any

from msgspec.structs import replace

from slackwater.protocol.clients import Options

# While XGBoost submits ranks: a name for their gang, and its size. Their calls have neither.
xgboost_ranks: ContextVar[tuple[Hashable, int] | None] = ContextVar("ranks", default=None)


def new_gang(size: int) -> tuple[int, int]:
    return secrets.randbits(63), size


class Gangs:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._forming: dict[Hashable, tuple[tuple[int, int], int]] = {}  # with its ranks so far

    def options_for(self, function: Any, kwargs: dict[str, Any], options: Options) -> Options:
        if (found := _training(function, kwargs)) is None:
            return options
        rendezvous, size = found
        with self._lock:
            gang, ranks = self._forming.pop(rendezvous, (new_gang(size), 0))
            if ranks + 1 < size:
                self._forming[rendezvous] = gang, ranks + 1
        return replace(options, gang=gang, allow_other_workers=False)


def _training(function: Any, kwargs: dict[str, Any]) -> tuple[Hashable, int] | None:
    """Where a call's ranks meet, and how many there are."""
    match getattr(function, "__module__", None), getattr(function, "__qualname__", None):
        case "lightgbm.dask", "_train_part":
            return kwargs["machines"], kwargs["num_machines"]
        case "lightgbm.dask", "_acquire_port":
            return None, 1  # so that it fails if its worker has gone
        case "xgboost.dask", "map_worker_partitions.<locals>.fn":
            return xgboost_ranks.get()
    return None
