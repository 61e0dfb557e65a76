"""Reads `dask.annotate(cache=...)`."""

from __future__ import annotations

import math
from contextlib import suppress
from typing import Any

from dask.base import get_annotations
from dask.utils import parse_timedelta

CACHE = "cache"
DEFAULT_SECONDS, MOST_SECONDS = 7 * 86_400, 3_650 * 86_400


def lifetime_of(cache: Any) -> int:
    """The seconds that this value of the annotation asks for, or 0."""
    if cache is None or isinstance(cache, bool):
        return DEFAULT_SECONDS if cache else 0
    seconds = math.nan
    with suppress(ValueError, KeyError, IndexError, TypeError):
        seconds = float(parse_timedelta(cache.strip() if isinstance(cache, str) else cache))
    if not 0 <= seconds <= MOST_SECONDS:
        raise ValueError(
            f"the annotation 'cache' must be True, False or a time such as '7d', not {cache!r}"
        )
    return math.ceil(seconds)


def current_lifetime() -> int:
    return lifetime_of(get_annotations().get(CACHE))


def cached(value: Any, seconds: int) -> Any:
    """Ends a task whose result is cached, where Dask keeps no annotation. Stored tasks name it."""
    return value
