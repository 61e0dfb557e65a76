"""Finds the writers that replace a file which their graph reads. A second run would read theirs."""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import PurePath
from typing import Any, cast

import numpy as np
from dask.utils import apply
from numpy.typing import NDArray

from slackwater.dask_compat.expansion.folded import Each, length
from slackwater.dask_compat.expansion.templates import Template
from slackwater.dask_compat.writing.arguments import Finder, calls_in
from slackwater.dask_compat.writing.drafts import beneath, save_array
from slackwater.dask_compat.writing.known import rule_for, with_drafts
from slackwater.graph.topology import Topology

_Place = tuple[str, int]  # a path, and how many folders like `year=2020` are left out of it
LISTED_AFTER = 64  # files of one folder, after which its links are found all at once


def updaters(topology: Topology, writes: NDArray[np.bool_]) -> list[int]:
    """A file counts as read if a task that leads to such a writer is given its path.

    Two addresses of S3 are taken for two stores. If they are one, system/sources.py finds out."""
    if not any(map(_may_write_a_file, topology.functions)):
        return []
    written: dict[_Place, list[tuple[int, str]]] = defaultdict(list)
    names, paths = set[str](), _Paths()
    for first in np.unique(topology.firsts(np.flatnonzero(writes))).tolist():
        for function, args in calls_in(topology.nodes[first], {}):
            fs, files, depth = _targets(function, args, length(topology.keys[first]))
            address = _address(fs)
            for row, path in files:
                written[real := paths.real(path), depth].append((first + row, address))
                names.update((path.rpartition("/")[2], real.rpartition("/")[2]))
    if not written:
        return []
    finder = _finder_of(names)
    pairs = [
        (first + each, writer)
        for first, node in topology.entries()
        for row, fs, path in _paths_given(node, finder)
        if path.rpartition("/")[2] in names
        for place in paths.places(path)
        for writer, address in written.get(place, ())
        if writes[writer] and (not address or _address(fs) in ("", address))
        for each in (range(length(topology.keys[first])) if row is None else [row])
    ]
    if not pairs:
        return []
    is_before = topology.needed_by(np.array([writer for _, writer in pairs], np.int32))
    return [writer for reader, writer in pairs if is_before[reader] or reader in topology.constants]


def _may_write_a_file(function: Any) -> bool:
    """Whether `_targets` could find one. It finds none for the many blocks of a stored array."""
    if type(function) is Template:
        calls = (each for step in function.graph.values() for each, _ in calls_in(step, {}))
        return any(map(_may_write_a_file, calls))
    return function is apply or function is save_array or with_drafts(function) is not function


def _targets(
    function: Any, args: list[Any], count: int
) -> tuple[Any, Iterable[tuple[int, str]], int]:
    """Their file system, each of `count` rows with its file, and the depth of a `_Place`."""
    from fsspec.core import OpenFile

    def each_row(value: Any) -> Iterable[tuple[int, Any]]:
        return enumerate(value.values if type(value) is Each else [value] * count)

    if function is save_array:
        return None, each_row(args[0]), 0
    if type(function).__name__ == "ToParquetFunctionWrapper":
        naming, offset = function.name_function or "part.{}.parquet".format, function.i_offset
        fs, folder = beneath(function.fs, function.path)
        files = ((row, f"{folder}/{naming(at[0] + offset)}") for row, at in each_row(args[1]))
        return fs, files, len(function.partition_on or ())
    if with_drafts(function) is function:
        return None, (), 0
    if function.__module__ == "dask.dataframe.io.orc.arrow":
        fs, folder = beneath(args[2], args[1])
        return fs, ((row, f"{folder}/{name}") for row, name in each_row(args[3])), 0
    opened = [beneath(each.fs, each.path) for each in args if isinstance(each, OpenFile)]
    return opened and opened[0][0], [row for _, path in opened for row in each_row(path)], 0


def _finder_of(names: set[str]) -> Finder:
    from fsspec.core import OpenFile

    @cache
    def is_file(kind: type) -> bool:
        return issubclass(kind, (PurePath, OpenFile)) or kind.__name__ == "FragmentWrapper"

    def may_be_written(value: Any) -> bool:
        if (kind := type(value)) is str:
            return value.rpartition("/")[2] in names
        return is_file(cast(type, kind))

    return Finder(may_be_written)


def _paths_given(node: Any, finder: Finder) -> Iterator[tuple[Any, ...]]:
    """Each with its row, or None if all rows are given it, and its file system."""
    from fsspec.core import OpenFile

    for function, args in calls_in(node, {}):
        if rule_for(function):
            continue
        found: list[tuple[int | None, Any]] = [(None, value) for value in finder.within(args)]
        for column in (each.values for each in args if type(each) is Each):
            found += finder.in_rows(column) if type(column) in (list, tuple) else ()
        if not found:
            continue
        readers = (e for e in (function, *args) if type(e).__name__ == "ParquetFunctionWrapper")
        fs = next((each.fs for each in readers), None)
        is_wrapped = fs is not None and beneath(fs, "")[0] is not fs
        for row, value in found:
            kind = type(value)
            if kind is str or issubclass(kind, PurePath):
                yield (row, *beneath(fs, value)) if is_wrapped else (row, fs, str(value))
            elif issubclass(kind, OpenFile):
                yield row, *beneath(value.fs, value.path)
            elif kind.__name__ == "FragmentWrapper":
                packed = value._fragment_packed
                yield row, None, str(packed[1] if packed else value.fragment.path)


def _address(fs: Any) -> str:
    """Of the server, if this is s3fs."""
    if type(fs).__module__ != "s3fs.core":
        return ""
    return str(fs.endpoint_url or fs.client_kwargs.get("endpoint_url") or "default")


class _Paths:
    """Follows links. A folder of many files costs a few calls of the system in all."""

    def __init__(self) -> None:
        self._counts: defaultdict[str, int] = defaultdict(int)
        self._listed: dict[str, tuple[str, set[str]]] = {}  # where it is, and its irregular names

    def places(self, path: str) -> Iterator[_Place]:
        yield self.real(path), 0
        (folder, _, name), depth = path.rpartition("/"), 0
        while "=" in folder.rpartition("/")[2]:
            folder, depth = os.path.dirname(folder), depth + 1
            yield self.real(os.path.join(folder, name)), depth

    def real(self, path: str) -> str:
        folder, _, name = path.rpartition("/")
        if listed := self._listed.get(folder):
            if name not in listed[1]:
                return listed[0] + name
        elif (count := self._counts[folder] + 1) < LISTED_AFTER:
            self._counts[folder] = count
        elif "/" in path:
            self._list(folder)
        return os.path.realpath(path.rpartition("://")[2])

    def _list(self, folder: str) -> None:
        real, links = os.path.realpath(f"{folder}/".rpartition("://")[2]), {"", ".", ".."}
        with suppress(PermissionError):  # its files may still be open to us
            with suppress(FileNotFoundError, NotADirectoryError), os.scandir(real) as entries:
                links.update(each.name for each in entries if each.is_symlink())
            self._listed[folder] = os.path.join(real, ""), links
