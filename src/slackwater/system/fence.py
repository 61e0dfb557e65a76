"""Lets one of Dask's writers past the fence on second runs: see task/effects.py."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

from slackwater.system.gate_page import Page

page: Page | None = None  # in a task process


@contextmanager
def lifted() -> Iterator[None]:
    """For a write that changes only its own part of what it shares with other tasks."""
    if page is None or not page.spares_files:
        yield
        return
    page.spares_files = False
    try:
        yield
    finally:
        page.spares_files = True
