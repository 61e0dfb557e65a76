"""Lists what a task or set-up looks at: files by the gate's looks.c, and the rest by hooks."""

from __future__ import annotations

import ctypes
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import StrEnum
from functools import wraps
from importlib.machinery import PathFinder, SourceFileLoader
from typing import Any, NamedTuple

from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.system.sources import away
from slackwater.system.versions import is_installed, status_of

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
    MISSES = "N"  # finds no module of a name that it has worked out
    SUBMITS = "S"
    TOO_MANY = "T"


class Look(NamedTuple):
    kind: Kind
    place: str


is_on = False
tags: dict[str, str | None] = {}  # by URL, each object's ETag meanwhile, or None if it was absent
objects: dict[str, float] = {}  # that were found meanwhile, each with its time if that is known
unanswered: dict[str, tuple[Any, str]] = {}  # asked of a store whose answers no hook sees
_KINDS = frozenset(Kind)


def note(kind: Kind, place: str) -> None:
    """In the gate's list, which a task's forks share."""
    if is_on:
        writes.gate().slackwater_note_look(os.fsencode(kind + place))


@contextmanager
def listed() -> Iterator[list[Look]]:
    """Gives a list that is filled at the end, in their order."""
    global is_on
    page, found, execute = writes.page, list[Look](), SourceFileLoader.exec_module
    assert page is not None

    def execute_unless_installed(loader: Any, module: Any) -> None:
        """A library looks for its settings in many places. What it opens is in `sources`."""
        away(execute, is_installed(loader.path))(loader, module)

    batches = writes.batches
    tags.clear()
    objects.clear()
    unanswered.clear()
    page.looks.size, page.is_looking, is_on = 0, 1, True
    SourceFileLoader.exec_module = execute_unless_installed  # type: ignore[assignment]
    try:
        yield found
    finally:
        del SourceFileLoader.exec_module  # which it inherits
        page.is_looking, is_on = 0, False
        entries = map(os.fsdecode, filter(None, dict.fromkeys(page.looks.listed())))
        found += (Look(Kind(each[0]), each[1:]) for each in entries if each[0] in _KINDS)
        if writes.batches > batches:
            found.append(Look(Kind.SUBMITS, ""))
        if page.looks.size > len(page.looks.text):
            found.append(Look(Kind.TOO_MANY, ""))


def install() -> None:
    find = away(vars(PathFinder)["find_spec"].__func__)

    @wraps(find)
    def find_and_note(finder: Any, fullname: str, *args: Any, **kwargs: Any) -> Any:
        spec = find(finder, fullname, *args, **kwargs)
        if is_on and spec is None and "." not in fullname and _is_worked_out(fullname):
            note(Kind.MISSES, fullname)
        return spec

    PathFinder.find_spec = classmethod(find_and_note)  # type: ignore[assignment]
    ctypes.CDLL.__init__ = _finding_library(ctypes.CDLL.__init__)  # type: ignore[method-assign]
    after_import("cffi.api", _watch_cffi, needed_by="cffi")
    SourceFileLoader.get_code = away(SourceFileLoader.get_code)  # type: ignore[method-assign]
    for module in _IDLE_LOOKERS:
        after_import(module, _leave_out, needed_by=module)


def _is_worked_out(module: str) -> bool:
    """Whether the user's code asks for it without naming it. A name is in the fingerprint."""
    frame = sys._getframe(2)
    while frame.f_back and str(frame.f_globals.get("__name__")).partition(".")[0] == "importlib":
        frame = frame.f_back
    code = frame.f_code
    names = (e.partition(".")[0] for e in (*code.co_names, *code.co_consts) if type(e) is str)
    is_library = is_installed(code.co_filename) or code.co_filename.startswith("<frozen ")
    return not is_library and module not in names


def _finding_library(load: Callable[..., Any]) -> Callable[..., Any]:
    """The loader opens it with no call that the gate sees."""

    @wraps(load)
    def find_and_load(owner: Any, name: Any, *args: Any, **kwargs: Any) -> Any:
        if is_on and isinstance(name, str | bytes | os.PathLike) and "/" in os.fsdecode(name):
            status_of(os.fsdecode(name))
        return load(owner, name, *args, **kwargs)

    return find_and_load


def _watch_cffi(api: Any) -> None:
    api.FFI.dlopen = _finding_library(api.FFI.dlopen)


def _leave_out(module: Any) -> None:
    kind, *names = _IDLE_LOOKERS[module.__name__]
    owner = getattr(module, kind) if kind else module
    for name in names:
        setattr(owner, name, away(getattr(owner, name)))
