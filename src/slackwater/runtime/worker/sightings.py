"""Looks at a worker's running tasks, and tells the scheduler which are slow, and why."""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Mapping
from math import inf
from typing import NamedTuple

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.protocol.live import Loaded
from slackwater.protocol.observing import (
    LONG_SECONDS,
    MOST_SLOWEST,
    Sampled,
    Seen,
    Sighting,
    Timed,
)
from slackwater.protocol.workers import Halted, Unanswered
from slackwater.runtime.measures import process_tree
from slackwater.runtime.worker.unanswered import Dialling
from slackwater.system.cgroups import usable_cores
from slackwater.system.cores import Cores, CoreTimes

LOOK_SECONDS = 0.4  # at least, between looks
STALE_SECONDS = 2.0  # for the cores' counters, and for what a task process said of its step
HALTED_SECONDS = 1.5 * HEARTBEAT_SECONDS  # between two ticks, in which it did not run
MOST_SAMPLED = 8  # tasks whose threads are looked at in one look
REMEMBERED_GROUPS = 256


class Running(NamedTuple):
    key: int
    group: int
    started: float
    pid: int


class Sightings:
    def __init__(self, send: Callable[[Seen | Timed | Halted | Unanswered], None]) -> None:
        self.dialling = Dialling(send)
        self._send = send
        self._cores = Cores()
        self._times: tuple[float, CoreTimes] | None = None  # with when they were read
        self._looked = 0.0
        self._called = inf, 0.0  # by the clock, and by this process's own
        self._steps: dict[int, tuple[str, float, float]] = {}  # by key: since when, and said when
        self._slowest: dict[int, list[float]] = {}  # by group: the longest times that were sent

    def heard(self, message: object, key: int, group: int, started: float) -> None:
        """Takes what the process of a running task said."""
        if type(message) is Sampled and message.step and message.key == key:
            now = time.monotonic()
            self._steps[key] = message.step, now - message.step_seconds, now
        elif type(message) is Loaded:
            self._send(Timed("", 0.0, time.monotonic() - started, group))
        elif type(message) is Timed:
            slowest = self._slowest.pop(group, [0.0] * MOST_SLOWEST)
            if message.starting or message.seconds > slowest[0]:
                message.group = group
                self._send(message)
            self._slowest[group] = sorted([*slowest, message.seconds])[1:]
            if len(self._slowest) > REMEMBERED_GROUPS:
                del self._slowest[next(iter(self._slowest))]

    def look(self, running: list[Running], paged: Mapping[int, int]) -> None:
        """Called on each tick. `paged` has the bytes on disk of those that are paged, by key."""
        now, (called, used) = time.monotonic(), self._called
        self._called = now, time.process_time()
        if now - called - (self._called[1] - used) > HALTED_SECONDS:
            self._send(Halted())
        if now - self._looked < LOOK_SECONDS:
            return
        self._looked = now
        self._steps = {k: step for k, step in self._steps.items() if now - step[2] < STALE_SECONDS}
        groups = {each.group: Sighting(each.group) for each in running}
        for each in running:
            step, began, _ = self._steps.get(each.key, ("", each.started, now))
            if now - began > max((seen := groups[each.group]).seconds, LONG_SECONDS):
                seen.key, seen.step = each.key, step
                seen.seconds = now - began
            if each.key in paged:
                seen.paged[each.key] = paged[each.key]
        sample = random.sample(running, min(len(running), MOST_SAMPLED))
        found = [(groups[e.group], self._cores.activity(process_tree(e.pid))) for e in sample]
        computing = sum(activity == "computing" for _, activity in found)
        is_full = bool(computing) and self._are_full(now, computing * len(running) / len(sample))
        for seen, activity in found if is_full is not None else ():
            seen.looks += 1
            seen.computing += activity == "computing"
            seen.in_io += activity == "in_io"
        if groups:
            self._send(Seen(list(groups.values()), bool(is_full)))

    def _are_full(self, now: float, computing: float) -> bool | None:
        """None if that can't be told until the next look."""
        earlier, self._times = self._times, (now, self._cores.times())
        if computing >= usable_cores():
            return True
        if earlier is None or now - earlier[0] > STALE_SECONDS:
            return None
        return self._times[1].were_full_since(earlier[1])
