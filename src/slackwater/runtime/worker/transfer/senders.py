"""Tells the scheduler which other machines' workers keep this one waiting for bytes."""

from __future__ import annotations

import time
from collections.abc import Callable

from slackwater.protocol.workers import Awaited

LONG_SECONDS = 0.5  # of a request, and between reports


class Senders:
    def __init__(
        self, report: Callable[[Awaited], None], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._report = report
        self._clock = clock
        self._asked: dict[object, tuple[str, float]] = {}  # whom and when, by request
        self._answered: set[str] = set()  # after a long wait, since the last report
        self._relayed: set[str] = set()  # since then
        self._reported = 0.0

    def begin(self, request: object, address: str) -> None:
        self._asked[request] = address, self._clock()

    def end(self, request: object, arrived: bool) -> None:
        if (asked := self._asked.pop(request, None)) and arrived and self._is_long(asked[1]):
            self._answered.add(asked[0])

    def relayed(self, address: str) -> None:
        self._relayed.add(address)

    def tick(self) -> None:
        if self._is_long(self._reported):
            late = {address for address, when in self._asked.values() if self._is_long(when)}
            answered, relayed = self._answered, self._relayed
            self._reported, self._answered, self._relayed = self._clock(), set(), set()
            if late or answered or relayed:
                self._report(Awaited(sorted(late | answered), sorted(answered), sorted(relayed)))

    def _is_long(self, since: float) -> bool:
        return self._clock() - since >= LONG_SECONDS
