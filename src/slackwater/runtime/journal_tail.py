"""The journal's latest commits, each appended whole as one row, until they are filed by name."""

from __future__ import annotations

import sqlite3

import xxhash
from msgspec.msgpack import Decoder, encode

from slackwater.config.limits import KIB
from slackwater.protocol.base import as_checksum

Entry = tuple[int, int, bytes | None]

MOST_BYTES = 256 * KIB  # so that filing them is quick, and fits in the ballast's room
_ENTRY_BYTES = 16  # beside its blob
_ENTRIES = Decoder(list[Entry])


class Tail:
    """Appending is one statement and mostly one page, and a row that is replaced or deleted while
    it is here is never filed at all. See journal/appended-commits.md.
    """

    def __init__(self, database: sqlite3.Connection, commits: dict[int, list[Entry]]) -> None:
        """Takes what `read_tail` gave."""
        database.execute(
            "CREATE TABLE IF NOT EXISTS tail (number INTEGER PRIMARY KEY, checksum, entries)"
        )
        self._database = database
        self.entries = [entry for each in commits.values() for entry in each]
        self._size = _size_of(self.entries)

    def append(self, number: int, entries: list[Entry]) -> bool:
        """Commits them, unless they don't fit."""
        if (size := self._size + _size_of(entries)) > MOST_BYTES:
            return False
        blob = encode(entries)
        self._database.execute(
            "INSERT INTO tail VALUES (?,?,?)", (number, _checksum(number, blob), blob)
        )
        self.entries += entries
        self._size = size
        return True

    def delete(self) -> None:
        """In the transaction that files them."""
        self._database.execute("DELETE FROM tail")

    def filed(self) -> None:
        """Once that is committed."""
        self.entries, self._size = [], 0


def read_tail(database: sqlite3.Connection) -> dict[int, list[Entry]]:
    """Each commit's entries by its number, in order. An older folder has none."""
    commits = {}
    if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'tail'").fetchall():
        for number, checksum, blob in database.execute("SELECT * FROM tail ORDER BY number"):
            if type(blob) is not bytes or checksum != _checksum(number, blob):
                raise sqlite3.DatabaseError(f"write {number} does not match its checksum")
            commits[number] = _ENTRIES.decode(blob)
    return commits


def _size_of(entries: list[Entry]) -> int:
    return sum([len(blob) for _, _, blob in entries if blob]) + _ENTRY_BYTES * len(entries)


def _checksum(number: int, blob: bytes) -> int:
    return as_checksum(xxhash.xxh3_64_intdigest(blob, seed=number))
