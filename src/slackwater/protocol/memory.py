"""What a worker's state machine and a process's gate tell each other.

An allowance is the most memory that a task process and its children may hold together. The gate
(system/native) makes them wait at that limit. These messages never cross the process's link:
the driver reads them from, and writes them to, the page that it shares with the process.
"""

from __future__ import annotations

from enum import IntEnum

from slackwater.config.limits import MIB
from slackwater.protocol.base import Message, Record

SPARE = MIB  # left to a process whose limit is lowered, so that reading an order needs no grant
LEAST_FREE_HEAP = 4 * MIB  # less freed heap is not worth giving back


class Stage(IntEnum):
    LOADING = 0  # none of the user's task has run yet
    RUNNING = 1
    STORING = 2


class Holding(Message):
    """The limit has been lowered to what the process holds.

    Answers a Recount, and comes before each message in which the process ends or pauses its work.
    """

    size: int
    peak: int  # the most that it has held since its latest task began, without free heap
    free_heap: int = 0  # the part of `size` that is freed heap, kept warm for its next allocations
    had_effect: bool = False  # its task so far, as in Done


class NeedMemory(Message):
    """Threads or children are waiting. A later one replaces this, and may ask for less."""

    wanted: int  # in all, with blocks that are allocated but untouched
    least: int  # in all, if such blocks are only watched
    stage: Stage = Stage.RUNNING
    free_heap: int = 0
    exposed: int = 0  # that its threads could fill unseen, at worst. They wait until it is cleared
    had_effect: bool = False  # as in Holding
    unpageable: int = 0  # shared memory, and that of programs without the gate


class Allow(Message):
    allowance: int
    denied: bool = False  # until its next task, the process must make do with its `least`
    cleared: int = 0  # of results, beyond the allowance, until its task ends


class Recount(Message):
    """Takes back what the process does not use."""

    keep: int | None = None  # free heap goes too, as far as it holds more than this


class Window(Message):
    """The process and its children page their memory, so as to hold no more than this."""

    size: int  # or 0, once their task has ended
    granule: int  # what a fault brings back
    reserve: int  # of `size`, that is kept free for each thread that can run
    span: int = 0  # with small faults: what is then read around each


class Paged(Message):
    """The sums since its first Window. Comes at each tick, and before each Holding."""

    read: int = 0
    written: int = 0
    worked: float = 0.0  # seconds of CPU time, outside the kernel
    on_disk: int = 0  # now
    error: int = 0  # an errno
    streams: int = 0  # separate stretches that it has in memory, if there is a `span`
    source: str = ""  # the last file that its task opened to read
    has_children: bool = False  # that page too, and whose streams can't be seen


class Detour(Record):
    """What it cost a task to go through the disk, as it did not fit in memory."""

    written: int = 0
    seconds: float = 0.0
    batches: int = 0  # if it was cut, and not paged


FromGate = Holding | NeedMemory | Paged
ToGate = Allow | Recount | Window
