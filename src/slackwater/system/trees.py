"""Removes folders that users' code has had its way with."""

from __future__ import annotations

import os
import shutil
import stat
from contextlib import suppress


def remove_tree(top: str | os.PathLike[str]) -> None:
    """As much as can be. Only root can empty a read-only folder, so each is opened up first."""
    if os.path.islink(top):
        return
    _open_up(top)
    for parent, folders, _ in os.walk(top):
        for name in folders:
            _open_up(os.path.join(parent, name))
    shutil.rmtree(top, ignore_errors=True)


def _open_up(path: str | os.PathLike[str]) -> None:
    with suppress(OSError):
        if stat.S_ISDIR(os.lstat(path).st_mode):  # and no link to one
            os.chmod(path, stat.S_IRWXU)
