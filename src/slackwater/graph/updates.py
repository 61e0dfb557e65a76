"""Finds the writers that replace a file which their graph reads. A second run would read theirs."""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import PurePath
from typing import Any

from slackwater.dask_compat.writing.arguments import Finder, calls_in
from slackwater.dask_compat.writing.drafts import beneath, save_array
from slackwater.dask_compat.writing.known import rule_for, with_drafts
from slackwater.graph.topology import Topology

_Place = tuple[str, int]  # a path, and how many folders like `year=2020` are left out of it


def updaters(topology: Topology, writers: Iterable[int]) -> list[int]:
    """A file counts as read if a task that leads to such a writer is given its path.

    Two addresses of S3 are taken for two stores. If they are one, system/sources.py finds out."""
    written: dict[_Place, list[tuple[int, str]]] = defaultdict(list)
    names = set[str]()
    for number in writers:
        for function, args in calls_in(topology.nodes[number], {}):
            for fs, path, depth in _targets(function, args):
                written[real := _real(path), depth].append((number, _address(fs)))
                names.update(map(os.path.basename, (path, real)))
    if not written:
        return []
    finder = _finder_of(names)
    pairs = [
        (reader, writer)
        for reader, node in enumerate(topology.nodes)
        for fs, path in _paths_given(node, finder)
        if path.rpartition("/")[2] in names
        for place in _places(path)
        for writer, address in written.get(place, ())
        if not address or _address(fs) in ("", address)
    ]
    before = _leading_to(topology, {writer for _, writer in pairs}) if pairs else set()
    return [writer for reader, writer in pairs if reader in before or reader in topology.constants]


def _targets(function: Any, args: list[Any]) -> Iterator[tuple[Any, str, int]]:
    from fsspec.core import OpenFile

    if function is save_array:
        yield None, args[0], 0
    elif type(function).__name__ == "ToParquetFunctionWrapper":
        naming = function.name_function or "part.{}.parquet".format
        name = naming(args[1][0] + function.i_offset)
        fs, folder = beneath(function.fs, function.path)
        yield fs, f"{folder}/{name}", len(function.partition_on or ())
    elif with_drafts(function) is function:
        return
    elif function.__module__ == "dask.dataframe.io.orc.arrow":
        fs, folder = beneath(args[2], args[1])
        yield fs, f"{folder}/{args[3]}", 0
    else:
        yield from ((*beneath(f.fs, f.path), 0) for f in args if isinstance(f, OpenFile))


def _finder_of(names: set[str]) -> Finder:
    from fsspec.core import OpenFile

    def may_be_written(value: Any) -> bool:
        if (kind := type(value)) is str:
            return value.rpartition("/")[2] in names
        return issubclass(kind, (PurePath, OpenFile)) or kind.__name__ == "FragmentWrapper"

    return Finder(may_be_written)


def _paths_given(node: Any, finder: Finder) -> Iterator[tuple[Any, str]]:
    from fsspec.core import OpenFile

    for function, args in calls_in(node, {}):
        if rule_for(function):
            continue
        fs = function.fs if type(function).__name__ == "ParquetFunctionWrapper" else None
        for value in finder.within(args):
            kind = type(value)
            if kind is str or issubclass(kind, PurePath):
                yield beneath(fs, value) if fs else (None, str(value))
            elif issubclass(kind, OpenFile):
                yield beneath(value.fs, value.path)
            elif kind.__name__ == "FragmentWrapper":
                packed = value._fragment_packed
                yield None, str(packed[1] if packed else value.fragment.path)


def _address(fs: Any) -> str:
    """Of the server, if this is s3fs."""
    if type(fs).__module__ != "s3fs.core":
        return ""
    return str(fs.endpoint_url or fs.client_kwargs.get("endpoint_url") or "default")


def _places(path: str) -> Iterator[_Place]:
    yield _real(path), 0
    (folder, name), depth = os.path.split(path), 0
    while "=" in os.path.basename(folder):
        folder, depth = os.path.dirname(folder), depth + 1
        yield _real(os.path.join(folder, name)), depth


def _real(path: str) -> str:
    return os.path.realpath(path.rpartition("://")[2])


def _leading_to(topology: Topology, ends: set[int]) -> set[int]:
    needs = defaultdict(list)
    edges = topology.edges
    for owner, needed in zip(edges.owners.tolist(), edges.needed.tolist(), strict=True):
        needs[owner].append(needed)
    found = set[int]()
    while ends:
        found |= ends
        ends = {each for end in ends for each in needs[end]} - found
    return found
