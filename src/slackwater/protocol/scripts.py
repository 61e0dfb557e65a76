"""Submitted scripts: what their users ask, what their drivers report, and what is on record."""

from __future__ import annotations

from typing import Annotated, Literal

from msgspec import Meta, Struct

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.clients import Count, Key

# Of one script's output, the first and the last so many bytes are kept.
HEAD_BYTES, TAIL_BYTES = MIB, 7 * MIB
PIECE_BYTES = 256 * KIB
MOST_ID_CHARS, MOST_WHY_CHARS = 200, 5_000
MOST_CHANGED = 16 * KIB  # see `Changing`. A script with more can't be resumed
# Below the script's own tasks, which are then as cheap as a laptop's: see `Options.depth`.
DRIVER_DEPTH = -1
# In a script that may be restarted: its driver's process, key, run, and whether that resumes.
REPLAY_VARIABLE = "_SLACKWATER_REPLAY"
CHANGES_VARIABLE = "_SLACKWATER_CHANGES"  # and the path of its log: see system/changes.py

State = Literal["queued", "running", "finished", "failed", "cancelled"]


class _Step(Struct, tag=True, forbid_unknown_fields=True):
    pass


class Adopt(_Step):
    """Makes one of the asker's tasks a script's driver. Gives its view, or that of its namesake."""

    key: Key
    nonce: Key  # tells this submission from an old one whose session had the same number
    id: Annotated[str, Meta(max_length=MOST_ID_CHARS)] = ""
    digest: str = ""  # of what is run, which a repeat under the same id must match
    restarts: Count = 0


class Find(_Step):
    """Gives the view that `Adopt` would for this id, or None if that would be a new script."""

    id: str
    digest: str


class List(_Step):
    """Gives the views of the scripts that the asker may see, oldest first."""

    job: str | None = None  # only the one with this name or id, if there is one


class Read(_Step):
    """Gives an `Excerpt` of the output that is kept, from this byte on."""

    job: str
    start: Count = 0
    waits: bool = False  # until there is some, or the script has ended


class Wait(_Step):
    """Gives the script's view, once its end is on disk."""

    job: str


class Begin(_Step):
    """A driver asks whether it may start its script. Gives a `Permit`."""

    key: Key
    runner: Key  # random, for each run
    worker: str


class Write(_Step):
    key: Key
    runner: Key
    start: Count
    data: Annotated[bytes, Meta(max_length=PIECE_BYTES)]


class Exit(_Step):
    key: Key
    runner: Key
    code: Annotated[int, Meta(ge=-127, le=255)]  # as in `Popen.returncode`
    seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # for which it ran


class Undone(_Step):
    """The script is about to change its tasks' work, so no later run may resume this one."""

    key: Key
    runner: Key
    why: Annotated[str, Meta(max_length=MOST_WHY_CHARS)]


class Clearing(_Step):
    """What the script clears by itself before its tasks change it, as it would in a new run."""

    key: Key
    runner: Key
    digests: Annotated[bytes, Meta(max_length=MOST_CHANGED)]  # as in `Done.wrote`
    added: Annotated[bytes, Meta(max_length=MOST_CHANGED)] = b""  # to by `to_parquet`, likewise
    gone: Annotated[bytes, Meta(max_length=MOST_CHANGED)] = b""  # what has no task's change now


class Leftover(_Step):
    """Gives the name of a task before that run whose changes have not been cleared since, or ""."""

    key: Key
    runner: Key
    run: Count


class Leftovers(_Step):
    """Gives `Left`, for the runs before that one."""

    key: Key
    runner: Key
    run: Count


# The digests of what is still to be cleared, by those of the folders above it, the nearest first.
Left = dict[bytes, bytes]


class Misread(_Step):
    """Gives the name of a task that has read what a run that no longer stands had left, or ""."""

    key: Key
    runner: Key


class Changing(_Step):
    """It is about to change something, which a task that has yet to end may have changed."""

    key: Key
    runner: Key
    digests: Annotated[bytes, Meta(max_length=MOST_CHANGED)]  # as in `Done.wrote`


Step = (
    Adopt
    | Find
    | List
    | Read
    | Wait
    | Begin
    | Write
    | Exit
    | Undone
    | Clearing
    | Changing
    | Leftover
    | Leftovers
    | Misread
)


class Permit(Struct):
    job: str
    run: int  # from 1
    start: int  # of this run's output
    lost: str  # why the run before it ended
    restarts: int = 0
    undone: str = ""  # why it starts over, if it can't resume
    first_run: int = 1  # the earliest whose work stands


class Excerpt(Struct):
    start: int  # past the byte that was asked for, if that is not kept
    data: bytes
    size: int  # of all the output so far
    has_ended: bool


class ScriptView(Struct):
    job: str
    id: str
    name: str
    user: str
    state: State
    submitted: float
    started: float | None
    ended: float | None
    seconds: float
    worker: str
    runs: int
    exit_status: int | None  # as a shell gives it
    reason: str  # why it has failed or was cancelled, or why its last run was lost
    output_bytes: int
    waits_for: str = ""  # while it is queued


class ScriptNotStored(Exception):
    """A driver's disk would not take its script, which has not begun."""


class StartOver(Exception):
    """A driver has ended its run, which could not go on resuming. The next takes nothing over."""


class CannotResume(Exception):
    """A run that started over has ended, but what an earlier one left may still be there."""


class WouldUndo(Exception):
    """Set-up was kept from a change to its script's tasks' work. It has the name of that, and
    whether the change would have cleared it."""


def exit_words(code: int) -> str:
    return f"was killed by signal {-code}" if code < 0 else f"exited with status {code}"


def folder_of(driver: int) -> str:
    """Where that process has its script and its working copy, among its worker's files."""
    return f"{driver}.script"
