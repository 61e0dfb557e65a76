"""The open files, pipes and connections that a fork would share with its parent."""

from __future__ import annotations

import _socket  # `socket` would add 0.2 MiB to every task process
import contextlib
import ctypes
import fcntl
import os
import stat
from collections import defaultdict
from typing import Any

_SHAREABLE = ("/dev/null", "/dev/urandom", "/memfd:slackwater-", "anon_inode:[userfaultfd]")

_closings = 0  # how often this process and its ancestors have disconnected any
_inherited: list[Any] = []  # never finalised


def open_files() -> dict[int, tuple[int, int]]:
    """By descriptor. Without those that several processes can use at once, such as logs."""
    return {at: (status.st_dev, status.st_ino) for at, (status, _) in survey().items()}


def writable_files() -> dict[tuple[int, int], tuple[int, int]]:
    """The time and size of each, by its device and inode."""
    return {
        (status.st_dev, status.st_ino): (status.st_mtime_ns, status.st_size)
        for status in written().values()
    }


def written() -> dict[int, os.stat_result]:
    """The files that are open to write, by descriptor."""
    return {
        descriptor: status
        for descriptor, (status, flags) in survey(with_logs=True).items()
        if stat.S_ISREG(status.st_mode) and status.st_nlink and flags & os.O_ACCMODE
    }


def connections() -> set[int]:
    """Streams to servers, and pipes to other programs. Processes would garble one if shared."""
    found: set[int] = set()
    pipes: dict[int, dict[int, int]] = defaultdict(dict)
    for descriptor, (status, flags) in survey().items():
        if stat.S_ISFIFO(status.st_mode):
            pipes[status.st_ino][descriptor] = flags & os.O_ACCMODE
        elif stat.S_ISSOCK(status.st_mode):
            with (
                contextlib.suppress(OSError),
                contextlib.closing(_socket.socket(fileno=os.dup(descriptor))) as peer,
            ):
                # Under a default timeout, making that object has changed the flags.
                fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
                if peer.type == _socket.SOCK_STREAM and peer.getpeername():
                    found.add(descriptor)
    return found.union(*(ends for ends in pipes.values() if len(set(ends.values())) == 1))


def connects() -> int:
    """How many connections this process and its ancestors have asked for, as the gate counts."""
    return ctypes.c_int64.in_dll(ctypes.PyDLL(None), "slackwater_connections").value


def disconnect(descriptors: set[int]) -> None:
    """Makes connections look closed by their servers, in this process only."""
    global _closings
    _closings += bool(descriptors)
    ours, theirs = _socket.socketpair()
    theirs.close()
    with contextlib.closing(ours):
        for descriptor in descriptors:
            os.dup2(ours.fileno(), descriptor, inheritable=False)


def reconnect_pools(sqlalchemy: Any) -> None:
    """A fork drops the connections that it has inherited, as SQLAlchemy's manual advises."""

    def note(_connection: Any, record: Any) -> None:
        record.info["slackwater_closings"] = _closings

    def check(connection: Any, record: Any, proxy: Any) -> None:
        if record.info.get("slackwater_closings", _closings) != _closings:
            _inherited.append(connection)
            record.dbapi_connection = proxy.dbapi_connection = None
            raise sqlalchemy.exc.DisconnectionError("it is another process's")

    sqlalchemy.event.listen(sqlalchemy.pool.QueuePool, "connect", note)
    sqlalchemy.event.listen(sqlalchemy.pool.QueuePool, "checkout", check)


def survey(with_logs: bool = False) -> dict[int, tuple[os.stat_result, int]]:
    found = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            path = os.readlink(f"/proc/self/fd/{descriptor}")
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            is_log = flags & (os.O_APPEND | os.O_ACCMODE) == os.O_APPEND | os.O_WRONLY
            if not (path.startswith(_SHAREABLE) or (is_log and not with_logs) or flags & os.O_PATH):
                found[descriptor] = os.fstat(descriptor), flags
    return found
