"""The stall rule: a transfer may take any time, but must not stand still."""

from __future__ import annotations

import asyncio
from collections.abc import Callable

_CHECKS = 4  # counted, not timed, so that a pause of this process is not blamed on the peer


class StallWatch:
    """Calls `stalled` once `progress()` has stood still for `seconds`."""

    def __init__(
        self, seconds: float, progress: Callable[[], int], stalled: Callable[[], None]
    ) -> None:
        self._between_checks = seconds / _CHECKS
        self._progress = progress
        self._stalled = stalled
        self._schedule(progress(), _CHECKS)

    def _schedule(self, seen: int, checks_left: int) -> None:
        self._timer = asyncio.get_running_loop().call_later(
            self._between_checks, self._check, seen, checks_left
        )

    def _check(self, seen: int, checks_left: int) -> None:
        if (now := self._progress()) != seen:
            self._schedule(now, _CHECKS)
        elif checks_left > 1:
            self._schedule(seen, checks_left - 1)
        else:
            self._stalled()

    def cancel(self) -> None:
        self._timer.cancel()
