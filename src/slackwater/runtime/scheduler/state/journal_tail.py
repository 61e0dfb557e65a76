"""The journal's latest commits, each appended whole as one row, until they are filed by name."""

from __future__ import annotations

import io
import logging
import sqlite3
import struct

import xxhash
from msgspec.msgpack import Decoder, encode

from slackwater.config.limits import KIB
from slackwater.core.state.stored import EXPENDABLE
from slackwater.protocol.base import as_checksum

log = logging.getLogger(__name__)

Entry = tuple[int, int, bytes | None]

MOST_BYTES = 256 * KIB  # so that filing them is quick, and fits in the ballast's room
_ENTRY_BYTES = 16  # beside its blob
_ENTRIES = Decoder(list[Entry])
# History lies outside a commit's checksum, so that damage to it costs nothing else.
_STUB = struct.Struct("<IQ")  # its size and hash, in its place among the entries


class Tail:
    """Appending is one statement and mostly one page, and a row that is replaced or deleted while
    it is here is never filed at all. See journal/appended-commits.md.
    """

    def __init__(self, database: sqlite3.Connection, commits: dict[int, list[Entry]]) -> None:
        """Takes what `read_tail` gave."""
        database.execute(
            "CREATE TABLE IF NOT EXISTS tail "
            "(number INTEGER PRIMARY KEY, checksum, entries, history)"
        )
        self._database = database
        self.entries = [entry for each in commits.values() for entry in each]
        self._size = _size_of(self.entries)

    def append(self, number: int, entries: list[Entry]) -> bool:
        """Commits them, unless they don't fit."""
        if (size := self._size + _size_of(entries)) > MOST_BYTES:
            return False
        blob, history = _pack(entries)
        self._database.execute(
            "INSERT INTO tail VALUES (?,?,?,?)", (number, _checksum(number, blob), blob, history)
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
        rows = database.execute("SELECT * FROM tail ORDER BY number")
        for number, checksum, blob, history in rows:
            if type(blob) is not bytes or checksum != _checksum(number, blob):
                raise sqlite3.DatabaseError(f"write {number} does not match its checksum")
            commits[number] = _unpack(blob, history if type(history) is bytes else b"")
    return commits


def _pack(entries: list[Entry]) -> tuple[bytes, bytes]:
    stubbed, history = entries.copy(), []
    for index, (shelf, name, blob) in enumerate(entries):
        if blob and shelf in EXPENDABLE:
            stubbed[index] = shelf, name, _stub(blob)
            history.append(blob)
    return encode(stubbed), b"".join(history)


def _unpack(stubbed: bytes, history: bytes) -> list[Entry]:
    entries, read = _ENTRIES.decode(stubbed), io.BytesIO(history).read
    for index, (shelf, name, stub) in enumerate(entries):
        if stub and shelf in EXPENDABLE:
            blob = read(_STUB.unpack(stub)[0])
            if not (is_whole := _stub(blob) == stub):
                log.warning("a damaged row of the history is dropped")
            entries[index] = shelf, name, blob if is_whole else None
    return entries


def _stub(blob: bytes) -> bytes:
    return _STUB.pack(len(blob), xxhash.xxh3_64_intdigest(blob))


def _size_of(entries: list[Entry]) -> int:
    return sum([len(blob) for _, _, blob in entries if blob]) + _ENTRY_BYTES * len(entries)


def _checksum(number: int, blob: bytes) -> int:
    return as_checksum(xxhash.xxh3_64_intdigest(blob, seed=number))
