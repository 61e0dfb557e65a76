"""Grows and shrinks a cluster to the number of workers that its scheduler wants."""

from __future__ import annotations

import logging
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future as Reply
from math import inf
from typing import Any

log = logging.getLogger(__name__)


class Adaptive:
    """Grows at once. Once `wait_count` looks in a row have wanted fewer, it retires idle workers.

    A retirement ends only when the worker's results are safe elsewhere, so it loses nothing.
    """

    def __init__(
        self,
        client: Any,
        names: Callable[[], list[str]],
        grow: Callable[[int], object],
        minimum: int,
        maximum: float,
        interval: float,
        wait_count: int,
    ) -> None:
        """`names` gives the workers that are running or starting, and `grow` starts more."""
        if not 0 <= minimum <= maximum:
            raise ValueError(f"adapt needs 0 <= minimum <= maximum, not {minimum} and {maximum}")
        if not (0 < interval < inf and wait_count >= 1):
            raise ValueError("adapt needs an interval and a wait_count above 0")
        self.minimum, self.maximum, self.interval = minimum, maximum, interval
        self._client, self._names, self._grow = client, names, grow
        self._targets: deque[int] = deque(maxlen=wait_count)
        self._retirement: Reply[Any] | None = None  # which may last as long as a task
        self._stopped = threading.Event()
        threading.Thread(target=self._run, name="slackwater-adaptive", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def _run(self) -> None:
        while not self._stopped.wait(self.interval):
            try:
                self._look()
            except Exception as error:
                if not self._stopped.is_set():
                    log.warning("can't adapt the cluster just now: %s", error)

    def _look(self) -> None:
        status, ours, targets = self._client.ask("status"), set(self._names()), self._targets
        others = sum(worker["name"] not in ours for worker in status["workers"])
        targets.append(int(min(max(status["wanted_workers"] - others, self.minimum), self.maximum)))
        if targets[-1] > len(ours) and not self._stopped.is_set():
            self._grow(targets[-1] - len(ours))
        elif (retirement := self._retirement) is not None:
            if retirement.done():
                self._retirement = None
                retirement.result()
        elif len(targets) == targets.maxlen:
            joined = [worker for worker in status["workers"] if worker["name"] in ours]
            idle = [worker for worker in joined if not worker["tasks"]]
            idle.sort(key=lambda worker: worker["in_memory"] + worker["on_disk"])
            if leaving := [worker["name"] for worker in idle[: max(len(joined) - max(targets), 0)]]:
                order = {"workers": leaving, "missing_ok": True}
                self._retirement = self._client.session.pose("retire", order)
