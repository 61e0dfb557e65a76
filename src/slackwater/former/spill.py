"""Brings a spill file of format 1 up to date, before its worker offers what it holds.

Version 0.3 listed the stubs of results that stayed in a process, which is gone now. It also stored
the results of a tile's members together, as a *bundle* under the first one's key: see `tiles`.
"""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from typing import Protocol

from xxhash import xxh3_64

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import MOST_PACKED, packed_size, whole_pages
from slackwater.former.tiles import stand_in
from slackwater.protocol.base import as_checksum
from slackwater.serialization import buffer_spans
from slackwater.system import packing

LARGEST_STUB = KIB
_STUB = re.compile(rb"(?s).{14}\x80\x05\x95.{8}\x8c\x17slackwater\.task\.staying\x94\x8c\x05_find")
_BUNDLE = b"\1\2"  # a value's version and flags


class Catalogue(Protocol):
    def load(self) -> list[Copy]: ...
    def add(self, copy: Copy, disk: int, scheduler: int) -> None: ...
    def remove(self, disk: int) -> None: ...
    def commit(self) -> None: ...


class _Damaged(Exception):
    pass


def upgrade(file: int, catalogue: Catalogue) -> None:
    """Adds each member after the file's end. Until all are listed nothing else changes, so this
    can be cut short anywhere and repeated. Raises OSError if the disk is full or fails.

    A bundle stays listed, as no scheduler's, until one refuses it: only that can tell it from the
    result of a task of version 0.1 that split its input.
    """
    copies = catalogue.load()
    stubs, bundles = _find(file, copies)
    if not (stubs or bundles):
        return
    listed = {each.key for each in set(copies) - set(bundles)}
    end = whole_pages(max((each.disk + each.size for each in copies), default=0))
    os.ftruncate(file, min(end, os.fstat(file).st_size))  # what an earlier try left
    members: list[Copy] = []
    for bundle in bundles:
        try:
            stored, end = _take_apart(file, bundle, listed, end)
        except (_Damaged, packing.Garbled):
            continue  # its results are made again
        listed.update(each.key for each in stored)
        members += stored
        _leave_cache(file)
    os.ftruncate(file, whole_pages(os.fstat(file).st_size))
    os.fsync(file)
    _leave_cache(file)
    for member in members:
        catalogue.add(member, member.disk, member.recorded_by)
    catalogue.commit()
    for copy in stubs:
        catalogue.remove(copy.disk)
    for copy in bundles:
        catalogue.remove(copy.disk)
        catalogue.add(copy, copy.disk, 0)
    catalogue.commit()


def _leave_cache(file: int) -> None:
    """Cached pages would count towards the worker's memory."""
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


def _find(file: int, copies: list[Copy]) -> tuple[list[Copy], list[Copy]]:
    """The stubs, and the bundles in the order of `copies`."""
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
    stubs, bundles = [], set()
    for count, copy in enumerate(sorted(copies, key=lambda each: each.disk), 1):
        try:
            head = next(_pieces(file, copy, LARGEST_STUB))
        except (_Damaged, packing.Garbled, StopIteration):
            continue
        if copy.size <= LARGEST_STUB and _STUB.match(head):
            stubs.append(copy)
        elif head[: len(_BUNDLE)] == _BUNDLE:
            bundles.add(copy)
        if not count % 1024:
            _leave_cache(file)
    _leave_cache(file)
    return stubs, [each for each in copies if each in bundles]


def _pieces(file: int, copy: Copy, most: int = MIB) -> Iterator[memoryview]:
    def read(start: int, size: int) -> memoryview:
        if not (data := os.pread(file, min(size, most), copy.disk + start)):
            raise _Damaged
        return memoryview(data)

    is_large = copy.size >= packing.PIECE_BYTES
    head = memoryview(os.pread(file, PAGE, copy.disk).ljust(PAGE) if is_large else bytes(PAGE))
    if length := packing.packed_length(head, copy.checksum):
        return packing.read_packed(copy.size, length, read)
    return (read(at, copy.size - at) for at in range(0, copy.size, most))


def _take_apart(file: int, bundle: Copy, listed: set[int], end: int) -> tuple[list[Copy], int]:
    """Writes those members that aren't `listed`, from `end` on. Gives them, and the new end."""
    digest = xxh3_64()
    for piece in _pieces(file, bundle):
        digest.update(piece)
    if as_checksum(digest.intdigest()) != bundle.checksum:
        raise _Damaged
    pieces, basis = _pieces(file, bundle), ~stand_in(bundle.checksum)
    piece, position, members = next(pieces), 0, []
    for key, (start, size) in enumerate(buffer_spans(piece), bundle.key):
        if not size or key in listed:  # an empty one was taken only by other members
            continue
        is_packed, digest = size <= MOST_PACKED, xxh3_64()
        at = place = end if is_packed else whole_pages(end)
        while left := place + size - at:
            if some := piece[start + at - place - position :][:left]:
                digest.update(some := some[: os.pwrite(file, some, at)])
                at += len(some)
            else:
                position, piece = position + len(piece), next(pieces)
        end = place + (packed_size(size) if is_packed else whole_pages(size))
        members.append(Copy(key, size, as_checksum(digest.intdigest()), basis, disk=place))
        members[-1].recorded_by = bundle.recorded_by
    return members, end
