"""Notes the small results of a chain's inner steps, so that a second run goes on from there.

A step that runs for its effect returns little, as a task does. Only plain values are looked at,
since anything else might be costly to pickle.
"""

from __future__ import annotations

import os
import pickle
from datetime import date, datetime
from decimal import Decimal
from pathlib import PosixPath
from typing import Any
from uuid import UUID

from slackwater.config.limits import INLINE_BYTES
from slackwater.system.sources import away

MOST_ITEMS = 32  # of one value, however they are nested
_SCALARS = {type(None), bool, int, float, date, datetime, Decimal, UUID}
_NUMPY_SCALARS = {"bool", "int32", "int64", "uint64", "float32", "float64"}

_Point = tuple[int, bytes, list[str]]  # the steps that are done, their result, and its files

_exists = away(os.path.exists)


class Progress:
    def __init__(self, earlier: bytes) -> None:
        """`earlier` is what `encode` gave at the end of the first run."""
        self._points: list[_Point] = pickle.loads(earlier) if earlier else []

    def resume(self) -> tuple[int, Any]:
        """How many steps to skip, and the result of the last of those.

        One that named a file runs again if that is gone, as a download to a lost machine is.
        """
        while self._points:
            done, data, files = self._points[-1]
            if all(map(os.path.exists, files)):
                return done, pickle.loads(data)
            self._points.pop()
        return 0, None

    def note(self, done: int, value: Any) -> None:
        if type(value).__name__ != "ndarray" and (texts := _texts_in(value)) is not None:
            data = pickle.dumps(value)
            if len(data) <= INLINE_BYTES:
                self._points.append((done, data, list(filter(_exists, texts))))

    def encode(self) -> bytes:
        """The latest point that needs no file, and those after it, as far as they fit."""
        points = self._points
        first = max((at for at, point in enumerate(points) if not point[2]), default=0)
        for start in range(first, len(points)):
            if len(data := pickle.dumps(points[start:])) <= 2 * INLINE_BYTES:
                return data
        return b""


def _texts_in(value: Any) -> list[str] | None:
    """Those that may be paths. None unless the value is small and plain."""
    texts, items = [], [value]
    for item in items:  # grows as we go
        kind = type(item)
        if kind in (str, bytes):
            if len(item) > INLINE_BYTES:
                return None
            if kind is str and ("/" in item or "." in item):
                texts.append(item)
        elif kind in (tuple, list, dict):
            if len(items) + len(item) > MOST_ITEMS:
                return None
            items += [*item, *item.values()] if kind is dict else item
        elif kind is PosixPath:
            texts.append(str(item))
        elif not (kind in _SCALARS or _is_numpy_scalar(kind)):
            return None
    return texts


def _is_numpy_scalar(kind: type) -> bool:
    return kind.__name__ in _NUMPY_SCALARS and kind.__module__ == "numpy"
