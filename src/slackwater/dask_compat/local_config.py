"""Dask settings that hold for one thread or coroutine. `dask.config.set` changes them for all."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import dask

from slackwater.dask_compat.diverting import divert

Overrides = Mapping[str, Callable[[Any], Any]]  # by key. Each takes the process's value, or None

_overrides: ContextVar[Overrides | None] = ContextVar("overrides", default=None)


def install(_: Any) -> None:
    divert(dask.config.get, _get)


@contextmanager
def overriding(overrides: Overrides) -> Iterator[None]:
    token = _overrides.set(overrides)
    try:
        yield
    finally:
        _overrides.reset(token)


def top_level(key: str) -> Any:
    """A quicker `dask.config.get`, for a key with no dots."""
    overrides, value = _overrides.get(), dask.config.config.get(key)
    return overrides[key](value) if overrides and key in overrides else value


def _get(original: Any, key: str, *args: Any, **kwargs: Any) -> Any:
    if (overrides := _overrides.get()) and key in overrides:
        names_a_source = any(kwargs.get(each) is not None for each in ("config", "override_with"))
        if len(args) < 2 and not names_a_source:
            return overrides[key](original(key, None))
    return original(key, *args, **kwargs)
