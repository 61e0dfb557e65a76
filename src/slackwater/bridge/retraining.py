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
CAUSE_SECONDS = 5.0  # for which a rank that has lost the others lets the cause be told first
_LOST_TOUCH = "a rank lost touch with the others"
# See core/scheduler/tasks/gangs.py and core/worker/restarts.py.
_OF_A_LOSS = ("was lost with", "which is not here", "for longer than its lease")
_OF_A_LINK = ("src/collective/result.cc", "Socket recv error", "Socket send error")  # libraries'


def run_rank(rank: Callable[..., Any], /, *args: Any, **named: Any) -> Any:
    """A rank that fails breaks the others' links, and they are stopped while they wait here.

    So a broken link that is still unexplained after the wait was no fault of the training.
    """
    try:
        return rank(*args, **named)
    except Exception as error:
        if not _is_of_a_link(error):
            raise
        time.sleep(CAUSE_SECONDS)
        raise type(error)(f"{_LOST_TOUCH}: {error}") from error


def _is_of_a_link(error: BaseException) -> bool:
    """Not if the link failed only as the rank was closing it, after an error of its own."""
    return (
        type(error).__name__ in ("XGBoostError", "LightGBMError")
        and any(words in str(error) for words in _OF_A_LINK)
        and (error.__context__ is None or _is_of_a_link(error.__context__))
    )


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
        """If a worker, a link or the scheduler was lost. It is then ready for the next attempt."""
        if self._repeats == MOST_REPEATS or isinstance(error, slackwater.SessionLost):
            return False
        is_told = isinstance(error, slackwater.KilledWorker) and any(
            words in str(error) for words in _OF_A_LOSS
        )
        if not (is_told or _LOST_TOUCH in str(error) or _within(NOTICE_SECONDS, self._has_lost)):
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
