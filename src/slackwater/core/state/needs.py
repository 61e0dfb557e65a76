"""What a group's tasks have needed of memory. See journal/uneven-tasks.md."""

from __future__ import annotations

from dataclasses import dataclass

from slackwater.core.state.native import native

FEW = 8  # fewer than one task in this many are not planned for
ALIKE = 1.5  # needs within this factor count as one
LONG_SECONDS = 3.0  # a task that waited so long for another's memory might be started again


@dataclass(slots=True)
class Needs:
    """A task starts if the `usual` need fits, and one that needs more waits while it runs.

    That is cheap beside short tasks, so it is what the lighter ones need. Beside long tasks it can
    end in a second start, so it also covers all but a few of those.
    """

    usual: int = 0
    most: int = 0  # a decaying maximum
    _recent: bytes = b""  # the needs of its last 32 tasks, and which of those were long

    @native
    def learn(self, need: int, seconds: float, /) -> None: ...
