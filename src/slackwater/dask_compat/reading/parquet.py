"""Fetches all that a Parquet task will read, at once, and then lets Dask read it from memory."""

from __future__ import annotations

import asyncio
import copy
from collections import deque
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

import fsspec.asyn
from dask.core import flatten
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from fsspec.spec import AbstractFileSystem

from slackwater.dask_compat.diverting import divert
from slackwater.objects import is_plain_s3, is_s3

if TYPE_CHECKING:
    from slackwater.objects.files import File
    from slackwater.objects.parquet import Parquet

LISTED = "listed"  # in a part: its file's size and ETag, and whether other parts have some of it
# Files. Without filters, their frames will take more room than they do.
MOST_AHEAD, MOST_FILTERED_AHEAD = 16, 4


def install(reader: Any) -> None:
    """Changes Dask's `ParquetFunctionWrapper`, in a task process."""
    divert(reader.__call__, _call)


def _call(original: Any, reader: Any, part: Any) -> Any:
    if _suits(reader, [part]):
        return read_each(reader, [part])[0]
    pinned = [each for each in pieces_of(part) if type(each) is dict and _is_pinned(each)]
    try:
        return original(reader, part)
    finally:  # an error too may come from another version
        for each in pinned if is_s3(reader.fs) else ():
            _check_version(reader.fs, each)


def _is_pinned(piece: dict[str, Any]) -> bool:
    """Whether the plan says more of its file than its path, and so holds only for that version."""
    return LISTED in piece and (piece[LISTED][2] or piece["piece"][1] not in (None, [None]))


def _check_version(fs: Any, piece: dict[str, Any]) -> None:
    from slackwater.objects.ranges import Version

    planned = Version(fs, piece["piece"][0], *piece[LISTED][:2])
    planned.check(fsspec.asyn.sync(fs.loop, Version.latest, fs, planned.path).tag)


def read_each(reader: Any, parts: list[Any], opened: list[Parquet] | None = None) -> list[Any]:
    """`reader(part)` for each. Later files are fetched while the first are decoded."""
    if not _suits(reader, parts):
        return [reader(part) for part in parts]
    with _Ahead(reader, parts, opened) as ahead:
        ours = copy.copy(reader)
        ours.engine, ours.common_kwargs = _Engine, reader.common_kwargs | {"ahead": ahead}
        return [ours(part) for part in parts]


def open_each(reader: Any, parts: list[Any]) -> list[Parquet] | None:
    """The files with their footers, for a look before `read_each`. None if it fetches nothing."""
    if not _suits(reader, parts):
        return None
    ahead = _Ahead(reader, parts, None)
    return list(fsspec.asyn.sync(reader.fs.loop, ahead.open_all))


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

    def __init__(self, reader: Any, parts: list[Any], opened: list[Parquet] | None) -> None:
        options, self._fs = reader.common_kwargs, reader.fs
        filters = options.get("filters") or []
        tested = [each[0] for each in flatten(filters, container=list)]
        names = {*reader.columns, *(reader.index or ()), *tested}
        self._columns = None if names.issuperset(options["schema"].names) else names
        self._waiting = deque(each for part in parts for each in pieces_of(part))
        self._is_alone = len(self._waiting) == 1  # so nothing else fills its waits
        self._most = MOST_FILTERED_AHEAD if filters else MOST_AHEAD
        self._opened, self._started = opened, deque[Future["Parquet"]]()

    async def open_all(self) -> list[Parquet]:
        from slackwater.objects.clients import together

        return await together(self._get(each, only_opens=True) for each in self._waiting)

    def take(self) -> File:
        while self._waiting and len(self._started) < self._most:
            work = self._get(self._waiting.popleft(), self._opened.pop(0) if self._opened else None)
            self._started.append(asyncio.run_coroutine_threadsafe(work, self._fs.loop))
        if not (first := self._started.popleft()).done():
            fsspec.asyn.sync(self._fs.loop, _awaited, first)
        return first.result().file

    async def _get(
        self, piece: Any, opened: Parquet | None = None, only_opens: bool = False
    ) -> Parquet:
        """Unless it is pinned, its file may have been replaced since it was listed, as on Dask."""
        from slackwater.objects.parquet import Parquet
        from slackwater.objects.ranges import Replaced, Version

        (path, groups, _), listed = piece["piece"], piece.get(LISTED)
        groups = list(groups) if isinstance(groups, list | tuple) else [groups]
        version = Version(self._fs, path, *listed[:2]) if listed else None
        file = opened or Parquet(
            version or await Version.latest(self._fs, path),
            self._columns,
            None if groups == [None] else groups,
        )
        try:
            if only_opens:
                await file.open(self._is_alone)
            else:
                await file.fetch(opened is not None, self._is_alone)
        except Replaced:
            if not listed or _is_pinned(piece):
                raise
            return await self._get({"piece": piece["piece"]}, None, only_opens)
        return file

    def __enter__(self) -> _Ahead:
        return self

    def __exit__(self, *_: Any) -> None:
        for each in self._started:
            each.cancel()
        self._started.clear()


async def _awaited(future: Future[Any]) -> None:
    await asyncio.wrap_future(future)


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
