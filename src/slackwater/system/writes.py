"""What Dask's writers ask of the gate."""

from __future__ import annotations

import os
from collections.abc import Iterator
from contextlib import contextmanager

from slackwater.system.gate_page import Page

page: Page | None = None  # in a task process


@contextmanager
def unfenced() -> Iterator[None]:
    """For a second run that writes only its own part of what it shares: see task/effects.py."""
    if page is None or not page.spares_files:
        yield
        return
    page.spares_files = False
    try:
        yield
    finally:
        page.spares_files = True


@contextmanager
def checked(path: str) -> Iterator[None]:
    """Raises if a write fails meanwhile, though its library hides that, as PyTables does."""
    seen = page or Page()
    seen.write_error = 0
    try:
        yield
    finally:
        if error := seen.write_error:
            raise OSError(error, os.strerror(error), path)
