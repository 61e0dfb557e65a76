"""A worker's side of exchanges: where their blocks are, and questions about its own blocks."""

from __future__ import annotations

from slackwater.core.worker.effects import Effect, Gather, StopGathering
from slackwater.core.worker.store import Store
from slackwater.protocol.exchanges import (
    Assemble,
    Directory,
    Holders,
    MeasureSections,
    SectionSizes,
)
from slackwater.protocol.workers import FromWorker


class Assembling:
    """What it knows holds for one link to the scheduler only."""

    def __init__(self, store: Store, effects: list[Effect], outbox: list[FromWorker]) -> None:
        self.directories: dict[int, Holders] = {}
        self._store = store
        self._effects = effects
        self._outbox = outbox
        self._measuring: set[tuple[int, int]] = set()  # exchanges and rounds

    def handle(self, event: Assemble | Directory | MeasureSections | SectionSizes) -> None:
        match event:
            case Assemble():
                if (copy := self._store.assemble(event.key)) is None:
                    return
                if holders := self.directories.get(event.exchange):
                    self._effects.append(Gather(copy, event.section, holders))
                else:
                    self._store.fetched(copy, "", intact=False)
            case Directory(exchange, holders):
                outdated = self.directories.pop(exchange, None)
                if outdated == holders:
                    holders = outdated
                elif outdated:
                    self._effects.append(StopGathering(outdated))
                if holders:
                    self.directories[exchange] = holders
            case MeasureSections():
                self._measuring.add((event.exchange, event.round))
                self._effects.append(event)
            case SectionSizes(exchange, round) if (exchange, round) in self._measuring:
                self._measuring.remove((exchange, round))
                self._outbox.append(event)

    def disconnected(self) -> None:
        self.directories.clear()
        self._measuring.clear()
