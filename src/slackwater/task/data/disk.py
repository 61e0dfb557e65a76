"""A task's writes to its worker's disk."""

from __future__ import annotations

import os

_MAX_PARTS = 1024  # IOV_MAX


class NoRoomError(Exception):
    """The worker's disk is full or broken, which is no fault of the task's."""


def write_all(descriptor: int, offset: int, parts: list[memoryview]) -> None:
    for start in range(0, len(parts), _MAX_PARTS):
        written = os.pwritev(descriptor, batch := parts[start : start + _MAX_PARTS], offset)
        for part in batch:  # a signal may cut the call short
            if written < len(part):
                write_all(descriptor, offset + written, [part[written:]])
            written, offset = max(written - len(part), 0), offset + len(part)
