"""Puts a task's own versions of the uploaded files on the import path."""

from __future__ import annotations

import contextlib
import importlib.util
import os
import shutil
import sys
from types import ModuleType

from slackwater import program

ARCHIVES = (".zip", ".egg", ".whl")
MODULES = (".py", ".pyc", ".so")
KEPT_VERSIONS = 4  # sets of modules put aside, so that users who take turns import only once


class Code:
    """Modules stay imported until a task needs another version of one of them.

    All uploaded modules are then put aside together, because they may refer to each other.
    The files in use are linked into one folder, named after the process, so that a module finds
    its data beside it.
    """

    def __init__(self, folder: str) -> None:
        self._folder = os.path.abspath(folder)
        self._files: tuple[str, ...] = ()
        self._modules: dict[str, set[str]] = {}  # the top-level modules in each file in use
        self._aside: dict[tuple[str, ...], dict[str, ModuleType]] = {}
        self._path: list[str] = []

    def use(self, files: tuple[str, ...]) -> None:
        if files == self._files:
            return
        old, new = self._modules, {file: self._modules_in(file) for file in files}
        changed = set().union(*((old | new)[file] for file in old.keys() ^ new.keys()))
        if not changed.isdisjoint(sys.modules):
            self._aside[self._files] = _take_modules(changed.union(*old.values()))
        sys.modules.update(self._aside.pop(files, {}))
        if len(self._aside) > KEPT_VERSIONS:
            del self._aside[next(iter(self._aside))]
        self._files, self._modules = files, new
        self.link_files()
        program.forget_functions()

    def link_files(self) -> None:
        if not (self._files or self._path):
            return
        view = os.path.join(self._folder, str(os.getpid()))
        sources = [os.path.join(self._folder, file) for file in self._files]
        shutil.rmtree(view, ignore_errors=True)
        with contextlib.suppress(OSError):  # the worker has logged why it could not store them
            os.mkdir(view)
        for source in sources:
            link = os.path.join(view, os.path.basename(source))
            with contextlib.suppress(OSError):
                os.link(source, link)
                # Bytecode may lie elsewhere, and Python tells versions only by second and size.
                os.unlink(importlib.util.cache_from_source(link))
        others = [entry for entry in sys.path if entry not in self._path]
        self._path = [view, *(source for source in sources if source.endswith(ARCHIVES))]
        sys.path[:] = self._path + others
        importlib.invalidate_caches()

    def _modules_in(self, file: str) -> set[str]:
        if file in self._modules:
            return self._modules[file]
        path = os.path.join(self._folder, file)
        if not file.endswith(ARCHIVES):
            return {os.path.basename(file).partition(".")[0]} if file.endswith(MODULES) else set()
        import zipfile  # few processes need it

        with contextlib.suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(path) as archive:
            code = (name for name in archive.namelist() if name.endswith((".py", ".pyc")))
            return {name.partition("/")[0].partition(".")[0] for name in code}
        return set()


def _take_modules(packages: set[str]) -> dict[str, ModuleType]:
    names = [name for name in sys.modules if name.partition(".")[0] in packages]
    return {name: sys.modules.pop(name) for name in names}
