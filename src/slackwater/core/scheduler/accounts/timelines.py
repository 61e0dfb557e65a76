"""Amounts over time in bounded memory: the steps double in length as a job goes on."""

from __future__ import annotations

from array import array
from collections.abc import Iterable
from itertools import repeat, zip_longest

FIRST_STEP_SECONDS = 0.025
MOST_STEPS = 160

Name = tuple[int, str]


class Timelines:
    """Named series that share their steps. Times are seconds since the start."""

    def __init__(
        self, step: float = FIRST_STEP_SECONDS, packed: Iterable[tuple[Name, bytes]] = ()
    ) -> None:
        self.step = step
        self._series: dict[Name, array[float]] = {name: array("f", each) for name, each in packed}

    def packed(self) -> list[tuple[Name, bytes]]:
        return [(name, series.tobytes()) for name, series in self._series.items()]

    def get(self, name: Name) -> list[float]:
        """The amount in each step, up to the last that has any."""
        return list(self._series.get(name, ()))

    def add(self, name: Name, amount: float, began: float, ended: float) -> None:
        """Spreads an amount evenly over a stretch of time."""
        if not amount:
            return
        self.reach(ended)
        low, high = max(began, 0.0) / self.step, max(ended, 0.0) / self.step
        first, last = int(low), int(high)
        if (series := self._series.get(name)) is None:
            series = self._series[name] = array("f")
        series.extend(repeat(0.0, last + 1 - len(series)))
        if first >= last:
            series[last] += amount
            return
        rate = amount / (high - low)
        for index in range(first, last + 1):
            series[index] += rate * (min(high, index + 1) - max(low, index))

    def reach(self, time: float) -> None:
        """Lengthens the steps until they cover this much time."""
        while time >= MOST_STEPS * self.step:
            self.step *= 2
            for name, series in self._series.items():
                pairs = zip_longest(series[::2], series[1::2], fillvalue=0.0)
                self._series[name] = array("f", map(sum, pairs))
