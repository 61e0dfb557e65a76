"""The log of what a script that may be restarted has itself changed. The gate adds its files.

An entry is a letter, a path and a zero byte.
"""

from __future__ import annotations

import os

from slackwater.protocol.scripts import CHANGES_VARIABLE

NEW, WRITTEN, REMOVED = b"NWR"
CLEARING = ord(
    "C"
)  # until the next such entry, what goes from that folder is older than the script


def log_change(kind: int, path: str) -> None:
    with open(os.environ[CHANGES_VARIABLE], "ab", buffering=0) as log:
        log.write(bytes([kind]) + os.fsencode(path) + b"\0")


class Changes:
    def __init__(self, log: str = "") -> None:
        self.touched: set[str] = set()  # new files, rewritten ones, and the folders above those
        self._log = log or os.environ[CHANGES_VARIABLE]
        self._home = os.path.realpath(os.path.dirname(self._log)) + "/"
        self._own: set[str] = set()
        self._place = self._removed = 0
        self._clearing = ""

    def read(self) -> int:
        """Returns where in the log the latest removal ends, of anything that is not its own."""
        with open(self._log, "rb") as log:
            log.seek(self._place)
            *entries, _ = log.read().split(b"\0")
        for entry in entries:
            self._place += len(entry) + 1
            if not (path := os.fsdecode(entry[1:])).startswith(self._home):
                self._add(entry[0], path)
        return self._removed

    def _add(self, kind: int, path: str) -> None:
        if kind == CLEARING:
            self._clearing = path and path.rstrip("/") + "/"
        elif kind == NEW:
            self._own.add(path)
            self.touched.add(path)
        elif path in self._own or (self._clearing and f"{path}/".startswith(self._clearing)):
            return
        elif kind == REMOVED:
            self._removed = self._place
        else:
            while path.strip("/"):
                self.touched.add(path)
                path = os.path.dirname(path)
