"""Keeps one of a plugin's teardowns from removing the files that other processes still need.

Dask tears a plugin down once. Here every task process does, for what its own tasks have added, and
some long before the rest. While tasks still use the plugin, or one that has replaced it, a teardown
removes only what it has made, opened or makes again. A file that it has opened must go, or its rows
would be sent on again by the next. At the end all removals are real, and each teardown is lent the
folders that earlier ones have removed.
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

from slackwater.protocol.slots import TEARDOWN_SECONDS

TURN_SECONDS = 1.0  # for which a teardown waits for others, which may use the same scratch files

_gate = ctypes.PyDLL(None)


class Mode(IntEnum):
    """What the gate does with removals: see native/gate/removals.c."""

    ALLOWED = 0
    NOTED = 1
    WITHHELD = 2  # and noted


def watch(mode: Mode, notes: int = -1) -> None:
    _gate.slackwater_watch_removals(int(mode), notes)


class Removals:
    """Those of one plugin, in all of a worker's processes."""

    def __init__(self, parent: str, source: str) -> None:
        name = f"removals-{xxh3_64_hexdigest(os.fsencode(source))}"
        self._withheld = Path(parent, f"{name}-withheld")  # is there until the base's teardown
        self._gone = Path(parent, f"{name}-gone")  # what the teardowns at the end have removed
        self._all = Path(parent, "removals")  # locked by every plugin's set-up and teardowns

    def expect_base(self) -> None:
        with contextlib.suppress(OSError):
            self._all.touch()
            self._withheld.touch()
            self._gone.write_bytes(b"")

    def do_without_base(self) -> None:
        self._withheld.unlink(missing_ok=True)

    def in_set_up(self) -> contextlib.AbstractContextManager[bool]:
        """The base waits for teardowns that have begun, as it may use the same folders."""
        return _lock(self._all, fcntl.LOCK_EX, TEARDOWN_SECONDS)

    @contextlib.contextmanager
    def in_task_process(self, is_early: bool) -> Iterator[None]:
        with _lock(self._gone), contextlib.ExitStack() as stack:
            has_no_rival = stack.enter_context(_lock(self._all, fcntl.LOCK_SH))
            is_late = not self._withheld.exists()
            if is_early and not is_late:
                stack.enter_context(_watching(Mode.WITHHELD, self._withheld))
            elif is_late and (not has_no_rival or self._is_back()):
                self._lend(stack)  # and what is there again is a newer plugin's
                stack.enter_context(_watching(Mode.WITHHELD, Path(os.devnull)))
            else:
                self._let_remove(stack)
            yield

    @contextlib.contextmanager
    def in_base(self) -> Iterator[None]:
        with _lock(self._gone), contextlib.ExitStack() as stack:
            stack.callback(self.do_without_base)
            stack.callback(lambda: _remove(_read(self._withheld)))
            self._let_remove(stack)
            yield

    def _is_back(self) -> bool:
        return any(os.path.lexists(path) for _, path in _read(self._gone))

    def _let_remove(self, stack: contextlib.ExitStack) -> None:
        stack.callback(self._forget_what_was_made_again)
        self._lend(stack)
        stack.enter_context(_watching(Mode.NOTED, self._gone))

    def _lend(self, stack: contextlib.ExitStack) -> None:
        for path in [path for changed, path in reversed(_read(self._gone)) if not changed]:
            with contextlib.suppress(OSError):
                os.mkdir(path, 0o700)
                stack.callback(_remove, [(0, path)])

    def _forget_what_was_made_again(self) -> None:
        notes = _read(self._gone)
        gone = [each for each in notes if not os.path.lexists(each[1])]
        with contextlib.suppress(OSError):
            if gone != notes:
                self._gone.write_bytes(b"".join(b"%d %s\0" % each for each in gone))


@contextlib.contextmanager
def _lock(path: Path, how: int = fcntl.LOCK_EX, seconds: float = TURN_SECONDS) -> Iterator[bool]:
    """False if another still has it. An ending worker has only so long, so slow ones do overlap."""
    is_free, deadline = True, time.monotonic() + seconds
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            file = stack.enter_context(path.open("r+b"))
            while is_free := time.monotonic() < deadline:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(file, how | fcntl.LOCK_NB)
                    stack.callback(fcntl.flock, file, fcntl.LOCK_UN)  # even if it has forked
                    break
                time.sleep(0.005)
        yield is_free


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
