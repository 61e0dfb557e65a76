"""Makes bytes shorter, one piece at a time: numbers are narrowed, and the rest may get LZ4.

A *packed* result is a page with MARK, its checksum and the length of the rest, and then each piece
after its tag. A tag is the piece's length, plus NARROWED if it is that. Any other piece is LZ4,
unless it is as long as its plain bytes. Checksums stay those of the plain bytes.
"""

from __future__ import annotations

import ctypes
import functools
import struct
import time
from array import array
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

import lz4.block

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.system.build import library
from slackwater.system.pages import address_of

PIECE_BYTES = 256 * KIB  # of plain bytes, in a packed result
PACKED_AT_ONCE, UNPACKED_AT_ONCE = 4, 16  # pieces; the first need room on the heap
SAMPLE_BYTES = 4 * KIB  # a frame of native/packing
SAMPLES = 32  # of a whole result, at most
WORTHWHILE = 0.8  # of the plain size
SHORT_ENOUGH = 0.5  # of the plain size, past which LZ4 is not tried
TIMED_BYTES = 16 * MIB  # over which a method's speed is averaged
TRIED_EVERY = 16 * MIB  # of a series, a method that has not been paying is tried again
JUDGED_BYTES = 8 * MIB  # of a series, over which what a method saves is averaged
UNDOING = 1.5  # packing and unpacking take this many times as long as packing
MARK = b"slackwater lz4 1"
NARROWED = 1 << 31
_HEAD = struct.Struct("<16sqq")
_TAG = struct.Struct("<I")

T = TypeVar("T")
Read = Callable[[int, int], memoryview]  # some of the bytes, by their offset and number


class Garbled(ConnectionError):
    """These bytes are not what a Packer made."""


@functools.cache
def _native() -> ctypes.CDLL:
    native = ctypes.CDLL(str(library("packing")))
    native.narrow.argtypes = native.widen.argtypes = [ctypes.c_int64] * 2
    return native


def _room_for(size: int) -> memoryview:
    return memoryview(bytearray(size + size // SAMPLE_BYTES))


def _narrow(plain: memoryview, room: memoryview | None = None) -> list[memoryview]:
    """Each of its pieces."""
    room = room or _room_for(len(plain))
    source, target, table = address_of(plain), address_of(room), array("q")
    for at in range(0, len(plain), PIECE_BYTES):
        size = min(len(plain) - at, PIECE_BYTES)
        table.extend((source + at, size, target + at + at // SAMPLE_BYTES, 0))
    _native().narrow(table.buffer_info()[0], len(table) // 4)
    return [room[at - target :][:size] for at, size in zip(table[2::4], table[3::4], strict=True)]


def _compress(plain: memoryview) -> memoryview:
    return memoryview(lz4.block.compress(plain, store_size=False))


class _Method(Generic[T]):
    """Knows how long it takes."""

    def __init__(self, shorten: Callable[..., T]) -> None:
        self.untimed = shorten
        self._bytes = self._seconds = 0.0

    def __call__(self, plain: memoryview, *room: memoryview) -> T:
        began = time.thread_time()
        short, memory = self.untimed(plain, *room), max(1 - len(plain) / TIMED_BYTES, 0)
        self._seconds = self._seconds * memory + time.thread_time() - began
        self._bytes = self._bytes * memory + len(plain)
        return short

    def pays(self, saved: float, worth: float) -> bool:
        """For a share of the bytes that is saved. Until it has been timed it seems quick."""
        cost = UNDOING * self._seconds / max(self._bytes, TIMED_BYTES / 2)
        return saved >= 1 - WORTHWHILE and saved * worth > cost


class Packer:
    """Packs as far as that pays, when a saved byte is `worth` so many seconds. For any thread."""

    def __init__(self) -> None:
        self._narrow, self._compress = _Method(_narrow), _Method(_compress)

    def could_pay(self, worth: float) -> bool:
        return self._narrow.pays(1, worth)

    def estimate(self, data: memoryview, worth: float) -> int:
        """About how long it would be when packed, or 0 if it is better left plain."""
        if not self.could_pay(worth):
            return 0
        step = max(PIECE_BYTES // 4, len(data) // SAMPLES)
        shares = []
        for start in range(step // 2, len(data) - SAMPLE_BYTES, step):
            sample = data[start & -SAMPLE_BYTES :][:SAMPLE_BYTES]
            share = min(len(self._narrow.untimed(sample)[0]) / SAMPLE_BYTES, 1)
            shares.append(self._with_lz4(sample, share, worth))
        share = sum(shares) / len(shares) if shares else 1
        return PAGE + int(share * len(data)) if self._narrow.pays(1 - share, worth) else 0

    def pack(self, plain: memoryview, worth: float) -> tuple[int, memoryview]:
        """One piece's tag and bytes."""
        (narrowed,) = self._narrow(plain)
        return self._best(plain, narrowed, worth)

    def _best(
        self, plain: memoryview, narrowed: memoryview, worth: float
    ) -> tuple[int, memoryview]:
        share = min(len(narrowed) / len(plain), 1)
        if self._with_lz4(plain[len(plain) // 2 :][:SAMPLE_BYTES], share, worth) < share:
            compressed = self._compress(plain)
            if len(compressed) < min(len(narrowed), len(plain)):
                return len(compressed), compressed
        return (NARROWED + len(narrowed), narrowed) if share < 1 else (len(plain), plain)

    def parts(self, data: memoryview, worth: float) -> Iterator[memoryview]:
        """What follows a packed result's first page. Each is good until the next."""
        room = _room_for(min(len(data), step := PACKED_AT_ONCE * PIECE_BYTES))
        for start in range(0, len(data), step):
            for at, narrowed in enumerate(self._narrow(some := data[start : start + step], room)):
                tag, piece = self._best(some[at * PIECE_BYTES :][:PIECE_BYTES], narrowed, worth)
                yield memoryview(_TAG.pack(tag))
                yield piece

    def _with_lz4(self, sample: memoryview, share: float, worth: float) -> float:
        """The share that LZ4 leaves, if that is so much less than narrowing's that it pays."""
        if share <= SHORT_ENOUGH or not self._compress.pays(share, worth):
            return share
        less = len(self._compress.untimed(sample)) / len(sample)
        return less if self._compress.pays(share - less, worth) else share


class _Saving:
    """The share of its bytes that a method has lately saved."""

    def __init__(self) -> None:
        self.share = self._bytes = 0.0

    def add(self, size: int, saved: int) -> None:
        self._bytes = weight = min(self._bytes + size, JUDGED_BYTES)
        self.share += (saved - self.share * size) / weight


class Series:
    """Packs bytes that are much alike, such as an exchange's, by how the earlier ones shrank.

    A small sample would not do: it falls in one column of a section, and says nothing of the rest.
    """

    def __init__(self) -> None:
        self._narrow, self._compress = _Method(_narrow), _Method(_compress)
        self._narrowed, self._compressed = _Saving(), _Saving()  # the second beyond the first
        self._until_trial = 0

    def choose(self, size: int, worth: float) -> tuple[bool, bool]:
        """Whether the next bytes should be narrowed, and whether they should get LZ4."""
        self._until_trial -= size
        if self._until_trial < 0:
            self._until_trial = TRIED_EVERY
            return True, self._compress.pays(1, worth)
        narrows = self._narrow.pays(self._narrowed.share, worth)
        return narrows, self._compress.pays(self._compressed.share, worth)

    def pack(
        self, parts: list[memoryview], narrows: bool, compresses: bool
    ) -> tuple[list[tuple[int, int]], list[memoryview]]:
        """In place, on any thread. Gives each piece's plain size and tag, and the shorter parts."""
        pieces, packed = [], []
        for part in parts:
            end = 0
            for start in range(0, len(part), PIECE_BYTES):
                plain = part[start : start + PIECE_BYTES]
                tag, short = self._shortest(plain, narrows, compresses)
                pieces.append((len(plain), tag))
                part[end : end + len(short)] = short
                end += len(short)
            packed.append(part[:end])
        return pieces, packed

    def _shortest(
        self, plain: memoryview, narrows: bool, compresses: bool
    ) -> tuple[int, memoryview]:
        kind, best = 0, plain
        if narrows:
            if len(narrowed := self._narrow(plain)[0]) < len(plain):
                kind, best = NARROWED, narrowed
            self._narrowed.add(len(plain), len(plain) - len(best))
        if compresses:
            left = len(best)
            if left > SHORT_ENOUGH * len(plain) and len(less := self._compress(plain)) < left:
                kind, best = 0, less
            self._compressed.add(len(plain), left - len(best))
        return kind + len(best), best


def length_of(tag: int) -> int:
    return tag % NARROWED


def unpack(tag: int, piece: memoryview, plain: memoryview) -> None:
    """Fills `plain`, which must not overlap the piece. Raises Garbled."""
    _unpack([(tag, piece, plain)])


def _unpack(pieces: list[tuple[int, memoryview, memoryview]]) -> None:
    table = array("q")
    for tag, piece, plain in pieces:
        if tag >= NARROWED:
            table.extend((address_of(plain), len(plain), address_of(piece), len(piece)))
            continue
        try:
            size = len(plain)
            plain[:] = piece if len(piece) == size else lz4.block.decompress(piece, size)
        except (lz4.block.LZ4BlockError, ValueError) as error:
            raise Garbled(f"a compressed piece is damaged: {error}") from None
    if table and not _native().widen(table.buffer_info()[0], len(table) // 4):
        raise Garbled("a narrowed piece is damaged")


def first_page(checksum: int, length: int) -> bytes:
    return _HEAD.pack(MARK, checksum, length).ljust(PAGE, b"\0")


def packed_length(head: memoryview, checksum: int) -> int:
    """From a stored result's first page: the bytes that follow it, or 0 if it is not packed."""
    mark, found, length = _HEAD.unpack_from(head)
    return int(length) if (mark, found) == (MARK, checksum) else 0


def read_packed(
    size: int, length: int, read: Read, whole: memoryview | None = None
) -> Iterator[memoryview]:
    """Yields the plain bytes: in parts of `whole`, or else in pieces, each good until the next.

    `length` is from `packed_length`. Raises Garbled.
    """
    unread, offset = memoryview(b""), 0
    taken: list[tuple[int, memoryview, memoryview]] = []

    def unpack_taken() -> None:
        _unpack(taken)
        taken.clear()

    def take(count: int) -> memoryview:
        nonlocal unread, offset
        if count > PIECE_BYTES or count > len(unread) + length - offset:
            raise Garbled("a compressed result is cut short")
        joined = bytearray()
        while len(unread) < count:
            joined += unread
            count -= len(unread)
            unpack_taken()  # as the read may overwrite them
            unread = read(PAGE + offset, length - offset)[: length - offset]
            offset += len(unread)
        last, unread = unread[:count], unread[count:]
        return memoryview(joined + last) if joined else last

    reused = memoryview(bytearray(PIECE_BYTES if whole is None else 0))
    for start in range(0, size, step := len(reused) or UNPACKED_AT_ONCE * PIECE_BYTES):
        plain = (reused if whole is None else whole[start:])[: min(step, size - start)]
        for at in range(0, len(plain), PIECE_BYTES):
            (tag,) = _TAG.unpack(take(_TAG.size))
            taken.append((tag, take(length_of(tag)), plain[at : at + PIECE_BYTES]))
        unpack_taken()
        yield plain
