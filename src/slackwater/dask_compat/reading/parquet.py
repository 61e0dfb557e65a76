"""Fetches all that a Parquet task will read, at once, and then lets Dask read it from memory."""

from __future__ import annotations

import asyncio
import copy
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

import fsspec.asyn
from dask.core import flatten
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from fsspec.spec import AbstractFileSystem

from slackwater.dask_compat.diverting import divert
from slackwater.objects import is_plain_s3

if TYPE_CHECKING:
    from slackwater.objects.files import File

LISTED = "listed"  # in a part: its file's size and ETag, and whether other parts have some of it
MOST_FILTERED_AHEAD = 3  # files. Without filters, their frames will take more room than they do


def install(core: Any) -> None:
    """Changes `dask.dataframe.io.parquet.core`, in a task process."""
    divert(core.ParquetFunctionWrapper.__call__, _call)


def _call(original: Any, reader: Any, part: Any) -> Any:
    if not _suits(reader, [part]):
        return original(reader, part)
    return read_each(reader, [part])[0]


def read_each(reader: Any, parts: list[Any]) -> list[Any]:
    """`reader(part)` for each. Later files are fetched while the first are decoded."""
    if not _suits(reader, parts):
        return [reader(part) for part in parts]
    with _Ahead(reader, [each for part in parts for each in pieces_of(part)]) as ahead:
        ours = copy.copy(reader)
        ours.engine, ours.common_kwargs = _Engine, reader.common_kwargs | {"ahead": ahead}
        return [ours(part) for part in parts]


@contextmanager
def open_parquet(
    fs: Any, path: str, columns: list[str] | None = None, row_groups: list[int] | None = None
) -> Iterator[Any]:
    """A file to read those from. On S3 it is one version, and they have been fetched."""
    if not is_plain_s3(fs):
        with fs.open(path, "rb") as file:
            yield file
        return
    with fsspec.asyn.sync(fs.loop, _fetched, fs, path, None, columns, row_groups) as file:
        yield file


def pieces_of(part: Any) -> list[Any]:
    return part if isinstance(part, list) else [part]


def _suits(reader: Any, parts: list[Any]) -> bool:
    if not (is_plain_s3(getattr(reader, "fs", None)) and reader.engine is ArrowDatasetEngine):
        return False
    options = reader.common_kwargs
    if any(options.get("read", {}).values()) or not isinstance(options.get("filters") or [], list):
        return False
    pieces = [each for part in parts for each in pieces_of(part)]
    return all(type(e) is dict and "kwargs" not in e and type(e["piece"][0]) is str for e in pieces)


class _Ahead:
    """The files of one task, in the order in which Dask will read them."""

    def __init__(self, reader: Any, pieces: list[Any]) -> None:
        options, self._fs = reader.common_kwargs, reader.fs
        filters = options.get("filters") or []
        tested = [each[0] for each in flatten(filters, container=list)]
        names = {*reader.columns, *(reader.index or ()), *tested}
        self._columns = None if names.issuperset(options["schema"].names) else names
        self._most = MOST_FILTERED_AHEAD if filters else len(pieces)
        self._waiting, self._started = deque(pieces), deque[Future["File"]]()

    def take(self) -> File:
        while self._waiting and len(self._started) < self._most:
            piece = self._waiting.popleft()
            path, groups, _ = piece["piece"]
            groups = list(groups) if isinstance(groups, list | tuple) else [groups]
            wanted = self._columns, None if groups == [None] else groups
            work = _fetched(self._fs, path, piece.get(LISTED), *wanted)
            self._started.append(asyncio.run_coroutine_threadsafe(work, self._fs.loop))
        if not (first := self._started.popleft()).done():
            fsspec.asyn.sync(self._fs.loop, _awaited, first)
        return first.result()

    def __enter__(self) -> _Ahead:
        return self

    def __exit__(self, *_: Any) -> None:
        for each in self._started:
            each.cancel()
        self._started.clear()


async def _awaited(future: Future[Any]) -> None:
    await asyncio.wrap_future(future)


async def _fetched(fs: Any, path: str, listed: Any, columns: Any, groups: Any) -> File:
    """A file that is all in one part may have been replaced since it was listed, as on Dask."""
    from slackwater.objects import files, parquet
    from slackwater.objects.ranges import Replaced, Version

    version = Version(fs, path, *listed[:2]) if listed else await Version.latest(fs, path)
    file = files.File(version)
    try:
        if (columns is None and groups is None) or version.size <= parquet.SMALL:
            await file.fetch([(0, version.size)])
        elif (footer := await parquet.fetch_footer(file)) is not None:
            await parquet.fetch_chunks(file, footer, columns, groups)
    except Replaced:
        if not listed or listed[2]:
            raise
        return await _fetched(fs, path, None, columns, groups)
    return file


class _Engine(ArrowDatasetEngine):
    @classmethod
    def multi_support(cls) -> bool:
        return True

    @classmethod
    def _read_table(cls, path: Any, fs: Any, *args: Any, **kwargs: Any) -> Any:  # type: ignore[override]
        with kwargs.pop("ahead").take() as file:
            kwargs["read"] = {**kwargs.get("read", {}), "pre_buffer": False}  # which takes threads
            return super()._read_table(path, _OneFile(file), *args, **kwargs)  # type: ignore[no-untyped-call]


class _OneFile(AbstractFileSystem):  # type: ignore[misc]
    cachable, protocol = False, "fetched"

    def __init__(self, file: File) -> None:
        super().__init__()
        self._file = file

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        return {"name": path, "size": self._file.version.size, "type": "file"}

    def open(self, *_: Any, **__: Any) -> File:
        return self._file.reopened()
