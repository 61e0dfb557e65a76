"""The files that set-up leaves open: a task process gets the right bytes, or an error.

A fork has its own position in one that is open to read or append. It shares the position of a
Python file that is open only to write, so that rows follow on, and can't seek or tell there. It
can't write to any other, nor to one that native code holds, as processes would spoil the bytes.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import functools
import gc
import io
import itertools
import os
import stat
import sys
import time
import weakref
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from slackwater.task.process import hdf5
from slackwater.task.process.descriptors import survey

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_NONBLOCK | os.O_SYNC
_PLAIN = io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper
_COMPRESSED = "GzipFile", "BZ2File", "LZMAFile"
_CLOCK_REALTIME_COARSE = 5  # by which the kernel dates files
_WAY_OUT = (
    "Set-up left it open for all of them, and they would overwrite each other. Open it with mode "
    "'a' or 'w' and only add whole rows, with no writer that keeps an index. Or open it in each "
    "task, or under a name of its own in a plugin with scope = 'process'"
)

_gate, _libc = ctypes.PyDLL(None), ctypes.CDLL(None, use_errno=True)

_streams: list[weakref.ref[Any]] = []  # that set-up left open to write, the outermost first
_exclusive: list[weakref.ref[Any]] = []  # those that only one process can add to
_bare: set[int] = set()  # the descriptors that have no stream, unless it is one of libc's
_databases: set[str] = set()  # the paths of SQLite's, where an empty one may be among them
_barred: set[str] = set()  # the paths that this process has lost the right to write


def note_streams() -> None:
    """After set-up. What it has written is flushed, or else every fork would write that again."""
    written = _written()
    _streams.clear()
    _exclusive.clear()
    _bare.clear()
    _databases.clear()
    if not written:
        return
    hdf5.flush_all()
    gc.unfreeze()
    found = [each for each in gc.get_objects() if _is_stream(type(each))]
    held = _held_by_native_code(found)
    if not all(each.st_size for each in written.values()):
        _databases.update(_open_databases())
    gc.freeze()
    for stream in sorted(found, key=lambda each: type(each) is not io.TextIOWrapper):
        with contextlib.suppress(OSError, ValueError):  # it is closed, or has no descriptor
            if stream.fileno() in written and stream.writable():
                is_shared = type(stream) in _PLAIN and id(stream) not in held
                (_streams if is_shared else _exclusive).append(weakref.ref(stream))
                stream.flush()
    _bare.update(written.keys() - _by_descriptor(_streams + _exclusive).keys())
    if _bare:
        _libc.fflush(None)


def flush() -> None:
    """After each task, so that its rows are whole, and outlive its process."""
    for each in _streams:
        with contextlib.suppress(ValueError):  # it is closed or detached
            if (stream := each()) is not None:
                stream.flush()
    if _barred and (path := hdf5.unsaved()):
        _refuse("write", path)
    if _bare and _libc.fflush(None):
        raise OSError(number := ctypes.get_errno(), os.strerror(number))


def part_offsets() -> None:
    """In a new fork. A stream refuses at once what its descriptor would when it is flushed."""
    streams = _by_descriptor(_streams + _exclusive)
    exclusive = _by_descriptor(_exclusive)
    for descriptor, (status, flags) in survey(with_logs=True).items():
        is_seekable = stat.S_ISREG(status.st_mode) or stat.S_ISBLK(status.st_mode)
        if descriptor <= 2 or not is_seekable or _is_log(status):
            continue
        # Without a Python stream, nothing could keep a task from seeking.
        may_seek = flags & os.O_RDWR or (flags & os.O_WRONLY and not streams[descriptor])
        may_overwrite, refused = may_seek and not flags & os.O_APPEND, []
        if may_overwrite and streams[descriptor] and _holds_flock(descriptor):
            refused = ["write", "read", "readinto", "readall"]  # opened again, it would lose that
        elif descriptor in exclusive or (may_overwrite and not _is_database(descriptor)):
            _barred.add(_path(descriptor))
            _reopen(descriptor, flags & ~os.O_ACCMODE)
            refused = ["write"]
        elif not flags & os.O_WRONLY:
            _reopen(descriptor, flags)
        elif not flags & os.O_APPEND:
            refused = ["seek", "tell"]
        for stream, action in itertools.product(streams[descriptor], refused):
            setattr(stream, action, functools.partial(_refuse, action, _path(descriptor)))
        for stream in exclusive.get(descriptor, ()):
            stream.flush = lambda *_: None  # it would write a marker, though it has no rows
    if _barred:
        hdf5.watch(_barred, functools.partial(_refuse, "write"))


def advice(failure: str) -> str:
    """For a task that has failed with these words."""
    if not (_barred and os.strerror(errno.EBADF) in failure):
        return ""
    return f"Task processes can't write to {', '.join(sorted(_barred))}. {_WAY_OUT}"


@contextlib.contextmanager
def sparing_others() -> Iterator[None]:
    """Within the block, emptying a file that holds older data or is open raises FileExistsError."""
    numbers = [n for status in _written().values() for n in (status.st_dev, status.st_ino)]
    files = (ctypes.c_int64 * len(numbers))(*numbers)
    began = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)
    while (since := time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)) == began:
        time.sleep(0.001)
    _gate.slackwater_spare_files(ctypes.c_int64(since), files, len(numbers) // 2)
    try:
        yield
    finally:
        _gate.slackwater_spare_files(ctypes.c_int64(0), None, 0)


def _refuse(action: str, path: str, *_: object) -> int:
    raise OSError(f"task processes can't {action} in {path}. {_WAY_OUT}")


def _by_descriptor(streams: list[weakref.ref[Any]]) -> defaultdict[int, list[Any]]:
    found = defaultdict(list)
    for stream in [each() for each in streams]:
        with contextlib.suppress(ValueError):  # it is closed or detached
            if stream is not None:
                found[stream.fileno()].append(stream)
    return found


def _written() -> dict[int, os.stat_result]:
    return {
        descriptor: status
        for descriptor, (status, flags) in survey(with_logs=True).items()
        if stat.S_ISREG(status.st_mode) and flags & os.O_ACCMODE and not _is_log(status)
    }


def _is_log(status: os.stat_result) -> bool:
    with contextlib.suppress(OSError):  # user code has closed one
        return any(os.path.samestat(status, os.fstat(each)) for each in (1, 2))
    return False


def _is_stream(kind: type) -> bool:
    return kind in _PLAIN or kind.__name__ in _COMPRESSED


def _held_by_native_code(streams: list[Any]) -> set[int]:
    """The ids of the binary ones that have more references than Python's objects account for.

    A writer such as Parquet's counts the bytes that it has written, for an index at the end.
    """
    binary = [each for each in streams if type(each) is not io.TextIOWrapper]
    binary.append(io.BytesIO())  # which shows how many the counting itself takes
    holders = gc.get_referrers(*binary)
    known = Counter(map(id, gc.get_referents(holders, *holders)))
    *unknown, usual = [sys.getrefcount(each) - known[id(each)] for each in binary]
    return {id(each) for each, count in zip(binary, unknown, strict=False) if count > usual}


def _is_database(descriptor: int) -> bool:
    """SQLite names a position in every call, and takes turns by locks."""
    with contextlib.suppress(OSError):
        if os.pread(descriptor, 16, 0) == b"SQLite format 3\0":
            return True
    return (path := _path(descriptor)) in _databases or path.endswith(("-wal", "-shm", "-journal"))


def _open_databases() -> Iterator[str]:
    """A new one has no header until its first write, so its connection must say what it is."""
    if sqlite := sys.modules.get("_sqlite3"):
        for each in [e for e in gc.get_objects() if issubclass(type(e), sqlite.Connection)]:
            with contextlib.suppress(sqlite.Error):  # it is closed, or another thread's
                cursor = sqlite.Cursor(each)
                rows = cursor.execute("pragma database_list").fetchall()
                yield from (os.path.realpath(os.fsdecode(row[2])) for row in rows if row[2])


def _holds_flock(descriptor: int) -> bool:
    with open(f"/proc/self/fdinfo/{descriptor}") as facts:
        return " FLOCK " in facts.read()


def _path(descriptor: int) -> str:
    return os.readlink(f"/proc/self/fd/{descriptor}")


def _reopen(descriptor: int, flags: int) -> None:
    try:
        own = os.open(f"/proc/self/fd/{descriptor}", flags & _KEPT_FLAGS)
        os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
    except OSError:  # reading it then fails, which is better than reading the wrong place
        own = os.open("/", os.O_PATH)
    os.dup2(own, descriptor, inheritable=os.get_inheritable(descriptor))
    os.close(own)
