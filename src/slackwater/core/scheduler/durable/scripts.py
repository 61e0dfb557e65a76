"""The records of submitted scripts, and the pieces of their output."""

from __future__ import annotations

from bisect import insort

from slackwater.core.scheduler.durable.holds import Holds
from slackwater.core.state.stored import Shelf, StoredOutput, StoredScript

ROW_BYTES = 256  # that a piece costs, beside its data


class ScriptRows:
    """A script holds its driver's task until it has ended, so that needs no session."""

    def __init__(self, holds: Holds) -> None:
        self.all: dict[int, StoredScript] = {}  # by their drivers' keys
        self.live: dict[int, None] = {}
        self.by_job: dict[str, int] = {}
        self.pieces: dict[int, StoredOutput] = {}  # by row; a later one has a higher row
        self.rows_of: dict[int, list[int]] = {}  # each script's pieces, in order
        self.kept: dict[int, int] = {}  # and what they cost
        self.total = self.last_row = 0
        self._holds = holds

    def apply(self, key: int, script: StoredScript | None) -> None:
        if former := self.all.pop(key, None):
            self.by_job.pop(former.job, None)
        if script is not None:
            self.all[key], self.by_job[script.job] = script, key
        if script is not None and not script.ended:
            if key not in self.live:
                self.live[key] = None
                self._holds.hold_for_row(Shelf.SCRIPT, key, [key])
        elif key in self.live:
            del self.live[key]
            self._holds.hold_for_row(Shelf.SCRIPT, key, ())

    def apply_piece(self, row: int, piece: StoredOutput | None) -> None:
        if former := self.pieces.pop(row, None):
            self.rows_of[former.script].remove(row)
            self._count(former, -1)
        if piece is not None:
            self.pieces[row], self.last_row = piece, max(self.last_row, row)
            insort(self.rows_of.setdefault(piece.script, []), row)
            self._count(piece, 1)

    def _count(self, piece: StoredOutput, sign: int) -> None:
        key, cost = piece.script, sign * (ROW_BYTES + len(piece.data))
        self.total += cost
        self.kept[key] = self.kept.get(key, 0) + cost
        if not self.kept[key]:
            del self.kept[key], self.rows_of[key]
