"""Lets a teardown's programs rewrite a file that another has claimed, as it may be only a log.

The earlier file is moved aside, where its own program can finish it. It is dropped afterwards only
if nothing is lost by that.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import signal
import stat
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from xxhash import xxh3_128

OPENING_SECONDS = 1.0  # for the program that has claimed a file to open it
CLOSING_SECONDS = 10.0  # and to close it
_EMPTY = xxh3_128().digest()

_T = TypeVar("_T")


class Displaced:
    def __init__(self, claim_of: Callable[[str], str]) -> None:
        self._claim_of = claim_of
        self._places: dict[Path, Path] = {}  # from which each was moved

    def make_way(self, _deed: object, name: str) -> bool:
        """False if the program must be refused."""
        if "/.git/" in name:  # Git locks what it must not lose
            return True
        return bool(_patiently(lambda: self._move(Path(name)), time.monotonic() + OPENING_SECONDS))

    def settle(self, has_own_file: bool) -> list[Path]:
        """Gives those that must stay. Equal files may be equal rows, unless those lie elsewhere."""
        deadline = time.monotonic() + CLOSING_SECONDS

        def digest(path: Path) -> bytes | None:
            return _patiently(lambda: _final_digest(path), deadline)

        for aside, place in list(self._places.items()):
            earlier = digest(aside)
            if earlier == _EMPTY or (earlier and has_own_file and earlier == digest(place)):
                aside.unlink()
                del self._places[aside]
        return list(self._places)

    def _move(self, path: Path) -> bool:
        claim, status = self._claim_of(str(path)), path.lstat()
        if not (stat.S_ISREG(status.st_mode) and status.st_mode & stat.S_IROTH):
            return False  # a new one would not be private
        if os.readlink(claim) != f"0:{path}":
            if status.st_ctime_ns < os.lstat(claim).st_mtime_ns:
                raise BlockingIOError
            os.symlink(f"0:{path}", draft := f"{os.path.dirname(claim)}/.slackwater-{os.getpid()}")
            os.replace(draft, claim)  # so that its first owner asks too
        aside = path.rename(path.with_name(f".slackwater-{os.urandom(4).hex()}-{path.name}"))
        self._places[aside] = path
        return True


def _final_digest(path: Path) -> bytes:
    """Raises while any process has it open to write: see Leases in fcntl(2)."""
    with path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGWINCH)  # SIGIO would end this process
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        digest = xxh3_128()
        while piece := file.read(1 << 16):
            digest.update(piece)
        return digest.digest()


def _patiently(attempt: Callable[[], _T], deadline: float) -> _T | None:
    while True:
        with contextlib.suppress(OSError):
            return attempt()
        if time.monotonic() > deadline:
            return None
        time.sleep(0.005)
