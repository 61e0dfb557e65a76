"""What workers have said of plugins.

Only what is at stake is journalled, as a worker that is lost can't say it again.
"""

from __future__ import annotations

from collections.abc import Container, Iterator
from dataclasses import dataclass, field

import xxhash

from slackwater.core.state.history import History
from slackwater.core.state.stored import Shelf, StoredStake
from slackwater.protocol.plugins import LastWords, PluginState

MOST_LOSSES = 100  # that are remembered of one plugin
LOST = "the worker was lost, perhaps before its teardown"


@dataclass(slots=True)
class PluginRecord:
    """Since a plugin was registered, through any replacements."""

    since: int  # its first version
    states: dict[str, PluginState] = field(default_factory=dict)  # by worker
    processes: dict[str, int] = field(default_factory=dict)  # of those workers
    stakes: dict[int, StoredStake] = field(default_factory=dict)  # by row
    withdrawn_at: float | None = None

    def lost(self, present: Container[int] | None) -> Iterator[StoredStake]:
        """`present` has the workers' processes, or is None while they are awaited."""
        for each in self.stakes.values():
            if each.loss or (present is not None and each.process not in present):
                yield each


class PluginRecords(dict[str, PluginRecord]):
    """By stored name."""

    def __init__(self, history: History) -> None:
        self._history = history

    def uploaded(self, name: str, version: int, is_withdrawal: bool, now: float) -> None:
        record = self.setdefault(name, PluginRecord(version))
        if is_withdrawal:
            for row, each in list(record.stakes.items()):
                is_present = record.processes.get(each.worker) == each.process
                if is_present and not (each.loss or each.has_rows):
                    self._store(record, row, None)
            record.states, record.processes, record.withdrawn_at = {}, {}, now
        elif record.withdrawn_at is not None:
            for row in list(record.stakes):
                self._store(record, row, None)
            self[name] = PluginRecord(version)

    def heard(self, worker: str, process: int, state: PluginState) -> None:
        if (record := self.get(state.name)) is None or state.version < record.since:
            return
        if is_registered := record.withdrawn_at is None:
            record.states[worker], record.processes[worker] = state, process
        row = xxhash.xxh3_64_intdigest(f"{state.name}/{worker}/{process}".encode()) >> 1
        old = record.stakes.get(row)
        loss = state.loss or (old.loss if old else "")
        has_rows = state.has_rows or bool(old and old.has_rows)
        # Rows are at stake until their teardowns have ended, which is after the withdrawal.
        is_at_stake = loss or (state.is_owed and (is_registered or has_rows))
        stake = StoredStake(state.name, worker, process, has_rows, loss)
        self._store(record, row, stake if is_at_stake else None)

    def heard_last(self, words: LastWords) -> None:
        for state in words.states:
            self.heard(words.worker, words.process, state)
        self.left(words.worker, words.process)

    def left(self, worker: str, process: int) -> None:
        for record in self.values():
            if record.processes.get(worker) != process:
                continue
            del record.states[worker], record.processes[worker]
            gone = [row for row, each in record.stakes.items() if each.worker not in record.states]
            for row in sorted(gone, key=lambda at: not record.stakes[at].has_rows)[MOST_LOSSES:]:
                self._store(record, row, None)

    def apply(self, row: int, stake: StoredStake | None) -> None:
        if stake is None:
            for record in self.values():
                record.stakes.pop(row, None)
        elif stake.plugin in self:
            self[stake.plugin].stakes[row] = stake

    def _store(self, record: PluginRecord, row: int, stake: StoredStake | None) -> None:
        if record.stakes.get(row) != stake:
            self._history.replace(Shelf.STAKE, row, stake)
            self.apply(row, stake)
