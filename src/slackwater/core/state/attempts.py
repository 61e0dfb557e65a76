"""The record of one run of a task, and the table of its stages.

    NOTING    its task runs once, so it is not sent until the journal says that it may have been
    SENT      to its worker, which may not have begun it yet
    STOPPING  the same, but its worker has been told to end it
    STRAY     its task has moved on, and starts nowhere until this run has ended
    STOPPED   a stray whose worker has been told to end it
    ENDED     its worker has reported on it, or can no longer be running it

One that is NOTING, SENT or STOPPING is in its worker's `runs`, and a stray is in its `strays`.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Final

from msgspec import Struct

if TYPE_CHECKING:
    from slackwater.core.state.records import Result, Task

NOTING: Final = 0
SENT: Final = 1
STOPPING: Final = 2
STRAY: Final = 3
STOPPED: Final = 4
ENDED: Final = 5

# What each event makes of each stage. An event that is missing for a stage is a KeyError.
ON_SENDING: Final = {NOTING: SENT}
ON_STOP: Final = {
    NOTING: NOTING,
    SENT: STOPPING,
    STOPPING: STOPPING,
    STRAY: STOPPED,
    STOPPED: STOPPED,
}
ON_LEAVING: Final = {NOTING: ENDED, SENT: STRAY, STOPPING: STOPPED}  # its task moves on
ON_END: Final = {SENT: ENDED, STOPPING: ENDED, STRAY: ENDED, STOPPED: ENDED}


class Attempt(Struct, gc=False, eq=False):
    number: int  # names it in messages, and is the same for any scheduler that adopts it
    stage: int
    task: Task | None  # None if it was forgotten before the run was heard of
    # Only a stray has the rest.
    result: Result | None = None  # which a forgotten task no longer has
    since: float = 0.0
    takes_slot: bool = False
    holds_up: Sequence[int] = ()  # the keys of other tasks that wait for its end

    @property
    def stopped(self) -> bool:
        return self.stage in (STOPPING, STOPPED)
