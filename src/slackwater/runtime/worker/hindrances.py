"""Measures the time that a worker and its long tasks lose to their machine."""

from __future__ import annotations

import asyncio
import time

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.worker.crawling import WINDOW_SECONDS
from slackwater.core.worker.events import Hindered
from slackwater.runtime.worker.sightings import Running
from slackwater.system.cores import thread_times
from slackwater.system.gate_page import Page
from slackwater.system.writes import ADDED

TIMER_SECONDS, LATE_SECONDS = 0.05, 0.25
LEAST_CORE = 0.25  # a task that gets more may be waiting only for its own threads
_SENT = ADDED.encode()


class Hindrances:
    """A machine that stands still makes a timer late. One that is short of cores keeps a task's
    threads in the kernel's queue."""

    def __init__(self) -> None:
        self._timer: asyncio.TimerHandle | None = None
        self._threads: dict[Running, dict[int, tuple[float, float]]] = {}
        self._began, self._stood, self._was_late = time.monotonic(), 0.0, False
        self._expect(HEARTBEAT_SECONDS)

    def measure(self, running: list[Running]) -> Hindered | None:
        """Called on each tick. Those are at most a heartbeat apart, so they stand in for the timer
        until one is late, or there is a long task."""
        now, news = time.monotonic(), None
        self._note_lateness()
        watched = [each for each in running if now - each.started > WINDOW_SECONDS]
        if (seconds := now - self._began) >= WINDOW_SECONDS:
            earlier, self._threads = self._threads, {e: thread_times(e.pid) for e in watched}
            pairs = ((e, earlier.get(e, times), times) for e, times in self._threads.items())
            starved = {each.key: _starved(old, new, seconds) for each, old, new in pairs}
            news = Hindered(seconds, self._stood, starved)
            self._was_late, self._began, self._stood = self._stood > LATE_SECONDS, now, 0.0
        if self._timer is not None:
            self._timer.cancel()
        if watched or self._was_late or self._stood > LATE_SECONDS:
            self._set_timer()
        else:
            self._expect(HEARTBEAT_SECONDS)
        return news

    def _expect(self, seconds: float) -> None:
        self._due, self._used = time.monotonic() + seconds, time.process_time()

    def _set_timer(self) -> None:
        self._expect(TIMER_SECONDS)
        self._timer = asyncio.get_running_loop().call_later(TIMER_SECONDS, self._ring)

    def _ring(self) -> None:
        self._note_lateness()
        self._set_timer()

    def _note_lateness(self) -> None:
        """Less the time for which the worker itself was busy."""
        self._stood += max(time.monotonic() - self._due - (time.process_time() - self._used), 0.0)


def may_have_commanded(page: Page) -> bool:
    """Whether a task has used a connection that no hook reads, if only to take a feed's records,
    or has changed too much to tell."""
    changed = page.changed
    is_unknown = page.dialled < 0 or changed.size > len(changed.text)
    return is_unknown or (changed.size > 0 and _SENT in changed.listed())


def _starved(
    before: dict[int, tuple[float, float]], after: dict[int, tuple[float, float]], seconds: float
) -> float:
    """The longest that one of a task's threads has waited for a core."""
    pairs = [(before.get(thread, (0.0, 0.0)), times) for thread, times in after.items()]
    if sum(new[0] - old[0] for old, new in pairs) >= LEAST_CORE * seconds:
        return 0.0
    return max((new[1] - old[1] for old, new in pairs), default=0.0)
