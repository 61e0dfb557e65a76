"""A running measure of how fast bytes move."""

from __future__ import annotations

from slackwater.config.limits import KIB

_MEMORY = 0.9
_LEAST_BYTES = 256 * KIB  # anything smaller measures latency


class Rate:
    def __init__(self) -> None:
        self._bytes = self._seconds = 0.0

    @property
    def value(self) -> float:
        """Bytes a second, or 0 before the first measurement."""
        return self._bytes / self._seconds if self._seconds else 0.0

    def add(self, size: int, seconds: float) -> None:
        if size >= _LEAST_BYTES:
            self._bytes = self._bytes * _MEMORY + size
            self._seconds = self._seconds * _MEMORY + seconds
