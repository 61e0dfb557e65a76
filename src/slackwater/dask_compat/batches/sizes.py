"""How much of its worker's cap a task's rows may take."""

from __future__ import annotations

from typing import Any

from slackwater.config.limits import MIB
from slackwater.task.worker import memory_limit

MOST_WHOLE = 0.6  # for work that is not cut, at its peak
BATCH = 1 / 24
MOST_BATCH = 32 * MIB  # larger ones are no faster
BUCKET, MOST_BUCKET = 1 / 10, 256 * MIB  # with what it takes to sort or group it
MOST_HELD = 1 / 12  # for what waits in memory, and not in a file


def room() -> float:
    return MOST_WHOLE * memory_limit()


def batch_bytes() -> int:
    return int(min(BATCH * memory_limit(), MOST_BATCH))


def bucket_bytes() -> float:
    return min(BUCKET * memory_limit(), MOST_BUCKET)


def held_bytes() -> float:
    return MOST_HELD * memory_limit()


def bytes_of(value: Any) -> int:
    """Of a frame, a series or an index, as a copy of its rows would take. That shares objects."""
    if not hasattr(value, "_mgr"):
        return int(value.nbytes)
    return int(value.index.nbytes + sum(each.values.nbytes for each in value._mgr.blocks))
