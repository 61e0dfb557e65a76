"""Says when a training is to be repeated from its start, and on which workers.

Each rank is given the others' addresses before it starts, so none can start again alone.
"""

from __future__ import annotations

import time
import warnings
from collections.abc import Callable, Collection
from typing import Any

import slackwater

MOST_REPEATS = 2
NOTICE_SECONDS = 2.0  # by which another rank's error may come before the news of a loss
RETURN_SECONDS = 15.0  # for which a lost worker, or one in its place, is awaited
_OF_A_LOSS = ("was lost with", "which is not here")  # see core/scheduler/placement/gangs.py


class Attempts:
    """Its methods block."""

    def __init__(self, client: Any) -> None:
        self._client = client
        self._repeats = 0
        self._begin()

    def _begin(self) -> None:
        self.present = self._present()
        self.workers: Collection[str] = self.present  # those with ranks, once that is known
        self._instance = self._client.link.welcome.instance

    def may_repeat(self, error: Exception) -> bool:
        """If a worker or the scheduler was lost. It is then ready for the next attempt."""
        if self._repeats == MOST_REPEATS or isinstance(error, slackwater.SessionLost):
            return False
        is_told = isinstance(error, slackwater.KilledWorker) and any(
            words in str(error) for words in _OF_A_LOSS
        )
        if not (is_told or _within(NOTICE_SECONDS, self._has_lost)):
            return False
        warnings.warn(
            "a training will start again, because one of its workers or the scheduler was lost",
            RuntimeWarning,
            stacklevel=1,
        )
        self._repeats += 1
        _within(RETURN_SECONDS, lambda: len(self._present()) >= len(self.workers))
        self._begin()
        return True

    def _has_lost(self) -> bool:
        is_short = not set(self._present()).issuperset(self.workers)
        return is_short or self._client.link.welcome.instance != self._instance

    def _present(self) -> list[str]:
        workers = self._client.scheduler_info()["workers"]
        return [url for url, worker in workers.items() if worker["state"] != "silent"]


def _within(seconds: float, has_happened: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + seconds
    while not has_happened():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True
