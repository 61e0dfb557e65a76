"""Answers a planner's questions about S3 from one listing.

s3fs searches a folder's whole listing for each question, and asks the server one thing at a time.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import Any

from fsspec.spec import AbstractFileSystem
from fsspec.utils import glob_translate

from slackwater.dask_compat.writing.drafts import is_in_a_home
from slackwater.objects import is_plain_s3

_PATTERN = re.compile(r"(s3a?://[^*?\[:/]+/)[^:]*\*[^:]*(?<!/)")
_MAGIC = re.compile(r"[*?\[]")


def find_files(
    url: Any,
    open_url: Callable[[Any], tuple[Any, list[str]]],
    search: Callable[[Snapshot, str], list[str]],
) -> tuple[Any, list[str]]:
    """The file system and paths that `open_url` gives, but on S3 the first is a `Snapshot`.

    The parts that a writer has staged are not data.
    """
    match = _PATTERN.fullmatch(url) if isinstance(url, str) else None
    if not (
        match
        and is_plain_s3(fs := open_url(match[1])[0])
        and (paths := search(snapshot := Snapshot(fs), fs._strip_protocol(url)))
    ):
        fs, paths = open_url(url)
        snapshot = Snapshot(fs) if is_plain_s3(fs) else fs
    paths = [each for each in paths if not is_in_a_home(each)]
    if type(snapshot) is Snapshot:
        snapshot.expect(paths, reads_all=False)
    return snapshot, paths


class Snapshot(AbstractFileSystem):  # type: ignore[misc]
    """What it does not know, it leaves to `fs`. It is pickled as `fs`, too."""

    cachable, protocol = False, "s3"

    def __init__(self, fs: Any, **_: Any) -> None:
        """fsspec adds the user's settings for S3, which `fs` has."""
        super().__init__()
        self.fs = fs
        self.listed: dict[str, tuple[int, str]] = {}  # sizes and ETags
        self._folders: dict[str, list[str]] = {}  # with all that is beneath each
        self.expect([])
        self._infos: dict[str, dict[str, Any]] = {}  # as s3fs gave them
        self._tails: dict[str, Any] = {}

    def __reduce__(self) -> Any:
        return self.fs.__reduce__()

    def __dask_tokenize__(self) -> Any:
        return self.fs.__dask_tokenize__()

    def expect(self, paths: Iterable[str], reads_all: bool = True) -> None:
        """A question about one of these is asked about those that follow it too."""
        self._reads_all = reads_all  # or only the first one's footer
        self._next = dict(pairwise(dict.fromkeys(paths)))

    def matching(self, pattern: str) -> list[str]:
        start = _MAGIC.split(pattern)[0]
        if "/" in pattern[len(start) :] and "**" not in pattern:  # few of all beneath may match
            return self.globbed(pattern)
        matches = re.compile(glob_translate(pattern)).match
        found = self._list(start, is_deep="**" in pattern)
        return [each for each in found if matches(each) and not each.endswith("/")]

    def globbed(self, pattern: str) -> list[str]:
        """Through s3fs, whose own description of each file `ukey` then has."""
        found = self.fs.glob(pattern, detail=True)
        return sorted(k for k, info in found.items() if info["type"] == "file" and k[-1] != "/")

    def isdir(self, path: str) -> bool:
        if path not in self._folders and (found := self._list(path.rstrip("/") + "/", True)):
            self._folders[path] = found
        return path in self._folders

    def exists(self, path: str, **options: Any) -> bool:
        if (beneath := self._folders.get(path.rpartition("/")[0])) is None:
            return bool(self.fs.exists(path, **options))
        return path in self.listed or any(each.startswith(path + "/") for each in beneath)

    def find(self, path: str, *args: Any, **options: Any) -> Any:
        if args or options or path not in self._folders:
            return self.fs.find(path, *args, **options)
        return self._folders[path]

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        if path not in self.listed:
            self._wait(self._look_up, self._from(path))
        if path not in self.listed:
            return dict(self.fs.info(path))
        size, tag = self.listed[path]
        return self._infos.get(path) or {"name": path, "size": size, "ETag": tag, "type": "file"}

    def checksum(self, path: str) -> Any:
        """As s3fs's, since Dask's names are made from it."""
        if (tag := self.info(path).get("ETag")) is None:
            return self.fs.checksum(path)
        return int(tag.strip('"').split("-")[0], 16)

    def open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        """As a Parquet file, whose footer is wanted."""
        if path not in self._tails and self.info(path)["type"] == "file":
            paths = self._from(path) if self._reads_all else [path]
            self._tails = {}
            self._wait(self._fetch_tails, paths)
        return self._tails[path].reopened() if path in self._tails else self.fs.open(path, mode)

    def _from(self, path: str) -> list[str]:
        from slackwater.objects.clients import CONNECTIONS

        paths = [path]
        while paths[-1] in self._next and len(paths) < CONNECTIONS:
            paths.append(self._next[paths[-1]])
        return paths

    def _list(self, start: str, is_deep: bool) -> list[str]:
        from slackwater.objects.listing import list_objects

        bucket = self.fs.split_path(start)[0]  # an access point's name has a slash
        prefix = start[len(bucket) + 1 :]
        try:
            found = self._wait(list_objects, bucket, prefix, is_deep)
        except FileNotFoundError:
            return []
        self.listed |= found
        return list(found)

    def _wait(self, work: Callable[..., Any], *args: Any) -> Any:
        from fsspec.asyn import sync

        return sync(self.fs.loop, work, self.fs, *args)

    async def _look_up(self, fs: Any, paths: list[str]) -> None:
        """An error is left to `fs` to raise, if that path is really asked about."""
        import asyncio

        for folder in {each.rpartition("/")[0] for each in paths}:
            self._note(fs.dircache.get(folder, ()))
        asked = [fs._info(each) for each in paths if each not in self.listed]
        self._note(await asyncio.gather(*asked, return_exceptions=True))

    def _note(self, infos: Iterable[Any]) -> None:
        for each in infos:
            if isinstance(each, dict) and each["type"] == "file":
                self.listed.setdefault(each["name"], (each["size"], each.get("ETag", "")))
                self._infos.setdefault(each["name"], each)

    async def _fetch_tails(self, fs: Any, paths: list[str]) -> None:
        """A file that fails is opened by `fs`, which may well have a newer one."""
        import asyncio

        from slackwater.objects.files import File
        from slackwater.objects.parquet import fetch_tail
        from slackwater.objects.ranges import Version

        async def fetch(path: str) -> None:
            await fetch_tail(file := File(Version(fs, path, *self.listed[path])))
            self._tails[path] = file

        await self._look_up(fs, [each for each in paths if each not in self.listed])
        await asyncio.gather(*map(fetch, paths), return_exceptions=True)
