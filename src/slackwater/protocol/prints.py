"""What tasks have lately printed, kept by each sender to repeat on its next link."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator

from slackwater.config.limits import MIB
from slackwater.protocol.base import Output

MOST_BYTES = MIB
KEPT_SECONDS = 30.0  # a broken link is noticed sooner
MESSAGE_BYTES = 200  # beside its text


class Prints:
    """The client leaves out those that it has shown: see `Output.number`."""

    def __init__(self) -> None:
        self._kept: deque[tuple[float, Output]] = deque()
        self._size = 0

    def __iter__(self) -> Iterator[Output]:
        return (output for _, output in self._kept)

    def add(self, output: Output, now: float) -> list[Output]:
        """Returns those that it pushes out."""
        self._kept.append((now, output))
        self._size += MESSAGE_BYTES + len(output.text)
        dropped = []
        while self._size > MOST_BYTES:
            dropped.append(self._drop())
        return dropped

    def expire(self, now: float) -> None:
        """While the link is up."""
        while self._kept and self._kept[0][0] < now - KEPT_SECONDS:
            self._drop()

    def _drop(self) -> Output:
        _, output = self._kept.popleft()
        self._size -= MESSAGE_BYTES + len(output.text)
        return output
