"""A worker's copies of the user's own modules, and when each was last seen to be current.

Times are the wall clock's nanoseconds. Nothing is kept while the disk is full.
"""

from __future__ import annotations

import os
import time
from collections.abc import Callable
from contextlib import suppress

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from slackwater.system import writes
from slackwater.system.versions import folders_above, is_installed, status_of, version_of

LEAST_REST_SECONDS, REST_A_SECOND = 0.2, 200  # between the worker's looks
_LIST = "seen-"
# What a task writes is for the tasks after it, on any worker. So its time gets these nanoseconds.
MARK, MILLISECOND = 577_219, 10**6

# In a task process:
running: dict[str, int] = {}  # the digest of each of the user's own modules, by its path
edition = b""  # that of its task's job
uploads: tuple[str, ...] = ()  # the worker's folder for those

Versions = tuple[tuple[str, int], ...]  # paths, each with the time of its last change


class Copies:
    """Each path has a folder, in which a copy is named by its change and dated by its last sight.

    A look sees many modules at once. So it dates one list of them, and not each copy.
    """

    def __init__(self, uploads: str) -> None:
        self._folder = os.path.join(uploads, "imported")
        self._listed: tuple[Versions, str] = (), ""

    def add(self, path: str, changed: int, source: bytes, now: int) -> None:
        if not os.path.islink(link := f"{self._folder_of(path)}/file"):
            with suppress(OSError):
                os.makedirs(os.path.dirname(link), exist_ok=True)
                os.symlink(path, link)
        _write_and_date(self._copy_of(path, changed), source, now)

    def note_current(self, versions: Versions, now: int) -> None:
        if versions != self._listed[0]:
            text = os.fsencode("\0".join(self._copy_of(*each) for each in versions))
            self._listed = versions, f"{self._folder}/{_LIST}{xxh3_64_hexdigest(text)}"
            _write_and_date(self._listed[1], text, now)
        elif versions:
            with suppress(OSError):
                os.utime(self._listed[1], ns=(now, now))

    def follow(self, wait: Callable[[float], bool]) -> None:
        """The worker's own looks, for jobs that have no task running. Ends once `wait` is true."""
        known: dict[str, tuple[int, int]] = {}  # each path's version, and its last change
        rest = LEAST_REST_SECONDS
        while not wait(rest):
            began, now, current = time.thread_time(), time.time_ns(), []
            for path in self._paths():
                if (status := status_of(path)) is None:
                    continue
                if known.get(path, (0, 0))[0] != (version := version_of(status)):
                    changed, source = last_change(path, status), read(path)
                    if version_of(status_of(path)) != version:
                        continue
                    _write_and_date(self._copy_of(path, changed), source, now)
                    known[path] = version, changed
                current.append((path, known[path][1]))
            self.note_current(tuple(current), now)
            rest = max(LEAST_REST_SECONDS, REST_A_SECOND * (time.thread_time() - began))

    def as_of(self, path: str, then: int) -> bytes:
        """Empty unless some version was there before that time, and was seen again after it."""
        with suppress(OSError, IndexError):
            copy = self._copy_of(path, [e for e in self._changes(path) if e <= then][-1])
            names = (each for each in os.listdir(self._folder) if each.startswith(_LIST))
            lists = (f"{self._folder}/{each}" for each in names if "." not in each)
            later = (read(each) for each in lists if os.stat(each).st_mtime_ns >= then)
            is_listed = any(os.fsencode(copy) in each.split(b"\0") for each in later)
            if is_listed or os.stat(copy).st_mtime_ns >= then:
                return read(copy) if os.stat(copy).st_size else b"\n"  # which runs the same
        return b""

    def with_digest(self, path: str, digest: int) -> bytes | None:
        copies = (read(self._copy_of(path, each)) for each in reversed(self._changes(path)))
        return next((each for each in copies if xxh3_64_intdigest(each) == digest), None)

    def has(self, path: str) -> bool:
        return bool(self._changes(path))

    def has_other_than(self, path: str, source: bytes, then: int) -> bool:
        """Among those that may have been current at that time, or since."""
        changes = self._changes(path)
        first = max((each for each in changes if each <= then), default=0)
        return any(read(self._copy_of(path, e)) != source for e in changes if e >= first)

    def _paths(self) -> list[str]:
        paths = []
        with suppress(OSError):
            for name in sorted(e for e in os.listdir(self._folder) if not e.startswith(_LIST)):
                with suppress(OSError):
                    paths.append(os.readlink(f"{self._folder}/{name}/file"))
        return paths

    def _folder_of(self, path: str) -> str:
        return os.path.join(self._folder, xxh3_64_hexdigest(os.fsencode(path)))

    def _copy_of(self, path: str, changed: int) -> str:
        return f"{self._folder_of(path)}/{changed}"

    def _changes(self, path: str) -> list[int]:
        with suppress(OSError):
            return sorted(map(int, filter(str.isdecimal, os.listdir(self._folder_of(path)))))
        return []


def is_own(path: str) -> bool:
    """Whether it is neither installed nor uploaded."""
    return not (is_installed(path) or path.startswith(uploads))


def is_marked(status: os.stat_result) -> bool:
    return status.st_mtime_ns % MILLISECOND == MARK


def is_tasks_work(path: str, status: os.stat_result) -> bool:
    """An earlier task's, or the running one's."""
    if is_marked(status):
        return True
    changed = set(map(os.fsdecode, writes.page.changed.listed() if writes.page else ()))
    spellings = (path, os.path.realpath(path)) if changed else ()
    return any(each in changed for at in spellings for each in (at, *folders_above(at)))


def last_change(path: str, status: os.stat_result) -> int:
    """Of the file, or of a link on the way to it."""
    links = filter(os.path.islink, (path, *folders_above(path)))
    with suppress(OSError):
        return max([status.st_ctime_ns, *(os.lstat(each).st_ctime_ns for each in links)])
    return status.st_ctime_ns


def read(path: str) -> bytes:
    with suppress(OSError), open(path, "rb") as file:
        return file.read()
    return b""


def _write_and_date(path: str, content: bytes, now: int) -> None:
    with suppress(OSError):
        if not os.path.exists(path):
            with open(draft := f"{path}.{os.getpid()}", "wb") as file:
                file.write(content)
            os.replace(draft, path)
        os.utime(path, ns=(now, now))
