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
STACKS_SIGNAL = signal.SIGRTMIN + 5
PLUMBING = re.compile(r"/(slackwater/(program|task/\w+)|dask/_task_spec)\.py$")  # in every stack
# As in Dask, what tasks log here is kept for `get_worker_logs`.
WORKER_LOGGER = "distributed.worker"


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


class Probe(Message):
    """Asks a worker what its tasks are doing, or have done. No task process need be free."""

    number: int
    what: Literal["stacks", "profile", "logs"]
    most_bytes: int  # in the answer
    groups: list[int] | None = None  # a profile's; all by default
    seconds_ago: tuple[float, float] | None = None  # when it starts and stops


class Probed(Message):
    """Each entry is (number, tag, text), by what was asked:

    stacks   0, the task's key, and the text of its process's STACKS_FILE
    profile  seconds, the task group, and a stack as in Sampled
    logs     the time, the level, and the line
    """

    number: int
    entries: list[tuple[float, int, str]]


class Sampled(Message):
    """From a task process: seconds by stack. A stack has a line for each frame, outermost first,
    with its function, file and line number between tabs."""

    seconds: dict[str, float]
