"""Finds what a collection is yet to read through Dask's own readers, in any form of its graph."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from dask._expr import Expr
from dask.blockwise import Blockwise, BlockwiseDep
from dask.highlevelgraph import HighLevelGraph, Layer
from dask.task_spec import DataNode, Task

from slackwater.dask_compat.expansion.folded import Each, Unfolding
from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.writing import arrays
from slackwater.dask_compat.writing.arguments import MOST_ITEMS, calls_in
from slackwater.dask_compat.writing.drafts import beneath, is_disk
from slackwater.dask_compat.writing.known import name_of

Place = tuple[Any, str]  # a file system, and a path in it

_PLAIN = frozenset({str, bytes, int, float, bool, type(None)})
_PARQUET = "dask.dataframe.dask_expr.io.parquet"


class Database(NamedTuple):
    uri: str
    options: dict[str, Any] | None  # for its engine. None if they are out of sight


class Inputs:
    """Of expressions, collections and xarray's lazy arrays."""

    def __init__(self, sources: Iterable[Any]) -> None:
        self.files: list[Place] = []
        self.queries: list[tuple[Any, Database]] = []
        self.futures: list[Any] = []  # whose tasks are out of sight
        self._seen: dict[int, Any] = {}  # keeps their ids taken
        self._unseen = list(sources)
        while self._unseen:
            if id(value := self._unseen.pop()) not in self._seen:
                self._seen[id(value)] = value
                self._unseen += (each for each in self._look(value) if type(each) not in _PLAIN)

    def _look(self, value: Any) -> Iterable[Any]:
        """Notes it if it is an input. Gives what is inside it."""
        from fsspec.core import OpenFile, OpenFiles

        kind = type(value)
        if kind is tuple and value and callable(value[0]):
            return self._look_at_call(value[0], list(value[1:]))
        if kind in (list, tuple, OpenFiles):
            is_data = len(value) > MOST_ITEMS and Inputs(value[:1]).is_empty
            return () if is_data else value
        if kind is dict:
            return [*value.values()]
        if isinstance(value, HighLevelGraph):
            return [*value.layers.values()]
        if isinstance(value, Task):
            return [each for call in calls_in(value, {}) for each in self._look_at_call(*call)]
        if kind is DataNode:
            return [value.value]
        if kind is Marked:
            return [value.__wrapped__]
        if kind is Each:
            return [value.values]
        if kind is partial:
            return self._look_at_call(value.func, [*value.args, *value.keywords.values()])
        if isinstance(value, Expr):
            return self._look_at_expression(value)
        if isinstance(value, Unfolding):
            return [value.folded()]
        if isinstance(value, Blockwise):
            given = [each for each, index in value.indices if index is None]
            return [value.task, *given, *value.io_deps.values()]
        if isinstance(value, Layer | BlockwiseDep):
            return [vars(value)]
        if _is_collection(kind):
            return [value.dask]
        if isinstance(value, OpenFile):
            self.files.append((value.fs, value.path))
        elif hasattr(kind, "await_success"):
            self.futures.append(value)
        elif name_of(value) == f"{_PARQUET}.FragmentWrapper":
            self.files.append(_place_of_fragment(value))
        elif arrays.is_zarr(array := arrays.unwrapped(value)):
            self.files += filter(None, [zarr_place(array)])
        return ()

    @property
    def is_empty(self) -> bool:
        return not (self.files or self.queries or self.futures)

    def _look_at_expression(self, expr: Any) -> Iterable[Any]:
        if (kind := name_of(expr)) == f"{_PARQUET}.ReadParquetFSSpec":
            parts = [] if expr._plan["empty"] else expr._plan["parts"]
            self.files += _planned(expr._dataset_info["fs"], parts)
            return ()
        if kind == f"{_PARQUET}.ReadParquetPyarrowFS":
            self.files += map(_place_of_fragment, expr._dataset_info["fragments"])
            return ()
        if "iterables" in expr._parameters:  # `from_map`
            given = [*map(list, expr.iterables), *expr.args, *expr.kwargs.values()]
            return self._look_at_call(expr.operand("func"), given)
        return list(expr.operands)

    def _look_at_call(self, function: Any, args: list[Any]) -> list[Any]:
        """A reader may be an argument too, as of `apply_and_enforce`."""
        from fsspec import AbstractFileSystem, filesystem

        readers: list[Any] = [each for each in (function, *args) if callable(each)]
        for reader in readers:
            while type(reader) is Marked:
                reader = reader.__wrapped__
            match name_of(reader):
                case "dask.dataframe.io.parquet.core.ParquetFunctionWrapper":
                    self.files += _planned(reader.fs, args)
                case "dask.dataframe.io.orc.core._read_orc":
                    fs = next(each for each in args if isinstance(each, AbstractFileSystem))
                    self.files += ((fs, each[0]) for each in _nested(args[0], _is_part))
                case "dask.dataframe.io.hdf._read_hdf":
                    disk = filesystem("file")
                    self.files += ((disk, each[0]) for each in _nested(args[0], _is_part))
                case "dask.dataframe.io.sql._read_sql_chunk":
                    is_plain = all(isinstance(each, str) or each in ({}, None) for each in args[3:])
                    self.queries.append((args[0], Database(args[1], {} if is_plain else None)))
                case _ if reader is np.load and args and isinstance(args[0], str):
                    self.files.append((filesystem("file"), args[0]))
        return [function, *args]


def _is_collection(kind: type) -> bool:
    return kind.__module__.startswith("dask.") and hasattr(kind, "__dask_graph__")


def _nested(value: Any, is_wanted: Callable[[Any], bool]) -> Iterator[Any]:
    if is_wanted(value):
        yield value
    elif type(value) in (list, tuple, Each):
        for each in value.values if type(value) is Each else value:
            yield from _nested(each, is_wanted)


def _is_part(value: Any) -> bool:
    """A path, and what to read of it."""
    return type(value) is tuple and bool(value) and isinstance(value[0], str | os.PathLike)


def _planned(fs: Any, parts: list[Any]) -> Iterator[Place]:
    """Off a disk there are no links, so one file stands for its folder."""
    pieces = _nested(parts, lambda each: type(each) is dict and "piece" in each)
    paths: Iterable[str] = (e["piece"][0] for e in pieces if isinstance(e["piece"][0], str))
    if not is_disk(beneath(fs, "")[0]):
        paths = {path.rpartition("/")[0]: path for path in paths}.values()
    return ((fs, path) for path in paths)


def _place_of_fragment(wrapper: Any) -> Place:
    from fsspec.implementations.arrow import ArrowFSWrapper

    return ArrowFSWrapper(wrapper.fragment.filesystem), wrapper.fragment.path


def zarr_place(store: Any, inner: str | None = None, options: Any = None) -> Place | None:
    """Of an array, a store or a URL. None if it is in no file system."""
    from fsspec import filesystem, url_to_fs
    from fsspec.utils import get_protocol

    if arrays.is_zarr(store):
        store, inner = store.store, store.path
    if type(store).__name__ == "StorePath":
        store, inner = store.store, f"{store.path}/{inner or ''}"
    if isinstance(store, str | os.PathLike):
        *wrappers, url = os.fspath(store).split("::")  # opening an archive would read it
        options = (options or {}).get(get_protocol(url)) if wrappers else options
        fs, root = url_to_fs(url, **options or {})
    else:
        fs = getattr(store, "fs", None) or filesystem("file")
        fs, root = getattr(fs, "sync_fs", fs), getattr(store, "root", getattr(store, "path", None))
    if not isinstance(root, str | os.PathLike):
        return None
    return fs, "/".join([os.fspath(root).rstrip("/"), *filter(None, (inner or "").split("/"))])
