"""`own_files` is a row of stamps of 8 bytes, for what a run has written.

A stamp is odd if all of that file or object came from the task. It is one less if the task only
added to the file, changed a part, or had read the one that it replaced.
"""

from array import array
from collections.abc import Iterable

# Ends the row if a task with side effects has followed that run. The next may then rewrite those
# files, but not remove them: it might be killed half way through a folder, and leave that short.
BUILT_ON = bytes(8)

# Stands for the row of a run that ended before stamps were taken, under state format 4 or earlier.
# As it could then, the next may write over any file or object. It may remove none.
UNSTAMPED = (2).to_bytes(8, "little")

# Comes before the row if a run that is not on record may have finished, and others written since.
IN_DOUBT = (6).to_bytes(8, "little")

LENT = 4  # after the row, it begins the stamps of the task's `repeatable` inputs

_ORIGINS = 10  # after a run's stamps, it begins the length and bytes of its task/origins.py notes


def with_origins(stamps: bytes, notes: bytes) -> bytes:
    if not notes:
        return stamps
    return stamps + array("q", [_ORIGINS, len(notes)]).tobytes() + notes + bytes(-len(notes) % 8)


def split_origins(row: bytes) -> tuple[bytes, bytes]:
    """The row without those notes, and the notes."""
    words = array("q", row[: len(row) & ~7])
    if _ORIGINS not in words[:-1]:
        return row, b""
    at = words.index(_ORIGINS)
    start, length = 8 * (at + 2), words[at + 1]
    return row[: 8 * at] + row[start + length + -length % 8 :], row[start : start + length]


def lent_by(rows: Iterable[bytes]) -> bytes:
    whole = [stamp for row in rows for stamp in array("q", split_origins(row)[0]) if stamp & 1]
    return array("q", [LENT, *whole]).tobytes() if whole else b""
