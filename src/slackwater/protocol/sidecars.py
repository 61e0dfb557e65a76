"""Calls to a process beside the scheduler. Each is answered with a pickle, or None if it ended."""

from __future__ import annotations

from enum import IntEnum

from slackwater.protocol.base import Record


class Sharing(IntEnum):
    """Which process a call is for."""

    OWN = 0
    SHARED = 1  # by all clients; a confined one takes its place once there are users
    IN_MEMORY = 2  # the confined one from the start, for state that needs no files


class SidecarCall(Record):
    """Runs once, however often its client sends it before its next one."""

    instance: int  # of the only scheduler that may take it
    session: int
    shared: Sharing
    number: int
    pickled: bytes | None  # None if its caller has stopped waiting
