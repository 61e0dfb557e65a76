"""Finds whether a value has changed, without pickling its tables.

A *glance* is a digest that reads frames and arrays as they lie in memory, and objects in an array
by their addresses. It sees every edit that a digest would, but means nothing in another process.
"""

from __future__ import annotations

import sys
from typing import Any

from xxhash import xxh3_128_digest

from slackwater.serialization import contents
from slackwater.serialization.caches import Caches, is_of_pandas
from slackwater.serialization.class_parts import Member
from slackwater.serialization.tables import SCALARS


class Watch:
    """For a value that is digested again and again. It keeps only scalars alive."""

    def __init__(self) -> None:
        self._kept: dict[bytes, Any] = {}
        self._caches = Caches(_digest_of_cached)

    def digest(self, value: Any, with_caches: bool = True) -> bytes | None:
        """Caches are what an object notes in itself as it is only read."""
        caches = self._caches
        if type(value) is Member:
            value = value.attributes if with_caches else caches.fields_of(*value)
        glance = _Glance(self._kept, None if with_caches else caches.parts_of)
        seen = contents.digest(value, glance.parts_of)
        self._kept, caches.is_first_look = glance.kept, False
        return seen


def _digest_of_cached(value: Any, caches: Caches) -> bytes | None:
    return contents.digest(value, _Glance({}, caches.parts_in_cache).parts_of)


class _Glance:
    def __init__(self, kept: dict[bytes, Any], otherwise: contents.Opener | None) -> None:
        self._kept_before = kept
        # Copies of arrays of scalars, by their addresses' hash, so that none of those is reused.
        self.kept: dict[bytes, Any] = {}
        self._otherwise = otherwise

    def parts_of(self, value: Any) -> list[Any] | None:
        """None if only its pickle shows what it holds."""
        numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
        if numpy and type(value) is numpy.ndarray:
            return self._of_array(value)
        parts = _of_pandas(pandas, value) if pandas and is_of_pandas(type(value)) else None
        return self._otherwise(value) if parts is None and self._otherwise else parts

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
