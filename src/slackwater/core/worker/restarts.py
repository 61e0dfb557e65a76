"""Every reason for which a worker starts a task again, and how often it may.

`Endings.restart` alone acts on them. If any of the task's own code had run, its user is warned.
"""

from __future__ import annotations

from enum import Enum

from slackwater.config.limits import MOST_CRASHES
from slackwater.protocol.base import Cause, Failure

OVERREACHED = (
    "was run again, since its result was gone, and was stopped before it changed an older file, "
    "object, table, variable, dataset, queue or event, or submitted work that must not repeat. Run "
    "the whole job again, have the task return less so that its result is saved, or mark it "
    "repeatable if that is safe. If another task submitted this one, do so for that task"
)


class Reason(Enum):
    """The most times for one task, what it fails with after that, and the user's words for it."""

    MOVED = 1_000, Cause.CRASHED, "its process was kept to share a value, or had changed one"
    OVERHELD = 10, Cause.CRASHED, "its worker was frozen or cut off for longer than its lease"
    HUNG_DISK = 10, Cause.CRASHED, "its worker's spill disk had stopped answering"
    UNRETURNED = 1, Cause.CRASHED, "it had lent its slot while it read, and did not get one back"
    CRASHED = MOST_CRASHES, Cause.CRASHED, "its process ended"
    FORESTALLED = 100, Cause.CRASHED, "its process was killed before it could begin"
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


def not_started_again(failure: Failure) -> Failure:
    """For a task that may run only once, in place of a failure that would lead to another run."""
    way_out = "Check what it had done, and then retry it"
    if failure.cause in (Cause.MEMORY, Cause.NO_ROOM):
        way_out += " with more memory, or with resources that keep other tasks off its worker"
    text = f"{failure.text}. It may run only once and had begun, so it was not started again"
    return Failure(Cause.CRASHED, f"{text}. {way_out}", task=failure.task)
