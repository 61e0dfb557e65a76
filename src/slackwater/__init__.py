"""Slackwater: a task-graph cluster built around an active memory manager.

The names below load on first use, because every worker imports this package and must stay small.
"""

import importlib
from typing import TYPE_CHECKING, Any

__version__ = "0.1.0"

__all__ = [
    "CancelledError",
    "Client",
    "ClusterError",
    "ClusterFull",
    "DataLost",
    "Future",
    "KilledWorker",
    "LimitExceeded",
    "LocalCluster",
    "ResultDiverged",
    "SessionLost",
    "TaskMemoryError",
    "WorkerPlugin",
    "as_completed",
    "default_client",
    "fire_and_forget",
    "futures_of",
    "get_client",
    "get_worker",
    "progress",
    "wait",
]

if TYPE_CHECKING:
    from slackwater.client import (
        CancelledError,
        Client,
        ClusterError,
        ClusterFull,
        DataLost,
        Future,
        KilledWorker,
        LimitExceeded,
        LocalCluster,
        ResultDiverged,
        SessionLost,
        TaskMemoryError,
        as_completed,
        default_client,
        fire_and_forget,
        futures_of,
        get_client,
        progress,
        wait,
    )
    from slackwater.task.worker import WorkerPlugin, get_worker
else:

    def __getattr__(name: str) -> Any:
        if name not in __all__:
            raise AttributeError(f"module 'slackwater' has no attribute {name!r}")
        home = "task.worker" if name in ("WorkerPlugin", "get_worker") else "client"
        return getattr(importlib.import_module(f"slackwater.{home}"), name)

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})
