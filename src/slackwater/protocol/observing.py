"""What workers tell the scheduler only so that people can see what is going on."""

from __future__ import annotations

import re
import signal
from typing import Literal

from slackwater.protocol.base import Message, Record

# A task process has a memory file of this name. If it holds only STACK_WANTED, the next sample is
# added to it. On the signal, `faulthandler` adds the stacks of all threads.
STACKS_FILE = "slackwater-stacks"
STACK_WANTED = b"\n"
STACKS_SIGNAL = getattr(signal, "SIGRTMIN", 0) + 5  # a client may be on a system without it
PLUMBING = re.compile(
    r"/(slackwater/(program|former/payloads|task/(\w+|coverage/watch))|dask/_task_spec)\.py$"
)  # in every stack
# As in Dask, what tasks log here is kept for `get_worker_logs`.
WORKER_LOGGER = "distributed.worker"
LONG_SECONDS = 0.25  # a user's task that takes less is not named in reports
NOTABLE_IMPORT_SECONDS = 0.005
MOST_SLOWEST = 5  # tasks that are named, of one group


class GroupTime(Record):
    """Slot-seconds that one group's tasks ran, or had a slot and waited."""

    group: int  # 0 for slots that a pause left without a task
    began: float  # seconds ago
    ended: float
    running: float = 0.0
    memory: float = 0.0
    disk: float = 0.0
    copies: float = 0.0
    starting: float = 0.0  # for a task process to start, or to load what tasks share


class Spent(Message):
    """Where a worker's slot time has gone since its last such message."""

    groups: list[GroupTime]


class Timed(Message):
    """From a task process, by way of its worker, when a task has ended. Most tasks send none."""

    step: str  # the slowest of the user's tasks in it
    seconds: float  # that this took, or 0 if that was not long
    starting: float = 0.0  # seconds that went to imports, or to loading what tasks share
    group: int = 0  # set by the worker


def timed(step: str, seconds: float, importing: float) -> Timed | None:
    """None if there is nothing to tell."""
    seconds *= bool(step) and seconds >= LONG_SECONDS
    importing *= importing >= NOTABLE_IMPORT_SECONDS
    return Timed(step, seconds, importing) if seconds or importing else None


class Sighting(Record):
    """One group's running tasks on one worker, at one moment."""

    group: int
    looks: int = 0  # those whose threads were looked at,
    computing: int = 0  # and were on a core or waiting for one
    key: int = 0  # of the one that has been in one step for longest, if that is long
    step: str = ""  # its name, unless its process is too deep in C to say
    seconds: float = 0.0
    in_io: int = 0  # those looked at that waited for a disk
    paged: dict[int, int] = {}  # bytes of their own memory that are on disk, by key


class Seen(Message):
    """Goes with the heartbeats of a worker that runs tasks."""

    groups: list[Sighting]
    cores_are_full: bool


class Probe(Message):
    """Asks a worker what its tasks are doing, or have done. No task process need be free."""

    number: int
    what: Literal["stacks", "profile", "logs", "packages"]
    most_bytes: int  # in the answer
    groups: list[int] | None = None  # a profile's; all by default
    seconds_ago: tuple[float, float] | None = None  # when it starts and stops


class Probed(Message):
    """Each entry is (number, tag, text), by what was asked:

    stacks   0, the task's key, and the text of its process's STACKS_FILE
    profile  seconds, the task group, and a stack as in Sampled
    logs     the time, the level, and the line
    packages 0, the digest of those that are installed, and no text
    """

    number: int
    entries: list[tuple[float, int, str]]


class Sampled(Message):
    """From a task process: seconds by stack. A stack has a line for each frame, outermost first,
    with its function, file and line number between tabs."""

    seconds: dict[str, float]
    step: str = ""  # the user's task that it is in now,
    step_seconds: float = 0.0  # and for how long it has been
    key: int = 0  # of the task, which may have been followed by others before this is heard
    group: int = 0
