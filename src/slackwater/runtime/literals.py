"""Large literals in the state folder: one file for each, named by its key."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable
from io import BufferedReader
from itertools import compress
from operator import not_
from pathlib import Path
from typing import BinaryIO

import xxhash

from slackwater.config.limits import MIB
from slackwater.core.scheduler.quota import RESERVED_BYTES
from slackwater.net.channel import Channel
from slackwater.protocol.base import as_checksum

log = logging.getLogger(__name__)

_PIECE_BYTES = MIB
_DIRTY_BYTES = 16 * MIB  # most of an upload that is in the page cache at once


class Literals:
    """A file appears whole, checked and synced, or not at all. Safe to call from any thread."""

    def __init__(self, folder: Path) -> None:
        self.watcher: Callable[[list[int], bool], object] = lambda keys, stored: None
        self._folder = folder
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
        channel: Channel,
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
                with self._renaming:
                    os.replace(draft.path, self._path(key))
                    self._doomed.pop(key, None)
            sync_folder(self._folder)
        except OSError as error:
            return [self._explain(error)] * len(drafts)
        self.watcher([key for key, _, _ in compress(drafts, map(not_, errors))], True)
        return errors

    def _seal(self, draft: _Draft, checksum: int) -> str:
        try:
            return "" if checksum in (draft.seal(), 0) else "the upload does not match its checksum"
        except OSError as error:
            return self._explain(error)

    def _explain(self, error: OSError) -> str:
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

        return delete

    def _draft(self, size: int) -> _Draft:
        room = max(shutil.disk_usage(self._folder).free - RESERVED_BYTES, 0)
        full = OSError(f"its disk has room for {room:,} bytes, and this value has {size:,}")
        return _Draft(self._folder, full if size > room else None)

    def _path(self, key: int) -> Path:
        return self._folder / str(key)


class _Draft:
    """A blob on its way in. A disk error waits for `seal`, so the upload is read to its end."""

    def __init__(self, folder: Path, error: OSError | None) -> None:
        self.path = ""
        self._folder = folder
        self._file: BinaryIO | None = None
        self._hash = xxhash.xxh3_64()
        self._dirty = 0
        self._error = error
        self._busy = threading.Lock()  # a cancelled upload's last write may still be running

    def append(self, piece: memoryview) -> None:
        with self._busy:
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
        with self._busy:
            if self._error is not None:
                raise self._error
            self._sync()
            return as_checksum(self._hash.intdigest())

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
