"""Lets a chore that nothing may disturb take many turns."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from typing import Any

from slackwater.core.scheduler.base import chores, events
from slackwater.core.scheduler.base.events import Event, Link
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.links import Links
from slackwater.protocol.tasks import Renew
from slackwater.protocol.workers import FromWorker


class Interlude:
    """While recovery ends, the records agree with nothing. So events wait, and are then handled in
    their order, as if after one long turn. Only leases are renewed meanwhile, and the driver
    goes on pinging its peers and leading its standbys.
    """

    def __init__(self, engine: Engine, links: Links, handle: Callable[[Event[Any]], Any]) -> None:
        self.is_on, self._began = False, 0.0
        self._engine = engine
        self._links = links
        self._handle = handle
        self._waiting: deque[tuple[Event[Any], int]] = deque()  # each with its share of a turn
        self._arrived = 0  # such shares, since the last turn

    def begin(self) -> None:
        self.is_on, self._began = True, self._engine.cluster.now

    def take(self, event: Event[Any]) -> Any:
        cost = 1
        match event:
            case events.Inspect():
                raise TimeoutError("the scheduler is ending its recovery")
            case events.Stopping():
                while self.is_on:
                    self.advance()
                return self._handle(event)
            case events.Tick():
                return self._links.excuse_silence(event.heard)
            case events.WorkerSpoke():
                return self.take(events.WorkersSpoke([(event.link, event.messages)]))
            case events.WorkersSpoke():
                spoke = [(link, self._renew(link, messages)) for link, messages in event.spoke]
                event, cost = events.WorkersSpoke(spoke), sum(len(each) for _, each in spoke)
            case events.ClientSpoke():
                cost = sum(len(getattr(each, "tasks", ())) + 1 for each in event.messages)
        self._waiting.append((event, cost))
        self._arrived += cost

    def advance(self) -> None:
        """Does one slice."""
        left, self._arrived = chores.TASKS_AT_ONCE + self._arrived, 0  # so that it catches up
        if self._engine.recovery.is_ending:
            return self._engine.recovery.advance()
        while self._waiting and left > 0:
            event, cost = self._waiting.popleft()
            self._handle(event)
            left -= cost
        self.is_on = bool(self._waiting)
        cluster = self._engine.cluster  # for so long, reports have waited
        cluster.longest_stall = max(cluster.longest_stall, cluster.now - self._began)

    def _renew(self, link: Link, messages: list[FromWorker]) -> list[FromWorker]:
        """Returns the rest. An unexpected one must first hear which of its runs may go on."""
        worker = self._links.workers.get(link)
        if worker is None or not worker.alive or not self._engine.leases.is_expected(worker):
            return messages
        for message in messages:
            if type(message) is Renew:
                self._engine.leases.renew(worker, message)
        return [message for message in messages if type(message) is not Renew]
