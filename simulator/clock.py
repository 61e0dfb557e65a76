"""Simulated time, and the processes that live in it."""

from __future__ import annotations

from collections.abc import Callable
from heapq import heappop, heappush
from math import inf
from typing import Any

Action = Callable[..., object]


class Violation(Exception):
    """The system broke a promise, hung or leaked."""


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self.steps = 0
        self._events: list[tuple[float, int, Process | None, Action, tuple[Any, ...]]] = []
        self._scheduled = 0

    def at(self, time: float, owner: Process | None, action: Action, *arguments: Any) -> None:
        self._scheduled += 1
        heappush(self._events, (time, self._scheduled, owner, action, arguments))

    def step(self) -> None:
        self.now, _, owner, action, arguments = heappop(self._events)
        self.steps += 1
        if owner is None:
            action(*arguments)
        elif owner.alive and owner.freezes:
            owner.backlog.append((action, arguments))
        elif owner.alive:
            owner.perform(action, arguments)


class Process:
    """One life of a program. Its events wait while it is frozen, and vanish when it dies."""

    def __init__(self, clock: Clock, name: str) -> None:
        self.clock = clock
        self.name = name
        self.alive = True
        self.freezes = 0
        self.backlog: list[tuple[Action, tuple[Any, ...]]] = []

    @property
    def responsive(self) -> bool:
        return self.alive and not self.freezes

    def after(self, seconds: float, action: Action, *arguments: Any) -> None:
        self.clock.at(self.clock.now + seconds, self, action, *arguments)

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        action(*arguments)

    def freeze(self) -> None:
        self.freezes += 1

    def thaw(self) -> None:
        self.freezes -= 1
        backlog, self.backlog = self.backlog, []
        for action, arguments in backlog:
            self.after(0.0, action, *arguments)


class Pipe:
    """A disk or one direction of a network link, which moves one thing at a time."""

    def __init__(self, clock: Clock, rate: float) -> None:
        self.rate = rate
        self.slowdowns = [1.0]  # the worst of these factors applies
        self.well_at = -inf  # when they have all ended, if what is booked speeds up then
        self.carried = 0  # bytes
        self._clock = clock
        self.free_at = 0.0

    def carry(self, size: int) -> float:
        """Books a transfer, and returns the seconds until it ends."""
        now = self._clock.now
        self.carried += size
        start, factor = max(self.free_at, now), max(self.slowdowns)
        self.free_at = start + size * factor / self.rate
        if now < self.well_at < self.free_at:
            recovered = max(start, self.well_at)
            self.free_at = recovered + (self.free_at - recovered) / factor
        return self.free_at - now
