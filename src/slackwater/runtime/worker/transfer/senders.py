"""Tells the scheduler which other machines' workers keep this one waiting for bytes."""

from __future__ import annotations

import time
from collections.abc import Callable
from math import inf

from slackwater.protocol.workers import Awaited

LONG_SECONDS = 0.5  # of a request, and between reports
TIMED_TOGETHER = 8  # prompt requests


class Senders:
    def __init__(
        self, report: Callable[[Awaited], None], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._report = report
        self._clock = clock
        self._asked: dict[object, tuple[str, float]] = {}  # whom and when, by request
        self._answered: set[str] = set()  # after a long wait, since the last report
        self._relayed: set[str] = set()  # since then
        self._prompt: list[tuple[float, float, int]] = []  # each one's start, end and bytes
        self._reported = self._rate = 0.0

    def begin(self, request: object, address: str) -> None:
        self._asked[request] = address, self._clock()

    def end(self, request: object, arrived: bool, size: int = 0) -> None:
        if not ((asked := self._asked.pop(request, None)) and arrived):
            return
        if self._is_long(asked[1]):
            self._answered.add(asked[0])
        elif size:
            self._prompt.append((asked[1], self._clock(), size))
            if len(self._prompt) >= TIMED_TOGETHER:
                self._rate, self._prompt = _rate_of(self._prompt) or self._rate, []

    def relayed(self, address: str) -> None:
        self._relayed.add(address)

    def tick(self) -> None:
        if self._is_long(self._reported):
            late = {address for address, when in self._asked.values() if self._is_long(when)}
            answered, relayed = self._answered, self._relayed
            self._reported, self._answered, self._relayed = self._clock(), set(), set()
            if late or answered or relayed:
                senders = sorted(late | answered)
                self._report(Awaited(senders, sorted(answered), sorted(relayed), self._rate))

    def _is_long(self, since: float) -> bool:
        return self._clock() - since >= LONG_SECONDS


def _rate_of(requests: list[tuple[float, float, int]]) -> float:
    """Over the time in which any was under way."""
    seconds, reached = 0.0, -inf
    for start, end, _ in sorted(requests):
        seconds += max(end - max(start, reached), 0.0)
        reached = max(reached, end)
    return sum(size for *_, size in requests) / seconds if seconds else 0.0
