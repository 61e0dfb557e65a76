"""Starts the threads that a task process has beside its tasks."""

from __future__ import annotations

import _thread
from collections.abc import Callable


def start_ahead(function: Callable[[], None]) -> None:
    """Out of `threading`'s sight, so that user code finds only its own threads there.

    Returns once it runs. A thread opens files as it starts, and if a task had closed its standard
    output by then, would take that descriptor just as it is being restored.
    """

    def run() -> None:
        started.release()
        function()

    (started := _thread.allocate_lock()).acquire()
    _thread.start_new_thread(run, ())
    started.acquire()
