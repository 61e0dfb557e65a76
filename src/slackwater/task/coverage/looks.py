"""Lists what a task or set-up looks at: files by the gate's looks.c, and the rest by hooks."""

from __future__ import annotations

import os
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from importlib.machinery import PathFinder, SourceFileLoader
from typing import Any, NamedTuple

from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.system.sources import away
from slackwater.system.versions import is_installed

# They search the import path, or fetch a line for a warning.
_IDLE_LOOKERS = {
    "linecache": ("", "updatecache", "checkcache"),
    "importlib.metadata": ("FastPath", "children", "search"),
    "importlib_metadata": ("FastPath", "children", "search"),
}


class Kind(StrEnum):
    """The first four are the gate's."""

    FINDS = "F"  # asks whether it is there, or for its size or times
    READS = "R"  # or lists
    MAKES = "M"
    HIDES = "H"  # starts a program whose looks can't be seen
    OBJECT = "O"  # reads, finds or lists what is at this URL
    MAKES_OBJECT = "P"
    IMPORTS = "I"  # one of the user's own modules, by its top-level name
    SUBMITS = "S"
    TOO_MANY = "T"


class Look(NamedTuple):
    kind: Kind
    place: str


is_on = False
tags: dict[str, str] = {}  # the ETag of each object that has been read meanwhile, by its URL
_noted: dict[Look, None] = {}


def note(kind: Kind, place: str) -> None:
    if is_on:
        _noted[Look(kind, place)] = None


@contextmanager
def listed() -> Iterator[list[Look]]:
    """Gives a list that is filled at the end, in their order."""
    global is_on
    page, found, execute = writes.page, list[Look](), SourceFileLoader.exec_module
    assert page is not None

    def execute_unless_installed(loader: Any, module: Any) -> None:
        """A library looks for its settings in many places. What it opens is in `sources`."""
        if not (is_library := is_installed(loader.path)):
            note(Kind.IMPORTS, loader.name.partition(".")[0])
        away(execute, is_library)(loader, module)

    batches = writes.batches
    _noted.clear()
    tags.clear()
    page.looks.size, page.is_looking, is_on = 0, 1, True
    SourceFileLoader.exec_module = execute_unless_installed  # type: ignore[assignment]
    try:
        yield found
    finally:
        del SourceFileLoader.exec_module  # which it inherits
        page.is_looking, is_on = 0, False
        entries = map(os.fsdecode, filter(None, dict.fromkeys(page.looks.listed())))
        found += (Look(Kind(each[0]), each[1:]) for each in entries if each[0] in "FRMH")
        found += _noted
        if writes.batches > batches:
            found.append(Look(Kind.SUBMITS, ""))
        if page.looks.size > len(page.looks.text):
            found.append(Look(Kind.TOO_MANY, ""))


def install() -> None:
    find: Any = vars(PathFinder)["find_spec"].__func__
    PathFinder.find_spec = classmethod(away(find))  # type: ignore[assignment]
    SourceFileLoader.get_code = away(SourceFileLoader.get_code)  # type: ignore[method-assign]
    for module in _IDLE_LOOKERS:
        after_import(module, _leave_out, needed_by=module)


def _leave_out(module: Any) -> None:
    kind, *names = _IDLE_LOOKERS[module.__name__]
    owner = getattr(module, kind) if kind else module
    for name in names:
        setattr(owner, name, away(getattr(owner, name)))
