"""Finds the first difference of two answers: in values' bits, order, types or labels."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

_reprs = np.frompyfunc(repr, 1, 1)


def difference(got, wanted):
    """None if there is none."""
    return next(_differences(got, wanted, "answer"), None)


def _differences(got, wanted, where):
    if type(got) is not type(wanted):
        yield f"{where} is a {type(got).__name__}, not a {type(wanted).__name__}"
    elif isinstance(wanted, np.ndarray):
        yield from _of_arrays(got, wanted, where)
    elif isinstance(wanted, pa.ChunkedArray):
        if pa.types.is_floating(wanted.type) or not got.equals(wanted):
            yield from _of_arrays(*(e.to_numpy(zero_copy_only=False) for e in (got, wanted)), where)
    elif isinstance(wanted, bytes):
        if got != wanted and got[:4] == wanted[:4] == b"PAR1":
            yield from _differences(_parquet(got), _parquet(wanted), where)
        if got != wanted:
            yield f"{where} has other bytes: {len(got)}, against {len(wanted)}"
    elif isinstance(wanted, list | tuple):
        yield from _differences(len(got), len(wanted), f"{where}'s length")
        for at, pair in enumerate(zip(got, wanted, strict=False)):
            yield from _differences(*pair, f"{where}[{at}]")
    elif (parts := _parts(wanted)) is not None:
        others = _parts(got)
        if list(others) != list(parts):
            yield f"{where} has {list(others)}, not {list(parts)}"
        for name in (name for name in parts if name in others):
            yield from _differences(others[name], parts[name], f"{where}.{name}")
    elif repr(got) != repr(wanted):
        yield f"{where} is {got!r}, not {wanted!r}"


def _parts(value):
    if isinstance(value, dict):
        return value
    if isinstance(value, pd.DataFrame):
        labels = {"shape": value.shape, "columns": value.columns, "attrs": value.attrs}
        columns = {f"{at}:{name}": each.array for at, (name, each) in enumerate(value.items())}
        return labels | columns | {"index": value.index}
    if isinstance(value, pd.Series):
        return {"name": value.name, "values": value.array, "index": value.index}
    if isinstance(value, pd.MultiIndex):
        levels = [value.get_level_values(at) for at in range(value.nlevels)]
        return {"labels": levels, "levels": list(value.levels)}
    if isinstance(value, pd.Index):
        return {"name": value.name, "freq": getattr(value, "freq", None), "values": value.array}
    if isinstance(value, pd.Categorical):
        return {"ordered": value.ordered, "categories": value.categories, "codes": value.codes}
    if isinstance(value, pd.api.extensions.ExtensionArray):
        dtype = repr(value.dtype), getattr(value.dtype, "storage", None)
        return {"dtype": dtype, "missing": np.asarray(value.isna()), "values": _plain(value)}
    if type(value).__module__.startswith("xarray"):
        return value.to_dict(data="array")
    return None


def _parquet(data):
    file = pq.ParquetFile(pa.BufferReader(data))
    return {"footer": file.metadata.to_dict(), "notes": file.metadata.metadata}


def _plain(values):
    if isinstance(values, pd.arrays.NumpyExtensionArray) and values.dtype.kind == "O":
        return np.asarray(values)  # None and NaN differ
    if str(values.dtype) == "string_view[pyarrow]":  # which can't be filtered
        values = values.astype("large_string[pyarrow]")
    values = values[~np.asarray(values.isna())]
    if isinstance(values, pd.arrays.ArrowExtensionArray):
        return values.__arrow_array__()
    return values.asi8 if hasattr(values, "asi8") else np.asarray(values)


def _of_arrays(got, wanted, where):
    if (got.dtype, got.shape) != (wanted.dtype, wanted.shape):
        yield f"{where} is {got.dtype}{got.shape}, not {wanted.dtype}{wanted.shape}"
        return
    got, wanted = got.ravel(), wanted.ravel()
    if wanted.dtype.kind == "O":
        unlike = _reprs(got) != _reprs(wanted)
    else:
        unlike = got != wanted
        if wanted.dtype.kind == "f":
            unlike |= np.signbit(got) != np.signbit(wanted)
        unlike &= (got == got) | (wanted == wanted)
    if unlike.any():
        at = unlike.argmax()
        count = f"{unlike.sum()} of {len(unlike)} differ"
        yield f"{where}[{at}] is {got[at]!r}, not {wanted[at]!r}: {count}"
