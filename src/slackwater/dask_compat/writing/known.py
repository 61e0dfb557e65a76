"""Recognises the tasks of Dask's writers by their functions, wherever their graph was built."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from types import FunctionType, MethodType
from typing import Any

from slackwater.dask_compat.marks import Mark
from slackwater.dask_compat.writing.drafts import whole

Rule = Callable[[Sequence[Any]], Mark]  # given a task's arguments

_APPENDS = Mark.ONCE | Mark.ADDS


def _writes(_: Sequence[Any]) -> Mark:
    return Mark.WRITES


def _appends(_: Sequence[Any]) -> Mark:
    return _APPENDS


def _commits(_: Sequence[Any]) -> Mark:
    """A step towards a commit that can be repeated, so it may start again."""
    return Mark.WRITES | Mark.ADDS


def _opens(_: Sequence[Any]) -> Mark:
    return Mark.WRITES | Mark.ADDS | Mark.OPENS


def _by_mode(args: Sequence[Any]) -> Mark:
    file = getattr(args[1], "value", args[1]) if len(args) > 1 else None
    return _APPENDS if "a" in getattr(file, "mode", "a") else Mark.WRITES


_OURS = "slackwater.dask_compat"
# These open their files through an argument, so `whole` can give them drafts.
_OF_FILES: dict[str, Rule] = {
    "dask.bag.avro._write_avro_part": _writes,
    "dask.bag.core._to_textfiles_chunk": _writes,
    "dask.dataframe.io.csv._write_csv": _by_mode,
    "dask.dataframe.io.json.write_json_partition": _writes,
    "dask.dataframe.io.orc.arrow.write_partition": _writes,
    "dask.dataframe.io.parquet.arrow.write_metadata": _writes,
    "dask.dataframe.io.parquet.core.ToParquetFunctionWrapper": _writes,
    f"{_OURS}.exchanges.writers.write_json_partition": _writes,
}
_RULES: dict[str, Rule] = {
    **_OF_FILES,
    "dask.array.core.load_store_chunk": _writes,
    "dask.dataframe.io.hdf._pd_to_hdf": _appends,
    "dask.dataframe.io.sql._extra_deps": _appends,
    "dask.dataframe.io.sql._to_sql_chunk": _appends,
    "xarray.backends.api._finalize_store": _writes,
    f"{_OURS}.writing.drafts.save_array": _writes,
    **{
        f"{_OURS}.writing.{module}.{name}": _opens if name == "begin" else _commits
        for module, names in {
            "csv": ("begin", "stage_csv", "commit_csv", "end"),
            "hdf": ("begin", "stage_hdf", "commit_hdf", "end"),
            "jobs": ("new_token",),
            "sql": ("begin", "to_sql", "end"),
        }.items()
        for name in names
    },
}


def rule_for(function: Any) -> Rule | None:
    return _RULES.get(name_of(function))


def with_drafts(function: Any) -> Any:
    """What to send in place of a function, so that the files that it writes are whole or absent."""
    return partial(whole, function) if name_of(function) in _OF_FILES else function


def name_of(function: Any) -> str:
    """Of a function, or of a callable object's class."""
    named = function if type(function) in (FunctionType, MethodType) else type(function)
    return f"{getattr(named, '__module__', '')}.{getattr(named, '__name__', '')}"
