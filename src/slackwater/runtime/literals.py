"""Large literals in the state folder: one file for each, named by its key."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import logging
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from io import BufferedReader
from itertools import compress
from math import inf
from operator import not_
from pathlib import Path
from typing import BinaryIO, Protocol

import xxhash

from slackwater.config.limits import MIB
from slackwater.core.scheduler.serving.quota import RESERVED_BYTES
from slackwater.protocol.base import as_checksum
from slackwater.runtime.disk import Disk

log = logging.getLogger(__name__)

MISMATCH = "the upload does not match its checksum"  # any other refusal is the disk's
_TRUSTED_SECONDS = 86_400.0  # for which a file that looks unchanged is not read again
_PIECE_BYTES = MIB
_DIRTY_BYTES = 16 * MIB  # most of an upload that is in the page cache at once


class Reader(Protocol):
    async def receive_into(self, view: memoryview, /) -> None: ...


class Literals:
    """A file appears whole, checked and synced, or not at all. Safe to call from any thread."""

    def __init__(self, folder: Path, disk: Disk) -> None:
        self.watcher: Callable[[list[int], bool], object] = lambda keys, stored: None
        self.checksums: dict[int, int] = {}  # of each file, when it was stored or first read
        self._folder = folder
        self._disk = disk
        self._read: dict[int, tuple[object, float, int]] = {}  # its looks, when, and its checksum
        # A key may be uploaded again while its deletion is queued, which calls the deletion off.
        self._doomed: dict[int, list[int]] = {}
        self._renaming = threading.Lock()
        folder.mkdir(mode=0o700, exist_ok=True)
        for draft in folder.glob("*.part"):
            draft.unlink()

    async def receive(
        self,
        key: int,
        size: int,
        checksum: int,
        channel: Reader,
        progress: Callable[[], object] = lambda: None,
    ) -> str:
        """Reads `size` raw bytes and stores them durably. Returns "", or why they were not kept.

        A checksum of 0 is not checked. Raises OSError only if the channel fails.
        """
        piece = memoryview(bytearray(min(size, _PIECE_BYTES)))
        draft = self._draft(size)
        try:
            for start in range(0, size, _PIECE_BYTES):
                await channel.receive_into(piece[: size - start])
                await asyncio.to_thread(draft.append, piece[: size - start])
                progress()
            return (await asyncio.to_thread(self._publish, [(key, checksum, draft)]))[0]
        finally:
            await asyncio.to_thread(draft.discard)

    def store(self, blobs: list[tuple[int, int, bytearray]]) -> list[str]:
        """Like `receive` for each (key, checksum, bytes), but blocks, and shares the syncs."""
        drafts = [(key, checksum, self._draft(len(data))) for key, checksum, data in blobs]
        try:
            for (_, _, draft), (_, _, data) in zip(drafts, blobs, strict=True):
                draft.append(memoryview(data))
            return self._publish(drafts)
        finally:
            for _, _, draft in drafts:
                draft.discard()

    def _publish(self, drafts: list[tuple[int, int, _Draft]]) -> list[str]:
        errors = [self._seal(draft, checksum) for _, checksum, draft in drafts]
        try:
            # Every file is synced before any is renamed, or each rename would cost a commit.
            for key, _, draft in compress(drafts, map(not_, errors)):
                with self._disk.writing(), self._renaming:
                    os.replace(draft.path, self._path(key))
                    self._doomed.pop(key, None)
                    self.checksums[key] = draft.checksum
                    self._read[key] = self._looks(key), time.monotonic(), draft.checksum
                self._disk.literal_failed_at = -inf
            with self._disk.writing():
                sync_folder(self._folder)
        except OSError as error:
            return [self._explain(error)] * len(drafts)
        self.watcher([key for key, _, _ in compress(drafts, map(not_, errors))], True)
        return errors

    def _seal(self, draft: _Draft, checksum: int) -> str:
        try:
            return "" if checksum in (draft.seal(), 0) else MISMATCH
        except OSError as error:
            return self._explain(error)

    def _explain(self, error: OSError) -> str:
        if not isinstance(error, _NoRoom):
            self._disk.literal_failed_at = time.monotonic()
        return f"the scheduler can't write to its state folder {self._folder.parent}: {error}"

    def open(self, key: int) -> BufferedReader | None:
        if key in self._doomed:
            return None
        try:
            return open(self._path(key), "rb")
        except FileNotFoundError:
            return None

    def stored(self) -> list[int]:
        doomed = self._doomed.copy()
        keys = (int(name) for name in os.listdir(self._folder) if name.isdecimal())
        return sorted(key for key in keys if key not in doomed)

    def checksum(self, key: int) -> int:
        """Of what the file holds now, or 0 if it is missing or unreadable. Blocks."""
        try:
            looks, now = self._looks(key), time.monotonic()
            if (
                (read := self._read.get(key))
                and read[0] == looks
                and now < read[1] + _TRUSTED_SECONDS
            ):
                return read[2]
            digest = xxhash.xxh3_64()
            with open(self._path(key), "rb") as file:
                while piece := file.read(_PIECE_BYTES):
                    digest.update(piece)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):  # not the file's fault
                raise
            return 0
        checksum = as_checksum(digest.intdigest())
        with self._renaming:
            if self._path(key).exists():
                self._read[key] = looks, now, checksum
                self.checksums.setdefault(key, checksum)
        return checksum

    def distrust(self, key: int) -> None:
        """Has the file read again, since a disk can damage one without changing its looks."""
        self._read.pop(key, None)

    def contents(self) -> dict[int, int]:
        """The present checksum of each file. Blocks."""
        return {key: self.checksum(key) for key in self.stored()}

    def faulty(self, expected: dict[int, int]) -> dict[int, int]:
        """Those of these checksums that no file has. Blocks."""
        return {key: each for key, each in expected.items() if self.checksum(key) != each}

    def _looks(self, key: int) -> object:
        status = self._path(key).stat()
        return status.st_ino, status.st_size, status.st_ctime_ns

    def hide(self, keys: Iterable[int]) -> Callable[[], None]:
        """Makes these absent at once. The function that it returns deletes their files."""
        doomed = list(keys)
        self._doomed.update(dict.fromkeys(doomed, doomed))
        self.watcher(doomed, False)

        def delete() -> None:
            for key in doomed:
                with self._renaming:
                    if self._doomed.get(key) is doomed:
                        try:
                            self._path(key).unlink(missing_ok=True)
                        except OSError as error:
                            log.warning("can't delete from the state folder: %s", error)
                        del self._doomed[key]
                        self.checksums.pop(key, None)
                        self._read.pop(key, None)

        return delete

    def _draft(self, size: int) -> _Draft:
        self._disk.measure()
        if size <= (room := max(self._disk.free - RESERVED_BYTES, 0)):
            return _Draft(self._folder, self._disk, None)
        self._disk.refused(size)
        full = _NoRoom(f"its disk has room for {room:,} bytes, and this value has {size:,}")
        return _Draft(self._folder, self._disk, full)

    def _path(self, key: int) -> Path:
        return self._folder / str(key)


class _NoRoom(OSError):
    pass


class _Draft:
    """A blob on its way in. A disk error waits for `seal`, so the upload is read to its end."""

    def __init__(self, folder: Path, disk: Disk, error: OSError | None) -> None:
        self.path = ""
        self.checksum = 0  # once it is sealed
        self._disk = disk
        self._folder = folder
        self._file: BinaryIO | None = None
        self._hash = xxhash.xxh3_64()
        self._dirty = 0
        self._error = error
        self._busy = threading.Lock()  # a cancelled upload's last write may still be running

    def append(self, piece: memoryview) -> None:
        with self._busy, self._disk.writing():
            if self._error is not None:
                return
            self._hash.update(piece)
            try:
                file = self._opened()
                self._dirty += file.write(piece)
                file.flush()
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # starts the writing
                if self._dirty >= _DIRTY_BYTES:
                    self._sync()
            except OSError as error:
                self._error = error

    def seal(self) -> int:
        """Makes the bytes durable and returns their checksum."""
        with self._busy, self._disk.writing():
            if self._error is not None:
                raise self._error
            self._sync()
            self.checksum = as_checksum(self._hash.intdigest())
            return self.checksum

    def discard(self) -> None:
        with self._busy:
            self._error = OSError("the upload was abandoned")
            if self._file is not None:
                with contextlib.suppress(OSError):
                    os.unlink(self.path)
                with contextlib.suppress(OSError):
                    self._file.close()

    def _opened(self) -> BinaryIO:
        if self._file is None:
            descriptor, self.path = tempfile.mkstemp(suffix=".part", dir=self._folder)
            self._file = os.fdopen(descriptor, "wb")
        return self._file

    def _sync(self) -> None:
        file = self._opened()
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self._dirty = 0


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
