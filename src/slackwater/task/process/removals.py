"""Keeps a process that is ending from removing files, since results may name them.

The user's program goes on, so on one machine its exit handlers would not have run yet. They run
here for the rows that they save, and a removal takes place only as a part of that: by a handler
that has started a program, or of what the ending has read or made, or makes again. Any other seems
to succeed, so that its handler goes on.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import sys
from pathlib import Path
from types import FrameType
from typing import Any

_gate = ctypes.PyDLL(None)
_RUNNERS = {"_exitfunc": "weakref", "_run_finalizers": "multiprocessing.util"}  # of many handlers


def spare_files() -> None:
    """For the caller's handlers. What native code removes, such as a journal, is its own affair."""
    sparing = _Sparing(sys._getframe(1))
    sys.settrace(sparing.note_call)
    sys.addaudithook(sparing.hear)


class _Sparing:
    def __init__(self, caller: FrameType) -> None:
        self._caller = caller
        self._ran_program = False  # the latest handler, so it may have saved anything
        self._used: set[Path] = set()
        self.spared: set[Path] = set()

    def note_call(self, frame: FrameType, *_: object) -> None:
        if (back := frame.f_back) and (back is self._caller or _is_runner(back)):
            self._ran_program = False

    def hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        call: tuple[Any, ...] = event, *arguments
        match call:
            case "os.remove" | "os.rmdir", name, folder:
                path = _resolved(name, folder)
                has_saved = self._ran_program and sys._getframe(1) is not self._caller
                is_used = has_saved or not self._used.isdisjoint([path, *path.parents])
                if not is_used and os.path.lexists(path):
                    self.spared.add(path)
                    _gate.slackwater_skip_removal()
            case "open", name, _, flags if not (isinstance(name, int) or os.path.isdir(name)):
                self._use(_resolved(name), makes=bool(flags & os.O_CREAT))
            case "subprocess.Popen" | "os.system" | "os.posix_spawn" | "os.fork", *_:
                self._ran_program = True
            case "sqlite3.connect", name if name:
                self._use(_resolved(name))
            case "os.mkdir", name, _, folder:
                self._make_way(path := _resolved(name, folder))
                if not os.path.lexists(path):
                    self._used.add(path)
            case "os.rename" | "os.link" | "os.symlink", _, name, *_, folder:
                self._use(_resolved(name, folder))

    def _use(self, path: Path, makes: bool = True) -> None:
        if makes:
            self._make_way(path)
        self._used.add(path)

    def _make_way(self, path: Path) -> None:
        """Removes what was spared there after all, and in any spared folder around it."""
        if in_the_way := self.spared.intersection([path, *path.parents]):
            due = {each for each in self.spared if each.is_relative_to(min(in_the_way))}
            self.spared -= due
            for each in sorted(due.difference(path.parents), reverse=True):
                _gate.remove(bytes(each))


def _is_runner(frame: FrameType) -> bool:
    module = _RUNNERS.get(frame.f_code.co_name)
    return module is not None and module == frame.f_globals.get("__name__")


def _resolved(name: Any, folder: int = -1) -> Path:
    """But for its last part, which may be a link. `folder` is a descriptor that it is within."""
    path = Path(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))
    with contextlib.suppress(OSError):  # the working folder is gone
        return Path(os.path.realpath(path.parent), path.name)
    return path
