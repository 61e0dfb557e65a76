"""How workers keep their leases while no scheduler answers. See journal/truces.md.

A *truce* is a time before which no scheduler gives up a worker whose lease is stamped later than a
*floor*. A majority of a *jury* makes one, and any worker may pass it on. Stamps and floors are
times on the clock of the scheduler that chose the jury.

A worker whose runs should soon end has little *patience*: after that it needs every juror's
promise. So any one juror can fence it, though most have vanished.
"""

from __future__ import annotations

from math import inf

from slackwater.protocol.base import Message

NO_SEAT = -1


class Jury(Message):
    """From now on, only this jury's truces extend the worker's lease. Heeded answers."""

    number: int
    size: int
    seat: int  # the worker's own
    peers: list[str]  # to ask: the other jurors, or workers that are nearer to them
    stamp: float
    seconds: float  # of one promise
    longest: float  # after the last lease from a scheduler, past which no truce counts


class Heeded(Message):
    jury: int
    left: float  # seconds of its lease, which an earlier jury may have extended


class Plea(Message):
    """From one worker to another, on a data link. Truce answers."""

    jury: int
    asked: float  # on the asker's own clock
    is_from_juror: bool


class Truce(Message):
    """What is left of one or, to a juror, another juror's promise towards one."""

    jury: int
    asked: float
    seconds: float
    floor: float
    seat: int = NO_SEAT  # that promises
    unanimous: float = -inf  # the seconds of it that every juror has promised


class Fence(Message):
    """Raises the floor, before a worker is given up. Fenced answers."""

    jury: int
    floor: float


class Fenced(Message):
    jury: int
    floor: float
    left: float  # seconds of what it has promised or been promised under a lower floor


class Farewell(Message):
    """A worker's last word. Its runs have ended, so there is no lease left to fence."""
