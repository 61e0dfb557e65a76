"""Columns of many types, and families of types that one column's partitions may differ among."""

import datetime
import decimal

import numpy as np
import pandas as pd
import pyarrow as pa


def some(values):
    return [None if at % 5 == 0 else each for at, each in values]


def numbers(n):
    return some((each, each) for each in n.tolist())


def words(n):
    return some((each, "é" * (each % 4) + str(each)) for each in n.tolist())


def arrow(kind, values):
    return pd.arrays.ArrowExtensionArray(pa.array(values, kind))


def objects(values):
    return pd.Series(list(values), dtype=object)


def times(n, unit="ns", zone=None):
    naive = pd.DatetimeIndex(np.array(numbers(n), "M8[D]").astype(f"M8[{unit}]"))
    return naive.tz_localize("UTC").tz_convert(zone) if zone else naive


KINDS = {
    "int": lambda n: n,
    "large int": lambda n: n + 2**60 + 1,
    "int8": lambda n: n.astype("i1"),
    "uint64": lambda n: n.astype("u8"),
    "float": lambda n: np.where(n % 5, n / 3, np.nan),
    "float32": lambda n: (n / 3).astype("f4"),
    "complex": lambda n: n * 1j,
    "bool": lambda n: n % 2 == 0,
    "bool or none": lambda n: objects(some((each, each % 2 == 0) for each in n.tolist())),
    "none": lambda n: objects([None] * len(n)),
    "nan": lambda n: np.full(len(n), np.nan),
    "objects": lambda n: objects((each, 1) if each % 2 else str(each) for each in n.tolist()),
    "object text": lambda n: objects(words(n)),
    "str": lambda n: pd.array(words(n), "str"),
    "string": lambda n: pd.array(words(n), "string[pyarrow]"),
    "python string": lambda n: pd.array(words(n), "string[python]"),
    "Int32": lambda n: pd.array(numbers(n), "Int32"),
    "Float64": lambda n: pd.arrays.FloatingArray(np.where(n % 3, n / 3, np.nan), n % 5 == 0),
    "boolean": lambda n: pd.array(some((each, each > 9) for each in n.tolist()), "boolean"),
    "arrow string": lambda n: arrow(pa.string(), words(n)),
    "arrow bytes": lambda n: arrow(pa.large_binary(), words(n)),
    "arrow int": lambda n: arrow(pa.int16(), numbers(n)),
    "arrow float": lambda n: arrow(pa.float64(), [np.nan if v == 3 else v for v in numbers(n)]),
    "arrow bool": lambda n: arrow(pa.bool_(), (n % 2 == 0).tolist()),
    "arrow null": lambda n: arrow(pa.null(), [None] * len(n)),
    "arrow time": lambda n: arrow(pa.timestamp("ms", "Europe/Oslo"), numbers(n)),
    "arrow date": lambda n: arrow(pa.date32(), numbers(n)),
    "arrow list": lambda n: arrow(pa.list_(pa.int64()), [[each] for each in n.tolist()]),
    "decimal": lambda n: arrow(pa.decimal128(9, 2), list(map(decimal.Decimal, n.tolist()))),
    "known": lambda n: pd.Categorical(n, range(60)),
    "reversed": lambda n: pd.Categorical(n, range(59, -1, -1)),
    "ordered": lambda n: pd.Categorical(n, range(60), ordered=True),
    "unknown": lambda n: pd.Categorical(pd.array(words(n), "str")),
    "time": times,
    "seconds": lambda n: times(n, "s"),
    "Tokyo": lambda n: times(n, "us", "Asia/Tokyo"),
    "offset": lambda n: times(n, "ms", datetime.timezone(datetime.timedelta(hours=2))),
    "delta": lambda n: n.astype("m8[s]"),
    "fine delta": lambda n: n.astype("m8[us]"),
    "period": lambda n: times(n).to_period("D"),
    "interval": lambda n: pd.arrays.IntervalArray.from_arrays(n, n + 1),
    "sparse": lambda n: pd.arrays.SparseArray(n % 3),
}

FAMILIES = [
    ["int", "float"],
    ["large int", "float", "none"],
    ["int8", "uint64", "float32", "int"],
    ["float32", "float"],
    ["bool", "bool or none"],
    ["bool", "int", "float"],
    ["str", "none", "nan"],
    ["string", "python string", "object text", "arrow string"],
    ["Int32", "int", "Float64"],
    ["boolean", "bool", "arrow bool"],
    ["arrow int", "arrow float", "arrow null", "int"],
    ["known", "reversed"],
    ["time", "seconds"],
    ["Tokyo", "offset", "time"],
    ["delta", "fine delta"],
    ["interval", "int"],
]


def column(kind, n):
    return pd.Series(KINDS[kind](n))


def with_levels(n, start):
    """An integer level that has missing labels, beside one of text."""
    codes = [np.where(n % 7, n % 4, -1), n % 2]
    return pd.MultiIndex([[2020, 2021, 2022, 2023], ["a", "b"]], codes, names=["year", "half"])


def with_gaps(n, start):
    """As a filter leaves it: a range in some partitions, and numbers in others."""
    numbers = np.arange(start, start + len(n)) - (np.arange(len(n)) == 0) * (start % 2)
    return pd.Index(numbers) if start % 3 else pd.RangeIndex(start, start + len(n))


SPECIAL_INDEXES = {
    "gaps": with_gaps,
    "range": lambda n, start: pd.RangeIndex(start, start + len(n)),
    "range from 0": lambda n, start: pd.RangeIndex(len(n)),
    "days": lambda n, start: pd.date_range("2020", periods=start + len(n))[start:],
    "months": lambda n, start: pd.date_range("1980", periods=start + len(n), freq="MS")[start:],
    "levels": with_levels,
}


def index(kind, n, start):
    if kind in SPECIAL_INDEXES:
        return SPECIAL_INDEXES[kind](n, start)
    values = column(kind, n)
    return pd.Index(values, dtype=values.dtype, name="i", tupleize_cols=False)
