"""The exceptions that a client raises when work fails."""

from __future__ import annotations

import copy
from concurrent.futures import CancelledError

from slackwater.protocol.base import Cause, Failure
from slackwater.serialization import unpack_exception


class ClusterError(Exception):
    """The cluster could not finish the work. A task's own exception is never wrapped in this."""


class KilledWorker(ClusterError):
    """A task kept ending the process that ran it."""

    __init__, __str__ = Exception.__init__, Exception.__str__  # whatever its other bases are


class TaskMemoryError(MemoryError, ClusterError):  # in the other order, __new__ refuses it
    """A task fits under no worker's memory cap."""


class ClusterFull(ClusterError):
    """The workers' memory and disks have no room left."""


class ResultDiverged(ClusterError):
    """A lost result was recomputed differently after part of its first version was delivered."""


class DataLost(ClusterError):
    """Data that can't be recomputed is gone."""


class TeardownError(ClusterError):
    """A plugin's teardown has failed, or a process was killed before it could run."""


class LimitExceeded(ClusterError, ValueError):
    """The work is past one of the stated limits."""


class SessionLost(ClusterError, ConnectionError):
    """The scheduler is out of reach, or no longer knows this client's work."""


class SidecarEnded(ClusterError):
    """The scheduler was replaced during a call beside it, which may or may not have been made."""


_EXCEPTIONS: dict[Cause, type[Exception]] = {
    Cause.MEMORY: TaskMemoryError,
    Cause.CRASHED: KilledWorker,
    Cause.CANCELLED: CancelledError,
    Cause.NO_ROOM: ClusterFull,
    Cause.DIVERGED: ResultDiverged,
    Cause.LOST: DataLost,
    Cause.REFUSED: LimitExceeded,
}


def as_exception(failure: Failure | Exception) -> BaseException:
    """Makes a new exception each time, so that one raise's frames never show up in another."""
    if isinstance(failure, Exception):
        return copy.copy(failure)
    if failure.cause is Cause.RAISED:
        return unpack_exception(failure.exception, failure.text)
    named = not failure.task or failure.text.startswith(f"{failure.task}:")
    return _EXCEPTIONS[failure.cause](failure.text if named else f"{failure.task}: {failure.text}")
