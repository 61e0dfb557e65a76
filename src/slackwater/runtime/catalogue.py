"""Lists what is in a spill file, for the next worker that starts in the same folder.

Format 1 is a table of fixed-size rows. The first holds MARK, which ends with the version. Each
other row is zeros, or a copy's fields followed by their checksum. Rows are never synced: a copy
is checked against its own checksum before any use, so a lost or stale row costs only time.
"""

from __future__ import annotations

import contextlib
import logging
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from xxhash import xxh3_64_intdigest

from slackwater.core.worker.effects import Copy

log = logging.getLogger(__name__)

MARK = b"slackwater spill catalogue 1"
# Its turn, key, size, checksum, basis, place on disk, scheduler and index digest.
_FIELDS = struct.Struct("<7qQ")
_ROW_BYTES = _FIELDS.size + 8
_EMPTY = bytes(_ROW_BYTES)
_HEAD = MARK.ljust(_ROW_BYTES, b"\0")


def _sealed(fields: bytes) -> bytes:
    return fields + xxh3_64_intdigest(fields).to_bytes(8, "little")


class Catalogue:
    """`add` and `remove` take effect at the next `flush`, in order, and never block the caller."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._writer = ThreadPoolExecutor(1, "catalogue")
        self._rows: dict[int, int] = {}  # by the copy's place on disk
        self._free_rows: list[int] = []
        self._changes: dict[int, bytes] = {}
        self._turn = 0

    def __len__(self) -> int:
        return len(self._rows)

    def load(self) -> list[Copy]:
        """The copies that it lists, newest first. A file of another format lists none."""
        found: dict[int, tuple[int, Copy]] = {}
        with open(self._descriptor, "rb", closefd=False) as file:
            known = file.read(_ROW_BYTES) == _HEAD
            while known and len(row := file.read(_ROW_BYTES)) == _ROW_BYTES:
                if row == _EMPTY or row != _sealed(row[: _FIELDS.size]):
                    continue
                turn, key, size, checksum, basis, disk, scheduler, index = _FIELDS.unpack_from(row)
                if turn > found.get(disk, (0,))[0]:
                    copy = Copy(key, size, checksum, basis, disk=disk, recorded_by=scheduler)
                    copy.index_digest = index
                    found[disk] = turn, copy
        copies = [copy for _, copy in sorted(found.values(), key=lambda each: each[0])]
        self._changes[0] = _HEAD
        for copy in copies:  # written afresh, with no gaps
            self.add(copy, copy.disk, copy.recorded_by)
        self._write(self._changes)
        self._changes = {}
        os.ftruncate(self._descriptor, _ROW_BYTES * (len(copies) + 1))
        return copies[::-1]

    def add(self, copy: Copy, disk: int, scheduler: int) -> None:
        self._turn += 1
        row = self._rows[disk] = self._free_rows.pop() if self._free_rows else len(self._rows) + 1
        names = copy.key, copy.size, copy.checksum, copy.basis
        fields = _FIELDS.pack(self._turn, *names, disk, scheduler, copy.index_digest)
        self._changes[row] = _sealed(fields)

    def remove(self, disk: int) -> None:
        if row := self._rows.pop(disk, 0):
            self._free_rows.append(row)
            self._changes[row] = _EMPTY

    def flush(self) -> None:
        if self._changes:
            self._writer.submit(self._write, self._changes)
            self._changes = {}

    def close(self, keep: bool) -> None:
        self.flush()
        self._writer.shutdown()
        if not keep:
            with contextlib.suppress(OSError):
                self._path.unlink()

    def _write(self, changes: dict[int, bytes]) -> None:
        try:
            for row, content in changes.items():
                os.pwrite(self._descriptor, content, row * _ROW_BYTES)
        except OSError as error:  # the disk is full or failing, which spilling will report
            log.debug("can't write %s: %s", self._path, error)
