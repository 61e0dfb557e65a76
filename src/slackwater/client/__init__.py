"""The user's side of a cluster, with dask.distributed's names.

`client` and its bases have the public methods, and `work` turns them into jobs. Below them,
`session` orders what is said to the scheduler, and `link` carries it on a background thread.
"""

from concurrent.futures import CancelledError
from typing import TYPE_CHECKING

from slackwater.client import defaults, inside
from slackwater.client.actors import Actor, ActorFuture, BaseActorFuture
from slackwater.client.client import Client, default_client, get_client
from slackwater.client.connection import Connection
from slackwater.client.coordination import (
    Event,
    HolderSilent,
    Lock,
    MultiLock,
    Queue,
    Semaphore,
    Variable,
)
from slackwater.client.debugging import performance_report
from slackwater.client.errors import (
    ClusterError,
    ClusterFull,
    DataLost,
    EnvironmentMismatch,
    KilledWorker,
    LimitExceeded,
    ResultDiverged,
    SessionLost,
    TaskMemoryError,
    TeardownError,
)
from slackwater.client.futures import Future, futures_of
from slackwater.client.inside import worker_client
from slackwater.client.progress_bar import progress
from slackwater.client.spans import span
from slackwater.client.waiting import as_completed, fire_and_forget, wait
from slackwater.system.portable import IS_LINUX

if IS_LINUX or TYPE_CHECKING:
    from slackwater.client.local_cluster import LocalCluster
else:
    from slackwater.client.elsewhere import LocalCluster

__all__ = [
    "Actor",
    "ActorFuture",
    "BaseActorFuture",
    "CancelledError",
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
    "Semaphore",
    "SessionLost",
    "TaskMemoryError",
    "TeardownError",
    "Variable",
    "as_completed",
    "default_client",
    "fire_and_forget",
    "futures_of",
    "get_client",
    "performance_report",
    "progress",
    "span",
    "wait",
    "worker_client",
]

# The two things that lower modules need of higher ones.
Connection.default_cluster = LocalCluster
defaults.lend_client = inside.lend_client
