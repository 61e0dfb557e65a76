"""Recognises the tasks of Dask's writers by their functions, wherever their graph was built."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from types import FunctionType, MethodType
from typing import Any

import numpy as np

from slackwater.dask_compat.marks import Mark

Rule = Callable[[Sequence[Any]], Mark]  # given a task's arguments

_APPENDS = Mark.ONCE | Mark.ADDS


def _writes(_: Sequence[Any]) -> Mark:
    return Mark.WRITES


def _appends(_: Sequence[Any]) -> Mark:
    return _APPENDS


def _adds_once(_: Sequence[Any]) -> Mark:
    """It may start again, since its commit can be repeated."""
    return Mark.WRITES | Mark.ADDS


def _by_mode(args: Sequence[Any]) -> Mark:
    file = getattr(args[1], "value", args[1]) if len(args) > 1 else None
    return _APPENDS if "a" in getattr(file, "mode", "a") else Mark.WRITES


_RULES: dict[str, Rule] = {
    "dask.array.core.load_store_chunk": _writes,
    "dask.bag.avro._write_avro_part": _writes,
    "dask.bag.core._to_textfiles_chunk": _writes,
    "dask.dataframe.io.csv._write_csv": _by_mode,
    "dask.dataframe.io.hdf._pd_to_hdf": _appends,
    "dask.dataframe.io.json.write_json_partition": _writes,
    "dask.dataframe.io.orc.arrow.write_partition": _writes,
    "dask.dataframe.io.parquet.arrow.write_metadata": _writes,
    "dask.dataframe.io.parquet.core.ToParquetFunctionWrapper": _writes,
    "dask.dataframe.io.sql._extra_deps": _appends,
    "dask.dataframe.io.sql._to_sql_chunk": _appends,
    "numpy.save": _writes,
    "slackwater.dask_compat.exchanges.writers.write_json_partition": _writes,
    "slackwater.dask_compat.single_csv.end_csv": _writes,
    "slackwater.dask_compat.single_csv.write_csv": _writes,
    "xarray.backends.api._finalize_store": _writes,
}


def rule_for(function: Any) -> Rule | None:
    return _RULES.get(_name_of(function))


def _name_of(function: Any) -> str:
    """Of a function, or of a callable object's class."""
    named = function if type(function) in _FUNCTIONS else type(function)
    return f"{named.__module__}.{named.__name__}"


_FUNCTIONS = (FunctionType, MethodType, type(np.save))
