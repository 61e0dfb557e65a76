"""A worker's side of exchanges: where their blocks are, and questions about its own blocks."""

from __future__ import annotations

from slackwater.core.worker.effects import Gather, StopGathering
from slackwater.core.worker.store import Store
from slackwater.protocol import exchanges


class Assembling:
    """What it knows holds for one link to the scheduler only."""

    def __init__(self, store: Store) -> None:
        self._directories: dict[int, exchanges.Holders] = {}
        self._store = store
        self._measuring: set[tuple[int, int]] = set()  # exchanges and rounds
        # Between machines, links would idle unless many outputs were gathered at once.
        self._is_local = True

    def handle(self, event: object) -> None:
        if isinstance(event, exchanges.MeasureSections | exchanges.Assemble):
            self._store.is_exchanging = self._is_local
        match event:
            case exchanges.Assemble():
                if (copy := self._store.assemble(event.key)) is None:
                    return
                if holders := self._directories.get(event.exchange):
                    self._store.effects.append(Gather(copy, event.section, holders))
                else:
                    self._store.fetched(copy, "", intact=False)
            case exchanges.Directory(exchange, holders):
                outdated = self._directories.pop(exchange, None)
                if outdated == holders:
                    holders = outdated
                elif outdated:
                    self._store.effects.append(StopGathering(outdated))
                if holders:
                    self._directories[exchange] = holders
                    self._is_local = len({at.rpartition(":")[0] for at, _ in holders}) == 1
            case exchanges.MeasureSections():
                self._measuring.add((event.exchange, event.round))
                self._store.effects.append(event)
            case exchanges.SectionSizes(exchange, round) if (exchange, round) in self._measuring:
                self._measuring.remove((exchange, round))
                self._store.outbox.append(event)

    def disconnected(self) -> None:
        self._directories.clear()
        self._measuring.clear()
