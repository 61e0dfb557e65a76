"""Whether the graph that Dask is building is for Slackwater."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import dask

_declaring = ContextVar("declaring", default=False)


def is_on() -> bool:
    """True within `declaring`, and while Dask's scheduler is one that `runs_exchanges`."""
    scheduler = dask.config.get("scheduler", None)
    client = getattr(scheduler, "__self__", scheduler)
    return _declaring.get() or getattr(client, "runs_exchanges", False) is True


@contextmanager
def declaring() -> Iterator[None]:
    token = _declaring.set(True)
    try:
        yield
    finally:
        _declaring.reset(token)
