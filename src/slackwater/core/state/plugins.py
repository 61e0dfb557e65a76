"""What workers have said of plugins. It is never journalled: they say it again as they connect."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.protocol.plugins import LastWords, PluginState

MOST_LOSSES = 100  # that are remembered of one plugin


@dataclass(slots=True)
class PluginRecord:
    """Since a plugin was registered, through any replacements."""

    since: int  # its first version
    states: dict[str, PluginState] = field(default_factory=dict)  # by worker
    losses: dict[str, str] = field(default_factory=dict)  # teardowns that did not run, likewise
    missing: dict[str, int] = field(default_factory=dict)  # the processes of those that were lost
    has_rows: bool = False  # as in PluginState
    withdrawn_at: float | None = None

    def note_loss(self, worker: str, why: str) -> None:
        if worker in self.losses or len(self.losses) < MOST_LOSSES:
            self.losses[worker] = why


class PluginRecords(dict[str, PluginRecord]):
    """By stored name."""

    def uploaded(self, name: str, version: int, is_withdrawal: bool, now: float) -> None:
        if name not in self or not (is_withdrawal or self[name].withdrawn_at is None):
            self[name] = PluginRecord(version)
        if is_withdrawal:
            self[name].states, self[name].withdrawn_at = {}, now

    def heard(self, worker: str, process: int, state: PluginState) -> None:
        if (record := self.get(state.name)) is None or state.version < record.since:
            return
        record.has_rows |= state.has_rows
        if record.withdrawn_at is None:
            record.states[worker] = state
        if record.missing.get(worker) == process:  # it was only cut off
            del record.missing[worker], record.losses[worker]
        if state.loss:
            record.note_loss(worker, state.loss)

    def heard_last(self, words: LastWords) -> None:
        for state in words.states:
            if (record := self.get(state.name)) and state.version >= record.since:
                record.has_rows |= state.has_rows
                record.missing.pop(words.worker, None)
                record.note_loss(words.worker, state.loss)

    def left(self, worker: str, process: int, is_lost: bool) -> None:
        for record in self.values():
            state = record.states.pop(worker, None)
            if is_lost and state and state.is_owed and worker not in record.losses:
                record.note_loss(worker, "the worker was lost, perhaps before its teardown")
                record.missing.update({worker: process} if worker in record.losses else {})
