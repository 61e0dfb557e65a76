"""Lets joblib's calls write into the caller's memory map, as its own processes can."""

from __future__ import annotations

import contextlib
import mmap
import os
from dataclasses import dataclass
from typing import Any

import numpy as np

from slackwater.client.futures import Future
from slackwater.system.liveness import boot_id


@dataclass(frozen=True)
class SharedMap:
    """An array within a file that is mapped for writing, and a copy of it for other machines."""

    path: str
    identity: tuple[str, int, int]
    offset: int
    layout: tuple[Any, Any, Any]  # its shape, type and strides
    is_memmap: bool
    copy: Any  # or its future

    def open(self) -> Any:
        """Machines don't share a file's pages, so on another the copy refuses to be written to."""
        with contextlib.suppress(FileNotFoundError):
            if _identity(self.path) == self.identity:
                shape, dtype, strides = self.layout
                array = np.ndarray(
                    shape, dtype, np.memmap(self.path, mode="r+"), self.offset, strides
                )
                return array.view(np.memmap) if self.is_memmap else array
        array = (self.copy.result() if isinstance(self.copy, Future) else self.copy).view()
        array.flags.writeable = False
        return array


def as_shared(argument: Any, copy: Any) -> Any:
    """A SharedMap if writes to the argument would reach a file, or else just its copy."""
    whole = argument
    while isinstance(whole, np.ndarray) and not isinstance(whole.base, mmap.mmap):
        whole = whole.base
    if not (isinstance(whole, np.memmap) and whole.mode in ("r+", "w+") and whole.filename):
        return copy
    if not (argument.flags.writeable and argument.size and os.path.exists(whole.filename)):
        return copy
    path, offset = (
        os.fspath(whole.filename),
        whole.offset + argument.ctypes.data - whole.ctypes.data,
    )
    layout = argument.shape, argument.dtype, argument.strides
    return SharedMap(path, _identity(path), offset, layout, isinstance(argument, np.memmap), copy)


def opened(argument: Any) -> Any:
    return argument.open() if type(argument) is SharedMap else argument


def _identity(path: str) -> tuple[str, int, int]:
    status = os.stat(path)
    return boot_id(), status.st_dev, status.st_ino
