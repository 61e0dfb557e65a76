"""Tells a disk that is full or failing from a caller's own mistake."""

from __future__ import annotations

import errno
import os

_FAULTS = errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EUCLEAN


def is_disk_fault(error: BaseException) -> bool:
    """Whether it says that the disk is full or failing, whatever was asked of it."""
    return isinstance(error, OSError) and error.errno in _FAULTS


def fault_in(folder: str) -> OSError | None:
    """That of a page which is written there now."""
    try:
        with open(os.open(folder, os.O_TMPFILE | os.O_WRONLY, 0o600), "wb") as file:
            file.write(bytes(4096))
    except OSError as error:
        return error if is_disk_fault(error) else None
    return None
