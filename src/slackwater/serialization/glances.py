"""Finds that a value has not changed since its last digest, without pickling its tables again.

A *glance* is a digest that reads frames and arrays as they lie in memory, and objects in an array
by their addresses. It sees every edit that a digest would, but means nothing in another process.
"""

from __future__ import annotations

import sys
from typing import Any

from xxhash import xxh3_128_digest

from slackwater.serialization import contents
from slackwater.serialization.tables import SCALARS


class Watch:
    """For a value that is digested again and again. It keeps only scalars alive."""

    def __init__(self) -> None:
        self._latest: tuple[bytes | None, bytes | None, dict[bytes, Any]] = None, None, {}

    def digest(self, value: Any) -> bytes | None:
        earlier, digest, kept = self._latest
        glance = _Glance(kept)
        seen = contents.digest(value, glance.parts_of)
        if not glance.met_table:
            digest = seen
        elif seen is None or seen != earlier:
            digest = contents.digest(value)
        self._latest = seen, digest, glance.kept
        return digest


class _Glance:
    def __init__(self, kept: dict[bytes, Any]) -> None:
        self._kept_before = kept
        # Copies of arrays of scalars, by their addresses' hash, so that none of those is reused.
        self.kept: dict[bytes, Any] = {}
        self.met_table = False

    def parts_of(self, value: Any) -> list[Any] | None:
        """None if only its pickle shows what it holds."""
        numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
        is_array = numpy and type(value) is numpy.ndarray
        if not (is_array or (pandas and str(type(value).__module__).startswith("pandas"))):
            return None
        self.met_table = True
        return self._of_array(value) if is_array else _of_pandas(pandas, value)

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
    if kind is pandas.Index:
        return [value.name, value._data]
    if kind is pandas.arrays.StringArray:
        return [repr(value.dtype), value._ndarray]
    return None
