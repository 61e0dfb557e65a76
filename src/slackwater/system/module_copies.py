"""A worker's copies of the user's own modules, and when each was last seen to be current.

Times are the wall clock's nanoseconds. Nothing is kept while the disk is full.
"""

from __future__ import annotations

import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from typing import NamedTuple

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from slackwater.system import writes
from slackwater.system.versions import (
    code_paths,
    folders_above,
    is_installed,
    status_of,
    version_of,
)

LEAST_REST_SECONDS, REST_A_SECOND = 0.2, 200  # between the worker's looks
MOST_NEIGHBOURS = 256  # of a folder, that are copied before any task has imported them
_LIST = "seen-"
# What a task writes is for the tasks after it, on any worker. So its time gets these nanoseconds.
MARK, MILLISECOND = 577_219, 10**6

# In a task process:
running: dict[str, int] = {}  # the digest of each of the user's own modules, by its path
edition = b""  # that of its task's job
pid = 0  # its own, which a task's forks do not have
uploads: tuple[str, ...] = ()  # the worker's folder for those

Versions = tuple[tuple[str, int], ...]  # paths, each with the time of its last change


class Loaded(NamedTuple):
    """A file that a task process has imported."""

    name: str
    place: str  # of its top-level module
    digest: int
    version: int  # of its file, or 0 if it came from a copy
    changed: int  # when its path last came to lead to that version
    is_tasks_choice: bool  # a task wrote it, or asked for the file as it was then


@contextmanager
def _on_spill_disk() -> Iterator[None]:
    """Lets the worker see a task process wait for a disk that hangs, and move its task."""
    page = writes.page if os.getpid() == pid else None
    if page is None or page.disk_calls % 2:
        yield
        return
    page.disk_calls += 1
    try:
        yield
    finally:
        page.disk_calls += 1


class Copies:
    """Each path has a folder, in which a copy is named by its change and dated by its last sight.

    A look sees many modules at once. So it dates one list of them, and not each copy.
    """

    def __init__(self, uploads: str) -> None:
        self._folder = os.path.join(uploads, "imported")
        self._listed: tuple[Versions, str] = (), ""

    @_on_spill_disk()
    def add(self, path: str, changed: int, source: bytes, now: int) -> None:
        if not os.path.islink(link := f"{self._folder_of(path)}/file"):
            with suppress(OSError):
                os.makedirs(os.path.dirname(link), exist_ok=True)
                os.symlink(path, link)
        _write_and_date(self._copy_of(path, changed), source, now)

    def add_folder(self, folder: str) -> None:
        """Its modules that have no copy yet, as a function may import one only when it runs."""
        with suppress(OSError):
            paths = [f"{folder}/{each}" for each in os.listdir(folder) if each.endswith(".py")]
            for path in paths if len(paths) <= MOST_NEIGHBOURS else ():
                now = time.time_ns()
                if not self.has(path) and (version := _read_version(path)):
                    self.add(path, *version, now)

    @_on_spill_disk()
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
                    if not (found := _read_version(path)):
                        continue
                    _write_and_date(self._copy_of(path, changed := found[0]), found[1], now)
                    known[path] = version, changed
                current.append((path, known[path][1]))
            self.note_current(tuple(current), now)
            rest = max(LEAST_REST_SECONDS, REST_A_SECOND * (time.thread_time() - began))

    @_on_spill_disk()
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

    def has_edit_since(self, then: int) -> bool:
        """Of any file, by anything but a task."""
        for path in self._paths():
            is_newer = (status := status_of(path)) and last_change(path, status) > then
            is_edited = status and is_newer and not is_tasks_work(path, status)
            if is_edited and self.has_other_than(path, read(path), then):
                return True
        return False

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

    @_on_spill_disk()
    def _changes(self, path: str) -> list[int]:
        with suppress(OSError):
            return sorted(map(int, filter(str.isdecimal, os.listdir(self._folder_of(path)))))
        return []


def is_own(path: str) -> bool:
    """Whether it is neither installed nor uploaded."""
    return not (is_installed(path) or path.startswith(uploads))


def is_pips(name: str, path: str) -> bool:
    """Whether a module's file is in a folder that `pip install --target` has filled."""
    return _has_packages(os.path.dirname(place_of(name, path)))


@lru_cache(maxsize=1_024)
def _has_packages(folder: str) -> bool:
    with suppress(OSError):
        return any(each.endswith(".dist-info") for each in os.listdir(folder))
    return False


def place_of(name: str, path: str) -> str:
    """The file or folder of a module's top-level one."""
    for _ in range(name.count(".") + os.path.basename(path).startswith("__init__.")):
        path = os.path.dirname(path)
    return path


def root_of(path: str) -> str:
    """The nearest folder above it that is no package."""
    above = folders_above(os.path.realpath(path))
    return next((each for each in above if not os.path.exists(f"{each}/__init__.py")), "/")


def mark_tasks_work() -> None:
    """Comes as the running task ends, and before it does what another may be waiting for."""
    if writes.page and writes.page.changed.size:
        for place in map(os.fsdecode, writes.page.changed.listed()):
            if place.endswith(".py") or os.path.isdir(place):  # which it has moved there
                _mark(place, writes.page.began)


def _mark(place: str, began: int) -> None:
    """One whose time the task has set or kept, as a copy's, only if it may be imported.

    Its root gets a new time too, so that every process looks at its modules again.
    """
    for path in (each for each in code_paths(place) if each.endswith(".py")):
        with suppress(OSError), writes.exempt():
            made, root = (status := os.stat(path)).st_mtime_ns, root_of(path)
            is_known = made >= began or Copies(uploads[0]).has(path)
            if is_known or root in map(os.path.realpath, sys.path):
                os.utime(path, ns=(status.st_atime_ns, made - made % MILLISECOND + MARK))
                os.utime(root)  # which needs no ownership, but is coarse
                os.utime(root, ns=(time.time_ns(),) * 2)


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


def _read_version(path: str) -> tuple[int, bytes] | None:
    """Its last change and its source. None if it is saved meanwhile."""
    if (status := status_of(path)) is None:
        return None
    found = last_change(path, status), read(path)
    return found if version_of(status_of(path)) == version_of(status) else None


def _write_and_date(path: str, content: bytes, now: int) -> None:
    with suppress(OSError):
        if not os.path.exists(path):
            with open(draft := f"{path}.{os.getpid()}", "wb") as file:
                file.write(content)
            os.replace(draft, path)
        os.utime(path, ns=(now, now))
