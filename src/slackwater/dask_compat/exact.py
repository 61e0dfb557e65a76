"""The operations that give the same on parts of a partition, and the types that each may look at.

pandas often chooses its way by a column's length, or by whether any row is null. So work is cut,
into batches or by file, only if it is listed here. Columns of other types can still be carried.
Types are checked as a task runs, since Dask's `meta` may be wrong.

Stored tasks name this module. Each row is compared with pandas in tests/batches/test_exact.py.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum, Flag, auto
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from pandas.api.types import infer_dtype, is_scalar
from pandas.core.arrays.masked import BaseMaskedDtype
from pandas.core.computation import expressions

from slackwater.exchange.columns import same_dtype
from slackwater.exchange.keys import EXACT_IN_A_FLOAT


class Types(Flag):
    """Families of dtypes. Each dtype is in one."""

    NUMBERS = auto()  # NumPy's, with its booleans
    MASKED = auto()  # pandas' nullable numbers and booleans
    ARROW_INTEGERS = auto()
    ARROW_FLOATS = auto()
    ARROW_BOOLEANS = auto()
    TIMES = auto()  # NumPy's times and durations, and times with a zone
    ARROW_TIMES = auto()
    PERIODS = auto()
    INTERVALS = auto()
    TEXT = auto()
    CATEGORIES = auto()
    OBJECTS = auto()
    OTHERS = auto()

    ARROW_NUMBERS = ARROW_INTEGERS | ARROW_FLOATS | ARROW_BOOLEANS
    NUMERIC = NUMBERS | MASKED | ARROW_NUMBERS
    PLAIN = NUMERIC | TIMES | ARROW_TIMES | TEXT
    KEYS = PLAIN | PERIODS | CATEGORIES
    ANY = KEYS | INTERVALS | OBJECTS | OTHERS


class Operation(Enum):
    # Row by row
    MOVE = "move"  # picks, adds or renames columns, or moves labels
    FILTER = "filter"
    NULLS = "nulls"
    COMPARE = "compare"
    LOGIC = "logic"
    ARITHMETIC = "arithmetic"
    ROUND = "round"
    REPLACE = "replace"  # `where`, `mask`, `fillna`, `clip` and `str.replace`
    ISIN = "isin"
    MAP = "map"
    CAST = "cast"
    TO_TIME = "to time"
    TEXT_TEST = "text test"
    TEXT = "text"
    TIME = "time"
    HASH = "hash"  # finds a row's output in a shuffle
    SEARCH = "search"  # and in a sort
    # By keys
    DEAL = "deal"  # into buckets, for a merge of two large sides, for distinct rows or for totals
    JOIN = "join"  # a slice at a time
    SORT = "sort"
    EXTREMES = "extremes"  # `nlargest` and `nsmallest`, which need a total order
    GROUP = "group"  # with `value_counts` and `pivot_table`


LOOKS_AT = {
    Operation.MOVE: Types.ANY,
    Operation.FILTER: Types.NUMERIC,
    Operation.NULLS: Types.ANY,
    Operation.COMPARE: Types.KEYS | Types.OBJECTS,
    Operation.LOGIC: Types.NUMERIC,
    Operation.ARITHMETIC: Types.PLAIN,
    Operation.ROUND: Types.PLAIN | Types.CATEGORIES,
    Operation.REPLACE: Types.PLAIN | Types.CATEGORIES,
    Operation.ISIN: Types.NUMERIC | Types.TIMES | Types.TEXT | Types.CATEGORIES,
    Operation.MAP: Types.NUMBERS | Types.TEXT,
    Operation.CAST: Types.ANY,  # see CASTS
    Operation.TO_TIME: Types.NUMBERS | Types.TEXT,
    Operation.TEXT_TEST: Types.TEXT | Types.OBJECTS,
    Operation.TEXT: Types.TEXT | Types.OBJECTS,
    Operation.TIME: Types.TIMES | Types.ARROW_TIMES,
    Operation.HASH: Types.KEYS & ~(Types.ARROW_BOOLEANS | Types.ARROW_TIMES),
    Operation.SEARCH: Types.NUMBERS | Types.TIMES | Types.TEXT,
    Operation.DEAL: Types.KEYS & ~Types.ARROW_FLOATS,
    Operation.JOIN: Types.KEYS | Types.INTERVALS | Types.OBJECTS,
    Operation.SORT: Types.KEYS | Types.INTERVALS,
    Operation.EXTREMES: Types.NUMBERS | Types.TIMES,
    Operation.GROUP: Types.KEYS | Types.OBJECTS,
}
CASTS = {  # what each may become
    Types.NUMBERS: Types.NUMERIC | Types.TEXT,
    Types.MASKED: Types.NUMBERS | Types.MASKED,
    Types.ARROW_INTEGERS: Types.NUMBERS | Types.ARROW_NUMBERS,
    Types.ARROW_FLOATS: Types.NUMBERS | Types.ARROW_NUMBERS,
    Types.ARROW_BOOLEANS: Types.NUMBERS | Types.ARROW_NUMBERS,
    Types.TIMES: Types.NUMBERS,
    Types.TEXT: Types.NUMBERS | Types.TEXT,
    Types.OBJECTS: Types.NUMBERS | Types.TEXT,
}
_ARROW = {
    pa.types.is_integer: Types.ARROW_INTEGERS,
    pa.types.is_floating: Types.ARROW_FLOATS,
    pa.types.is_boolean: Types.ARROW_BOOLEANS,
    pa.types.is_timestamp: Types.ARROW_TIMES,
    pa.types.is_duration: Types.ARROW_TIMES,
    pa.types.is_date: Types.ARROW_TIMES,
    pa.types.is_string: Types.TEXT,
    pa.types.is_large_string: Types.TEXT,
}
_NUMPY = dict.fromkeys("biuf", Types.NUMBERS) | dict.fromkeys("mM", Types.TIMES)
_PANDAS = {
    BaseMaskedDtype: Types.MASKED,
    pd.DatetimeTZDtype: Types.TIMES,
    pd.PeriodDtype: Types.PERIODS,
    pd.IntervalDtype: Types.INTERVALS,
    pd.StringDtype: Types.TEXT,
    pd.CategoricalDtype: Types.CATEGORIES,
}


def family_of(dtype: Any) -> Types:
    if isinstance(dtype, np.dtype):
        return Types.OBJECTS if dtype.kind == "O" else _NUMPY.get(dtype.kind, Types.OTHERS)
    if isinstance(dtype, pd.ArrowDtype):
        found = (each for test, each in _ARROW.items() if test(dtype.pyarrow_dtype))
    else:
        found = (each for kind, each in _PANDAS.items() if isinstance(dtype, kind))
    return next(found, Types.OTHERS)


def is_listed(operation: Operation, dtypes: Iterable[Any]) -> bool:
    return all(family_of(each) in LOOKS_AT[operation] for each in dtypes)


@dataclass(frozen=True, slots=True)
class Check:
    """What a step that goes row by row asks of its inputs. No row's value has a say."""

    operation: Operation
    rows: tuple[Any, ...] = ()  # the keys of those that it looks at
    scalars: tuple[Any, ...] = ()  # and of those that were made elsewhere
    among: Any = None  # the key of the values of `isin`
    columns: tuple[Any, ...] | None = None  # of a frame, if it looks at only these

    def holds(self, values: dict[Any, Any], result: Any) -> bool:
        dtypes = [each for key in self.rows for each in _dtypes(values[key], self.columns)]
        if is_scalar(result) or not all(is_scalar(values[key]) for key in self.scalars):
            return False
        if not is_listed(self.operation, dtypes):
            return False
        if len(self.rows) > 1 and not _go_together(self.operation, dtypes):
            return False
        match self.operation:
            case Operation.CAST:
                return all(map(_is_cast_by_row, dtypes, _dtypes(result)))
            case Operation.ISIN:
                return all(_is_found_by_row(each, values[self.among]) for each in dtypes)
            case Operation.ARITHMETIC:
                return not any(_is_widened(each, "iuf") for each in dtypes)
            case Operation.COMPARE:
                return not any(_is_widened(each, "f") for each in dtypes)
        return True


def _dtypes(value: Any, columns: tuple[Any, ...] | None = None) -> list[Any]:
    """With the index's, if some of these columns may be its levels."""
    if value.ndim == 1:
        return [value.dtype, *([] if columns is None else [value.index.dtype])]
    if columns is None:
        return list(value.dtypes)
    labels = [] if all(each in value.columns for each in columns) else [value.index.dtype]
    return [*value.dtypes[value.columns.isin(columns)], *labels]


def _go_together(operation: Operation, dtypes: list[Any]) -> bool:
    """pandas converts one column to another's type only if all of its rows allow that."""
    if operation is Operation.REPLACE:  # the booleans are conditions
        own = dtypes[0]
        return all(same_dtype(own, each) or each.kind == "b" != own.kind for each in dtypes)
    if operation in (Operation.COMPARE, Operation.ARITHMETIC):
        families = set(map(family_of, dtypes))
        apart = Types.TEXT | Types.OBJECTS, Types.CATEGORIES
        return all(len({each in some for each in families}) < 2 for some in apart)
    return True


def _is_widened(dtype: Any, kinds: str) -> bool:
    """By numexpr, which pandas uses only for long columns."""
    return bool(expressions.USE_NUMEXPR and dtype.kind in kinds and dtype.itemsize < 8)


def _is_cast_by_row(was: Any, now: Any) -> bool:
    return same_dtype(was, now) or family_of(now) in CASTS.get(family_of(was), Types(0))


def _is_found_by_row(dtype: Any, among: Any) -> bool:
    """Long columns are left to NumPy, which matches nulls and unlike types in other ways."""
    if type(among) in (list, tuple, set, frozenset):
        among = np.array(list(among), object)
    if type(among) not in (np.ndarray, pd.Series, pd.Index) or among.ndim != 1:
        return False
    if pd.isna(among).any():
        return False
    family, kind = family_of(dtype), infer_dtype(among, skipna=False)
    if family is Types.CATEGORIES or not len(among):
        return True
    if family is Types.TEXT:
        return bool(kind == "string")
    if family is Types.TIMES:
        return kind in ("datetime", "datetime64", "timedelta", "timedelta64")
    if dtype.kind == "b" or kind not in ("integer", "floating", "mixed-integer-float"):
        return bool(dtype.kind == "b" and kind == "boolean")
    if dtype.kind == "f" and dtype.itemsize < 8:
        return False
    is_signed = dtype.kind == among.dtype.kind == "i" and family is not Types.ARROW_INTEGERS
    return bool(is_signed or -EXACT_IN_A_FLOAT < among.min() <= among.max() < EXACT_IN_A_FLOAT)
