"""The format of a block, which workers serve sections of without opening them.

A block is a head (a mark with the format's version, and the number of sections), an index (where
each section ends, then each one's checksum) and the sections. A section that is not empty starts
with its own length and checksum, so sections of many blocks can be laid end to end in any order.
Nothing here imports numpy, because worker processes use it.
"""

from __future__ import annotations

import struct
from array import array
from collections.abc import Iterator
from itertools import pairwise

from xxhash import xxh3_64_intdigest

MARK = b"\xffBLOCK\x00\x01"
HEAD = struct.Struct("<8sQ")
FRAME = struct.Struct("<QQ")  # before a section's contents: their length and checksum
GATHERED_HEAD = 64  # bytes before gathered sections, which make them a value that a task can take
MOST_PEERS = 64  # that one output is fetched from, since each needs a link of its own
_WORD = 8

Bytes = bytes | bytearray | memoryview


def index_size(block: Bytes) -> int:
    """The length of a block's head and index, from its first bytes; 0 if it is no block."""
    if len(block) < HEAD.size:
        return 0
    mark, count = HEAD.unpack_from(block)
    return HEAD.size + 2 * _WORD * count if mark == MARK else 0


def find(index: Bytes, section: int) -> tuple[int, int, int]:
    """Where a section starts and ends in its block, and the checksum of its contents."""
    count = HEAD.unpack_from(index)[1]
    if not 0 <= section < count:
        raise OSError(f"a block has no section {section}")
    at, body = HEAD.size + _WORD * section, HEAD.size + 2 * _WORD * count
    start, end = struct.unpack_from("<QQ", index, at - _WORD)
    (checksum,) = struct.unpack_from("<Q", index, at + _WORD * count)
    return body + (start if section else 0), body + end, checksum


class Sizes:
    """Adds up the sizes of blocks' sections, section by section.

    A list of ends is read as one long integer, so that a single addition sums them all.
    """

    def __init__(self) -> None:
        self._sum = self._count = 0

    def add_block(self, index: Bytes) -> None:
        self.add(index[HEAD.size : HEAD.size + _WORD * HEAD.unpack_from(index)[1]])

    def add(self, ends: Bytes) -> None:
        self._sum += int.from_bytes(ends, "little")
        self._count = len(ends) // _WORD

    def ends(self) -> bytes:
        return self._sum.to_bytes(_WORD * self._count, "little")

    def by_section(self) -> list[int]:
        return [end - start for start, end in pairwise([0, *array("Q", self.ends())])]


def filled_sections(ends: bytes) -> bytes:
    """A byte for each section, which is 0 if that is empty."""
    whole, count = int.from_bytes(ends, "little"), len(ends) // _WORD
    # Each end less the one before is a size. Mostly none is 0, which one search shows.
    sizes = (whole - (whole << 8 * _WORD)).to_bytes(len(ends) + 2 * _WORD, "little", signed=True)
    if bytes(_WORD) not in (sizes := sizes[: len(ends)]):
        return b"\1" * count
    return bytes(map(bool, array("Q", sizes)))


def contents(sections: memoryview) -> Iterator[tuple[memoryview, int]]:
    """What each of some sections holds, with its checksum."""
    at = 0
    while at < len(sections):
        size, checksum = FRAME.unpack_from(sections, at)
        if (at := at + FRAME.size + size) > len(sections):
            raise struct.error("a section is cut short")
        yield sections[at - size : at], checksum


class Arriving:
    """Checks sections that lie end to end, each as soon as all of it has come."""

    def __init__(self, sections: memoryview) -> None:
        self._sections = sections
        self._checked = 0
        self._is_damaged = False

    @property
    def is_intact(self) -> bool:
        return self._checked == len(self._sections) and not self._is_damaged

    def seen(self, arrived: int) -> None:
        while (start := self._checked + FRAME.size) <= arrived and not self._is_damaged:
            size, checksum = FRAME.unpack_from(self._sections, self._checked)
            if (end := start + size) > arrived:
                return
            self._is_damaged = xxh3_64_intdigest(self._sections[start:end]) != checksum
            self._checked = end
