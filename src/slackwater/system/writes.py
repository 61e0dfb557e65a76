"""What Dask's writers ask of the gate."""

from __future__ import annotations

import os
from collections.abc import Iterator
from contextlib import contextmanager

from slackwater.system.gate_page import MOST_OWN, Page

page: Page | None = None  # in a task process
parts: list[int] = []  # stamps of the files that a fenced task's last run changed only in part


@contextmanager
def unfenced(is_shared: bool = False) -> Iterator[None]:
    """Lifts the fence of task/effects.py for a write that is safe to repeat.

    That is needed if the target `is_shared` with other tasks, or the last run left no stamps."""
    while parts and page is not None and (count := page.own_count) < MOST_OWN:
        page.own[count], page.own_count = parts.pop(), count + 1
    if page is None or not page.spares_files or (page.has_written and not is_shared):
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
