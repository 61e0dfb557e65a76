"""The scheduler's state folder: ordered rows in SQLite, and large literals as files."""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import logging
import os
import queue
import sqlite3
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from io import BufferedReader
from itertools import compress
from pathlib import Path
from typing import BinaryIO

import xxhash

from slackwater.config.limits import MIB, PAGE
from slackwater.net.channel import Channel
from slackwater.protocol.base import as_checksum
from slackwater.runtime import StartError

log = logging.getLogger(__name__)

Entry = tuple[int, int, bytes | None]

FORMAT_VERSION = 1
RETRY_SECONDS = 0.5
_STATEMENT_ROWS = 4_000  # SQLite takes 32,766 values in a statement
_WAL_BYTES = 4 * MIB  # what the log shrinks back to after a burst
_PIECE_BYTES = MIB
_DIRTY_BYTES = 16 * MIB  # most of an upload that is in the page cache at once
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE entries (
        position INTEGER PRIMARY KEY, shelf INTEGER, name INTEGER, checksum INTEGER, blob BLOB
    );
    CREATE INDEX by_name ON entries (shelf, name);
    PRAGMA user_version = {FORMAT_VERSION};
    COMMIT;
"""


@dataclass(eq=False)
class _Call:
    entries: list[Entry] = field(default_factory=list)
    done: tuple[asyncio.AbstractEventLoop, Callable[[], None]] | None = None
    blobs: list[int] = field(default_factory=list)  # to delete


class Journal:
    """Rows of (shelf, name, blob). What is on disk is always a prefix of the calls to `write`."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.error = ""  # why writes are stuck, while they are
        self._folder = Path(folder).expanduser().absolute()
        self._path = self._folder / "journal.sqlite"
        self._blobs = self._folder / "blobs"
        self._calls: queue.SimpleQueue[_Call] = queue.SimpleQueue()
        self._closing = threading.Event()
        # A key may be uploaded again while its deletion is queued, which calls the deletion off.
        self._doomed: dict[int, _Call] = {}
        self._renaming = threading.Lock()
        with self._refusing(), contextlib.ExitStack() as resources:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = resources.enter_context(open(self._folder / "lock", "ab"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._path.touch(mode=0o600)
            self._database = resources.enter_context(self._connect())
            self._prepare_database()
            self._blobs.mkdir(mode=0o700, exist_ok=True)
            for draft in self._blobs.glob("*.part"):
                draft.unlink()
            _sync_folder(self._folder)
            with contextlib.suppress(PermissionError):  # a parent need not be readable
                _sync_folder(self._folder.parent)
            self._resources = resources.pop_all()
        self._writer = threading.Thread(target=self._write_calls, name="journal", daemon=True)
        self._writer.start()

    @contextlib.contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except BlockingIOError:
            raise self._refusal("is in use by another scheduler") from None
        except (OSError, sqlite3.OperationalError) as error:
            raise self._refusal(f"can't be used: {error}") from error
        except sqlite3.DatabaseError as error:
            raise self._refusal(f"is damaged ({error}): move it away to start afresh") from error

    def _refusal(self, cause: str) -> StartError:
        return StartError(f"the state folder {self._folder} {cause}")

    def _connect(self) -> contextlib.closing[sqlite3.Connection]:
        # A cached statement would keep a copy of the last blobs that were bound to it.
        return contextlib.closing(
            sqlite3.connect(
                self._path, isolation_level=None, check_same_thread=False, cached_statements=0
            )
        )

    def _prepare_database(self) -> None:
        execute = self._database.execute
        (version,) = execute("PRAGMA user_version").fetchone()
        if version > FORMAT_VERSION:
            raise self._refusal(
                f"has format {version}, from a later Slackwater; this one reads {FORMAT_VERSION}"
            )
        (finding,) = execute("PRAGMA quick_check(1)").fetchone()
        if finding != "ok":
            raise sqlite3.DatabaseError(" ".join(finding.split()))
        self._database.executescript(f"""
            PRAGMA page_size = {PAGE};
            PRAGMA auto_vacuum = FULL;
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA secure_delete = OFF;
            PRAGMA temp_store = MEMORY;
            PRAGMA journal_size_limit = {_WAL_BYTES};
        """)
        if version != FORMAT_VERSION:
            self._database.executescript(_SCHEMA)

    def load(self) -> Iterator[tuple[int, int, bytes]]:
        """Yields every durable row in the order appended. Raises StartError at a damaged one."""
        with self._refusing(), self._connect() as database:
            rows = database.execute(
                "SELECT shelf, name, checksum, blob FROM entries ORDER BY position"
            )
            for shelf, name, checksum, blob in rows:
                typed = type(shelf) is type(name) is int and type(blob) is bytes
                if not typed or checksum != _row_checksum(shelf, name, blob):
                    raise sqlite3.DatabaseError("a row does not match its checksum")
                yield shelf, name, blob

    def write(self, entries: list[Entry], done: Callable[[], None]) -> None:
        """Each entry appends a row or, with None for a blob, deletes all of its shelf and name.

        Never blocks. `done` is called on this loop once the entries, and all before, are durable.
        """
        self._calls.put(_Call(list(entries), (asyncio.get_running_loop(), done)))

    def close(self) -> None:
        """Flushes and unlocks. If the disk is failing, what is still queued is never `done`."""
        self._closing.set()
        self._calls.put(_Call())
        self._writer.join()
        self._resources.close()

    def _write_calls(self) -> None:
        calls: list[_Call] = []
        while True:
            if not calls and not self._closing.is_set():
                calls.append(self._calls.get())
            last_turn = self._closing.is_set()
            calls.extend(self._calls.get() for _ in range(self._calls.qsize()))
            if self._try_commit(calls):
                self._finish(calls)
                if any(blob is None for call in calls for _, _, blob in call.entries):
                    self._give_space_back()
                calls.clear()
            else:
                self._closing.wait(RETRY_SECONDS)
            if last_turn:
                return

    def _try_commit(self, calls: list[_Call]) -> bool:
        try:
            self._commit([entry for call in calls for entry in call.entries])
        except Exception as error:
            text = f"can't write to the state folder {self._folder}: {error}"
            if text != self.error:
                log.error("%s; trying again until it works", text)
            self.error = text
            return False
        if self.error:
            log.warning("the state folder %s can be written again", self._folder)
            self.error = ""
        return True

    def _commit(self, entries: list[Entry]) -> None:
        if not entries:
            return
        # Not `executemany`: it gives up the GIL for each row, and a busy loop keeps it for 5 ms.
        deleted, appended = _net_effect(entries)
        with self._database:
            execute = self._database.execute
            execute("BEGIN IMMEDIATE")
            for shelf, names in deleted.items():
                ordered = sorted(names)
                for start in range(0, len(ordered), _STATEMENT_ROWS):
                    some = ordered[start : start + _STATEMENT_ROWS]
                    marks = ",".join("?" * len(some))
                    execute(
                        f"DELETE FROM entries WHERE shelf = ? AND name IN ({marks})", [shelf, *some]
                    )
            for start in range(0, len(appended), _STATEMENT_ROWS):
                rows = appended[start : start + _STATEMENT_ROWS]
                marks = ",".join(["(?,?,?,?)"] * len(rows))
                execute(
                    f"INSERT INTO entries (shelf, name, checksum, blob) VALUES {marks}",
                    [value for row in rows for value in row],
                )

    def _give_space_back(self) -> None:
        # The file only shrinks at a checkpoint, which a quiet scheduler would not reach for long.
        with contextlib.suppress(OSError, sqlite3.Error):
            (pages,) = self._database.execute("PRAGMA page_count").fetchone()
            if self._path.stat().st_size > pages * PAGE + _WAL_BYTES:
                self._database.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def _finish(self, calls: list[_Call]) -> None:
        for call in calls:
            for key in call.blobs:
                self._unlink_blob(key, call)
            if call.done is not None:
                loop, done = call.done
                with contextlib.suppress(RuntimeError):  # the loop has closed
                    loop.call_soon_threadsafe(done)

    async def receive_blob(self, key: int, size: int, checksum: int, channel: Channel) -> str:
        """Reads `size` raw bytes and stores them durably. Returns "", or why they were not kept.

        Raises OSError only if the channel fails.
        """
        piece = memoryview(bytearray(min(size, _PIECE_BYTES)))
        draft = _Draft(self._blobs)
        try:
            for start in range(0, size, _PIECE_BYTES):
                await channel.receive_into(piece[: size - start])
                await asyncio.to_thread(draft.append, piece[: size - start])
            return (await asyncio.to_thread(self._publish, [(key, checksum, draft)]))[0]
        finally:
            await asyncio.to_thread(draft.discard)

    def store_blobs(self, blobs: list[tuple[int, int, bytearray]]) -> list[str]:
        """Like `receive_blob` for each (key, checksum, bytes), but blocks, and shares the syncs."""
        drafts = [(key, checksum, _Draft(self._blobs)) for key, checksum, _ in blobs]
        try:
            for (_, _, draft), (_, _, data) in zip(drafts, blobs, strict=True):
                draft.append(memoryview(data))
            return self._publish(drafts)
        finally:
            for _, _, draft in drafts:
                draft.discard()

    def _publish(self, drafts: list[tuple[int, int, _Draft]]) -> list[str]:
        try:
            # Every file is synced before any is renamed, or each rename would cost a commit.
            intact = [draft.seal() == checksum for _, checksum, draft in drafts]
            for key, _, draft in compress(drafts, intact):
                with self._renaming:
                    os.replace(draft.path, self._blob_path(key))
                    self._doomed.pop(key, None)
            _sync_folder(self._blobs)
        except OSError as error:
            text = f"the scheduler can't write to its state folder {self._folder}: {error}"
            return [text] * len(drafts)
        return ["" if each else "the upload does not match its checksum" for each in intact]

    def open_blob(self, key: int) -> BufferedReader | None:
        if key in self._doomed:
            return None
        try:
            return open(self._blob_path(key), "rb")
        except FileNotFoundError:
            return None

    def has_blob(self, key: int) -> bool:
        return key not in self._doomed and self._blob_path(key).exists()

    def blob_keys(self) -> list[int]:
        doomed = self._doomed.copy()
        keys = (int(name) for name in os.listdir(self._blobs) if name.isdecimal())
        return sorted(key for key in keys if key not in doomed)

    def delete_blobs(self, keys: Iterable[int]) -> None:
        """Hides the blobs at once, and removes their files when earlier writes are durable."""
        call = _Call(blobs=list(keys))
        self._doomed.update(dict.fromkeys(call.blobs, call))
        self._calls.put(call)

    def _unlink_blob(self, key: int, call: _Call) -> None:
        with self._renaming:
            if self._doomed.get(key) is call:
                try:
                    self._blob_path(key).unlink(missing_ok=True)
                except OSError as error:
                    log.warning("can't delete from the state folder: %s", error)
                del self._doomed[key]

    def _blob_path(self, key: int) -> Path:
        return self._blobs / str(key)


class _Draft:
    """A blob on its way in. A disk error waits for `seal`, so the upload is read to its end."""

    def __init__(self, folder: Path) -> None:
        self.path = ""
        self._folder = folder
        self._file: BinaryIO | None = None
        self._hash = xxhash.xxh3_64()
        self._dirty = 0
        self._error: OSError | None = None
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


def _net_effect(
    entries: list[Entry],
) -> tuple[dict[int, set[int]], list[tuple[int, int, int, bytes]]]:
    """Returns the names to delete from each shelf, and the rows to append after that."""
    deleted: dict[int, set[int]] = defaultdict(set)
    appended = []
    for shelf, name, blob in reversed(entries):
        if blob is None:
            deleted[shelf].add(name)
        elif name not in deleted.get(shelf, ()):
            appended.append((shelf, name, _row_checksum(shelf, name, blob), blob))
    appended.reverse()
    return deleted, appended


def _row_checksum(shelf: int, name: int, blob: bytes) -> int:
    # SQLite checks the shape of its pages, but not what they hold.
    return as_checksum(xxhash.xxh3_64_intdigest(blob, seed=name) + shelf)


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
