"""Slackwater: a task-graph cluster built around an active memory manager.

The names below load on first use, because every worker imports this package and must stay small.
"""

import importlib
from typing import TYPE_CHECKING, Any

from slackwater import bridge, unsupported
from slackwater.system.portable import IS_LINUX

__version__ = "0.6.0"

__all__ = [
    "Actor",
    "ActorFuture",
    "BaseActorFuture",
    "CancelledError",
    "ClassChanged",
    "Client",
    "ClusterError",
    "ClusterFull",
    "DataLost",
    "EnvironmentMismatch",
    "Event",
    "Future",
    "HolderSilent",
    "KilledWorker",
    "LimitExceeded",
    "LocalCluster",
    "Lock",
    "MultiLock",
    "Queue",
    "ResultDiverged",
    "SLURMCluster",
    "Semaphore",
    "SessionLost",
    "TaskMemoryError",
    "TeardownError",
    "Variable",
    "WorkerPlugin",
    "as_completed",
    "default_client",
    "fire_and_forget",
    "futures_of",
    "get_client",
    "get_worker",
    "performance_report",
    "progress",
    "rejoin",
    "secede",
    "span",
    "wait",
    "worker_client",
]
_HOMES = {
    **dict.fromkeys(__all__, "slackwater.client"),
    **dict.fromkeys(("WorkerPlugin", "get_worker", "rejoin", "secede"), "slackwater.task.worker"),
    "ClassChanged": "slackwater.serialization",
    "SLURMCluster": "slackwater.client." + ("slurm_cluster" if IS_LINUX else "elsewhere"),
    # Dask's own versions of these only pass things on to the client, which ours all do.
    **dict.fromkeys(("TimeoutError", "print"), "builtins"),
    "warn": "warnings",
}

if TYPE_CHECKING:
    from slackwater.client import (
        Actor,
        ActorFuture,
        BaseActorFuture,
        CancelledError,
        Client,
        ClusterError,
        ClusterFull,
        DataLost,
        EnvironmentMismatch,
        Event,
        Future,
        HolderSilent,
        KilledWorker,
        LimitExceeded,
        LocalCluster,
        Lock,
        MultiLock,
        Queue,
        ResultDiverged,
        Semaphore,
        SessionLost,
        TaskMemoryError,
        TeardownError,
        Variable,
        as_completed,
        default_client,
        fire_and_forget,
        futures_of,
        get_client,
        performance_report,
        progress,
        span,
        wait,
        worker_client,
    )
    from slackwater.client.slurm_cluster import SLURMCluster
    from slackwater.serialization import ClassChanged
    from slackwater.task.worker import WorkerPlugin, get_worker, rejoin, secede
else:

    def __getattr__(name: str) -> Any:
        if name in _HOMES:
            return getattr(importlib.import_module(_HOMES[name]), name)
        if name in unsupported.NAMES:  # `from ... import` would hide an AttributeError's words
            raise ImportError(unsupported.refusal(name, unsupported.NAMES))
        raise AttributeError(f"module 'slackwater' has no attribute {name!r}")

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})


bridge.install()  # which changes nothing for a program that makes no client
