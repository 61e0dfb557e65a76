"""Grows and shrinks a cluster to the number of workers that its scheduler wants."""

from __future__ import annotations

import logging
import threading
from collections import deque
from collections.abc import Callable, Collection
from math import inf
from typing import Any, Protocol

from slackwater.protocol.environments import differing

log = logging.getLogger(__name__)

Workers = list[dict[str, Any]]  # as in `status`


def is_idle(worker: dict[str, Any]) -> bool:
    return not (worker["tasks"] or worker["actors"])


class Launcher(Protocol):
    def review(self, workers: Workers, /) -> Collection[str]:
        """Is shown the scheduler's workers. Returns the names of its own, joined or not."""

    def grow_to(self, count: int, is_wanted: Callable[[], bool], /) -> None:
        """Starts workers until that many are running or starting."""

    def shrink_to(self, count: int, workers: Workers, /) -> list[str]:
        """Returns the idle ones to retire."""


class LocalLauncher:
    def __init__(self, names: Callable[[], list[str]], grow: Callable[[int], object]) -> None:
        """`names` gives the workers that are running or starting, and `grow` starts more."""
        self._names, self._grow = names, grow

    def review(self, _: Workers) -> Collection[str]:
        return set(self._names())

    def grow_to(self, count: int, is_wanted: Callable[[], bool]) -> None:
        if (lacking := count - len(self._names())) > 0 and is_wanted():
            self._grow(lacking)

    def shrink_to(self, count: int, workers: Workers) -> list[str]:
        idle = [worker for worker in workers if is_idle(worker)]
        idle.sort(key=lambda worker: worker["in_memory"] + worker["on_disk"])
        return [worker["name"] for worker in idle[: max(len(workers) - count, 0)]]


class Adaptive:
    """Grows at once. Once `wait_count` looks in a row have wanted fewer, it retires idle workers.

    A retirement ends only when the worker's results are safe elsewhere, so it loses nothing.
    """

    def __init__(
        self,
        client: Any,
        launcher: Launcher,
        minimum: int,
        maximum: float,
        interval: float,
        wait_count: int,
    ) -> None:
        if not 0 <= minimum <= maximum:
            raise ValueError(f"adapt needs 0 <= minimum <= maximum, not {minimum} and {maximum}")
        if not (0 < interval < inf and wait_count >= 1):
            raise ValueError("adapt needs an interval and a wait_count above 0")
        self.minimum, self.maximum, self.interval = minimum, maximum, interval
        self._client, self._launcher = client, launcher
        self._targets: deque[int] = deque(maxlen=wait_count)
        self._retirement: Any = None  # its reply, which may last as long as a task
        self._environments: set[str] = set()  # of its own workers, once some have joined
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

    def _is_another_teams(self, environment: dict[str, Any]) -> bool:
        """Until one of its own has joined, they are taken to be like this process."""
        name, own = environment["id"], self._environments
        if not environment["workers"]:
            return bool(own) and all(differing(name, each) for each in own)
        return name not in own if own else bool(differing(name, self._client.link.environment))

    def _look(self) -> None:
        status, launcher, targets = self._client.ask("status"), self._launcher, self._targets
        names = launcher.review(status["workers"])
        ours = [worker for worker in status["workers"] if worker["name"] in names]
        self._environments = {each["environment"] for each in ours} or self._environments
        others = len(status["workers"]) - len(ours)
        for each in filter(self._is_another_teams, status["environments"]):
            others += each["wanted_workers"] - each["workers"]
        targets.append(int(min(max(status["wanted_workers"] - others, self.minimum), self.maximum)))
        launcher.grow_to(targets[-1], lambda: not self._stopped.is_set())
        if (retirement := self._retirement) is not None:
            if retirement.done():
                self._retirement = None
                retirement.result()
        elif len(targets) == targets.maxlen and not self._stopped.is_set():
            leaving = launcher.shrink_to(max(targets), ours)
            if leaving:
                order = {"workers": leaving, "missing_ok": True}
                self._retirement = self._client.session.pose("retire", order)
