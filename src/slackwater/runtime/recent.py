"""The latest results' checksums, in rings that outlive the scheduler process.

The journal is written a moment late. These entries cover that moment at no system call's
cost, and each names the inputs that it came from, so a stale or torn one does no harm.
A second ring has the checksums of tiles' members. Its entries vary in length, so each begins
with a mark, and is sealed.
"""

from __future__ import annotations

import mmap
import os
import struct
from collections.abc import Sequence
from pathlib import Path

from xxhash import xxh3_64_digest

from slackwater.config.limits import MIB
from slackwater.protocol.workers import Made

ENTRIES = 1 << 15
MEMBERS_BYTES = MIB  # 8 for each member
_ENTRY = struct.Struct("<qqq")
_BUNDLE = struct.Struct("<qq")  # its key and checksum, which come before its members'
_MARK = b"\xffmember\xfe"
_SEAL_BYTES = 8


class Recent:
    def __init__(self, folder: str) -> None:
        """The number in each file's name is its format's version."""
        path = Path(folder).expanduser()
        self._results = _open(path / "recent-1", ENTRIES * _ENTRY.size)
        self._members = _open(path / "members-1", MEMBERS_BYTES)

    def read(self) -> list[Made]:
        members = self._read_members()
        return [
            (key, checksum, basis, members.get((key, checksum), b""))
            for key, checksum, basis in _ENTRY.iter_unpack(self._results)
            if key
        ]

    def add(self, entries: Sequence[Made]) -> None:
        """Members go first, so that a crash leaves no bundle without them."""
        bundles = [_BUNDLE.pack(*each[:2]) + each[3] for each in entries if each[3]]
        if bundles:
            _write(self._members, [_sealed(each) for each in bundles])
        _write(self._results, [_ENTRY.pack(*each[:3]) for each in entries])

    def _read_members(self) -> dict[tuple[int, ...], bytes]:
        ring, found = bytes(self._members), {}
        first, *pieces = ring.split(_MARK)
        if pieces:
            pieces[-1] += first  # which went round the end
        for piece in pieces:
            seal, rest = piece[:_SEAL_BYTES], piece[_SEAL_BYTES:]
            body = rest[8 : 8 + int.from_bytes(rest[:8], "little")]
            if xxh3_64_digest(body) == seal:
                found[_BUNDLE.unpack_from(body)] = body[_BUNDLE.size :]
        return found


def _sealed(body: bytes) -> bytes:
    """Every part is a multiple of 8 bytes, so the ring's end never divides a mark."""
    return _MARK + xxh3_64_digest(body) + len(body).to_bytes(8, "little") + body


def _open(path: Path, size: int) -> mmap.mmap:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.posix_fallocate(descriptor, 0, size)
        return mmap.mmap(descriptor, size)
    finally:
        os.close(descriptor)


def _write(ring: mmap.mmap, entries: list[bytes]) -> None:
    packed = b"".join(entries)[-len(ring) :]
    room = len(ring) - ring.tell()
    ring.write(packed[:room])
    if len(packed) > room:
        ring.seek(0)
        ring.write(packed[room:])
