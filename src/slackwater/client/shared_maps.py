"""Lets joblib's calls write into the caller's memory map, as its own processes can."""

from __future__ import annotations

import contextlib
import mmap
import os
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from typing import Any
from weakref import WeakValueDictionary

import numpy as np

from slackwater.client.futures import Future
from slackwater.graph.batch import REDUCE_HANDLE
from slackwater.serialization import Serialized, deserialize, serialize
from slackwater.system.liveness import boot_id

_PARTS = ContextVar[list[Any]]("parts")
# By identity and size. Each map keeps a descriptor, so a file's views share one.
_maps = WeakValueDictionary[tuple[object, int], Any]()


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
        with contextlib.suppress(OSError):  # it is not there, or is another user's
            if _identity(self.path) == self.identity:
                shape, dtype, strides = self.layout
                file = self.identity, os.path.getsize(self.path)
                if (whole := _maps.get(file)) is None:
                    whole = _maps[file] = np.memmap(self.path, mode="r+")
                array = np.ndarray(shape, dtype, whole, self.offset, strides)
                return array.view(np.memmap) if self.is_memmap else array
        array = _fetched(self.copy).view()
        array.flags.writeable = False
        return array


@dataclass(frozen=True)
class WithMaps:
    """A value that has maps within it, as `taken_apart` gives it."""

    rest: Any  # an array of its stored bytes, or the future of that
    parts: list[Any]  # shared maps, and futures

    def open(self) -> Any:
        context = copy_context()
        context.run(_PARTS.set, [opened(_fetched(each)) for each in self.parts])
        return context.run(deserialize, memoryview(_fetched(self.rest)), copy=True)


def is_shared(value: Any) -> bool:
    """Whether it is an array whose writes would reach a file."""
    if type(value) not in (np.ndarray, np.memmap) or not (value.flags.writeable and value.size):
        return False
    whole = _whole(value)
    is_mapped = isinstance(whole, np.memmap) and whole.mode in ("r+", "w+")
    return bool(is_mapped and whole.filename and os.path.exists(whole.filename))


def as_shared(array: Any, copy: Any) -> SharedMap:
    """For an array that `is_shared`."""
    whole = _whole(array)
    path, offset = os.fspath(whole.filename), whole.offset + array.ctypes.data - whole.ctypes.data
    layout = array.shape, array.dtype, array.strides
    return SharedMap(path, _identity(path), offset, layout, isinstance(array, np.memmap), copy)


def taken_apart(value: Any) -> tuple[Serialized, list[Any]]:
    """The value stored without the maps and futures within it, and those."""
    parts: list[Any] = []
    places: dict[int, int] = {}

    def left_out(part: Any) -> Any:
        if places.setdefault(id(part), len(parts)) == len(parts):
            parts.append(part)
        return _part, (places[id(part)],)

    def if_map(each: Any) -> Any:
        return left_out(each) if each is not value and is_shared(each) else NotImplemented

    context = copy_context()
    context.run(REDUCE_HANDLE.set, left_out)
    return context.run(serialize, value, first=if_map), parts


def opened(argument: Any) -> Any:
    return argument.open() if type(argument) in (SharedMap, WithMaps) else argument


def _part(place: int) -> Any:
    return _PARTS.get()[place]


def _fetched(value: Any) -> Any:
    return value.result() if isinstance(value, Future) else value


def _whole(array: Any) -> Any:
    while isinstance(array, np.ndarray) and not isinstance(array.base, mmap.mmap):
        array = array.base
    return array


def _identity(path: str) -> tuple[str, int, int]:
    status = os.stat(path)
    return boot_id(), status.st_dev, status.st_ino
