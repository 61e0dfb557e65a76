"""Times the steps of one task: the user's tasks that are fused into a chain."""

from __future__ import annotations

from collections.abc import Callable
from time import perf_counter

from slackwater.protocol.base import sendable


class Laps:
    """A step's time runs until the next begins. The first also has what came before it."""

    def __init__(self) -> None:
        self.waited: Callable[[], float] = float  # the seconds so far that are not the task's own
        self.start()

    def start(self) -> None:
        self._started = self._began = perf_counter()
        self._step = ""
        self._slowest = "", 0.0

    @property
    def slowest(self) -> tuple[str, float]:
        """Of the steps that have ended: its name and its seconds."""
        return sendable(self._slowest[0]), self._slowest[1]

    @property
    def current(self) -> tuple[str, float]:
        return sendable(self._step), perf_counter() - self.waited() - self._began

    def begin(self, step: str) -> None:
        if self._step:
            self._end_step()
        self._step = step

    def stop(self) -> float:
        """Returns the whole task's own seconds."""
        self._end_step()
        return max(self._began - self._started, 0.0)

    def _end_step(self) -> None:
        seconds = perf_counter() - self.waited() - self._began
        self._began += seconds
        if seconds > self._slowest[1]:
            self._slowest = self._step, seconds
