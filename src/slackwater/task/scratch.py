"""Values in nameless files on the worker's disk, whose pages count against no cap.

The kernel can write them out and drop them. A file goes with the last reference to its contents.
"""

from __future__ import annotations

import contextlib
import errno
import mmap
import os
import tempfile
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import IO, Any

import numpy as np

from slackwater.serialization import deserialize, serialize
from slackwater.task import worker
from slackwater.task.data.outputs import NoRoomError

ALIGNMENT = 64


@contextlib.contextmanager
def on_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno == errno.ENOMEM:
            raise
        raise NoRoomError(f"it needs files in its worker's spill folder: {error}") from None


@on_disk()
def empty(shape: tuple[int, int], dtype: Any) -> Any:
    """As `np.empty`. Objects can only be in memory."""
    if dtype.hasobject or not (size := shape[0] * shape[1] * dtype.itemsize):
        return np.empty(shape, dtype)
    with _file() as file:
        os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would give SIGBUS
        return np.frombuffer(mmap.mmap(file.fileno(), size), dtype).reshape(shape)


def moved(value: Any) -> Any:
    """An equal value whose buffers are in a file."""
    with contextlib.closing(Shelf()) as shelf:
        return shelf.put(value)()


class Shelf:
    """All values are put on it before any is taken. Those taken outlast `close`."""

    @on_disk()
    def __init__(self) -> None:
        self._file = _file()

    @on_disk()
    def put(self, value: Any) -> Callable[[], Any]:
        """Returns the function that takes it."""
        start, stored = self._file.tell(), serialize(value)
        self._file.writelines([*stored.parts, bytes(-stored.size % ALIGNMENT)])
        span = slice(start, start + stored.size)
        return lambda: deserialize(self._mapped[span])

    def close(self) -> None:
        with contextlib.suppress(OSError):  # what could not be written is not wanted
            self._file.close()

    @cached_property
    @on_disk()
    def _mapped(self) -> memoryview:
        self._file.flush()
        return memoryview(mmap.mmap(self._file.fileno(), 0))


@on_disk()
def direct_file() -> int:
    """The descriptor of one that bypasses the page cache, and so takes whole, aligned pages."""
    return os.open(_folder(), os.O_TMPFILE | os.O_RDWR | os.O_DIRECT, 0o600)


def _file() -> IO[bytes]:
    return tempfile.TemporaryFile(dir=_folder())


def _folder() -> str:
    folder = worker.current.local_directory if worker.current else tempfile.gettempdir()
    os.makedirs(folder, exist_ok=True)
    return folder
