"""Shows the user what their tasks printed, logged and warned of."""

from __future__ import annotations

import builtins
import contextlib
import json
import logging
import queue
import sys
import threading
import traceback
import warnings
from typing import Any

from slackwater.client.replies import Bell, wait_until
from slackwater.protocol.base import Output

BACKLOG = 10_000  # messages; past this, output that nobody is reading is dropped
SETTLE_SECONDS = 1.0


class Printer:
    """Writes on a thread of its own, so that a blocked terminal or pipe can't stall the link."""

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Output | None] = queue.SimpleQueue()
        self._queued = self._written = 0
        self._progress = Bell()
        self._thread = threading.Thread(target=self._run, name="slackwater-output", daemon=True)
        self._warned: dict[Any, Any] = {}
        self._shown: dict[int, int] = {}  # the latest number, by worker's process

    def show(self, output: Output) -> None:
        if 0 < output.number <= self._shown.get(output.process, 0):
            return
        self._shown[output.process] = output.number
        if self._thread.ident is None:
            self._thread.start()
        if self._queue.qsize() < BACKLOG:
            self._queued += 1
            self._queue.put(output)

    def settle(self) -> None:
        """Lets what a task printed appear before its result does."""
        wait_until(lambda: self._written == self._queued, [self._progress], SETTLE_SECONDS)

    def close(self) -> None:
        if self._thread.is_alive():
            self._queue.put(None)
            self.settle()

    def _run(self) -> None:
        while (output := self._queue.get()) is not None:
            with contextlib.suppress(Exception):  # the stream is closed, or a log filter is broken
                self._write(output)
            self._written += 1
            self._progress.ring()

    def _write(self, output: Output) -> None:
        if output.stream == "warning":
            self._warn(output.text)
        elif output.stream == "log":
            record = logging.makeLogRecord(json.loads(output.text))
            logging.getLogger(record.name).handle(record)
        elif stream := sys.stdout if output.stream == "stdout" else sys.stderr:
            stream.write(output.text)
            stream.flush()

    def _warn(self, text: str) -> None:
        name, _, message = text.partition(": ")
        category = getattr(builtins, name, None)
        if not (isinstance(category, type) and issubclass(category, Warning)):
            category, message = UserWarning, text
        try:
            warnings.warn_explicit(message, category, "<task>", 0, registry=self._warned)
        except Warning as warning:  # the user's filters make it an error, with no caller to get it
            traceback.print_exception(warning, limit=0)
