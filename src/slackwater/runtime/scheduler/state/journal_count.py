"""The count of the journal's commits, as its own row and the file `written` have it."""

from __future__ import annotations

import struct

from slackwater.runtime.scheduler.state.journal_rows import row_checksum

COMMITS = -1  # the shelf of the journal's own row, which counts its commits
COUNT = struct.Struct("<qq")  # a count of commits, and its checksum


def pack_count(count: int) -> bytes:
    return COUNT.pack(count, row_checksum(COMMITS, count, b""))


def unpack_count(data: bytes) -> int:
    """0 if it is missing or damaged."""
    count = int.from_bytes(data[:7], "little")
    return count if data == pack_count(count) else 0
