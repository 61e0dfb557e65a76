"""The stages of an `Attempt`, which is the record of one run of a task, and their table.

    NOTING    its task runs once, so it is not sent until the journal says that it may have been
    SENT      to its worker, which may not have begun it yet
    STOPPING  the same, but its worker has been told to end it
    STRAY     its task has moved on, and starts nowhere until this run has ended
    STOPPED   a stray whose worker has been told to end it
    ENDED     its worker has reported on it, or can no longer be running it

One that is NOTING, SENT or STOPPING is in its worker's `runs`, and a stray is in its `strays`.
"""

from __future__ import annotations

from typing import Final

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
