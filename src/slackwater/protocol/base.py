"""Types that every link shares.

A key is a 63-bit integer: a client's random session number, then a counter. Clients number
their own tasks, so two users' "x" never meet, and a key means the same after any restart.
A key's checksum names its generation: bytes with another checksum are another result.
"""

from __future__ import annotations

from collections.abc import Iterable
from enum import IntEnum

import msgspec

COUNTER_BITS = 32
SESSION_BITS = 31
KEY_MASK = (1 << 63) - 1
BRIEF_LENGTH_BYTES = 4  # at the end of a packed exception: see serialization.exceptions
TASK_TICKET = 1 << 63  # plus a session's number, is the ticket of the clients in its tasks


def session_of(key: int) -> int:
    return key >> COUNTER_BITS


def sendable(text: str) -> str:
    """Without lone surrogates, which no message can carry."""
    return text.encode(errors="backslashreplace").decode()


def as_checksum(digest: int) -> int:
    """Folds an xxh3-64 digest into a checksum, which is never 0: that means "unknown"."""
    return digest & KEY_MASK or 1


def basis_of(checksums: Iterable[int]) -> int:
    """Names the exact inputs, in order, that a result was computed from."""
    basis = 0
    for checksum in checksums:
        basis = (basis * 1_000_003 + checksum) & KEY_MASK
    return basis


def superseded(met: list[int]) -> list[int]:
    """Of the schedulers that a peer has met, in order, those with a younger one after them.

    An instance is its start time. Both orders must agree, so that neither a wrong clock nor a
    late meeting with a predecessor can fence a successor.
    """
    latest = met[-16:]
    return [each for at, each in enumerate(latest) if max(latest[at:]) > each]


class Record(msgspec.Struct, array_like=True, gc=False):
    """A part of a message."""


class Message(msgspec.Struct, array_like=True, gc=False, tag=True):
    """A frame on a control link is a list of these."""


class Cause(IntEnum):
    RAISED = 0  # the task's own exception
    MEMORY = 1  # it fits on no worker
    CRASHED = 2  # it kept ending its process
    CANCELLED = 3
    NO_ROOM = 4  # the cluster's memory and disks are full
    DIVERGED = 5  # recomputed differently after part of the first version was delivered
    LOST = 6  # data that can't be recomputed is gone
    REFUSED = 7  # past a stated limit
    UNLIKE = 8  # no worker that it may run on has its client's environment
    MIXED = 9  # its job has run two versions of a module


class Fence(IntEnum):
    """What a run may do to the world. These numbers are stored, with a child's `Options`."""

    NONE = 0  # a first run, or one that is `repeatable`
    ON = 1  # a second run, which is stopped before it changes anything older than itself
    REPLAY = 2  # the same, but its first run left files, so its blind writes are left out
    IN_DOUBT = 3  # as ON, but it is from a restored backup, and there may have been no first run
    QUIET = 4  # as ON, but its first run added to an open file, so its appends are left out


REPLAYS = Fence.REPLAY, Fence.QUIET  # these have processes of their own


class Failure(Record):
    cause: Cause
    text: str
    exception: bytes = b""  # pickled, with its traceback; only clients open it
    task: str = ""  # the name of the task that failed first
    traceback: str = ""  # as text, for the dashboard

    @property
    def size(self) -> int:
        return len(self.text) + len(self.exception) + len(self.task) + len(self.traceback)

    def shortened(self) -> Failure:
        """With its exception's large attributes shortened."""
        length = self.exception[-BRIEF_LENGTH_BYTES:]
        brief = self.exception[: int.from_bytes(length, "little")]
        return msgspec.structs.replace(self, exception=brief + length)


class Output(Message):
    """What a task printed or warned, on its way from the task process to its user."""

    key: int
    stream: str  # "stdout", "stderr" or "warning" (then the text is "Category: message")
    text: str
    process: int = 0  # its worker's
    number: int = 0  # among that one's, since it may be repeated on a new link


class ScriptEnded(Message):
    """A driver leaves this with its worker, which outlasts any outage of the scheduler."""

    key: int
    runner: int
    code: int
    pieces: list[tuple[int, bytes]]  # of output that may not have arrived, each with its place
    seconds: float = 0.0  # for which it ran


class Ping(Message):
    """Proof of life. The scheduler sends one to every peer that it has nothing else for.

    At the end of a client's frame, it also asks for the changes so far to be stored at once.
    """

    schedulers: list[str] | None = None  # the leader's address and its standbys', once they change
    # To workers, from a scheduler with no standbys: its own address, and its state folder's number.
    direct: tuple[str, int] | None = None
    wants_answer: bool = False  # to a client, which sends one at once


class Rejected(Message):
    """The scheduler's last word to a peer that it will not take."""

    reason: str
    final: bool = True  # or else the peer should try again


def same_numbers(step: str, earlier: str) -> str:
    """What a user is told when two steps have one mark."""
    return (
        f"{step} drew the same random numbers as {earlier}, because they share a generator and "
        "each task gets a copy of it. Give each its own, as from rng.spawn(n), or a seed. "
        "If they should draw the same, use copy.deepcopy(rng) in the task"
    )
