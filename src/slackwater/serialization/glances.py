"""Finds whether a value has changed, without pickling its tables.

A *glance* is a digest that reads frames and arrays as they lie in memory, and objects in an array
by their addresses. It sees every edit that a digest would, but means nothing in another process.
"""

from __future__ import annotations

import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any

from xxhash import xxh3_128_digest

from slackwater.serialization import canonical, contents
from slackwater.serialization.tables import SCALARS

_REDUCERS = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"
# Their pickles hold caches of other kinds.
_DATA: dict[tuple[str, str], Callable[[Any], list[Any]]] = {
    ("decimal", "Context"): lambda it: [it.prec, it.rounding, it.Emin, it.Emax, dict(it.traps)],
    ("numpy", "MaskedArray"): lambda array: [array.data, array.mask, array.fill_value],
    ("scipy", "Delaunay"): lambda mesh: [mesh.points],
    ("sklearn", "BinaryTree64"): lambda tree: [*tree.get_arrays()],
    ("xarray", "Dataset"): lambda data: [dict(data.variables), data.attrs],
    ("xarray", "DataArray"): lambda data: [data.name, data.variable, dict(data.coords.variables)],
    ("xarray", "Variable"): lambda variable: [variable.dims, variable.attrs, variable._data],
    ("xarray", "PandasIndexingAdapter"): lambda adapter: [adapter.array],
}
_caches: weakref.WeakKeyDictionary[type, tuple[set[str], bool]] = weakref.WeakKeyDictionary()


class Watch:
    """For a value that is digested again and again. It keeps only scalars alive."""

    def __init__(self) -> None:
        self._kept: dict[bytes, Any] = {}

    def digest(self, value: Any, with_caches: bool = True) -> bytes | None:
        """Caches are what an object notes in itself as it is only read."""
        glance = _Glance(self._kept, with_caches)
        seen = contents.digest(value, glance.parts_of)
        self._kept = glance.kept
        return seen


class _Glance:
    def __init__(self, kept: dict[bytes, Any], with_caches: bool) -> None:
        self._kept_before = kept
        # Copies of arrays of scalars, by their addresses' hash, so that none of those is reused.
        self.kept: dict[bytes, Any] = {}
        self._with_caches = with_caches

    def parts_of(self, value: Any) -> list[Any] | None:
        """None if only its pickle shows what it holds."""
        numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
        if numpy and type(value) is numpy.ndarray:
            return self._of_array(value)
        parts = _of_pandas(pandas, value) if pandas and _is_of_pandas(type(value)) else None
        return _without_caches(value) if parts is None and not self._with_caches else parts

    def _of_array(self, array: Any) -> list[Any] | None:
        dtype = array.dtype
        if dtype.kind not in "biufcmMSUO" or dtype.metadata is not None or not array.nbytes:
            return None
        layout = f"{dtype.str}{array.shape}{array.strides}{array.flags.writeable}"
        items = array.ravel("K")
        if not dtype.hasobject:
            return [layout, xxh3_128_digest(items.view("u1"))]
        addresses = xxh3_128_digest(items.data)
        copy = self._kept_before.get(addresses)
        if copy is None and not SCALARS.issuperset(map(type, copy := items.tolist())):
            return None
        self.kept[addresses] = copy
        return [layout, addresses]


def _without_caches(value: Any) -> list[Any] | None:
    """Leaves out cached properties, and a library's private scalars, such as "is sorted"."""
    kind: type = type(value)
    if hiding := _DATA.keys() & canonical.names_of(kind):
        return _DATA[hiding.pop()](value)
    cached, is_installed = _caches_of(kind)
    if not (cached or is_installed) or not hasattr(value, "__dict__"):
        return None
    if type(state := value.__getstate__()) is not dict:
        return [] if state is None else None
    return [
        (name, each)
        for name, each in state.items()
        if name not in cached
        and not (is_installed and str(name).startswith("_" if type(each) in SCALARS else "__"))
    ]


def _caches_of(kind: Any) -> tuple[set[str], bool]:
    """Its cached properties, and whether it is a library's. Neither, if it is more than a state."""
    if (found := _caches.get(kind)) is None:
        members = {name: each for base in kind.__mro__[-2::-1] for name, each in vars(base).items()}
        cached = {n for n, each in members.items() if type(each) is functools.cached_property}
        if _is_of_pandas(kind):
            cached.add("_cache")  # which holds all its cached properties
        path = getattr(sys.modules.get(kind.__module__), "__file__", None) or ""
        is_installed = "-packages/" in path and kind.__module__ != "__main__"
        is_state = members.keys().isdisjoint(_REDUCERS)
        found = _caches[kind] = (cached, is_installed) if is_state else (set(), False)
    return found


def _is_of_pandas(kind: type) -> bool:
    return str(kind.__module__).startswith("pandas")


def _of_pandas(pandas: Any, value: Any) -> list[Any] | None:
    kind = type(value)
    if kind is pandas.DataFrame or kind is pandas.Series:
        blocks = value._mgr.blocks
        places = str([block.mgr_locs.as_array.tolist() for block in blocks])
        notes = [getattr(value, name, None) for name in value._metadata]
        notes += value.attrs, value.flags.allows_duplicate_labels
        return [places, *notes, *value.axes, *(block.values for block in blocks)]
    if kind is pandas.RangeIndex:
        return [value.name, value.start, value.stop, value.step]
    if kind is pandas.MultiIndex:
        return [*value.names, *value._levels, *value.codes]
    if kind is pandas.Categorical:
        return [value.ordered, value.categories, value._ndarray]
    if kind in (pandas.arrays.DatetimeArray, pandas.arrays.TimedeltaArray):
        return [repr(value.dtype), value._ndarray]
    if isinstance(value, pandas.Index):
        return [value.name, repr(getattr(value, "freq", None)), value._data]
    if kind is pandas.arrays.StringArray:
        return [repr(value.dtype), value._ndarray]
    return None
