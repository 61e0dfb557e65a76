"""The lease and the mark, behind a network that may lose a request or its answer."""

from __future__ import annotations

from collections.abc import Callable
from typing import TypeVar

from simulator.clock import Process
from simulator.network import Network
from slackwater.core.scheduler.leadership.succession import LEASE_SECONDS, Seen
from slackwater.core.state.stored import Head

T = TypeVar("T")
NAME = "etcd"
TIMEOUT_SECONDS = 1.0


class Etcd:
    def __init__(self, network: Network) -> None:
        self.mark: Head | None = None
        self.latest: Head | None = None  # the mark, had etcd never gone back
        self.terms = 0  # numbers each lease
        self._network = network
        self._clock = network.clock
        self._leader = ""
        self._expires = 0.0
        self._revision = 0

    def call(
        self, caller: Process, request: Callable[[], T], answered: Callable[[T | None], None]
    ) -> None:
        """`answered` gets None after a timeout, whether or not the request took effect."""
        network = self._network

        def arrive() -> None:
            answer = None if network.is_cut(caller.name, NAME) else request()
            if answer is None or network.is_cut(NAME, caller.name):
                caller.after(TIMEOUT_SECONDS, answered, None)
            else:
                caller.after(network.delay(), answered, answer)

        self._clock.at(self._clock.now + network.delay(), None, arrive)

    def restore(self, mark: Head) -> None:
        """Goes back to a backup, whose lease has run out."""
        self.mark, self._expires = mark, 0.0
        self._revision += 1

    def look(self) -> Seen:
        return Seen(self._leader if self.holds(self.terms) else "", self.mark, self._revision)

    def campaign(self, name: str, seen: Seen) -> int:
        if self.holds(self.terms) or seen.revision != self._revision:
            return 0
        self.terms += 1
        self._leader, self._expires = name, self._clock.now + LEASE_SECONDS
        return self.terms

    def holds(self, term: int) -> bool:
        return term == self.terms and self._clock.now < self._expires

    def renew(self, term: int) -> bool:
        if self.holds(term):
            self._expires = self._clock.now + LEASE_SECONDS
        return self.holds(term)

    def move_mark(self, term: int, head: Head) -> bool:
        if self.holds(term) and (self.mark is None or self.mark < head):
            self.mark = self.latest = head
            self._revision += 1
        return self.holds(term)
