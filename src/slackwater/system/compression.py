"""LZ4 for links and spill files, one piece at a time. Checksums stay those of the plain bytes.

A result that is *packed* on disk is a page with MARK, its checksum and the length of the rest, and
then each piece after its own length. A piece that is as long as its plain bytes is those bytes.
"""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterator

import lz4.block

from slackwater.config.limits import KIB, PAGE

PIECE_BYTES = 256 * KIB  # of plain bytes, on disk
SAMPLE_BYTES = 8 * KIB
SAMPLES = 16  # of a whole result
WORTHWHILE = 0.8  # of the plain size; saving less does not repay the time
MARK = b"slackwater lz4 1"
_HEAD = struct.Struct("<16sqq")
_LENGTH = struct.Struct("<I")

Read = Callable[[int, int], memoryview]  # up to a buffer's bytes, by their offset and number
Write = Callable[[memoryview, int], None]  # whole pages, at an offset


class Garbled(ConnectionError):
    """These bytes are not what `pack` made."""


def is_compressible(data: memoryview) -> bool:
    """Judges by a sample from each piece, or from a few of many."""
    step = max(PIECE_BYTES, len(data) // SAMPLES)
    starts = range(min(step, len(data)) // 2, len(data), step)
    samples = [data[start : start + SAMPLE_BYTES] for start in starts]
    return sum(len(_compress(each)) for each in samples) < WORTHWHILE * sum(map(len, samples))


def pack(piece: memoryview) -> memoryview:
    """Something shorter, or else the piece itself."""
    if is_compressible(piece) and len(packed := _compress(piece)) < len(piece):
        return memoryview(packed)
    return piece


def unpack(packed: bytes | bytearray | memoryview, size: int) -> memoryview:
    """Undoes `pack` for a piece of that size."""
    try:
        plain = packed if len(packed) == size else lz4.block.decompress(packed, size)
    except lz4.block.LZ4BlockError as error:
        raise Garbled(f"a compressed piece is damaged: {error}") from None
    if len(plain) != size:
        raise Garbled(f"a compressed piece has {len(plain)} bytes, not {size}")
    return memoryview(plain)


def write_packed(data: memoryview, checksum: int, buffer: memoryview, write: Write) -> bool:
    """False if that would save too little. The caller then writes the plain bytes over it."""
    if not is_compressible(data):
        return False
    offset, filled = PAGE, 0
    for start in range(0, len(data), PIECE_BYTES):
        piece = pack(data[start : start + PIECE_BYTES])
        if offset + filled + _LENGTH.size + len(piece) > len(data):
            return False
        for part in (memoryview(_LENGTH.pack(len(piece))), piece):
            while part:
                size = min(len(part), len(buffer) - filled)
                buffer[filled : filled + size], part = part[:size], part[size:]
                if (filled := filled + size) == len(buffer):
                    write(buffer, offset)
                    offset, filled = offset + filled, 0
    write(buffer[: filled + -filled % PAGE], offset)
    buffer[:PAGE] = _HEAD.pack(MARK, checksum, offset + filled - PAGE).ljust(PAGE, b"\0")
    write(buffer[:PAGE], 0)
    return True


def packed_length(head: memoryview, checksum: int) -> int:
    """From a stored result's first page: the bytes that follow it, or 0 if it is not packed."""
    mark, found, length = _HEAD.unpack_from(head)
    return int(length) if (mark, found) == (MARK, checksum) else 0


def read_packed(size: int, length: int, read: Read) -> Iterator[memoryview]:
    """Yields the plain pieces. `length` is from `packed_length`. Raises Garbled."""
    unread, offset = bytearray(), 0

    def take(count: int) -> bytearray:
        nonlocal offset
        if count > PIECE_BYTES or count > len(unread) + length - offset:
            raise Garbled("a compressed result is cut short")
        while len(unread) < count:
            unread.extend(chunk := read(PAGE + offset, length - offset))
            offset += len(chunk)
        taken = unread[:count]
        del unread[:count]
        return taken

    for start in range(0, size, PIECE_BYTES):
        yield unpack(take(*_LENGTH.unpack(take(_LENGTH.size))), min(PIECE_BYTES, size - start))


def _compress(data: memoryview) -> bytes:
    packed: bytes = lz4.block.compress(data, store_size=False)
    return packed
