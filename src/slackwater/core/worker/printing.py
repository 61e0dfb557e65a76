"""Passes on what tasks print, so that a broken link or a scheduler's restart loses none of it."""

from __future__ import annotations

from slackwater.core.worker.store import Store
from slackwater.protocol.base import Output, session_of
from slackwater.protocol.prints import Prints

GAP = "slackwater: some of what tasks printed was dropped while the scheduler was away\n"


class Printing:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._latest = Prints()
        self._process = self._count = 0
        self._gaps: dict[int, int] = {}  # a key, by each session that has one

    def say(self, output: Output) -> None:
        store = self._store
        store.outbox.append(self._numbered(output))
        for dropped in self._latest.add(output, store.now):
            if not store.connected:
                self._gaps[session_of(dropped.key)] = dropped.key

    def connected(self, process: int) -> None:
        self._process = process
        gaps = [self._numbered(Output(key, "stderr", GAP)) for key in self._gaps.values()]
        self._store.outbox += [*self._latest, *gaps]
        self._gaps.clear()

    def tick(self) -> None:
        if self._store.connected:
            self._latest.expire(self._store.now)

    def _numbered(self, output: Output) -> Output:
        self._count += 1
        output.process, output.number = self._process, self._count
        return output
