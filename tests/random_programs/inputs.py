"""Seeded input files for random programs: tables of many types, Zarr stores and netCDF files."""

import datetime
import decimal
import io

import fsspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq


def _floats(n, missing):
    """Whole numbers, so that they match integers, with zeros of both signs."""
    signs = np.where((n == 0) & (np.arange(len(n)) % 2 == 0), -1.0, 1.0)
    return np.where(missing, np.nan, n * signs)


def _each(make, n, missing):
    """Calls `make` once for each distinct number."""
    distinct, codes = np.unique(n, return_inverse=True)
    made = np.empty(len(distinct) + 1, object)
    for at, each in enumerate(distinct.tolist()):
        made[at] = make(each)
    return made[np.where(missing, len(distinct), codes)]


def _word(n):
    return {0: "", 1: "nan", 2: "a b", 3: 'x,"y"'}.get(n) if n < 4 else "é" * (n % 3) + f"w{n}"


def _words(n, missing):
    return _each(_word, n, missing)


def _times(n, missing, unit, zone=None):
    times = pd.DatetimeIndex((n * 1800 + 1_635_640_000).astype("M8[s]").astype(f"M8[{unit}]"))
    times = times.where(~missing)
    return times.tz_localize("UTC").tz_convert(zone) if zone else times


def _arrow(values, kind, missing=None):
    return pd.arrays.ArrowExtensionArray(pa.array(values, kind, mask=missing))


def _categories(n, missing, count, **options):
    names = pd.Index([_word(each) for each in range(count)][::-1], dtype="str")
    return pd.Categorical.from_codes(np.where(missing, -1, count - 1 - n % count), names, **options)


# Each takes whole numbers, and which of them are missing. Kinds of one family can match as keys.
FAMILIES = {
    "number": {
        "int": lambda n, m: n,
        "int or float": lambda n, m: _floats(n, m) if m.any() else n,
        "negative": lambda n, m: n - 3,
        "int32": lambda n, m: n.astype("i4"),
        "int8": lambda n, m: n.astype("i1"),
        "uint64": lambda n, m: n.astype("u8"),
        "float": _floats,
        "float32": lambda n, m: _floats(n, m).astype("f4"),
        "Int64": lambda n, m: pd.arrays.IntegerArray(n, m),
        "Int32": lambda n, m: pd.arrays.IntegerArray(n.astype("i4"), m),
        "Float64": lambda n, m: pd.arrays.FloatingArray(_floats(n, n == 7), m),
        "arrow int": lambda n, m: _arrow(n, pa.int64(), m),
        "arrow float": lambda n, m: _arrow(_floats(n, n == 7), pa.float64(), m),
        "numbered": lambda n, m: pd.Categorical(n),
    },
    "id": {
        "large": lambda n, m: n + 2**53,
        "large float": lambda n, m: np.where(m, np.nan, n + 2**53),
        "large Int64": lambda n, m: pd.arrays.IntegerArray(n + 2**53, m),
        "sparse": lambda n, m: n * -7046029254386353131,
        "sparse uint64": lambda n, m: (n * -7046029254386353131).view("u8"),
        "extreme": lambda n, m: np.where(n % 2, 2**63 - 1 - n // 2, -(2**63) + n // 2),
    },
    "text": {
        "str": lambda n, m: pd.array(_words(n, m), "str"),
        "string": lambda n, m: pd.array(_words(n, m), "string[pyarrow]"),
        "python string": lambda n, m: pd.array(_words(n, m), "string[python]"),
        "object": lambda n, m: pd.Series(_words(n, m), dtype=object),
        "arrow string": lambda n, m: _arrow(_words(n, m), pa.string()),
        "with nul": lambda n, m: pd.array(_each(lambda v: f"w{v // 2}\0{v % 2}", n, m), "str"),
        "long": lambda n, m: pd.array(_each(lambda v: "é" * 40 + _word(v), n, m), "str"),
        "sku": lambda n, m: pd.array(_each(lambda v: f"sku-00{v:x}" * (v != 2), n, m), "str"),
        "category": lambda n, m: pd.Categorical(pd.array(_words(n, m), "str")),
        "same category": lambda n, m: _categories(n, m, 40),
        "ordered": lambda n, m: _categories(n, m, 12, ordered=True),
    },
    "time": {
        "ns": lambda n, m: _times(n, m, "ns"),
        "us": lambda n, m: _times(n, m, "us"),
        "ms": lambda n, m: _times(n, m, "ms"),
    },
    "zoned": {
        "UTC": lambda n, m: _times(n, m, "us", "UTC"),
        "Oslo": lambda n, m: _times(n, m, "us", "Europe/Oslo"),
        "Oslo ns": lambda n, m: _times(n, m, "ns", "Europe/Oslo"),
    },
    "flag": {
        "bool": lambda n, m: n % 2 == 0,
        "boolean": lambda n, m: pd.arrays.BooleanArray(n % 2 == 0, m),
        "bool or none": lambda n, m: _each(lambda v: v % 2 == 0, n, m),
    },
    "measure": {
        "real": lambda n, m: np.where(m, np.nan, np.sin(n + 1.0) * 10.0 ** (n % 9 - 3)),
        "cents": lambda n, m: _floats(n, m) / 100,
        "real32": lambda n, m: np.where(m, np.nan, np.sin(n + 1.0) * 1e3).astype("f4"),
    },
    "date": {"date": lambda n, m: _each(lambda v: datetime.date.fromordinal(v % 9999 + 1), n, m)},
    "delta": {"delta": lambda n, m: pd.TimedeltaIndex(n.astype("m8[us]")).where(~m)},
    "decimal": {"decimal": lambda n, m: _each(lambda v: decimal.Decimal(v).scaleb(-2), n, m)},
    "bytes": {"bytes": lambda n, m: pd.Series(_each(lambda v: b"\xff%d" % v, n, m), dtype=object)},
    "nested": {
        "list": lambda n, m: _each(lambda v: list(range(v % 4)), n, m),
        "struct": lambda n, m: _each(lambda v: {"a": v, "b": _word(v)}, n, m),
    },
}
KINDS = {name: make for family in FAMILIES.values() for name, make in family.items()}


def table(seed, rows, columns, start=0, at=0):
    """`columns` gives each name a kind (or a list that files take turns in), a spread, the count
    of distinct values, and the share that is missing."""
    made = {}
    for name, (kind, spread, count, missing) in columns.items():
        rng = np.random.default_rng([seed, at, *name.encode()])
        n = np.arange(start, start + rows)
        if spread == "unique":
            n = rng.permutation(n)
        elif spread != "sorted":
            n = rng.integers(0, count, rows)
            if spread == "skewed":
                n[rng.random(rows) < 0.8] = 5
            elif spread == "runs":
                n.sort()
        is_missing = rng.random(rows) < missing
        made[name] = KINDS[kind if isinstance(kind, str) else kind[at % len(kind)]](n, is_missing)
    return pd.DataFrame({name: pd.Series(values) for name, values in made.items()})


def _encoded(frame, name, options):
    buffer = io.BytesIO()
    if name.endswith(".parquet"):
        index = options.pop("index", None)
        data = pa.Table.from_pandas(frame.set_index(index) if index else frame)
        if options.pop("is_bare", False):  # as another system writes it
            data = data.replace_schema_metadata()
        pq.write_table(data, buffer, **options)
    elif ".json" in name:
        frame.to_json(buffer, orient="records", lines=True, date_format="iso", **options)
    else:
        frame.to_csv(buffer, index=False, **options)
    return buffer.getvalue()


def write_table(folder, storage, name, seed, rows, columns, **options):
    """A file for each count in `rows`. `name` is formatted with its number, `at`, and `third`."""
    start = 0
    for at, count in enumerate(rows):
        data = _encoded(table(seed, count, columns, start, at), name, dict(options))
        path = f"{folder}/{name.format(at=at, third=at % 3)}"
        with fsspec.open(path, "wb", **storage or {}) as file:
            file.write(data)
        start += count


def cube(seed, shape, dtype):
    """Its first third is zeros, for which Zarr writes no chunks."""
    rng = np.random.default_rng(seed)
    values = rng.normal(size=shape) * 10.0 ** rng.integers(0, 3, shape)
    if np.dtype(dtype).kind == "f":
        values[rng.random(shape) < 0.02 * (seed % 2)] = np.nan
    values[: shape[0] // 3] = 0
    return (
        values.astype("i8").astype(dtype) if np.dtype(dtype).kind != "f" else values.astype(dtype)
    )


def write_zarr(path, storage, seed, shape, dtype, **options):
    import zarr

    store = zarr.create_array(path, shape=shape, dtype=dtype, storage_options=storage, **options)
    store[...] = cube(seed, shape, dtype)


def write_dataset(path, storage, seed, shape, files=0, encoding=None, **options):
    """To Zarr, or to that many netCDF files."""
    import xarray as xr

    dims = "time", "y", "x"
    data = xr.Dataset(
        {
            "heat": (dims, cube(seed, shape, "f4"), {"units": "K"}),
            "rain": (dims, cube(seed + 1, shape, "f8")),
            "land": (dims[1:], cube(seed, shape[1:], "i2") % 3),
        },
        {
            "time": pd.date_range("2020-01-01", periods=shape[0], freq="5D"),
            "y": np.linspace(-60, 60, shape[1]),
            "x": np.arange(shape[2]),
        },
    )
    if not files:
        data.to_zarr(path, storage_options=storage, encoding=encoding, **options)
    for at, days in enumerate(np.array_split(np.arange(shape[0]), files) if files else ()):
        data.isel(time=days).to_netcdf(f"{path}-{at}.nc", encoding=encoding)
