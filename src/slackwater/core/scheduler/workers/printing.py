"""Passes what tasks print to their clients, even to one that is yet to reconnect."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Worker
from slackwater.protocol.base import Output, session_of
from slackwater.protocol.prints import Prints


class Printing:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.heir: Callable[[int], Session | None] = lambda _: (
            None
        )  # of a task whose client is gone
        self._latest = defaultdict[int, Prints](Prints)  # by session

    def printed(self, _: Worker, output: Output) -> None:
        self.say(output)

    def say(self, output: Output) -> None:
        if session := self._cluster.sessions.get(session_of(output.key)) or self.heir(output.key):
            self._latest[session.number].add(output, self._cluster.now)
            self._cluster.reply(session, output)

    def connected(self, session: Session) -> None:
        for output in self._latest.get(session.number, ()):
            self._cluster.reply(session, output)

    def cycle(self) -> None:
        for number, prints in list(self._latest.items()):
            if (session := self._cluster.sessions.get(number)) is None:
                del self._latest[number]
            elif session.connected:
                prints.expire(self._cluster.now)
