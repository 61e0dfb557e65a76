"""Checks that a client is told of no end that the journal lacks."""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING

from simulator.clock import Violation
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact
from slackwater.core.state.records import Result
from slackwater.core.state.stored import Shelf, decode
from slackwater.protocol import clients
from slackwater.protocol.base import Cause

if TYPE_CHECKING:
    from simulator.scheduler import Journal


class OnRecord:
    """Reads the rows that are on disk, and nothing of what the scheduler believes about them."""

    def __init__(self, cluster: Cluster, journal: Journal) -> None:
        self._cluster = cluster
        self._journal = journal
        self._keys: dict[int, set[int]] = {Fact.CHECKSUM: set(), Fact.FAILED: set()}
        self._read: set[int] = set()  # the positions of rows

    def told(self, message: clients.ToClient) -> None:
        results = self._cluster.results
        match message:
            case clients.Finished():
                self._check(results(message.keys), Fact.CHECKSUM)
            case clients.Collected(final=True):
                self._check(results([each.key for each in message.values]), Fact.CHECKSUM)
            case clients.Failed() if message.failure.cause is Cause.RAISED:
                own = (each for each in results(message.keys) if not each.task.deps)
                self._check((each for each in own if not each.task.in_gang), Fact.FAILED)

    def _check(self, results: Iterable[Result], fact: int) -> None:
        for result in results:
            if result.literal or result.task.exchange is not None or result.key in self._keys[fact]:
                continue
            self._catch_up(result.batch.key)
            if result.key not in self._keys[fact]:
                raise Violation(f"on record: a client was told of {result.name} too soon")

    def _catch_up(self, batch: int) -> None:
        for position, blob in self._journal.shelves.get((Shelf.FACTS, batch), ()):
            if position not in self._read:
                self._read.add(position)
                for fact, key, _ in decode(Shelf.FACTS, 0, blob).value:
                    if fact in self._keys:
                        self._keys[fact].add(key)
