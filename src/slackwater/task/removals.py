"""Keeps one of a plugin's teardowns from removing the files that other processes still need.

Dask tears a plugin down once. Here every task process does, for what its own tasks have added, and
some long before the rest. So only the base's teardown removes what it has neither made nor opened.
A file that another has opened does go, or its rows would be sent on again by the next.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import os
import time
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path

from xxhash import xxh3_64_hexdigest

TURN_SECONDS = 1.0  # for which a teardown waits for others, which may use the same scratch files

_gate = ctypes.PyDLL(None)


class Mode(IntEnum):
    """What the gate does with removals: see native/gate/removals.c."""

    ALLOWED = 0
    NOTED = 1
    WITHHELD = 2  # and noted
    FATAL = 3


def watch(mode: Mode, notes: int = -1) -> None:
    _gate.slackwater_watch_removals(int(mode), notes)


class Removals:
    """Those of one plugin, in all of a worker's processes."""

    def __init__(self, parent: str, source: str) -> None:
        name = f"removals-{xxh3_64_hexdigest(os.fsencode(source))}"
        self._withheld = Path(parent, f"{name}-withheld")  # is there until the base's teardown
        self._gone = Path(parent, f"{name}-gone")  # what that has removed

    def expect_base(self) -> None:
        with contextlib.suppress(OSError):
            self._withheld.touch()
            self._gone.write_bytes(b"")

    def do_without_base(self) -> None:
        self._withheld.unlink(missing_ok=True)

    @contextlib.contextmanager
    def in_task_process(self) -> Iterator[None]:
        with _turn(self._gone), contextlib.ExitStack() as stack:
            if self._withheld.exists():
                stack.enter_context(_watching(Mode.WITHHELD, self._withheld))
            else:
                self._come_late(stack)
            yield

    def _come_late(self, stack: contextlib.ExitStack) -> None:
        """Is lent the folders that have gone. What is there again is a newer plugin's."""
        gone = _read(self._gone)
        if any(os.path.lexists(path) for _, path in gone):
            stack.enter_context(_watching(Mode.WITHHELD, Path(os.devnull)))
        for path in [path for changed, path in reversed(gone) if not changed]:
            with contextlib.suppress(OSError):
                os.mkdir(path, 0o700)
                stack.callback(_remove, [(0, path)])

    @contextlib.contextmanager
    def in_base(self) -> Iterator[None]:
        with _turn(self._gone):
            try:
                with _watching(Mode.NOTED, self._gone):
                    yield
            finally:
                withheld = _read(self._withheld)
                self.do_without_base()
                _remove(withheld)


@contextlib.contextmanager
def _turn(path: Path) -> Iterator[None]:
    """A worker that is ending has only so long for them all, so slow ones do overlap."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            file, deadline = stack.enter_context(path.open("r+b")), time.monotonic() + TURN_SECONDS
            while time.monotonic() < deadline:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                time.sleep(0.005)
        yield


@contextlib.contextmanager
def _watching(mode: Mode, path: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # the teardown must run all the same
            watch(mode, notes := os.open(path, os.O_WRONLY | os.O_APPEND))
            stack.callback(os.close, notes)
            stack.callback(watch, Mode.ALLOWED)
        yield


def _read(path: Path) -> list[tuple[int, bytes]]:
    """Paths, each with the time of its last change, or 0 for a folder."""
    try:
        notes = [each.partition(b" ") for each in path.read_bytes().split(b"\0")[:-1]]
    except OSError:
        return []
    return [(int(changed), name) for changed, _, name in notes]


def _remove(notes: list[tuple[int, bytes]]) -> None:
    """But not what has been written to since."""
    for changed, path in notes:
        with contextlib.suppress(OSError):
            if not changed:
                os.rmdir(path)
            elif os.lstat(path).st_ctime_ns == changed:
                os.unlink(path)
