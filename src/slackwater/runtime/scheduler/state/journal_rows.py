"""The journal's filed rows: their checksums, and how entries change them."""

from __future__ import annotations

import sqlite3
from collections import defaultdict

import xxhash

from slackwater.protocol.base import as_checksum
from slackwater.runtime.scheduler.state.journal_tail import Entry, read_tail

_Effect = tuple[dict[int, set[int]], list[tuple[int, int, int, bytes]]]

_STATEMENT_ROWS = 4_000  # or as many as this build of SQLite takes


def file_entries(database: sqlite3.Connection, entries: list[Entry]) -> None:
    """Within a transaction."""
    execute, (deleted, appended) = database.execute, _net_effect(entries)
    # Not `executemany`: it gives up the GIL for each row, and a busy loop keeps it for 5 ms.
    values = database.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER)  # 999 before 3.32
    most = min(_STATEMENT_ROWS, values // 4)
    places = [(shelf, name) for shelf, names in deleted.items() for name in sorted(names)]
    for start in range(0, len(places), most):
        some = places[start : start + most]
        execute(
            "DELETE FROM entries WHERE position IN (SELECT position FROM (VALUES "
            + ",".join(["(?,?)"] * len(some))
            + ") CROSS JOIN entries ON shelf = column1 AND name = column2)",
            [value for place in some for value in place],
        )
    for start in range(0, len(appended), most):
        rows = appended[start : start + most]
        marks = ",".join(["(?,?,?,?)"] * len(rows))
        execute(
            f"INSERT INTO entries (shelf, name, checksum, blob) VALUES {marks}",
            [value for row in rows for value in row],
        )


def begin_reading(database: sqlite3.Connection) -> _Effect:
    """The tail's effect on the filed rows, which this connection then sees as they are now."""
    database.execute("BEGIN")
    return _net_effect([entry for each in read_tail(database).values() for entry in each])


def _net_effect(entries: list[Entry]) -> _Effect:
    """Returns the names to delete from each shelf, and the rows to append after that."""
    deleted: dict[int, set[int]] = defaultdict(set)
    appended = []
    for shelf, name, blob in reversed(entries):
        if blob is None:
            deleted[shelf].add(name)
        elif name not in deleted.get(shelf, ()):
            appended.append((shelf, name, row_checksum(shelf, name, blob), blob))
    appended.reverse()
    return deleted, appended


def row_checksum(shelf: int, name: int, blob: bytes) -> int:
    # SQLite checks the shape of its pages, but not what they hold.
    return as_checksum(xxhash.xxh3_64_intdigest(blob, seed=name) + shelf)
