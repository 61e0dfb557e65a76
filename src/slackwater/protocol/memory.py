"""What a worker's state machine and a process's gate tell each other.

An allowance is the most memory that a task process and its children may hold together. The gate
(system/native) makes them wait at that limit. These messages never cross the process's link:
the driver reads them from, and writes them to, the page that it shares with the process.
"""

from __future__ import annotations

from enum import IntEnum

from slackwater.config.limits import MIB
from slackwater.protocol.base import Message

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


class Allow(Message):
    allowance: int
    denied: bool = False  # until its next task, the process must make do with its `least`
    cleared: int = 0  # of results, beyond the allowance, until its task ends


class Recount(Message):
    """Takes back what the process does not use."""

    keep: int | None = None  # if it holds more than this, its free heap goes too


FromGate = Holding | NeedMemory
ToGate = Allow | Recount
