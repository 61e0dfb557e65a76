"""The exceptions that a client raises when work fails."""

from __future__ import annotations

import copy
import warnings
from collections.abc import Iterable
from concurrent.futures import CancelledError

from slackwater.protocol.base import Cause, Failure
from slackwater.serialization import unpack_exception
from slackwater.task.worker import end_if_stopped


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


class EnvironmentMismatch(ClusterError):
    """Python or a library differs between this client and the workers, or a dataset's maker."""


class TeardownError(ClusterError, RuntimeError):
    """A plugin's teardown has failed, or a process was killed before it could run."""

    @classmethod
    def of(cls, plugin: str, losses: dict[str, str]) -> TeardownError:
        where = "; ".join(f"{worker}: {why}" for worker, why in losses.items())
        return cls(
            f"a teardown of the plugin {plugin} did not run to its end, so any rows that tasks "
            f"had gathered for it may be lost ({where}). Tasks should write rows that must last"
        )


def complain_of_losses(plugins: Iterable[tuple[str, dict[str, str], bool]]) -> None:
    """Takes each one's name, its losses by worker, and whether tasks were seen to add to it.

    If not, it only warns: most teardowns let go of something, which a process's end does too.
    """
    for name, losses, has_rows in sorted(plugins, key=lambda each: each[2]):
        if has_rows:
            raise TeardownError.of(name, losses)
        warnings.warn(str(TeardownError.of(name, losses)), RuntimeWarning, stacklevel=1)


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
    Cause.UNLIKE: EnvironmentMismatch,
    Cause.REFUSED: LimitExceeded,
    Cause.MIXED: RuntimeError,  # as when a worker sees that for itself
}


def as_exception(failure: Failure | Exception) -> BaseException:
    """Makes a new exception each time, so that one raise's frames never show up in another."""
    if isinstance(failure, Exception):
        return copy.copy(failure)
    if failure.cause is Cause.RAISED:
        return unpack_exception(failure.exception, failure.text)
    if failure.cause is Cause.CANCELLED:
        end_if_stopped()
    named = not failure.task or failure.text.startswith(f"{failure.task}:")
    return _EXCEPTIONS[failure.cause](failure.text if named else f"{failure.task}: {failure.text}")
