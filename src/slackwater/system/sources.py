"""The older files and objects that the running task has read, and which tasks had written them.

Dask's writers sign what they write with their task's key, which is unique and rises with each task
of one client. So a run can tell that it has read its own output, or that of a later task.
A file that takes no extended attribute has the key's last digits as the nanoseconds of its time.
"""

from __future__ import annotations

import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import wraps
from typing import Any

from slackwater.protocol.base import session_of
from slackwater.system import writes
from slackwater.system.portable import IS_LINUX

_ATTRIBUTE = "user.slackwater.writer"
IN_METADATA = "slackwater"  # the name of an object's signature
_SECOND = 10**9
_MOST_LATER = 1 << 20  # keys. So one unsigned time in a thousand passes for a later task's

key = 0  # of the running task
may_update_again = False
is_signing = False  # one of Dask's writers is at work
_has_committed = False  # so its own signature may be from this run
objects: dict[str, str] = {}  # that it has read, with their signatures
tables = set[str]()  # that it may have read, as named in `Done.wrote`


def begin_task(task: int, is_repeatable: bool) -> None:
    global key, may_update_again, _has_committed
    key, may_update_again, _has_committed = task, is_repeatable, False
    objects.clear()
    tables.clear()
    if page := writes.page:
        page.read.size = 0


def files() -> set[str]:
    """Those that it has opened to read."""
    return set(map(os.fsdecode, writes.page.read.listed())) if writes.page else set()


def away(function: Callable[..., Any], is_away: bool = True) -> Callable[..., Any]:
    """The same, but what it looks at is not the task's doing: see task/coverage/looks.py."""

    @wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        if not (writes.page and writes.page.is_looking):
            return function(*args, **kwargs)
        was = writes.gate().slackwater_look_away(is_away)
        try:
            return function(*args, **kwargs)
        finally:
            writes.gate().slackwater_look_away(was)

    return call


def _writers() -> Iterator[tuple[str, int]]:
    signatures = objects.copy()
    for path in files():
        with suppress(OSError):
            signatures[path] = _signature(path)
    return ((path, int(each)) for path, each in signatures.items() if each.isdecimal())


def _signature(path: str) -> str:
    try:
        return os.fsdecode(os.getxattr(path, _ATTRIBUTE))
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
    later = (os.stat(path).st_mtime_ns - key) % _SECOND
    return str(key + later) if later < _MOST_LATER else ""


def has_later_output() -> bool:
    return any(each >= key and session_of(each) == session_of(key) for _, each in _writers())


def before_commit() -> None:
    """Raises if a writer has read what an earlier run of it wrote."""
    global _has_committed
    for path, writer in _writers() if is_signing and not _has_committed else ():
        if writer == key and not may_update_again:
            raise RuntimeError(
                f"this task was lost after it had replaced {path}, and has now read that file "
                "again, so it would update it twice. Some of the job's files are new and some are "
                "old. To avoid this, write to another folder"
            )
    _has_committed = True


def has_committed() -> bool:
    return _has_committed


def is_own(path: str) -> bool:
    """Whether a run of this task has signed the file."""
    with suppress(OSError):
        return os.getxattr(path, _ATTRIBUTE, follow_symlinks=False) == b"%d" % key
    return False


def can_sign(path: str | os.PathLike[str]) -> bool:
    """Whether the disk of this path, or else of its nearest folder, keeps extended attributes."""
    if not IS_LINUX:
        return False
    try:
        os.getxattr(path, _ATTRIBUTE)
    except FileNotFoundError:
        return can_sign(os.path.dirname(os.path.abspath(path)))
    except OSError as error:
        return error.errno != errno.ENOTSUP
    return True


def sign(file: int | str | os.PathLike[str]) -> None:
    """Comes after its last write."""
    if not key:
        return
    try:
        os.setxattr(file, _ATTRIBUTE, b"%d" % key)
    except OSError as error:
        if error.errno == errno.ENOTSUP:
            with suppress(OSError):
                status = os.stat(file)
                later = (key - status.st_mtime_ns) % _SECOND  # so it is no older than its sources
                os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns + later))


@contextmanager
def signing_by_rename() -> Iterator[None]:
    """For a library that writes each file under another name first, as Zarr does."""

    def sign_and_replace(source: Any, *args: Any, **kwargs: Any) -> None:
        sign(source)
        replace(source, *args, **kwargs)

    replace = os.replace
    with signing():
        before_commit()
        os.replace = sign_and_replace  # type: ignore[assignment]
        try:
            yield
        finally:
            os.replace = replace


@contextmanager
def signing(is_repeatable: bool = False) -> Iterator[None]:
    """Has task/effects/buckets.py sign the objects that are written meanwhile."""
    global is_signing, may_update_again
    is_signing, may_update_again = True, may_update_again or is_repeatable
    try:
        yield
    finally:
        is_signing = False
