"""A list in the state folder that only grows, and that anyone can read from any point."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

from slackwater.client.datasets import describe
from slackwater.client.errors import DataLost
from slackwater.client.receipts import _Shared
from slackwater.protocol import coordination as steps


class Log(_Shared):
    _kind = "log"
    _takes_back = False  # someone may have read the entry, and counts on its position

    def begin(self, value: Any) -> None:
        """Appends it only if the log is empty."""
        self._append(value, limit=1)

    def append(self, value: Any) -> None:
        self._append(value, limit=0)

    def read(self, start: int) -> Iterator[Any]:
        """Its values from that position on. Those before it must still be there."""
        while True:
            page = self._do(steps.Scan(self._label, start))
            if page.count < start:
                raise DataLost(f"the {self._label} has been cleared, or is not in this cluster")
            yield from page.values
            if (start := start + len(page.values)) >= page.count:
                return

    def _append(self, value: Any, limit: int) -> None:
        data, leases = describe(value, self.client)
        self._do(steps.Append(self._label, steps.Item(data, list(leases)), limit), waits=not limit)
