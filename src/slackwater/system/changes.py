"""The log of what a script that may be restarted has itself changed. The gate adds its files.

An entry is a letter, a path and a zero byte. Removals and submissions are not logged, but sent to
the driver beforehand: see client/removals.py.
"""

from __future__ import annotations

import ctypes
import os
from functools import cache

from slackwater.protocol.scripts import CHANGES_VARIABLE

NEW, WRITTEN, APPENDED, REMOVED, SUBMITTED = b"NWARS"
CLEARING = ord(
    "C"
)  # until the next such entry, what goes from that folder is older than the script


def log_change(kind: int, path: str) -> None:
    with open(os.environ[CHANGES_VARIABLE], "ab", buffering=0) as log:
        log.write(bytes([kind]) + os.fsencode(path) + b"\0")


def ask_to_remove(path: str = "") -> None:
    """Returns once it may go. What is not a file or an object has no path."""
    _tell_driver(REMOVED, path, waits=True)


def note_submission(last_key: int) -> None:
    _tell_driver(SUBMITTED, str(last_key), waits=False)


def _tell_driver(kind: int, text: str, waits: bool) -> None:
    if error := _gate().slackwater_tell_driver(bytes([kind]) + os.fsencode(text), waits):
        raise OSError(error, f"this script's driver did not answer: {os.strerror(error)}")


@cache
def _gate() -> ctypes.CDLL:
    return ctypes.CDLL(None)


class Changes:
    def __init__(self, log: str = "") -> None:
        self.touched: set[str] = set()  # new files, rewritten ones, and the folders above those
        self.appended: set[str] = set()
        self._log = log or os.environ[CHANGES_VARIABLE]
        self._home = os.path.realpath(os.path.dirname(self._log)) + "/"
        self._own: set[str] = set()
        self._place = 0
        self._clearing = ""

    def read(self) -> None:
        with open(self._log, "rb") as log:
            log.seek(self._place)
            *entries, _ = log.read().split(b"\0")
        for entry in entries:
            self._place += len(entry) + 1
            if not (path := os.fsdecode(entry[1:])).startswith(self._home):
                self._add(entry[0], path)

    def may_be_tasks_work(self, path: str) -> bool:
        is_cleared = self._clearing and f"{path}/".startswith(self._clearing)
        return not (path in self._own or is_cleared or path.startswith(self._home))

    def _add(self, kind: int, path: str) -> None:
        if kind == CLEARING:
            self._clearing = path and path.rstrip("/") + "/"
        elif kind == NEW:
            self._own.add(path)
            self.touched.add(path)
        elif kind == APPENDED:
            self.appended.add(path)
        elif self.may_be_tasks_work(path):
            while path.strip("/"):
                self.touched.add(path)
                path = os.path.dirname(path)
