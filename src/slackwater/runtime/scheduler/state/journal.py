"""The scheduler's state folder: ordered, checksummed rows in SQLite, beside its literals."""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import logging
import os
import queue
import sqlite3
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from slackwater.config.limits import KIB, MIB
from slackwater.core.state.stored import EXPENDABLE
from slackwater.former import state as former_state
from slackwater.former.effects import SEARCHED_BYTES
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.journal_count import (
    COMMITS,
    COUNT,
    pack_count,
    unpack_count,
)
from slackwater.runtime.scheduler.state.journal_errors import is_for_good, may_pass
from slackwater.runtime.scheduler.state.journal_rows import (
    begin_reading,
    file_entries,
    row_checksum,
)
from slackwater.runtime.scheduler.state.journal_shortage import BALLAST_BYTES, Shortage
from slackwater.runtime.scheduler.state.journal_tail import Entry, Tail, read_tail
from slackwater.runtime.scheduler.state.literals import Literals
from slackwater.runtime.scheduler.state.recent import Recent
from slackwater.system.folders import sync_folder

log = logging.getLogger(__name__)

_Repair = tuple[int, bytes, int]  # a checksum and blob, for the row at a position

FORMAT_VERSION = 8
JOURNAL_FILE = "journal.sqlite"
RETRY_SECONDS = 0.5
_PAGE_BYTES = 4 * KIB
_OLDEST_SQLITE = (3, 8, 8)  # which lifted the limit of 500 rows in VALUES
_WAL_BYTES = 4 * MIB  # what the log shrinks back to after a burst
_VACUUM_PAGES = 256  # moved in one step, which must fit in the ballast's room
_AMPLE_BYTES = 4096 * MIB  # of free disk, beside which unused pages are worth nothing to anyone
OWN_SHELF = -2  # of rows that are this folder's alone, and no part of the state
_CLOSED = b"closed, with no log"  # follows the count in `written`, until the next start
_SCHEMA = """
    CREATE TABLE entries (
        position INTEGER PRIMARY KEY, shelf INTEGER, name INTEGER, checksum INTEGER, blob BLOB
    );
    CREATE INDEX by_name ON entries (shelf, name);
"""


class DiskFailing(StartError):
    """The state folder's disk is full or failing, which may pass."""


class DamagedRow(StartError):
    """Either its blob or its checksum is wrong, so its true checksum is one of two."""

    position: int
    shelf: int
    name: int
    checksums: list[int]


class _Gone(Exception):
    pass


@dataclass(eq=False)
class _Call:
    entries: list[Entry] = field(default_factory=list)
    done: Callable[[], object] = lambda: None  # called on the writer's thread
    replaces_all: bool = False
    files: bool = False  # the tail too, from memory, which mends any damage to it
    repair: _Repair | None = None


class Journal:
    """Rows of (shelf, name, blob). What is on disk is always a prefix of the calls to `write`.

    SQLite takes damage in its log for the log's end, and silently drops what follows. So the
    number of commits is also kept in the file `written`, and a journal with fewer is refused.
    """

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self._measured = 0.0
        self._folder = Path(folder).expanduser().absolute()
        self.disk = Disk(self._folder)
        self._path = self._folder / JOURNAL_FILE
        self._log = self._folder / "journal.sqlite-wal"
        self._failed: Callable[[Exception], None] = lambda error: log.error("%s", error)
        self._shortage = Shortage(self._folder / "ballast")
        self._calls: queue.SimpleQueue[_Call] = queue.SimpleQueue()
        self._closing = threading.Event()
        with self._refusing(), contextlib.ExitStack() as resources:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = resources.enter_context(open(self._folder / "lock", "ab"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._written = os.open(self._folder / "written", os.O_RDWR | os.O_CREAT, 0o600)
            resources.callback(os.close, self._written)
            self._note_opened()
            self._shortage.make_room_to_open()
            self._path.touch(mode=0o600)
            self._inode = self._path.stat().st_ino
            self._database = resources.enter_context(self._connect())
            version = self._prepare_database()
            latest = read_tail(self._database)
            self._commits = self._commits_synced = self._count_commits(list(latest))
            self.literals = Literals(self._folder / "blobs", self.disk)
            self._tail = Tail(self._database, latest)
            if version < FORMAT_VERSION:
                self._upgrade(version)
            Recent(str(self._folder))  # takes its room now, and not at a takeover
            sync_folder(self._folder)
            for parent in self._folder.parents:  # any may be new
                if parent.stat().st_dev == self._folder.stat().st_dev:
                    with contextlib.suppress(PermissionError):  # it need not be readable
                        sync_folder(parent)
            self._resources = resources.pop_all()
        self._is_open = True
        self._measure()
        self._tidy()
        self._writer = threading.Thread(target=self._write_calls, name="journal", daemon=True)
        self._writer.start()

    @property
    def error(self) -> str:
        """Why writes are stuck, while they are."""
        return self.disk.error

    @property
    def free(self) -> int:
        return self._shortage.limit(self.disk.free)

    def watch(self, failed: Callable[[Exception], None]) -> None:
        """`failed` is called on this loop if no write can ever succeed again."""
        self._failed = partial(_call_on, asyncio.get_running_loop(), failed)

    @contextlib.contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except BlockingIOError:
            raise self._refusal("is in use by another scheduler") from None
        except (OSError, sqlite3.OperationalError) as error:
            refusal = self._refusal(f"can't be used: {error}")
            raise (DiskFailing(*refusal.args) if may_pass(error) else refusal) from error
        except sqlite3.DatabaseError as error:
            raise self._refusal(f"is damaged ({error}): move it away to start afresh") from error

    def _refusal(self, cause: str) -> StartError:
        return StartError(f"the state folder {self._folder} {cause}")

    def _connect(self) -> contextlib.closing[sqlite3.Connection]:
        # Few statements are cached, since each keeps a copy of the last blobs bound to it.
        return contextlib.closing(
            sqlite3.connect(
                self._path, isolation_level=None, check_same_thread=False, cached_statements=8
            )
        )

    def _note_opened(self) -> None:
        """SQLite would apply a log to any database that it finds it beside."""
        if os.pread(self._written, len(_CLOSED), COUNT.size) != _CLOSED:
            return
        if self._log.exists() and self._log.stat().st_size:
            raise self._refusal(
                f"has a {self._log.name} that is not its journal's, as when a backup is copied "
                "over a folder: move the folder away, and restore the backup into an empty one"
            )
        os.ftruncate(self._written, COUNT.size)
        os.fsync(self._written)

    def _note_closed(self) -> None:
        with contextlib.suppress(OSError):
            if self._path.stat().st_ino == self._inode and not self._log.exists():
                sync_folder(self._folder)
                os.pwrite(self._written, _CLOSED, COUNT.size)

    def _prepare_database(self) -> int:
        """Returns its format."""
        if sqlite3.sqlite_version_info < _OLDEST_SQLITE:
            raise self._refusal(f"needs SQLite 3.8.8 or later, not {sqlite3.sqlite_version}")
        execute = self._database.execute
        (version,) = execute("PRAGMA user_version").fetchone()
        if version > FORMAT_VERSION:
            raise self._refusal(
                f"has format {version}, from a later Slackwater; this one reads {FORMAT_VERSION}"
            )
        # Not `quick_check`: a row that its index has lost would outlive its deletion.
        (finding,) = execute("PRAGMA integrity_check(1)").fetchone()
        if finding != "ok":
            raise sqlite3.DatabaseError(" ".join(finding.split()))
        self._database.executescript(f"""
            PRAGMA page_size = {_PAGE_BYTES};
            PRAGMA journal_size_limit = {_WAL_BYTES};
            PRAGMA synchronous = FULL;
            PRAGMA secure_delete = OFF;
            PRAGMA temp_store = MEMORY;
        """)
        if not version:
            self._database.executescript(f"""
                PRAGMA auto_vacuum = INCREMENTAL;
                PRAGMA journal_mode = WAL;
                BEGIN;
                {_SCHEMA}
                PRAGMA user_version = {FORMAT_VERSION};
                COMMIT;
            """)
        execute("PRAGMA journal_mode = WAL").fetchone()  # a copy by VACUUM INTO has lost that
        return int(version) or FORMAT_VERSION

    def _upgrade(self, version: int) -> None:
        """In one transaction. Until that ends, `load` still reads the rows that it replaces."""

        def read(key: int) -> bytes:
            return self.literals.read(key, 0, SEARCHED_BYTES)

        rows = former_state.upgraded(version, self.load, read)
        with self._database as database:
            database.execute("BEGIN IMMEDIATE")
            database.execute("DELETE FROM entries WHERE shelf >= 0")
            database.executemany(
                "INSERT INTO entries (shelf, name, checksum, blob) VALUES (?,?,?,?)",
                (
                    (shelf, name, row_checksum(shelf, name, blob), blob)
                    for shelf, name, blob in rows
                ),
            )
            self._tail.delete()
            file_entries(database, [(COMMITS, 0, None), (COMMITS, 0, pack_count(self._commits))])
            database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._tail.filed()
        log.info("upgraded the state folder %s from format %d", self._folder, version)

    def _count_commits(self, latest: list[int]) -> int:
        row = self._database.execute("SELECT blob FROM entries WHERE shelf = ?", [COMMITS])
        commits = max((unpack_count(blob) for (blob,) in row), default=0)
        if latest != list(range(commits + 1, (commits := commits + len(latest)) + 1)):
            raise sqlite3.DatabaseError("its latest writes do not follow the others")
        if (missing := unpack_count(os.pread(self._written, COUNT.size, 0)) - commits) > 0:
            raise self._refusal(
                f"is damaged (its journal lacks the last {missing} writes): restore it, "
                "or delete the file `written` in it to go on without them"
            )
        return commits

    def load(self, only: int | None = None) -> Iterator[tuple[int, int, bytes]]:
        """Yields the rows of one shelf or all, in order. Raises StartError at a damaged one,
        unless it is only history."""
        with self._refusing(), self._connect() as database:
            deleted, appended = begin_reading(database)
            rows = database.execute(
                "SELECT position, shelf, name, checksum, blob FROM entries "
                + ("ORDER BY position" if only is None else f"WHERE shelf = {only:d}")
            )
            for position, shelf, name, checksum, blob in rows:
                typed = type(shelf) is type(name) is int and type(blob) is bytes
                if not typed or checksum != row_checksum(shelf, name, blob):
                    if shelf not in EXPENDABLE or type(name) is not int:
                        raise self._damaged_row(position, shelf, name, checksum, blob)
                    log.warning("a damaged row of the history in %s is dropped", self._folder)
                    if name not in deleted.get(shelf, ()):
                        self._calls.put(_Call([(shelf, name, None)]))
                elif _is_asked_for(shelf, only) and name not in deleted.get(shelf, ()):
                    yield shelf, name, blob
        yield from (
            (shelf, name, blob) for shelf, name, _, blob in appended if _is_asked_for(shelf, only)
        )

    def _damaged_row(
        self, position: int, shelf: Any, name: Any, checksum: Any, blob: Any
    ) -> StartError:
        cause = f"is damaged (row {position} does not match its checksum)"
        refusal = self._refusal(f"{cause}: restore it, or move it away to start afresh")
        if not (type(shelf) is type(name) is type(checksum) is int and type(blob) is bytes):
            return refusal
        row = DamagedRow(*refusal.args)
        row.position, row.shelf, row.name = position, shelf, name
        row.checksums = [checksum, row_checksum(shelf, name, blob)]
        return row

    def whole_rows(self, shelf: int, name: int) -> list[tuple[int, bytes]]:
        """The checksums and blobs of those with this name, in order, less any that are damaged."""
        query = "SELECT checksum, blob FROM entries WHERE shelf = ? AND name = ? ORDER BY position"
        with self._refusing(), self._connect() as database:
            latest = [row[2:] for row in begin_reading(database)[1] if row[:2] == (shelf, name)]
            return [
                (checksum, blob)
                for checksum, blob in chain(database.execute(query, (shelf, name)), latest)
                if type(blob) is bytes and checksum == row_checksum(shelf, name, blob)
            ]

    def find(self, shelf: int, name: int, checksums: list[int]) -> bytes:
        """The blob of a whole row that has one of these checksums, or b""."""
        rows = self.whole_rows(shelf, name)
        return next((blob for checksum, blob in rows if checksum in checksums), b"")

    async def repair(self, row: DamagedRow, blob: bytes) -> bool:
        """False unless this is the blob that it had."""
        if (checksum := row_checksum(row.shelf, row.name, blob)) not in row.checksums:
            return False
        self._calls.put(_Call(repair=(checksum, blob, row.position)))
        await self.flush()
        log.warning("a damaged row in %s has been repaired from a copy", self._folder)
        return True

    def write(
        self, entries: Iterable[Entry], done: Callable[[], object], replaces_all: bool = False
    ) -> None:
        """Each entry appends a row or, with None for a blob, deletes all of its shelf and name.

        Never blocks. `done` is called on this loop once the entries, and all before, are durable.
        """
        report = partial(_call_on, asyncio.get_running_loop(), done)
        self._calls.put(_Call(list(entries), report, replaces_all))

    async def flush(self, entries: Iterable[Entry] = ()) -> None:
        """Returns once these entries, and all before, are durable and filed."""
        report = partial(_call_on, asyncio.get_running_loop(), (flushed := asyncio.Event()).set)
        self._calls.put(_Call(list(entries), report, files=True))
        await flushed.wait()

    def delete_literals(self, keys: Iterable[int]) -> None:
        """Hides them at once, and removes their files when earlier writes are durable."""
        self._calls.put(_Call(done=self.literals.hide(keys)))

    def close(self) -> None:
        """Flushes and unlocks. If the disk is failing, what is still queued is never `done`."""
        self._calls.put(_Call(files=True))
        self._closing.set()
        self._calls.put(_Call())
        self._writer.join()
        if self._is_open:
            self._is_open = False
            self._database.close()
            self._note_closed()
        self._resources.close()

    def _write_calls(self) -> None:
        calls: list[_Call] = []
        while True:
            tried = len(calls)
            if not calls and not self._closing.is_set():
                try:
                    calls.append(self._calls.get(timeout=RETRY_SECONDS))
                except queue.Empty:
                    self._tidy(idle=True)
                    if not self._shortage.is_on:
                        continue
                    calls.append(_Call())
            last_turn = self._closing.is_set()
            calls.extend(self._calls.get() for _ in range(self._calls.qsize()))
            if any(call.replaces_all for call in calls[tried:]):
                self._shortage.put_off.clear()
            if self._try_commit(calls):
                if self.free < _AMPLE_BYTES or time.monotonic() > self._measured + RETRY_SECONDS:
                    self._measure()
                for call in calls:
                    call.done()
                calls.clear()
                self._tidy()
            else:
                self._closing.wait(RETRY_SECONDS)
            if last_turn:
                return

    def _try_commit(self, calls: list[_Call]) -> bool:
        try:
            with self.disk.writing():
                self._commit(calls)
        except Exception as error:
            if is_for_good(error):
                self._failed(self._refusal(f"can't be written any more: {error}"))
                self._closing.set()
            text = f"can't write to the state folder {self._folder}: {error}"
            if text != self.error:
                log.error("%s; trying again until it works", text)
            self.disk.error = text
            with contextlib.suppress(OSError, sqlite3.Error):
                self._shortage.begin()
                self._database.execute("PRAGMA wal_checkpoint(RESTART)")
            self._measure()
            return False
        if self.error:
            log.warning("the state folder %s can be written again", self._folder)
            self.disk.error = ""
        return True

    def _commit(self, calls: list[_Call]) -> None:
        fresh = [index for index, call in enumerate(calls) if call.replaces_all]
        if writes := [call.entries for call in calls[max(fresh, default=0) :]]:
            self._shortage.adjust(writes, bool(self.error))
        entries = list(chain.from_iterable(writes))
        repairs = [call.repair for call in calls if call.repair]
        files = any(call.files for call in calls)
        if not (entries or fresh or repairs or (files and self._tail.entries)):
            return
        number = self._commits + 1
        # On a failing disk, deletions must take effect, since the rows need their room.
        if files or fresh or repairs or self.error or not self._tail.append(number, entries):
            self._file(number, entries, bool(fresh), repairs)
        try:
            if os.stat(self._path).st_ino != self._inode:
                raise FileNotFoundError
        except (FileNotFoundError, NotADirectoryError):
            raise _Gone("it has been removed or replaced") from None
        self._commits = number
        with contextlib.suppress(OSError):  # a count that lags refuses nothing wrongly
            os.pwrite(self._written, pack_count(number), 0)

    def _file(
        self, commits: int, entries: list[Entry], fresh: bool, repairs: list[_Repair]
    ) -> None:
        """Stores the tail's entries and then these by their names, in one transaction."""
        count, entries = pack_count(commits), entries if fresh else self._tail.entries + entries
        with self._database:
            execute = self._database.execute
            execute("BEGIN IMMEDIATE")
            self._tail.delete()
            for repair in repairs:  # unless another row has taken its place
                execute(
                    "UPDATE entries SET checksum = ?1, blob = ?2 "
                    "WHERE position = ?3 AND (checksum = ?1 OR blob = ?2)",
                    repair,
                )
            if fresh:
                execute("DELETE FROM entries")
            file_entries(self._database, [*entries, (COMMITS, 0, None), (COMMITS, 0, count)])
        self._tail.filed()

    def _tidy(self, idle: bool = False) -> None:
        """Gives space back to the disk, in steps that need little of it. A write comes first."""
        with contextlib.suppress(OSError, sqlite3.Error):
            if idle and self._tail.entries:
                with self.disk.writing():
                    self._file(self._commits, [], False, [])
            if self.free <= BALLAST_BYTES:  # or the log would take the room that its rows need
                with self.disk.writing():
                    self._database.execute("PRAGMA wal_checkpoint(PASSIVE)")
            # While writes keep coming they reuse free pages, which is cheaper.
            if (idle or self.free < _AMPLE_BYTES) and self._unused_bytes() > _WAL_BYTES:
                while self._unused_bytes() and self._calls.empty():
                    with self.disk.writing():
                        self._database.executescript(f"""
                            PRAGMA incremental_vacuum({_VACUUM_PAGES});
                            PRAGMA wal_checkpoint(PASSIVE);
                        """)
            if idle and self._commits_synced != self._commits:
                with self.disk.writing():
                    os.fdatasync(self._written)
                self._commits_synced = self._commits
            self._shortage.prepare(self.free)
        if idle or not self.free:
            self._measure()

    def _unused_bytes(self) -> int:
        return int(self._database.execute("PRAGMA freelist_count").fetchone()[0]) * _PAGE_BYTES

    def _measure(self) -> None:
        self._measured = time.monotonic()
        self.disk.measure()


def _call_on(loop: asyncio.AbstractEventLoop, action: Callable[..., object], *given: Any) -> None:
    with contextlib.suppress(RuntimeError):  # the loop has closed
        loop.call_soon_threadsafe(action, *given)


def _is_history(entry: Entry) -> bool:
    return entry[0] in EXPENDABLE and entry[2] is not None


def _is_asked_for(shelf: int, only: int | None) -> bool:
    return shelf not in (COMMITS, OWN_SHELF) if only is None else shelf == only
