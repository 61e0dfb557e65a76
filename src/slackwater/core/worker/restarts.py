"""Every reason for which a worker starts a task again, and how often it may.

`Tasks.restart` alone acts on them. If any of the task's own code had run, its user is warned.
"""

from __future__ import annotations

from enum import Enum

from slackwater.config.limits import MOST_CRASHES
from slackwater.protocol.base import Cause


class Reason(Enum):
    """The most times for one task, what it fails with after that, and the user's words for it."""

    MOVED = 1_000, Cause.CRASHED, "its process became a holder, or had a changed value"
    INTERRUPTED = 100, Cause.CANCELLED, "the signal that cancelled another task reached it"
    HELD = 10, Cause.RAISED, "it raised after being held still while the scheduler was away"
    OVERHELD = 10, Cause.CRASHED, "it had a file lock while its worker was cut off"
    HUNG_DISK = 10, Cause.CRASHED, "its worker's spill disk had stopped answering"
    CRASHED = MOST_CRASHES, Cause.CRASHED, "its process ended"
    OUSTED = 10, Cause.NO_ROOM, "it did not fit beside the tasks that were running with it"
    OUTGREW = 1, Cause.MEMORY, "it filled memory inside one system call, which can't wait"
    LEFT_BEHIND = 2, Cause.MEMORY, "earlier tasks had left too much in its process"
    SHARED_VALUE = 2, Cause.MEMORY, "it did not fit beside a value that tasks were sharing"
    LIBRARIES = 1, Cause.MEMORY, "it did not fit beside libraries that tasks were sharing"
    STORED_INPUTS = 1, Cause.MEMORY, "it did not fit beside the stored copies of its inputs"

    def __init__(self, limit: int, cause: Cause, words: str) -> None:
        self.limit, self.cause, self.words = limit, cause, words

    @property
    def is_for_memory(self) -> bool:
        return self.cause in (Cause.MEMORY, Cause.NO_ROOM)
