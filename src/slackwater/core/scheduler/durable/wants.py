"""Holds on results that existed already, such as a dataset's.

A fact lasts as long as its batch, so a dataset that is read again and again would pile them up.
These holds have a row for each session and batch, which goes when they do.
"""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.state.history import History
from slackwater.core.state.records import Result
from slackwater.core.state.stored import Shelf, StoredWants
from slackwater.core.state.users import number_of


@dataclass(slots=True)
class _Row:
    name: int
    stored: StoredWants
    twice: set[int] = field(default_factory=set)  # keys that a batch or a fact holds as well


class Wants:
    def __init__(self, history: History) -> None:
        self._history = history
        self._by_name: dict[int, _Row] = {}
        self._by_session: dict[int, dict[int, _Row]] = {}  # and then by batch

    def add(self, session: int, result: Result, is_held: bool) -> None:
        batch = result.task.batch.key
        rows = self._by_session.setdefault(session, {})
        if (row := rows.get(batch)) is None:
            name = number_of(f"{session} {batch}")
            row = rows[batch] = self._by_name[name] = _Row(name, StoredWants(session, batch, set()))
        row.stored.keys.add(result.key)
        if is_held:
            row.twice.add(result.key)
        self._history.replace(Shelf.WANTS, row.name, row.stored)

    def held_again(self, session: int, result: Result) -> None:
        if row := self._row(session, result):
            row.twice.add(result.key)

    def is_only_here(self, session: int, result: Result) -> bool:
        """Then its release needs no fact."""
        row = self._row(session, result)
        return row is not None and result.key not in row.twice

    def remove(self, session: int, result: Result) -> None:
        if row := self._row(session, result):
            row.stored.keys.remove(result.key)
            row.twice.discard(result.key)
            self._history.replace(Shelf.WANTS, row.name, row.stored if row.stored.keys else None)
            if not row.stored.keys:
                del self._by_name[row.name], self._by_session[session][row.stored.batch]

    def stored(self, name: int) -> StoredWants | None:
        return row.stored if (row := self._by_name.get(name)) else None

    def session_ended(self, session: int) -> None:
        for row in self._by_session.pop(session, {}).values():
            del self._by_name[row.name]
            self._history.replace(Shelf.WANTS, row.name, None)

    def _row(self, session: int, result: Result) -> _Row | None:
        rows = self._by_session.get(session)
        row = rows.get(result.task.batch.key) if rows else None
        return row if row and result.key in row.stored.keys else None
