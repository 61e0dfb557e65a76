"""Watches imports: they say nothing of how long similar tasks take, and some can be shared."""

from __future__ import annotations

import contextlib
import importlib
import sys
import time
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any

from slackwater.protocol.libraries import LIBRARIES, Importing
from slackwater.task.link import Link

LONGEST_MODULE = 0.1  # a longer gap between two imports is the task's own work
# The packages whose state is known to bear forking. Any other may be a user's own, even if it is
# installed, and may have taken a name or a number that no two processes must share.
_KNOWN = sys.stdlib_module_names.union(
    (name.partition(".")[0] for name in LIBRARIES),
    ("cloudpickle", "msgspec", "xxhash", "toolz", "tlz", "joblib", "threadpoolctl"),
    ("polars", "cftime", "dateutil", "pytz", "tzdata"),
)


class ImportClock:
    """A finder that finds nothing, and adds up the time between the imports that pass it."""

    def __init__(self, link: Link) -> None:
        self.reset()
        self._link = link
        self._unknown: set[str] = set()  # that were looked for, and not by a library
        sys.meta_path.insert(0, self)

    @property
    def has_users_modules(self) -> bool:
        """Whether this process has imported any since it was forked."""
        return not self._unknown.isdisjoint(sys.modules)

    def after_fork(self) -> None:
        self._unknown.clear()

    def reset(self) -> None:
        self.seconds = self._last = 0.0

    def find_spec(self, name: str, *_: object, **__: object) -> None:
        # Libraries look for optional ones with `find_spec`, and then may never import them.
        if name in LIBRARIES and self._link.task is not None and _is_import():
            self._link.send(Importing(name))
        if not ("." in name or is_library(name) or any(map(is_library, being_imported()))):
            self._unknown.add(name)
        now = time.perf_counter()
        if now - self._last < LONGEST_MODULE:
            self.seconds += now - self._last
        self._last = now


def is_library(module: str) -> bool:
    return module.partition(".")[0] in _KNOWN


def is_installed(names: dict[str, Any]) -> bool:
    """Whether these are the globals of a module that a package manager has put in place."""
    place = str(names.get("__file__") or names.get("__path__"))
    return "site-packages" in place or "dist-packages" in place


def being_imported() -> Iterator[str]:
    """The modules whose top level this thread is running, innermost first."""
    frame: FrameType | None = sys._getframe()
    while frame:
        if frame.f_code.co_name == "<module>":
            name = frame.f_globals.get("__name__")
            if name in sys.modules and name != "__main__":
                yield name
        frame = frame.f_back


def library_modules() -> dict[str, int]:
    """The imported modules of known libraries, each with its place among all modules."""
    places = ((name, place) for place, name in enumerate(list(sys.modules)) if is_library(name))
    own = {*sys.stdlib_module_names, "slackwater"}
    return {name: place for name, place in places if name.partition(".")[0] not in own}


def import_quietly(modules: Iterable[str]) -> None:
    for name in modules:
        with contextlib.suppress(Exception):  # a task that needs it will say what is wrong
            importlib.import_module(name)


def _is_import() -> bool:
    return sys._getframe(3).f_code.co_name == "_find_and_load_unlocked"
