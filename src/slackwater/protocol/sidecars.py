"""Calls to a process beside the scheduler. Each is answered with a pickle, or None if it ended."""

from __future__ import annotations

from slackwater.protocol.base import Record


class SidecarCall(Record):
    """Runs once, however often its client sends it before its next one."""

    instance: int  # of the only scheduler that may take it
    session: int
    shared: bool  # whether it is for the process that all clients share
    number: int
    pickled: bytes | None  # None if its caller has stopped waiting
