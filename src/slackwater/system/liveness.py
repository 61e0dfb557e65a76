"""Tells for certain that a process has ended, where that can be seen."""

from __future__ import annotations

import contextlib
import os
import socket
import time
from pathlib import Path

from slackwater.protocol.coordination import Process

_THREADS, _STARTED = 17, 19  # among the fields of /proc/PID/stat that follow the command's name
_UNKNOWN = os.urandom(16).hex()


def this_process(host: str, worker: str = "") -> Process:
    try:
        return Process(_place(), os.getpid(), int(_stat("self")[_STARTED]), host, worker)
    except OSError:  # a client with no /proc is in a place of its own
        return Process(_UNKNOWN, os.getpid(), 0, host, worker)


def has_ended(process: Process) -> bool:
    """False if it may be alive, as any process on another machine or in another container may."""
    if process.place != _place() or not 0 < process.pid < 1 << 31:
        return False
    try:
        os.kill(process.pid, 0)  # /proc may hide another user's process
    except ProcessLookupError:
        return True
    except PermissionError:
        pass
    try:
        fields = _stat(str(process.pid))
    except OSError:
        return False
    return int(fields[_STARTED]) != process.started or (fields[0], fields[_THREADS]) == ("Z", "1")


def time_used(process: Process) -> int | None:
    """Nanoseconds of processor time, if that can be seen from here."""
    if process.place == _place() and 0 < process.pid < 1 << 28:
        with contextlib.suppress(OSError):
            return time.clock_gettime_ns(~process.pid * 8 + 2)  # clock_getcpuclockid's answer
    return None


def boot_id() -> str:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except FileNotFoundError:
        return _UNKNOWN


def _place() -> str:
    """The same for all processes among which a pid means the same."""
    namespace = os.readlink("/proc/self/ns/pid")
    return f"{socket.gethostname()} {boot_id()} {namespace}"


def _stat(pid: str) -> list[str]:
    return Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].decode().split()
