"""Moves a large result into the arena, in pieces and on several threads."""

from __future__ import annotations

import mmap
import sys
import weakref
from _queue import SimpleQueue  # `queue` would add a native module to every task process
from collections.abc import Iterator
from typing import Any

from xxhash import xxh3_64

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import Serialized
from slackwater.system import pages
from slackwater.system.cgroups import usable_cores
from slackwater.system.copying import stream
from slackwater.system.linux import is_in_heap
from slackwater.task.data.prefault import in_threads

PIECE_BYTES = 32 * MIB
BYTES_A_HELPER = 128 * MIB
MOST_HELPERS = 4
LEAST_CONSUMED = 32 * MIB
_SMALL_PART = 64 * KIB  # not worth releasing the GIL for
_CACHED = 512 * KIB  # so much is still in the core's cache to be copied, once it has been hashed

_Piece = tuple[int, list[memoryview]]  # an address, and the bytes that go there


def fill(arena: int, offset: int, result: Serialized) -> int:
    """Returns the result's checksum, and uses the result up.

    An array that nothing else refers to gives up its pages as it goes, unless it is in the heap,
    which is better left warm. So the node never touches twice a huge result's size.
    """
    owners, consumed = _take_over_arrays(result.parts)
    queue: SimpleQueue[_Piece | None] = SimpleQueue()
    moved: list[int] = []

    def work() -> None:
        for piece in iter(queue.get, None):
            moved.append(_move(*piece, consumed, None))
        queue.put(None)

    address = pages.map_file(arena, offset, result.size, mmap.MAP_SHARED)
    digest = xxh3_64()
    pieces = _pieces(address, result.parts, PIECE_BYTES)
    if helpers := min(result.size // BYTES_A_HELPER, MOST_HELPERS, usable_cores() - 1):
        with in_threads(work, helpers):
            for piece in pieces:
                for view in piece[1]:
                    digest.update(view)
                queue.put(piece)
            queue.put(None)
    else:
        moved += (_move(*piece, consumed, digest) for piece in pieces)
    pages.unmap(address, result.size)
    if sum(moved) != result.size:
        raise RuntimeError("a thread failed to store its part of the result")
    result.parts.clear()
    del owners
    return as_checksum(digest.intdigest())


def _pieces(address: int, parts: list[memoryview], most: int) -> Iterator[_Piece]:
    """Cuts where no huge page is divided."""
    views: list[memoryview] = []
    end = address
    for part in parts:
        while len(part) >= (room := most - end % most):
            yield address, [*views, part[:room]]
            address = end = end + room
            views, part = [], part[room:]
        views.append(part)
        end += len(part)
    yield address, views


def _move(
    address: int, views: list[memoryview], consumed: list[range], digest: xxh3_64 | None
) -> int:
    size = sum(map(len, views))
    pages.make_huge_pages(address, size)
    for window in _pieces(address, views, pages.HUGE_PAGE):
        _write(*window, digest)
    for view in views if consumed else ():
        source = pages.address_of(view)
        if any(source in span for span in consumed) and not is_in_heap(source):
            pages.discard_pages(source, len(view))
    return size


def _write(address: int, views: list[memoryview], digest: xxh3_64 | None) -> None:
    """Leaves nothing mapped: `ArenaMap` may have these pages too, and RSS would count both."""
    size = sum(map(len, views))
    pages.populate_for_reading(address, size)
    target, at = pages.view_of(address, size), 0
    for view in (each[n : n + _CACHED] for each in views for n in range(0, len(each), _CACHED)):
        if digest is not None:
            digest.update(view)
        if len(view) < _SMALL_PART:
            target[at : at + len(view)] = view
        else:
            stream(address + at, view)
        at += len(view)
    pages.unmap_pages(address, size)


def _take_over_arrays(parts: list[memoryview]) -> tuple[list[Any], list[range]]:
    """Replaces views of large arrays by bare ones, which are valid while the arrays are held.

    Returns those arrays, and the addresses of the ones that nothing else can reach.
    """
    owners, spans = [], []
    for index in range(len(parts)):
        if (size := len(parts[index])) >= LEAST_CONSUMED and _owner(parts[index]) is not None:
            start = pages.address_of(parts[index])
            owners.append(_owner(parts[index]))
            spans.append(range(start, start + size))
            parts[index] = pages.view_of(start, size)
    owners.append(object())  # has the count of something that only this list refers to
    *counts, alone = map(sys.getrefcount, owners)
    return owners, [
        span
        for span, count, owner in zip(spans, counts, owners, strict=False)
        if count == alone and not weakref.getweakrefcount(owner)
    ]


def _owner(part: memoryview) -> Any:
    """The numpy array that allocated a part's bytes, if one did."""
    ndarray = getattr(sys.modules.get("numpy"), "ndarray", None)
    array: Any = part.obj
    while type(array) is ndarray and array.base is not None:
        array = array.base
    return array if type(array) is ndarray and array.flags.owndata else None
