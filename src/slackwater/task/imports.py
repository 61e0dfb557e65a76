"""Watches imports: they say nothing of how long similar tasks take, and some can be shared."""

from __future__ import annotations

import contextlib
import importlib
import sys
import time
from collections.abc import Iterable

from slackwater.protocol.libraries import LIBRARIES, Importing
from slackwater.task.link import Link

LONGEST_MODULE = 0.1  # a longer gap between two imports is the task's own work


class ImportClock:
    """A finder that finds nothing, and adds up the time between the imports that pass it."""

    def __init__(self, link: Link) -> None:
        self.reset()
        self._link = link
        sys.meta_path.insert(0, self)

    def reset(self) -> None:
        self.seconds = self._last = 0.0

    def find_spec(self, name: str, *_: object, **__: object) -> None:
        # Libraries look for optional ones with `find_spec`, and then may never import them.
        if name in LIBRARIES and self._link.task is not None and _is_import():
            self._link.send(Importing(name))
        now = time.perf_counter()
        if now - self._last < LONGEST_MODULE:
            self.seconds += now - self._last
        self._last = now


def installed_modules() -> dict[str, int]:
    """The imported modules of installed libraries, each with its place among all modules."""
    found = {}
    for place, (name, module) in enumerate(list(sys.modules.items())):
        with contextlib.suppress(Exception):  # an ordinary look would wake a lazy one
            if "-packages/" in object.__getattribute__(module, "__file__"):
                found[name] = place
    return found


def import_quietly(modules: Iterable[str]) -> None:
    for name in modules:
        with contextlib.suppress(Exception):  # a task that needs it will say what is wrong
            importlib.import_module(name)


def _is_import() -> bool:
    return sys._getframe(3).f_code.co_name == "_find_and_load_unlocked"
