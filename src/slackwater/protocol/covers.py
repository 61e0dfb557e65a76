"""What a task's name covers, for its process to compare with what the task looks at.

It follows the pickle in the payload of each task that is submitted with a cached one.
"""

from __future__ import annotations

import struct
from enum import IntEnum

from msgspec import Struct, msgpack
from xxhash import xxh3_64_intdigest

from slackwater.protocol.slots import COVER_MARK

_END = struct.Struct("<Ic")  # its length, and COVER_MARK


class Sort(IntEnum):
    """Of an entry, which is a digest of this, a path or URL, and perhaps a version."""

    FILE = 0  # or a folder's listing, with its version
    FOLDER = 1  # that it is one
    ABSENT = 2  # with the version of the nearest folder above it
    OBJECT = 3  # by itself, and with its ETag or with none if it is absent
    OBJECTS = 4  # all that are below it


class Listing(Struct, array_like=True):
    """What was below a folder of objects. A large one leaves its older objects out."""

    urls: set[int]  # the `url_digest` of each object and folder
    until: float  # the second in which the latest of those left out was written, at its store


class Cover(Struct, array_like=True):
    entries: set[int] = set()
    trees: dict[int, int] = {}  # by a folder's FILE entry: when anything in it last changed
    modules: dict[str, list[int]] = {}  # the digests of each of the user's own, wherever it is
    functions: int = 0  # a digest of those that it calls
    submission: int = 0
    plugins: set[str] = set()  # the digests of their files
    packages: list[int] = []  # as in `Surroundings`
    listings: dict[int, Listing] = {}  # by a folder's OBJECTS entry

    def add(self, other: Cover) -> None:
        self.entries |= other.entries
        self.trees |= other.trees
        self.modules |= other.modules
        self.listings |= other.listings

    def __len__(self) -> int:
        return len(self.entries) + len(self.trees)

    def packed(self) -> bytes:
        data = msgpack.encode(self)
        return data + _END.pack(len(data), COVER_MARK)


def entry(sort: Sort, place: str, version: int = 0) -> int:
    return xxh3_64_intdigest(f"{sort:d} {version} {place}".encode(errors="surrogatepass"))


def url_digest(url: str) -> int:
    return entry(Sort.OBJECT, url) >> 32


def cover_in(payload: bytes) -> Cover:
    size, _ = _END.unpack(payload[-_END.size :])
    return msgpack.decode(payload[-_END.size - size : -_END.size], type=Cover)
