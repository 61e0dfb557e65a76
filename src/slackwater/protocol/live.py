"""What a worker and a task process say about inputs that stay loaded: see core/worker/processes."""

from __future__ import annotations

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import Message

COSTLY_BYTES = 16 * KIB  # to parse or copy: about 0.2 ms
# As stored. From this size the worker learns what a value takes when loaded, which may be 20 times
# as much, and processes may share one copy.
LARGE_VALUE = 512 * KIB
MOST_UNDONE = 64 * MIB  # as stored: looking through a larger value costs more than a new fork


class Loaded(Message):
    """Comes before the task's own code runs, if it has large inputs that are new or on offer.

    The answer is Granted, to go on, or Hold.
    """

    costly: list[int]  # the keys of those that it keeps, and has not inherited
    fresh: bool  # it has only just loaded one of them
    forkable: bool
    has_deferred: bool = False  # it has loaded nothing: `costly` is those that it leaves to another


class Hold(Message):
    """Leave the task to another. This process runs no more of them, and answers with Idle."""


class Stale(Message):
    """A value that it inherited has been changed. It runs nothing more, even a task that it has."""

    changed: list[int] = []  # their keys
    modules: list[str] = []  # that it had to import for itself


class Costly(Message):
    """The running task has spent long on loading an input that is not kept, or on its index."""

    key: int
    seconds: float
    is_index: bool = False
