"""Nameless files on the worker's disk, for a task's own use. They count towards its spill limit."""

from __future__ import annotations

import contextlib
import errno
import os
import tempfile
from collections.abc import Iterator

from slackwater.config.limits import MIB
from slackwater.task import worker
from slackwater.task.data.disk import NoRoomError

LOAN_BYTES = 8 * MIB  # disk is borrowed in whole multiples of this

_sizes: dict[int, int] = {}  # of the open ones, by descriptor


@contextlib.contextmanager
def on_disk() -> Iterator[None]:
    """Around each use of one, whose failure is no fault of the task's."""
    try:
        yield
    except OSError as error:
        if error.errno == errno.ENOMEM:
            raise
        raise NoRoomError(f"it needs files in its worker's spill folder: {error}") from None


@on_disk()
def direct_file() -> int:
    """The descriptor of one that bypasses the page cache, and so takes whole, aligned pages."""
    folder = worker.current.local_directory if worker.current else tempfile.gettempdir()
    os.makedirs(folder, exist_ok=True)
    return os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT, 0o600)


def make_room(descriptor: int, size: int) -> None:
    """Must come before a write that makes the file this long."""
    _sizes[descriptor] = size
    if (task := worker.task) and (total := sum(_sizes.copy().values())) > task.disk:
        task.borrow_disk(total + -total % LOAN_BYTES)


def close(descriptor: int) -> None:
    _sizes.pop(descriptor, None)
    os.close(descriptor)
