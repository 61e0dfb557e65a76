"""Digests the versions of the files that a task is given."""

from __future__ import annotations

import glob
import os
import posixpath
import re
import stat
import struct
import time
from collections.abc import Iterator
from datetime import datetime
from itertools import chain, islice
from math import inf
from pathlib import Path
from typing import Any

from fsspec import available_protocols

from slackwater.client.recall.modules import digest_of
from slackwater.client.recall.values import Seen, strings_in
from slackwater.protocol.tasks import UNSEEN_FILES, path_digest
from slackwater.serialization import serialize

MOST_IN_FOLDER = 100_000  # of one that is an argument
MOST_SKEW_SECONDS = 900  # between a client's clock and S3's, which refuses any more
MOST_NOTES = 500_000
_NOTE = struct.Struct("<qqb")  # digests of a path and of its file's version, and one of these:
_GIVEN, _READ, _MADE = range(3)  # to a task, by Dask's readers, and also younger than its run
_VERSIONS = ("ETag", "etag", "generation", "mtime", "LastModified", "last_modified", "updated")
_URL = re.compile(r"(?:\S+::)?(?!file:|local:)([\w-]+)://[^\s/]")  # the last of a chain


class Unknown(Exception):
    """A file's version can't be found out."""


class PlainURL(Unknown):
    """Only the task knows which server and credentials it means."""


def _version(path: str) -> int:
    """A digest. Zero unless it is a regular file."""
    try:
        found, target = os.lstat(path := path.removeprefix("file://")), 0
        if stat.S_ISLNK(found.st_mode):  # two files may have the same size and times
            found, target = os.stat(path), digest_of(os.path.realpath(path))
    except (OSError, ValueError):
        return 0
    if not stat.S_ISREG(found.st_mode):
        return 0
    return hash((found.st_size, found.st_mtime_ns, found.st_ctime_ns, target))


def _protocols(system: Any) -> list[str]:
    return [system.protocol] if isinstance(system.protocol, str) else list(system.protocol)


def _is_remote(system: Any) -> bool:
    return system is not None and {"file", "local"}.isdisjoint(_protocols(system))


class FileNotes:
    """How a script's files were when it first named them, in any of its runs.

    A task that has changed a file must keep its name. So a changed file keeps its first version and
    is `doubted`, unless the earlier runs' tasks are known to have left it alone.
    """

    def __init__(self, stored: bytes, written: bytes, began: float) -> None:
        """`written` answers the step of that name."""
        self.doubted: set[str] = set()
        size = len(UNSEEN_FILES)
        self._written = {written[at : at + size] for at in range(0, len(written), size)}
        self.knows_writes = UNSEEN_FILES not in self._written
        self._first: dict[int, list[int]]
        self._first = {path: rest for path, *rest in _NOTE.iter_unpack(stored)}
        self._inherited, self._unseen = set(self._first), set(self._first)
        self.overwritten: set[str] = set()  # made during an earlier run, read there, and changed
        self.has_reread = False  # this run has read two versions of such a file
        self._began = began
        self._unsent: list[bytes] = []

    def take_new(self) -> bytes:
        unsent, self._unsent = self._unsent, []
        return b"".join(unsent)

    def remembered(self, label: object, value: int, takes_earlier: bool) -> int:
        """Keeps a number beside the files. It may give an earlier run's in its place."""
        if takes_earlier and (name := digest_of(label)) in self._first:
            return self._first[name][0]
        self._unsent.append(_NOTE.pack(digest_of(label), value, _GIVEN))
        return value

    def listed(self, path: str, version: object) -> None:
        """An object that is read. Its task's name has its version, and its age is not known."""
        name, digest = digest_of(path), digest_of(version)
        if (first := self._first.get(name)) and first[0] and first[0] != digest:
            self._note_overwritten(path, name)
        if first[0] != digest if first else len(self._first) < MOST_NOTES:
            self._note(name, digest, _MADE)

    def _note_overwritten(self, path: str, name: int) -> None:
        if name in self._inherited:
            self.overwritten.add(path)
        else:
            self.has_reread = True

    def is_tasks_work(self, path: str) -> bool:
        """Whether a task of an earlier run was seen to change it, or to move a folder above it."""
        whole = Path(path.removeprefix("file://")).absolute()
        names = (
            os.path.join(os.path.realpath(each.parent), each.name)
            for start in (whole, Path(os.path.realpath(whole)))
            for each in (start, *start.parents)
        )
        return not self._written.isdisjoint(map(path_digest, map(os.fsencode, names)))

    def version(self, path: str, is_read: bool) -> int:
        """`is_read` says that one of Dask's readers opens it."""
        version, name = _version(path), digest_of(path)
        is_first_look = name in self._unseen
        self._unseen.discard(name)
        if (first := self._first.get(name)) is not None:
            was, kind = first
            if was == version:
                return was
            if kind == _GIVEN or not (was and version):
                if not (is_first_look and self.knows_writes) or self.is_tasks_work(path):
                    self.doubted.add(path)
                    return was
            elif kind == _MADE:
                self._note_overwritten(path, name)
        if first or ((version or "/" in path) and len(self._first) < MOST_NOTES):
            is_made = is_read and version and os.path.getctime(path) >= self._began
            self._note(name, version, _MADE if is_made else _READ if is_read else _GIVEN)
        return version

    def _note(self, name: int, version: int, kind: int) -> None:
        self._inherited.discard(name)
        self._first[name] = [version, kind]
        self._unsent.append(_NOTE.pack(name, version, kind))


class Files:
    """For one submission, which looks at each file once."""

    def __init__(self, notes: FileNotes | None, opens_folders: bool) -> None:
        self._version = notes.version if notes else lambda path, _: _version(path)
        self._notes, self._opens_folders = notes, opens_folders
        self._listings: dict[tuple[int, str, bool], dict[str, Any]] = {}
        self._folders: dict[str, int] = {}
        self._systems: dict[int, tuple[Any, bytes, set[str]]] = {}
        self._protocols = frozenset(available_protocols())

    def stamp(self, parts: list[Seen]) -> int:
        """For all that one task is given. Raises Unknown."""
        stamps, systems, options = [], dict[bytes, Any](), set[str]()
        for each in parts:
            if each.stamp is None:
                each.stamp = self._local(each)
            stamps += [each.stamp] if each.stamp else []
            for system, pickled, texts in map(self._described, each.systems.values()):
                systems |= {pickled: system} if _is_remote(system) else {}
                options |= texts  # its endpoint, its secret and its folder are not objects
        if systems or (self._opens_folders and not any(each.writes for each in parts)):
            stamps += filter(None, self._further(parts, list(systems.values()), options))
        return hash(tuple(stamps)) if stamps else 0

    def _further(self, parts: list[Seen], systems: list[Any], options: set[str]) -> Iterator[int]:
        """Of its folders, and of what it reads through its remote file systems."""
        paths = [path for each in parts for path in each.paths if path not in options]
        readers = {path for each in parts for path in each.beside}
        # A reader's file system says nothing of the function that follows it.
        has_own = any(each.has_own_system for each in parts)
        own = systems if self._opens_folders and has_own else []
        if self._opens_folders:
            paths += (address for each in parts for address in each.addresses)
            # With two systems, no one knows which path is whose.
            if len(systems) > 1 or any(each.is_opaque for each in parts):
                raise Unknown
            self._refuse_urls(paths, own)
            yield from (self._folder(path) for path in paths if path not in readers)
        if own and "dir" in _protocols(own[0]):  # in which any word may be a file's name
            yield self._tree(own[0], "", MOST_IN_FOLDER)
        elif systems:
            listed = {path for each in parts for path, _ in each.listed}
            is_listed = any(each.is_listed for each in parts)
            for path in chain(*(each.reads for each in parts), paths if not is_listed else ()):
                if "/" in path and path not in listed:
                    yield self._remote(systems[0], path, False)
            for path in paths if own else ():
                if "/" in path and path not in readers:
                    yield self._remote(own[0], path, True)

    def _described(self, system: Any) -> tuple[Any, bytes, set[str]]:
        """With its pickle, and the strings in that."""
        if id(system) not in self._systems:
            pickled = serialize(system).tobytes()
            self._systems[id(system)] = system, pickled, set(strings_in(pickled))
        return self._systems[id(system)]

    def _refuse_urls(self, paths: list[str], systems: list[Any]) -> None:
        """Any of a file, unless it can be looked up through the one system that its task has."""
        seen = [name for each in systems for name in _protocols(each)]
        for path in paths:
            found = _URL.match(path) if "://" in path else None
            if found and found[1] in self._protocols and (found[1] not in seen or "::" in path):
                raise PlainURL

    def _local(self, seen: Seen) -> int:
        if self._notes:
            for listed in seen.listed:
                self._notes.listed(*listed)
        stamps = [self._version(each, False) for each in seen.paths]
        stamps += (self._version(each, True) for each in (() if seen.is_listed else seen.reads))
        for system, root in seen.trees:
            if _is_remote(system):
                stamps.append(self._tree(system, root))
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

    def _remote(self, system: Any, path: str, opens_folder: bool) -> int:
        path = system._strip_protocol(path)
        if opens_folder and (magic := re.search(r"[*?\[]", path)):
            return self._tree(system, posixpath.dirname(path[: magic.start()]), MOST_IN_FOLDER)
        if not posixpath.dirname(path):  # a bucket
            return self._tree(system, path, MOST_IN_FOLDER) if opens_folder else 0
        info = self._listing(system, posixpath.dirname(path), is_deep=False).get(path)
        if info and info["type"] == "file":
            if self._opens_folders and _may_change_unseen(info):
                raise Unknown
            return digest_of(_versions_in(info))
        return self._tree(system, path, MOST_IN_FOLDER) if info and opens_folder else 0

    def _tree(self, system: Any, root: str, most: float = inf) -> int:
        if len(files := sorted(self._listing(system, root, is_deep=True).items())) >= most:
            raise Unknown
        return digest_of([(path, _versions_in(info)) for path, info in files])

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


def _may_change_unseen(info: dict[str, Any]) -> bool:
    """Arrow gives no ETag, and times in whole seconds. The next version could have this one's."""
    made = info.get("mtime")
    return isinstance(made, datetime) and time.time() - made.timestamp() < MOST_SKEW_SECONDS


def _versions_in(info: dict[str, Any]) -> list[str]:
    if not (versions := [str(info[each]) for each in _VERSIONS if info.get(each)]):
        raise Unknown
    return [*versions, str(info["size"])]
