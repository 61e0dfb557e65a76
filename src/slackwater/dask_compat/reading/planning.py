"""Plans `read_parquet` from one listing, and with many footers read at once."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from operator import attrgetter
from types import FunctionType
from typing import Any

import pyarrow.fs
from dask.base import compute
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from dask.dataframe.io.parquet.core import ParquetFunctionWrapper
from dask.delayed import delayed
from dask.task_spec import Task
from dask.tokenize import normalize_dict, normalize_token, tokenize

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.names import Abridged, mark_for
from slackwater.dask_compat.reading.parquet import LISTED, pieces_of
from slackwater.dask_compat.reading.snapshots import Snapshot, find_files
from slackwater.dask_compat.reading.versions import tags_of
from slackwater.objects import is_plain_s3
from slackwater.system.collector import collector_paused

MOST_HASHED = 2000  # files, at 0.2 ms each. More are hashed only for a seed: see `seeds`
FOOTERS_A_TASK = 64  # no more are read in the client

_Engine: Any = ArrowDatasetEngine


def install(module: Any) -> None:
    """Changes `dask.dataframe.dask_expr.io.parquet`."""
    divert(module.ReadParquetFSSpec._dataset_info.fget, _dataset_info)
    normalize_token.register(_Info, attrgetter("normal_form"))
    divert(Task._get_token, _token_of_task)


def _dataset_info(original: Any, read: Any) -> Any:
    if read.operand("_dataset_info_cache") or not (read.engine is _Engine and is_on()):
        return original(read)
    names = original.__globals__ | {"tokenize": _token}
    with collector_paused():
        info = _Info(FunctionType(original.__code__, names)(_Planned(read)))
        if type(snapshot := info["fs"]) is Snapshot:
            info["fs"] = snapshot.fs
            if not info["plan"]["empty"]:
                _note_versions(info["plan"]["parts"], snapshot.listed)
    info.is_abridged = len(info["ds"].files) > MOST_HASHED
    read._dataset_info_cache = info
    return info


def _token(value: Any) -> str:
    """For Dask's cache of plans, which would pickle every file's fragment twice and load it."""
    if isinstance(value, dict):
        value = value | {"ds": "\0".join(value["ds"].files), "plan": None}
    return tokenize(value)


class _Info(dict[str, Any], Abridged):
    """Dask hashes all of this again for each expression that it derives from a read."""

    def in_full(self) -> _Info:
        return self._full if self.is_abridged else self

    @cached_property
    def _full(self) -> _Info:
        return _Info(self)

    @cached_property
    def normal_form(self) -> Any:
        if self.is_abridged:
            return mark_for(_token(self))
        plan = self["plan"] | {"parts": _unlisted(self["plan"]["parts"])}
        return _Text(repr(normalize_dict(self | {"plan": plan})))


class _Text(str):
    __repr__ = str.__str__


def _token_of_task(original: Any, task: Any) -> Any:
    if type(task.func) is ParquetFunctionWrapper:
        task = Task(task.key, task.func, *map(_unlisted, task.args))
    return original(task)


def _unlisted(part: Any) -> Any:
    """As Dask planned it, since its names seed sorts. Or a list of such."""
    if type(part) is list:
        return [_unlisted(each) for each in part]
    if type(part) is dict and LISTED in part:
        return {name: each for name, each in part.items() if name != LISTED}
    return part


def _note_versions(parts: list[Any], listed: dict[str, tuple[int, str]]) -> None:
    pieces = [each for part in parts for each in pieces_of(part)]
    counts = Counter(each["piece"][0] for each in pieces)
    for each in pieces:
        if (path := each["piece"][0]) in listed:
            each[LISTED] = (*listed[path], counts[path] > 1)


class _Planned:
    """The expression, with another engine."""

    def __init__(self, read: Any) -> None:
        self._read, self.engine = read, _Planner

    def __getattr__(self, name: str) -> Any:
        return getattr(self._read, name)


class _Planner(_Engine):  # type: ignore[misc]
    @classmethod
    def extract_filesystem(cls, url: Any, system: Any, dataset: Any, *options: Any) -> Any:
        others: list[Any] = [dataset, options[0]]

        def open_url(url: Any) -> tuple[Any, list[str]]:
            fs, paths, *others[:] = _Engine.extract_filesystem(url, system, {**dataset}, *options)
            return fs, paths

        # Given a file system, Dask does not skip the folders that a pattern matches.
        search = Snapshot.matching if system in (None, "fsspec") else lambda *_: []
        return *find_files(url, open_url, search), *others

    @classmethod
    def _construct_collection_plan(cls, info: dict[str, Any]) -> Any:
        plan = _Engine._construct_collection_plan
        if type(info["fs"]) is not Snapshot:
            tags = tags_of(info["fs"], info["ds"].files)
            parts, *rest = plan(info)
            _note_versions(parts if tags else [], {path: (0, tag) for path, tag in tags.items()})
            return parts, *rest
        return FunctionType(plan.__code__, plan.__globals__ | {"Delayed": _Footers})(cls, info)

    @classmethod
    def _collect_file_parts(cls, files: Any, options: dict[str, Any]) -> Any:
        options["fs"].expect(each.path for each in files)
        return _Engine._collect_file_parts(files, options)


class _Footers:
    """In place of Dask's graph, in which a task reads one footer, or several in turn."""

    def __init__(self, last: str, graph: dict[Any, Any]) -> None:
        tasks = [graph[key] for key in graph[last][1]]
        self._groups, self._options = [each[1] for each in tasks], tasks[0][2]

    def compute(self) -> tuple[list[Any], list[Any]]:
        step = max(FOOTERS_A_TASK // len(self._groups[0]), 1)
        if len(self._groups) <= step:
            return collect_each(self._groups, self._options)
        options, starts = delayed(self._options, traverse=False), range(0, len(self._groups), step)
        batches = (delayed(self._groups[at : at + step], traverse=False) for at in starts)
        return _joined(compute(*(delayed(collect_each)(each, options) for each in batches)))


def collect_each(groups: Any, options: dict[str, Any]) -> tuple[list[Any], list[Any]]:
    """Of paths or fragments. How they are grouped has a say in the parts. Stored tasks name it."""
    if is_plain_s3(fs := options["fs"]):  # in a task
        system = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs := Snapshot(fs)))
        groups = [[_moved(each, system) for each in group] for group in groups]
    if type(fs) is Snapshot:
        fs.expect(getattr(each, "path", each) for group in groups for each in group)
    return _joined(_Engine._collect_file_parts(each, options | {"fs": fs}) for each in groups)


def _joined(found: Iterable[Any]) -> tuple[list[Any], list[Any]]:
    parts, statistics = list[Any](), list[Any]()
    for some, theirs in found:
        parts += some
        statistics += theirs or ()
    return parts, statistics


def _moved(file: Any, system: Any) -> Any:
    if isinstance(file, str):
        return file
    return file.format.make_fragment(file.path, system, file.partition_expression)
