"""Numbers a session's jobs, and decides which calls share one."""

from __future__ import annotations

import itertools
import math
import time
from collections.abc import Iterator
from contextlib import contextmanager

from slackwater.client.replies import Reply
from slackwater.protocol.base import Failure

CALLS_GAP_SECONDS = 2.0
MOST_CALLED = 1_000  # functions whose jobs are remembered


class JobNumbers:
    def __init__(self) -> None:
        self._numbers = itertools.count(1)
        self._failures: dict[int, Reply[Failure]] = {}
        self._calls: dict[str, tuple[int, float]] = {}  # each function's job, and its latest call
        self._closed: set[int] = set()

    @contextmanager
    def new(self) -> Iterator[tuple[int, Reply[Failure]]]:
        """Gives a new job's number, and a reply that is set if any of its tasks fails."""
        number = next(self._numbers)
        self._failures[number] = Reply()
        try:
            yield number, self._failures[number]
        finally:
            del self._failures[number]

    def for_calls(self, name: str) -> int:
        """Calls of one function share a job while they keep coming, until one of them fails."""
        now = time.monotonic()
        number, latest = self._calls.get(name, (0, -math.inf))
        if now - latest > CALLS_GAP_SECONDS or number in self._closed:
            number = next(self._numbers)
            if len(self._calls) > MOST_CALLED:
                self._calls = {}
        self._calls[name] = number, now
        return number

    def end_calls(self, name: str) -> None:
        """The next call of this function starts a new job."""
        self._calls.pop(name, None)

    def close(self, job: int) -> None:
        """No later call joins it."""
        self._closed.add(job)

    def fail(self, job: int, failure: Failure) -> None:
        if (failed := self._failures.get(job)) and not failed.done():
            failed.set_result(failure)
        for name, (number, _) in self._calls.copy().items():
            if number == job:
                self.end_calls(name)
