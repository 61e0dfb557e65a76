"""Literals in the state folder: each in a file that is named by its key, or in a pack.

If a crash leaves a key in several, its own file is the latest, and then the highest pack.
"""

from __future__ import annotations

import asyncio
import contextlib
import errno
import logging
import os
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from itertools import count
from math import inf
from pathlib import Path
from typing import BinaryIO, Protocol

import xxhash

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.base.quota import RESERVED_BYTES
from slackwater.protocol.base import as_checksum
from slackwater.runtime.scheduler.state import packs
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.packs import Opened, Pack, Place
from slackwater.system.folders import sync_folder

log = logging.getLogger(__name__)

MISMATCH = "the upload does not match its checksum"  # any other refusal is the disk's
PACKED_BYTES = 512 * KIB  # beside a larger value, a file of its own costs little
_TRUSTED_SECONDS = 86_400.0  # for which a file that looks unchanged is not read again
_NOT_THE_FILES_FAULT = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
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
        self._keepers = 0
        self._put_off: list[Callable[[], None]] = []  # deletions, while there are keepers
        folder.mkdir(mode=0o700, exist_ok=True)
        for draft in folder.glob("*.part"):
            draft.unlink()
        self._own_files = set(self._alone())
        self._packs: dict[int, Pack] = {}  # by key
        self._numbers = count(self._read_packs() + 1)

    def _read_packs(self) -> int:
        """Returns the highest one's number."""
        stems = (path.stem for path in self._folder.glob(f"*{packs.SUFFIX}"))
        numbers = sorted((int(stem) for stem in stems if stem.isdecimal()), reverse=True)
        for number in numbers:
            try:
                pack = Pack.read(self._folder / f"{number}{packs.SUFFIX}")
                stale = {key for key in pack.places if key in self._own_files or key in self._packs}
                self._packs |= dict.fromkeys(pack.places.keys() - stale, pack)
                if stale or not pack.places:
                    pack.free(stale)
            except OSError as error:
                if error.errno in _NOT_THE_FILES_FAULT:
                    raise
                log.warning("can't use a file in the state folder: %s", error)
        return max(numbers, default=0)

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
        draft, digest = self._draft(size), xxhash.xxh3_64()

        def append(data: memoryview) -> None:
            digest.update(data)
            draft.append([data])

        try:
            for start in range(0, size, _PIECE_BYTES):
                await channel.receive_into(piece[: size - start])
                await asyncio.to_thread(append, piece[: size - start])
                progress()
            draft.checksums[key] = as_checksum(digest.intdigest())
            if checksum not in (draft.checksums[key], 0):
                return MISMATCH
            return (await asyncio.to_thread(self._publish, [draft])).get(key, "")
        finally:
            await asyncio.to_thread(draft.discard)

    def store(self, blobs: list[tuple[int, int, bytearray]]) -> list[str]:
        """Like `receive` for each (key, checksum, bytes), but blocks, and shares the syncs."""
        values, checksums, matches = {}, {}, []
        for key, checksum, data in blobs:
            found = as_checksum(xxhash.xxh3_64_intdigest(data))
            matches.append(checksum in (found, 0))
            if matches[-1]:
                values[key], checksums[key] = data, found
        drafts: list[_Draft] = []
        try:
            for keys in self._files_for(values):
                places, pieces = None, [memoryview(values[keys[0]])]
                if len(keys) > 1:
                    places, pieces = packs.lay_out({key: values[key] for key in keys})
                drafts.append(draft := self._draft(sum(map(len, pieces))))
                draft.checksums, draft.places = {key: checksums[key] for key in keys}, places
                draft.append(pieces)
            errors = self._publish(drafts)
        finally:
            for draft in drafts:
                draft.discard()
        return [
            errors.get(key, "") if is_whole else MISMATCH
            for (key, _, _), is_whole in zip(blobs, matches, strict=True)
        ]

    def _files_for(self, values: dict[int, bytearray]) -> list[list[int]]:
        small = [key for key, data in values.items() if len(data) <= PACKED_BYTES]
        step = packs.MOST_VALUES
        large = [[key] for key, data in values.items() if len(data) > PACKED_BYTES]
        return [small[at : at + step] for at in range(0, len(small), step)] + large

    def _publish(self, drafts: list[_Draft]) -> dict[int, str]:
        """Returns why any were not kept, by key."""
        errors: dict[int, str] = {}
        sealed = []
        for draft in drafts:
            try:
                draft.seal()
                sealed.append(draft)
            except OSError as error:
                errors |= dict.fromkeys(draft.checksums, self._explain(error))
        keys = [key for draft in sealed for key in draft.checksums]
        replaced: list[tuple[int, Pack]] = []
        try:
            with self._disk.writing():
                # Every file is synced before any is renamed, or each rename would cost a commit.
                for draft in sealed:
                    replaced += self._rename(draft)
                    self._disk.literal_failed_at = -inf
                sync_folder(self._folder)
                self._drop_replaced(keys, replaced)
        except OSError as error:
            return errors | dict.fromkeys(keys, self._explain(error))
        self.watcher(keys, True)
        return errors

    def _rename(self, draft: _Draft) -> list[tuple[int, Pack]]:
        """Returns the packs that had its keys."""
        with self._renaming:
            replaced = [(key, self._packs[key]) for key in draft.checksums if key in self._packs]
            if draft.places:
                path = self._folder / f"{next(self._numbers)}{packs.SUFFIX}"
                os.replace(draft.path, path)
                self._packs |= dict.fromkeys(draft.places, Pack(path, draft.places))
            else:
                (key,) = draft.checksums
                os.replace(draft.path, path := self._path(key))
                self._packs.pop(key, None)
                self._own_files.add(key)
            looks, now = _looks(path), time.monotonic()
            for key, checksum in draft.checksums.items():
                self._doomed.pop(key, None)
                self.checksums[key] = checksum
                self._read[key] = looks, now, checksum
        return replaced

    def _drop_replaced(self, keys: list[int], replaced: list[tuple[int, Pack]]) -> None:
        with self._renaming:
            _free(replaced)
            files = [key for key in keys if key in self._packs and key in self._own_files]
            for key in files:
                self._unlink(key)
        if files:  # or a crash could bring them back, and they would pass for the latest
            sync_folder(self._folder)

    def _explain(self, error: OSError) -> str:
        if not isinstance(error, _NoRoom):
            self._disk.literal_failed_at = time.monotonic()
        return f"the scheduler can't write to its state folder {self._folder.parent}: {error}"

    def open(self, key: int, hidden: bool = False) -> Opened | None:
        return None if key in self._doomed and not hidden else self._open(key)

    def read(self, key: int, start: int, size: int) -> bytes:
        """Part of one, or nothing if it is absent."""
        with self.open(key) or contextlib.nullcontext() as file:
            return file.read(start, size) if file else b""

    def _open(self, key: int) -> Opened | None:
        while True:
            pack = self._packs.get(key)
            with contextlib.suppress(FileNotFoundError):
                if opened := pack.open(key) if pack else Opened(self._path(key)):
                    return opened
            if self._packs.get(key) is pack:  # or it has just been stored again
                return None

    def stored(self, hidden: bool = False) -> list[int]:
        doomed = {} if hidden else self._doomed.copy()
        # Packs are listed twice, as a key that is stored again may move either way meanwhile.
        return sorted({*self._packs, *self._alone(), *self._packs}.difference(doomed))

    def _alone(self) -> list[int]:
        return [int(name) for name in os.listdir(self._folder) if name.isdecimal()]

    def checksum(self, key: int) -> int:
        """Of what the file holds now, or 0 if it is missing or unreadable. Blocks."""
        try:
            pack = self._packs.get(key)
            path = pack.path if pack else self._path(key)
            looks, now = _looks(path), time.monotonic()
            if (
                (read := self._read.get(key))
                and read[0] == looks
                and now < read[1] + _TRUSTED_SECONDS
            ):
                return read[2]
            if (pack and not pack.lists(key)) or not (file := self._open(key)):
                return 0 if self._packs.get(key) is pack else self.checksum(key)
            digest = xxhash.xxh3_64()
            with file:
                for start in range(0, file.size, _PIECE_BYTES):
                    digest.update(file.read(start, _PIECE_BYTES))
        except OSError as error:
            if error.errno in _NOT_THE_FILES_FAULT:
                raise
            return 0 if self._packs.get(key) is pack else self.checksum(key)
        checksum = as_checksum(digest.intdigest())
        with self._renaming:
            if self._packs.get(key) is pack and path.exists():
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

    def hide(self, keys: Iterable[int]) -> Callable[[], None]:
        """Makes these absent at once. The function that it returns deletes their files."""
        doomed = list(keys)
        self._doomed.update(dict.fromkeys(doomed, doomed))
        self.watcher(doomed, False)

        def delete() -> None:
            for at in range(0, len(doomed), packs.MOST_VALUES):
                with self._renaming:
                    if self._keepers:
                        return self._put_off.append(delete)
                    page = dict.fromkeys(doomed[at : at + packs.MOST_VALUES])
                    self._delete([key for key in page if self._doomed.get(key) is doomed])

        return delete

    @contextlib.asynccontextmanager
    async def keeping(self) -> AsyncIterator[None]:
        """Meanwhile literals are only hidden, and their files stay."""
        self._keepers += 1
        try:
            yield
        finally:
            with self._renaming:
                self._keepers -= 1
                put_off, self._put_off = self._put_off, []
            await asyncio.to_thread(lambda: [delete() for delete in put_off])

    def _delete(self, keys: list[int]) -> None:
        packed = {key: self._packs.pop(key) for key in keys if key in self._packs}
        _free(packed.items())
        for key in keys:
            if key in self._own_files or key not in packed:
                with _deleting():
                    self._unlink(key)
            del self._doomed[key]
            self.checksums.pop(key, None)
            self._read.pop(key, None)

    def _unlink(self, key: int) -> None:
        self._path(key).unlink(missing_ok=True)
        self._own_files.discard(key)

    def _draft(self, size: int) -> _Draft:
        self._disk.measure()
        if size <= (room := max(self._disk.free - RESERVED_BYTES, 0)):
            return _Draft(self._folder, self._disk, None)
        self._disk.refused(size)
        full = _NoRoom(f"its disk has room for {room:,} bytes, and this value has {size:,}")
        return _Draft(self._folder, self._disk, full)

    def _path(self, key: int) -> Path:
        return self._folder / str(key)


def _looks(path: Path) -> object:
    status = path.stat()
    return status.st_ino, status.st_size, status.st_ctime_ns


def _free(values: Iterable[tuple[int, Pack]]) -> None:
    by_pack = defaultdict(list)
    for key, pack in values:
        by_pack[pack].append(key)
    for pack, keys in by_pack.items():
        with _deleting():
            pack.free(keys)


@contextlib.contextmanager
def _deleting() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        log.warning("can't delete from the state folder: %s", error)


class _NoRoom(OSError):
    pass


class _Draft:
    """A file on its way in. A disk error waits for `seal`, so the upload is read to its end."""

    def __init__(self, folder: Path, disk: Disk, error: OSError | None) -> None:
        self.path = ""
        self.checksums: dict[int, int] = {}  # by key
        self.places: dict[int, Place] | None = None  # if it is a pack
        self._disk = disk
        self._folder = folder
        self._file: BinaryIO | None = None
        self._dirty = 0
        self._error = error
        self._busy = threading.Lock()  # a cancelled upload's last write may still be running

    def append(self, pieces: list[memoryview]) -> None:
        with self._busy, self._disk.writing():
            if self._error is not None:
                return
            try:
                file = self._opened()
                self._dirty += sum(map(len, pieces))
                written = os.writev(file.fileno(), pieces)
                for piece in pieces:  # what is left, which mostly raises the reason
                    if written < len(piece):
                        file.write(piece[max(written, 0) :])
                    written -= len(piece)
                file.flush()
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # starts the writing
                if self._dirty >= _DIRTY_BYTES:
                    self._sync()
            except OSError as error:
                self._error = error

    def seal(self) -> None:
        """Makes the bytes durable."""
        with self._busy, self._disk.writing():
            if self._error is not None:
                raise self._error
            self._sync()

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
