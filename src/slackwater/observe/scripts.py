"""Submitted scripts, as the dashboard shows them. A user's key sees only that user's."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable
from heapq import nlargest
from typing import Any
from unicodedata import category

from slackwater.observe.text import printable
from slackwater.protocol.scripts import List, Read, ScriptView

SHOWN_LIVE, SHOWN_ENDED = 100, 20  # the latter of the failed, and of the latest
SECONDS_A_SCRIPT = 1e-3  # between listings: several hundred times what it adds to the cost of one
SHOWN_BYTES, SHOWN_LINES = 262_144, 40
SHOWN_CHARS = 16_384


class Scripts:
    """Each `viewer` is the user whose key asks, if it is not the cluster's own."""

    def __init__(self, ask: Callable[[str, dict[str, Any]], Any]) -> None:
        self._ask = ask
        self._all: list[ScriptView] = []
        self._due = 0.0

    def notable(self, viewer: str | None) -> list[ScriptView]:
        """No number of successes pushes out one that runs, or one that failed."""
        if time.monotonic() >= self._due:
            with contextlib.suppress(TimeoutError):  # the scheduler is recovering
                self._all = self._ask("script", {"step": List()})
            self._due = time.monotonic() + SECONDS_A_SCRIPT * len(self._all)
        visible = [each for each in self._all if viewer in (None, each.user)]
        live = [each for each in visible if not each.ended]
        ended = [each for each in visible if each.ended]
        failed = [each for each in ended if each.state == "failed"]
        found = sorted(live, key=lambda each: each.state != "running")[:SHOWN_LIVE]
        for kind in (ended, failed):
            found += nlargest(SHOWN_ENDED, kind, lambda each: each.ended or 0.0)
        return list({each.job: each for each in found}.values())

    def count(self, viewer: str | None) -> int:
        return sum(viewer in (None, each.user) for each in self._all)

    def find(self, job: str, viewer: str | None) -> tuple[ScriptView, str | None] | None:
        """With the end of its output, or None for that if the script is another user's.

        Raises TimeoutError while the scheduler is recovering.
        """
        found = self._ask("script", {"step": List(job)})
        if not found or (script := found[0]).job != job:  # an id that looks like a job's number
            return None
        if viewer not in (None, script.user):
            return script, None
        step = Read(job, max(script.output_bytes - SHOWN_BYTES, 0))
        return script, _last_lines(self._ask("script", {"step": step}).data)


def _last_lines(output: bytes) -> str:
    """As a terminal shows them, where a progress bar writes over its own line."""
    lines = output.removesuffix(b"\n").split(b"\n")[-SHOWN_LINES:]
    latest = b"\n".join(each.rstrip(b"\r").rpartition(b"\r")[2] for each in lines)
    text = latest.decode(errors="backslashreplace")[-SHOWN_CHARS:].expandtabs()
    return "".join(it if it == "\n" or category(it) == "Zs" else printable(it) for it in text)
