"""Lets one thread walk the stacks of others."""

from __future__ import annotations

import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType


@contextmanager
def current_frames() -> Iterator[dict[int, FrameType]]:
    """On Python 3.11, fetching a frame can start a collection. That can deadlock (gh-106883), and
    its finalisers can let a thread return from the very frame."""
    if collecting := gc.isenabled():
        gc.disable()
    frames = sys._current_frames()
    try:
        yield frames
    finally:
        frames.clear()  # or a cycle through this frame would keep every thread's locals
        if collecting:
            gc.enable()
