"""Keeps a process that is ending from removing files, since results may name them.

The user's program goes on, so on one machine its exit handlers would not have run yet. They run
here for the rows that they save, and a removal takes place only as a part of that: of what the
ending has read or made, or makes again. Any other seems to succeed, so that its handler goes on.

Less is known of programs, so a handler that has started one is spared only its last removals, by
Python or `rm`. Even those take place beside a file that it has used, or if a program is out of the
gate's sight, or has reached a server that could read files.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import shutil
import sys
from collections.abc import Iterable
from pathlib import Path
from types import FrameType
from typing import Any

from slackwater.task.reports import Deed, Reports

_HEAD_BYTES = 4096  # of a program, which name its loader and hold its notes
_REMOVERS = "rm", "rmdir", "unlink", "find"
_SHELLS = "sh", "bash"
_SYSTEMS = "/proc/", "/sys/", "/etc/", "/bin/", "/usr/bin/"  # whose files any program may read
_gate = ctypes.PyDLL(None)
_RUN_FINALISERS = (  # each of which is a handler too
    ("weakref", "_exitfunc"),
    ("multiprocessing.util", "_run_finalizers"),
)


def sparing_files() -> Reports:
    """For the caller's handlers. What native code removes, such as a journal, is its own affair."""
    sparing = _Sparing(sys._getframe(1))
    sys.settrace(sparing.note_call)
    sys.addaudithook(sparing.hear_python)
    return sparing.reports


class _Handler:
    """What the programs of one have done."""

    def __init__(self) -> None:
        self.ran_program = self.may_have_saved_anything = False
        self.folders: set[Path] = set()
        self.spared: set[Path] = set()  # since the first began


class _Sparing:
    def __init__(self, caller: FrameType) -> None:
        self.reports = Reports(Deed, self._hear_gate)
        self._caller, self._process = caller, os.getpid()
        self._handler = _Handler()
        self._used: set[Path] = set()
        self._spared: set[Path] = set()

    def note_call(self, frame: FrameType, *_: object) -> None:
        if (back := frame.f_back) and os.getpid() == self._process:
            name = back.f_globals.get("__name__"), back.f_code.co_name
            if back is self._caller or name in _RUN_FINALISERS:
                self.reports.catch_up()
                self._handler = _Handler()

    def hear_python(self, event: str, arguments: tuple[Any, ...]) -> None:
        if os.getpid() != self._process:  # a fork is a program
            return
        call: tuple[Any, ...] = event, *arguments
        match call:
            case "os.remove" | "os.rmdir", name, folder:
                self.reports.catch_up()
                if sys._getframe(1) is self._caller:
                    self._handler = _Handler()
                if self._spares(_resolved(name, folder)):
                    _gate.slackwater_skip_removal()
            case "open", name, _, flags if not (isinstance(name, int) or os.path.isdir(name)):
                self._use(_resolved(name), makes=bool(flags & os.O_CREAT))
            case "os.system" | "os.fork", *_:
                self._handler.ran_program = True
            case "sqlite3.connect", name if name:
                self._use(_resolved(name))
            case "os.mkdir", name, _, folder:
                self._use(_resolved(name, folder))
            case "os.rename" | "os.link" | "os.symlink", _, name, *_, folder:
                self._use(_resolved(name, folder))

    def _hear_gate(self, deed: Deed, name: str) -> bool:
        handler, path = self._handler, _resolved(name)
        match deed:
            case Deed.REMOVES:
                return self._spares(path)
            case Deed.STARTS:
                if path.name not in _REMOVERS + _SHELLS:
                    self._remove(set(handler.spared))
                return path.name in _REMOVERS
            case Deed.RUNS:
                handler.ran_program = True
                handler.may_have_saved_anything |= not _is_in_sight(name)
            case Deed.CONNECTS:
                handler.may_have_saved_anything |= handler.ran_program
            case _:
                self._use(path, makes=deed is Deed.MAKES)
        if handler.may_have_saved_anything:
            self._remove(set(handler.spared))
        return False

    def _may_be_saved(self, path: Path) -> bool:
        is_blind = self._handler.may_have_saved_anything
        is_blind |= self._handler.ran_program and self.reports.have_stopped
        return is_blind or path.parent in self._handler.folders

    def _spares(self, path: Path) -> bool:
        with self.reports.lock:
            is_used = self._may_be_saved(path) or not self._used.isdisjoint([path, *path.parents])
            if is_used or not os.path.lexists(path):
                return False
            self._spared.add(path)
            if self._handler.ran_program:
                self._handler.spared.add(path)
            return True

    def _use(self, path: Path, makes: bool = True) -> None:
        with self.reports.lock:
            if makes:
                self._make_way(path)
            if os.path.isfile(path) or not os.path.exists(path):
                self._used.add(path)
                if self._handler.ran_program and not str(path).startswith(_SYSTEMS):
                    self._handler.folders.add(path.parent)
                    self._remove(set(self._handler.spared))

    def _make_way(self, path: Path) -> None:
        """Removes what was spared there after all, and in any spared folder around it."""
        if in_the_way := self._spared.intersection([path, *path.parents]):
            due = {each for each in self._spared if each.is_relative_to(min(in_the_way))}
            self._remove(due, but=path.parents)

    def _remove(self, due: set[Path], but: Iterable[Path] = ()) -> None:
        self._spared -= due
        self._handler.spared -= due
        for each in sorted(due.difference(but), reverse=True):
            _gate.remove(bytes(each))


def _is_in_sight(program: str) -> bool:
    """A static or setuid one lacks the gate, and Go's bypass it. One that is missing won't run."""
    if not (path := shutil.which(program)):
        return os.path.isabs(program)
    with contextlib.suppress(OSError), open(path, "rb") as file:
        head = file.read(_HEAD_BYTES)
        has_gate = head.startswith(b"#!") or (b"/ld-" in head and b"Go\0\0" not in head)
        return has_gate and not os.stat(path).st_mode & 0o6000
    return False


def _resolved(name: Any, folder: int = -1) -> Path:
    """But for its last part, which may be a link. `folder` is a descriptor that it is within."""
    path = Path(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))
    with contextlib.suppress(OSError):  # the working folder is gone
        return Path(os.path.realpath(path.parent), path.name)
    return path
