"""Holds reports back for a scheduler that is short of time: see `placement.windows`."""

from __future__ import annotations

from slackwater.protocol.tasks import Done, Run

MOST_HELD = 128
LEAST_QUEUED = 1 / 4  # tasks a slot, at which it needs more


class Lingering:
    """Any other message takes them along, so none waits for longer than a heartbeat."""

    def __init__(self) -> None:
        self._count, self._until = 0, 0.0

    def finished(self, run: Run, done: Done, now: float) -> None:
        if run.linger_ms and not done.had_effect:
            self._count += 1
            if self._count == 1:
                self._until = now + run.linger_ms / 1000

    def forget(self) -> None:
        self._count = 0

    def holds(self, unsent: int, queued_a_slot: float, now: float) -> bool:
        """Whether so many messages all go on waiting. If not, the caller sends them."""
        may_wait = 0 < unsent == self._count < MOST_HELD and now < self._until
        if not (may_wait and queued_a_slot > LEAST_QUEUED):
            self.forget()
        return self._count > 0
