"""Has a second run rewrite its last run's files as drafts, so that readers find those whole.

A draft takes its file's place when it is closed, or as soon as the run might look for it there.
One that an exception has closed waits for the step's end, and is dropped if that fails. Only
Python's `open` is diverted, and only to write a file afresh.
"""

from __future__ import annotations

import builtins
import io
import os
import pkgutil
import secrets
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache, update_wrapper
from typing import Any

from slackwater.system import writes
from slackwater.system.homes import DRAFT, create_in, home_of, leave

_OPEN: Any = io.open
_USES_ANY = ("subprocess.Popen", "os.system", "os.posix_spawn", "os.fork", "fcntl.")
_USES_PATHS = ("open", "os.", "shutil.", "sqlite3.connect")

_pending: dict[str, _Draft] = {}  # by the real path of their files


class _Draft:
    def __init__(self, path: str) -> None:
        self._path, self._home, self._found = path, home_of(path), _version(path)
        self._own = os.path.join(self._home, DRAFT + secrets.token_hex(8))
        self._process, self._handling = os.getpid(), sys.exception()

    def create(self, _: object, flags: int) -> int:
        return int(create_in(self._home, lambda: os.open(self._own, flags | os.O_EXCL, 0o600)))

    def follow(self, file: Any) -> None:
        raw = getattr(file, "buffer", file).raw

        def close() -> None:
            del raw.close
            raw.close()
            self.closed()

        raw.close, _pending[self._path] = close, self

    def closed(self) -> None:
        if sys.exception() is self._handling:
            self.end(keeps=True)

    def end(self, keeps: bool) -> None:
        if os.getpid() != self._process or _pending.get(self._path) is not self:
            return
        del _pending[self._path]
        is_unchanged = _version(self._path) == self._found
        is_unchanged &= writes.owner_of(self._path) != writes.THIS_RUN
        # pandas opens a file, and then has Arrow write to it by its name.
        if keeps and (is_unchanged or os.path.getsize(self._own)):
            if not is_unchanged:
                writes.overreach()
            shutil.copymode(self._path, self._own)
            os.replace(self._own, self._path)
            with suppress(PermissionError):
                os.close(os.open(self._path, os.O_WRONLY))  # the gate stamps nothing in a home
        with suppress(FileNotFoundError):
            for name in os.listdir(self._home):  # and those of runs that were killed
                if name.startswith(DRAFT):
                    os.unlink(os.path.join(self._home, name))
        leave(self._home)


class _Opener:
    """Unlike a function, and like `open`, it is no method when a class has it."""

    def __init__(self) -> None:
        update_wrapper(self, _OPEN)

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, ("builtins:open",)

    def __call__(
        self, file: Any, mode: str = "r", buffering: int = -1, *args: Any, **kw: Any
    ) -> Any:
        is_plain = mode in ("w", "wb", "wt") and buffering and len(args) < 4 and "opener" not in kw
        if not (is_plain and writes.is_fenced() and (path := _to_replace(file))):
            return _OPEN(file, mode, buffering, *args, **kw)
        draft = _Draft(path)
        draft.follow(opened := _OPEN(file, mode, buffering, *args, **kw, opener=draft.create))
        return opened


@contextmanager
def drafts() -> Iterator[None]:
    """Surrounds a step of a fenced run."""
    listen()
    found, has_succeeded = (builtins.open, io.open), False
    builtins.open = io.open = _Opener()
    try:
        yield
        has_succeeded = True
    finally:
        builtins.open, io.open = found
        for draft in list(_pending.values()):
            draft.end(keeps=has_succeeded)


def _to_replace(file: Any) -> str:
    """Its real path, if it is the last run's, and a new file would differ only in its contents."""
    with suppress(OSError, TypeError, ValueError):
        status = os.stat(path := os.path.realpath(os.fsdecode(file)))
        is_plain = stat.S_ISREG(status.st_mode) and status.st_size and status.st_nlink == 1
        may = os.access(path, os.W_OK) and os.access(os.path.dirname(path), os.W_OK)
        is_ours = status.st_uid == os.geteuid() and writes.owner_of(path) == writes.LAST_RUN
        if is_plain and may and is_ours and path not in _pending:
            return path
    return ""


def _version(path: str) -> object:
    with suppress(OSError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None


@cache
def listen() -> None:
    """A hook that looks at files must be added after this one."""
    sys.addaudithook(_before_use)


def _before_use(event: str, arguments: tuple[Any, ...]) -> None:
    if not _pending:
        return
    folders = ["/"] if event.startswith(_USES_ANY) else []
    for each in arguments[:2] if event.startswith(_USES_PATHS) else ():
        if isinstance(each, str | bytes | os.PathLike):
            with suppress(OSError, ValueError):
                folders.append(os.path.join(os.path.realpath(os.fsdecode(each)), ""))
    for path, draft in list(_pending.items()):
        if f"{path}/".startswith(tuple(folders)):
            draft.end(keeps=True)
