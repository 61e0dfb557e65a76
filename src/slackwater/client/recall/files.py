"""Looks up the versions of the files that a task is given, and says what that covers.

Which strings are paths is a guess. It is safe, as a task that looks at anything else is not kept.
"""

from __future__ import annotations

import fnmatch
import glob
import os
import posixpath
import re
import stat
import time
from collections.abc import Callable, Hashable, Iterator
from datetime import datetime
from functools import cache
from math import inf
from pathlib import PurePath
from typing import Any, NamedTuple

from fsspec import available_protocols

from slackwater.client.recall.values import Seen
from slackwater.protocol.covers import Cover, Listing, Sort, entry, url_digest
from slackwater.protocol.recall import strings_in
from slackwater.serialization import serialize
from slackwater.system.remote_names import is_remote, protocols_of, url_of, written_at
from slackwater.system.versions import digest_of, folders_above, status_of, version_of
from slackwater.system.writes import LOG_SUFFIXES

MOST_IN_FOLDER = 100_000  # of one that is an argument
MOST_LISTED = 256  # of its objects, in each task's cover
MOST_SKEW_SECONDS = 900  # between a client's clock and S3's, which refuses any more
TICK, COARSE_TICK = 0.01, 2.0  # seconds in which a file may change again with no new time
_VERSIONS = ("ETag", "etag", "generation", "mtime", "LastModified", "last_modified", "updated")
_DATABASES = ".db", ".sqlite", ".sqlite3", ".duckdb"
_URL = re.compile(r"(?:\S+::)?(?!file:|local:)([\w-]+)://[^\s/]")  # the last of a chain


class Unknown(Exception):
    """A file's version can't be found out."""


class PlainURL(Unknown):
    """Only the task knows which server and credentials it means."""


class Stamp(NamedTuple):
    """A digest of some versions, in their order, and all that would change it."""

    digest: int
    cover: Cover


def joined(stamps: list[Stamp]) -> Stamp:
    if len(stamps := [each for each in stamps if each is not _NOTHING]) < 2:
        return stamps[0] if stamps else _NOTHING
    cover = Cover()
    for each in stamps:
        cover.add(each.cover)
    return Stamp(digest_of([each.digest for each in stamps]), cover)


_NOTHING = Stamp(0, Cover())


class Files:
    """For one submission, which looks at each file once."""

    def __init__(self) -> None:
        self._disk = _Disk()
        self._known: dict[Hashable, Any] = {}  # what each look gave, or None if it failed
        self._systems: dict[int, tuple[Any, bytes, set[str]]] = {}
        self._protocols = frozenset(available_protocols())

    def stamp(self, parts: list[Seen]) -> Stamp:
        """For all that one task is given. Raises Unknown."""
        if any(each.is_opaque for each in parts):
            raise Unknown
        own, options = dict[bytes, Any](), set[str]()
        for each in parts:
            for system, pickled, texts in map(self._described, each.systems.values()):
                own |= {pickled: system} if is_remote(system) else {}
                options |= texts  # its endpoint, its secret and its folder are not objects
        if len(own) > 1:  # no one knows which path is whose
            raise Unknown
        system = next(iter(own.values()), None)
        reader = next((each.reader for each in parts if each.reader), None)
        stamps = [
            self._once((each, id(system), id(reader)), self._part, each, system, reader, options)
            for each in parts
        ]
        if system and "dir" in protocols_of(system):  # in which any word may be a file's name
            stamps.append(self._whole(system.fs, system.path, MOST_IN_FOLDER))
        return joined(stamps)

    def settle(self) -> None:
        """Waits until a further change to any of these files would show in its time."""
        time.sleep(max(self._disk.settles_at - time.monotonic(), 0))

    def _part(self, seen: Seen, own: Any, reader: Any, options: set[str]) -> Stamp:
        """`own` is the remote file system that its task is given, and `reader` that of a reader."""
        stamps = [self._file(system or reader, path) for system, path in seen.reads]
        stamps += (self._whole(system, root, inf) for system, root in seen.trees)
        for path in (each for each in (*seen.paths, *seen.addresses) if each not in options):
            found = _URL.match(path) if "://" in path else None
            is_own = found and own and found[1] in protocols_of(own) and "::" not in path
            if found and found[1] in self._protocols and not is_own:
                raise PlainURL
            stamps.append(self._once(path, self._disk.given, path.removeprefix("file://")))
            if own and "/" in path and "dir" not in protocols_of(own):
                stamps.append(self._given_object(own, path))
        return joined(stamps)

    def _once(self, key: Hashable, look: Callable[..., Any], *arguments: Any) -> Any:
        if key not in self._known:
            try:
                self._known[key] = look(*arguments)
            except Unknown as error:
                self._known[key] = type(error)
        if isinstance(known := self._known[key], type):
            raise known
        return known

    def _described(self, system: Any) -> tuple[Any, bytes, set[str]]:
        """With its pickle, and the strings in that."""
        if id(system) not in self._systems:
            pickled = serialize(system).tobytes()
            self._systems[id(system)] = system, pickled, set(strings_in(pickled))
        return self._systems[id(system)]

    def _file(self, system: Any, path: str) -> Stamp:
        """One that is certain to be read, so it must have a version."""
        if not is_remote(system):
            return self._disk.file(path)
        path = system._strip_protocol(path)
        is_web = "http" in protocols_of(system)  # whose listings are only pages
        info = None if is_web else self._listing(system, posixpath.dirname(path), False).get(path)
        info = info or self._once((self._described(system)[1], path), _asked, system.info, path)
        return _object(system, path, info)

    def _given_object(self, system: Any, path: str) -> Stamp:
        """An object, a folder or a pattern, or none of them."""
        path = system._strip_protocol(path)
        if "http" in protocols_of(system):
            return self._file(system, path) if "://" in path else _NOTHING
        if magic := re.search(r"[*?\[]", path):
            return self._whole(system, posixpath.dirname(path[: magic.start()]), MOST_IN_FOLDER)
        if folder := posixpath.dirname(path):  # or else it is a bucket
            info = self._listing(system, folder, is_deep=False).get(path)
            if info is None or info["type"] == "file":
                return _object(system, path, info)
        return self._whole(system, path, MOST_IN_FOLDER)

    def _whole(self, system: Any, root: str, most: float) -> Stamp:
        if not is_remote(system):
            return self._once((root, most), self._disk.tree, root, most)  # type: ignore[no-any-return]
        if len(files := sorted(self._listing(system, root, is_deep=True).items())) >= most:
            raise Unknown
        digest = digest_of([(path, _versions_in(info)) for path, info in files])
        cover = Cover({whole := entry(Sort.OBJECTS, url := url_of(system, root))})
        if "http" not in protocols_of(system):
            key = self._described(system)[1], url
            cover.listings[whole] = self._once(key, _listed, system, url, files)
        return Stamp(digest, cover)

    def _listing(self, system: Any, folder: str, is_deep: bool) -> dict[str, Any]:
        def listing() -> dict[str, Any]:
            system.invalidate_cache(folder)
            if is_deep:
                return dict(system.find(folder, detail=True))
            return {each["name"]: each for each in system.ls(folder, detail=True)}

        key = self._described(system)[1], folder, is_deep
        return self._once(key, _asked, listing) or {}


def _asked(call: Callable[..., Any], *arguments: Any) -> Any:
    try:
        return call(*arguments)
    except FileNotFoundError:
        return {}
    except Exception as error:
        raise Unknown from error


def _object(system: Any, path: str, info: dict[str, Any] | None) -> Stamp:
    """With no `info`, it is known to be absent."""
    digest = digest_of(None if info is None else _versions_in(info))
    url, tag = url_of(system, path), info and info.get("ETag")
    tags = [entry(Sort.OBJECT, url, digest_of(tag))] if tag or info is None else []
    return Stamp(digest, Cover({entry(Sort.OBJECT, url), *tags}))


def _listed(system: Any, root: str, files: list[tuple[str, dict[str, Any]]]) -> Listing:
    """An object that comes later is as new as the newest, so it is never taken for an older one."""
    times = {url_of(system, path): written_at(info) for path, info in files}
    latest = sorted(times.values(), reverse=True)
    until = next((each for each in latest[MOST_LISTED:] if each < latest[0]), 0.0)
    above = ({url[:at] for at in range(len(root), len(url)) if url[at] == "/"} for url in times)
    folders = sorted(set[str]().union(*above), key=lambda url: (url.count("/"), url))
    urls = root, *folders[:MOST_LISTED], *(url for url, at in times.items() if at > until)
    return Listing(set(map(url_digest, urls)), until)


def _versions_in(info: dict[str, Any]) -> list[str]:
    """Arrow gives no ETag, and times in whole seconds. The next version could have this one's."""
    versions, made = [str(info[each]) for each in _VERSIONS if info.get(each)], info.get("mtime")
    is_recent = isinstance(made, datetime) and time.time() - made.timestamp() < MOST_SKEW_SECONDS
    if is_recent or not versions:
        raise Unknown
    return [*versions, str(info["size"])]


class _Disk:
    def __init__(self) -> None:
        self.settles_at = 0.0
        self._real, self._above = cache(os.path.realpath), cache(self._folders_to)

    def given(self, path: str) -> Stamp:
        """A file, a folder or a pattern, or none of them."""
        if os.path.isdir(path):
            return self.tree(path, MOST_IN_FOLDER)
        if path.endswith(_DATABASES):  # whose latest rows may be in a log
            return joined([self.file(path + each) for each in ("", *LOG_SUFFIXES)])
        if not (glob.has_magic(path) and "/" in path):
            return self.file(path)
        return joined([self.file(path), *self._matches(PurePath(path))])

    def file(self, path: str) -> Stamp:
        if (status := status_of(path)) is not None:
            if not stat.S_ISREG(status.st_mode):  # which has no version, so nothing is covered
                return _NOTHING
            return Stamp(self._version(status), self._cover(path, Sort.FILE, version_of(status)))
        if not os.path.isabs(path):  # as most strings are, whatever the current folder is
            return _NOTHING
        # A client that lacks the workers' disk must not take their answer for its own.
        above = next(filter(os.path.isdir, folders_above(path := os.path.normpath(path))), path)
        cover = Cover({entry(Sort.ABSENT, path, version_of(status_of(above))), *self._above(above)})
        return Stamp(digest_of(above), cover)

    def tree(self, root: str, most: float) -> Stamp:
        if (status := status_of(root)) is None:
            return self.file(root)
        versions, latest, folders = list[tuple[str, int]](), status.st_ctime_ns, [root]
        for folder in folders:
            for path in (os.path.join(folder, name) for name in _names_in(folder)):
                found = status_of(path)
                latest = max(latest, found.st_ctime_ns if found else 0)
                is_file = found is not None and stat.S_ISREG(found.st_mode)
                versions.append(
                    (path[len(root) :], self._version(found) if found and is_file else 0)
                )
                folders += [path] if found and stat.S_ISDIR(found.st_mode) else []
                if len(versions) >= most:
                    raise Unknown
        cover = self._cover(root, Sort.FOLDER)
        for spelling in self._spellings(root):
            cover.trees[entry(Sort.FILE, spelling, version_of(status))] = latest
        return Stamp(digest_of(versions), cover)

    def _matches(self, pattern: PurePath) -> Iterator[Stamp]:
        """With the listings of the folders that are searched for them."""
        paths = [""]
        for part in pattern.parts:
            if part == "**":
                break
            if not glob.has_magic(part):
                paths = [os.path.join(each, part) for each in paths]
                continue
            folders, paths = [each or os.curdir for each in paths], []
            for folder in folders:
                if not os.path.isdir(folder):
                    yield self.file(folder)
                    continue
                version, names = version_of(status_of(folder)), _names_in(folder)
                yield Stamp(digest_of(names), self._cover(folder, Sort.FILE, version))
                paths += (os.path.join(folder, each) for each in fnmatch.filter(names, part))
                if len(paths) >= MOST_IN_FOLDER:
                    raise Unknown
        for path in (each or os.curdir for each in paths):
            yield self.tree(path, MOST_IN_FOLDER) if os.path.isdir(path) else self.file(path)

    def _version(self, status: os.stat_result) -> int:
        tick = TICK if status.st_ctime_ns % 10**9 else COARSE_TICK
        if abs(time.time() - status.st_ctime) < tick:
            self.settles_at = max(self.settles_at, time.monotonic() + tick)
        return version_of(status)

    def _cover(self, path: str, sort: Sort, version: int = 0) -> Cover:
        """A library may follow its links first, and look at each folder on the way."""
        entries = set[int]()
        for each in self._spellings(path):
            entries.update([entry(sort, each, version)], self._above(os.path.dirname(each)))
        return Cover(entries)

    def _spellings(self, path: str) -> set[str]:
        folder, name = os.path.split(whole := os.path.abspath(path))
        real = self._real(path) if os.path.islink(whole) else os.path.join(self._real(folder), name)
        return {whole, real}

    def _folders_to(self, folder: str) -> list[int]:
        return [entry(Sort.FOLDER, each) for each in (folder, *folders_above(folder))]


def _names_in(folder: str) -> list[str]:
    try:
        return sorted(os.listdir(folder))
    except OSError as error:  # which workers may have the right to list
        raise Unknown from error
