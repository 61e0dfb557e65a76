"""Digests the versions of the files that a task is given."""

from __future__ import annotations

import glob
import os
import posixpath
import stat
import struct
from contextlib import suppress
from itertools import islice
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.client.recall.modules import digest_of
from slackwater.client.recall.values import Seen
from slackwater.config.limits import KIB

MOST_IN_FOLDER = 100_000  # of one that is an argument
MOST_NOTES, MOST_TAILS, TAIL_BYTES = 500_000, 1_000, 64 * KIB
_NOTE = struct.Struct("<qqqq")  # digests of a path and of its file's version, its size, its tail
_MADE = -2  # in place of a tail: the file is younger than the run that read it
_VERSIONS = ("ETag", "etag", "generation", "mtime", "LastModified", "last_modified", "updated")


class Unknown(Exception):
    """A file's version can't be found out."""


def _version(path: str) -> tuple[int, int]:
    """A digest, and its size. Zeros unless it is a regular file."""
    try:
        found = os.stat(path.removeprefix("file://"))
    except (OSError, ValueError):
        return 0, 0
    if not stat.S_ISREG(found.st_mode):
        return 0, 0
    return hash((found.st_size, found.st_mtime_ns, found.st_ctime_ns)), found.st_size


def _tail(path: str, size: int) -> int:
    """A digest of its last bytes before that size."""
    with suppress(OSError), open(path, "rb") as file:
        file.seek(start := max(size - TAIL_BYTES, 0))
        return xxh3_64_intdigest(file.read(size - start)) >> 1
    return -1


def _is_remote(system: Any) -> bool:
    return system is not None and not {"file", "local"}.intersection(
        [system.protocol] if isinstance(system.protocol, str) else system.protocol
    )


def _texts_in(options: object) -> list[str]:
    if isinstance(options, dict):
        return [text for each in options.values() for text in _texts_in(each)]
    return [options] if isinstance(options, str) else []


class FileNotes:
    """How a script's files were when it first named them, in any of its runs.

    A task that has made a file, added to it or removed it must keep its name. So such a file keeps
    its first version, and is `doubted` instead.
    """

    def __init__(self, stored: bytes, began: float) -> None:
        self.doubted: set[str] = set()
        self.grown: set[str] = set()  # those of them that were added to
        self._first: dict[int, list[int]]
        self._first = {path: rest for path, *rest in _NOTE.iter_unpack(stored)}
        self._inherited = set(self._first)
        self.overwritten: set[str] = set()  # made during an earlier run, read there, and changed
        self.has_reread = False  # this run has read two versions of such a file
        self._began = began
        self._unsent: list[bytes] = []
        self._tails = 0

    def take_new(self) -> bytes:
        unsent, self._unsent = self._unsent, []
        return b"".join(unsent)

    def remembered(self, label: object, value: int, takes_earlier: bool) -> int:
        """Keeps a number beside the files. It may give an earlier run's in its place."""
        if takes_earlier and (name := digest_of(label)) in self._first:
            return self._first[name][0]
        self._unsent.append(_NOTE.pack(digest_of(label), value, 0, 0))
        return value

    def listed(self, path: str, version: object) -> None:
        """An object that is read. Its task's name has its version, and its age is not known."""
        name, digest = digest_of(path), digest_of(version)
        if (first := self._first.get(name)) and first[0] and first[0] != digest:
            self._note_overwritten(path, name)
        if first[0] != digest if first else len(self._first) < MOST_NOTES:
            self._inherited.discard(name)
            self._first[name] = [digest, 0, _MADE]
            self._unsent.append(_NOTE.pack(name, digest, 0, _MADE))

    def _note_overwritten(self, path: str, name: int) -> None:
        if name in self._inherited:
            self.overwritten.add(path)
        else:
            self.has_reread = True

    def version(self, path: str, is_read: bool) -> int:
        """`is_read` says that one of Dask's readers opens it."""
        (version, size), name = _version(path), digest_of(path)
        if (first := self._first.get(name)) is not None:
            was, length, tail = first
            if was == version:
                return was
            may_have_grown = tail >= 0 and (size > length or size == length <= TAIL_BYTES)
            if not (was and version) or (may_have_grown and _tail(path, length) == tail):
                if was and size > length and path not in self.doubted:
                    self.grown.add(path)
                self.doubted.add(path)
                return was
            if tail == _MADE:
                self._note_overwritten(path, name)
        if first or ((version or "/" in path) and len(self._first) < MOST_NOTES):
            self._tails += (has_tail := bool(version) and not is_read)
            tail = _tail(path, size) if has_tail and self._tails <= MOST_TAILS else -1
            if is_read and version and os.path.getctime(path) >= self._began:
                tail = _MADE
            self._inherited.discard(name)
            self._first[name] = [version, size, tail]
            self._unsent.append(_NOTE.pack(name, version, size, tail))
        return version


class Files:
    """For one submission, which looks at each file once."""

    def __init__(self, notes: FileNotes | None, opens_folders: bool) -> None:
        self._version = notes.version if notes else lambda path, _: _version(path)[0]
        self._notes, self._opens_folders = notes, opens_folders
        self._listings: dict[tuple[int, str, bool], dict[str, Any]] = {}
        self._folders: dict[str, int] = {}

    def stamp(self, parts: list[Seen]) -> int:
        """For all that one task is given. Raises Unknown."""
        system, is_listed, stamps = None, False, []
        for each in parts:
            system, is_listed = system or each.system, is_listed or each.is_listed
            if each.stamp is None:
                each.stamp = self._local(each)
            stamps += [each.stamp] if each.stamp else []
        if system is None and not any(each.writes for each in parts):
            for each in parts if self._opens_folders else ():
                stamps += filter(None, map(self._folder, each.paths))
        elif system is not None and not is_listed and _is_remote(system):
            paths = [path for each in parts for path in (*each.reads, *each.paths) if "/" in path]
            if "s3" in system.protocol:  # its endpoint and its secret are no objects
                options = _texts_in(system.storage_options)
                paths = [each for each in paths if each not in options]
            stamps += filter(None, (self._remote(system, path) for path in paths))
        return hash(tuple(stamps)) if stamps else 0

    def _local(self, seen: Seen) -> int:
        if self._notes:
            for listed in seen.listed:
                self._notes.listed(*listed)
        stamps = [self._version(each, False) for each in seen.paths]
        stamps += (self._version(each, True) for each in (() if seen.is_listed else seen.reads))
        for system, root in seen.trees:
            if _is_remote(system):
                files = sorted(self._listing(system, root, is_deep=True).items())
                stamps.append(digest_of([(path, _versions_in(info)) for path, info in files]))
            else:
                stamps.append(self._folder(root, most=None))
        return hash(tuple(stamps)) if any(stamps) else 0

    def _folder(self, path: str, most: int | None = MOST_IN_FOLDER) -> int:
        """Of all the files in it, or that match it as a pattern."""
        if path not in self._folders:
            pattern = os.path.join(glob.escape(path), "**") if os.path.isdir(path) else ""
            pattern = pattern or (path if glob.has_magic(path) and "/" in path else "")
            found = glob.iglob(pattern, recursive=True, include_hidden=True) if pattern else ()
            if len(files := sorted(islice(found, most))) == most:
                self._folders[path] = -1
            else:
                versions = [(each, _version(each)) for each in files]
                self._folders[path] = digest_of(versions) if versions else 0
        if self._folders[path] < 0:
            raise Unknown
        return self._folders[path]

    def _remote(self, system: Any, path: str) -> int:
        path = system._strip_protocol(path)
        info = self._listing(system, posixpath.dirname(path), is_deep=False).get(path)
        return digest_of(_versions_in(info)) if info and info["type"] == "file" else 0

    def _listing(self, system: Any, folder: str, is_deep: bool) -> dict[str, Any]:
        if (key := (id(system), folder, is_deep)) not in self._listings:
            try:
                system.invalidate_cache(folder)
                if is_deep:
                    self._listings[key] = system.find(folder, detail=True)
                else:
                    self._listings[key] = {e["name"]: e for e in system.ls(folder, detail=True)}
            except FileNotFoundError:
                self._listings[key] = {}
            except Exception:
                self._listings[key] = {"": None}
        if "" in self._listings[key]:
            raise Unknown
        return self._listings[key]


def _versions_in(info: dict[str, Any]) -> list[str]:
    if not (versions := [str(info[each]) for each in _VERSIONS if info.get(each)]):
        raise Unknown
    return [*versions, str(info["size"])]
