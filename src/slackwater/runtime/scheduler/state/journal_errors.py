"""Which of the journal's errors may pass."""

from __future__ import annotations

import errno
import sqlite3


def is_for_good(error: Exception) -> bool:
    """Trying again can cure a lack of room or of memory, a lock, or an error of the disk."""
    return not isinstance(error, OSError | MemoryError | sqlite3.OperationalError)


def may_pass(error: OSError | sqlite3.OperationalError) -> bool:
    if isinstance(error, OSError):
        return error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)
    return error.sqlite_errorcode & 0xFF in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)
