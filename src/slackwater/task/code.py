"""Puts a task's own versions of the uploaded files on the import path."""

from __future__ import annotations

import contextlib
import importlib.util
import os
import re
import shutil
import sys
from functools import cache
from itertools import dropwhile
from pathlib import Path
from types import ModuleType

from slackwater import program
from slackwater.protocol.kits import KIT_FILE
from slackwater.protocol.slots import INSTALLED
from slackwater.task import s3_models
from slackwater.task.reloads import Reloads

ARCHIVES = (".zip", ".egg", ".whl")
MODULES = (".py", ".pyc", ".so")
_IMPORT = re.compile(r"^[ \t]*(?:from +(\w+)|import +(.+))", re.MULTILINE)
_VIEW = 200  # a descriptor that is the process's own folder of links, in every process
KEPT_VERSIONS = 4  # sets of modules put aside, so that users who take turns import only once


class Code:
    """Modules stay imported until a task needs another version of one of them.

    All uploaded modules are then put aside together, because they may refer to each other.
    The files in use are linked into one folder, named after the process, so that a module finds
    its data beside it. All processes share `local_directory`, where each file's name leads to the
    version of whichever process opens it.
    """

    def __init__(self, folder: str) -> None:
        self._folder = os.path.abspath(folder)
        self._files: tuple[str, ...] = ()
        self._modules: dict[str, set[str]] = {}  # the top-level modules in each file in use
        self._hiding: set[str] = set()  # those of them that are installed too
        self._inherited: set[str] = set()  # those that were imported before this was forked
        self._hidden: dict[str, ModuleType] = {}  # the installed ones, if they were imported
        self._aside: dict[tuple[str, ...], dict[str, ModuleType]] = {}
        self._taken: dict[int, tuple[str, ModuleType]] = {}  # put aside, but libraries have them
        self._reloads = Reloads()
        self._has_served = False  # since it was forked
        self._path: list[str] = []
        self._unlinked = ""  # why one of the user's own files is missing
        self.local_directory = os.path.join(self._folder, "local")
        self._make_local_directory()
        os.dup2(opened := os.open("/proc/self/fd", os.O_PATH), _VIEW, inheritable=False)  # reserved
        os.close(opened)

    def obstacle(self) -> str:
        """Comes before each task."""
        self._has_served = True
        if self._unlinked:
            self._link_files()
        return self._unlinked or self.reload()

    def reload(self) -> str:
        """Comes before any user's code, which may use a replaced module. Says why it can't."""
        return self._reloads.run()

    def would_leak(self, files: tuple[str, ...]) -> bool:
        """Whether libraries may have imported a module that is to go, and would keep it."""
        own = files[: files.index(INSTALLED)] if INSTALLED in files else files
        if self._imported(but=own) & self._hiding:
            return True
        if self._has_served and files != self._files:
            coming = set().union(*map(self._modules_in, own)).difference(*self._modules.values())
            if not coming.isdisjoint(sys.modules):
                return True
        return bool(self._in_libraries(self._imported(but=files)))

    def _in_libraries(self, uploads: set[str]) -> set[str]:
        """Those of these imported modules that an installed library's source imports."""
        if not uploads:
            return set()
        # A module is put last as its import ends, so those that took one come after it.
        later = dropwhile(lambda name: name not in uploads, list(sys.modules))
        harmless = sys.stdlib_module_names.union(*self._modules.values())
        libraries = (name for name in later if name.partition(".")[0] not in harmless)
        return uploads & set().union(*map(_imports_of, libraries))

    def _imported(self, but: tuple[str, ...] = ()) -> set[str]:
        """The uploaded modules that this very process has imported, but for those files'."""
        names = set().union(*(each for file, each in self._modules.items() if file not in but))
        return {name for name in names - self._inherited if name in sys.modules}

    def use(self, files: tuple[str, ...]) -> None:
        if files == self._files:
            return
        self._reloads.undo()
        sys.path[:] = [entry for entry in sys.path if entry not in self._path]
        old, new, hiding = self._modules, {}, set()
        for place, file in enumerate(files):
            modules = self._modules_in(file)
            installed = set(filter(_is_installed, modules))
            if INSTALLED not in files[:place]:
                hiding |= installed
            elif installed and not file.endswith(ARCHIVES):
                continue
            else:
                modules -= installed
            new[file] = modules
        changed = [names for file, names in old.items() if new.get(file) != names]
        changed += [names for file, names in new.items() if old.get(file) != names]
        uploaded = set().union(*old.values())
        if not (uploaded & set().union(*changed)).isdisjoint(sys.modules):
            for name in self._in_libraries(uploaded & sys.modules.keys()):
                self._taken[id(sys.modules[name])] = name, sys.modules[name]
            self._aside[self._files] = _take_modules(uploaded, sys.modules)
        self._hidden |= _take_modules(hiding - uploaded, sys.modules)
        sys.modules.update(_take_modules(self._hiding - hiding, self._hidden))
        sys.modules.update(self._aside.pop(files, {}))
        if len(self._aside) > KEPT_VERSIONS:
            del self._aside[next(iter(self._aside))]
        self._files, self._modules, self._hiding = files, new, hiding
        self._inherited -= set().union(*changed)
        self._link_files()
        self._reloads.plan(self._replaced())
        program.forget_functions()

    def _replaced(self) -> list[tuple[str, ModuleType]]:
        """The modules, perhaps still in use, whose place one of the user's own files has taken.

        Not by a folder, which may well have another version of what a shared library needs.
        """
        own = self._files[: (*self._files, INSTALLED).index(INSTALLED)]
        names = set().union(*(self._modules[e] for e in own if e.endswith(MODULES + ARCHIVES)))
        names -= {*sys.stdlib_module_names, "slackwater", "__main__"}
        former = [*self._hidden.items(), *self._taken.values()]
        gone = ((name, it) for name, it in former if it is not sys.modules.get(name))
        return [(name, it) for name, it in gone if name in names]

    def import_installed(self, modules: list[str]) -> None:
        """With no upload in sight, as every user's tasks will have these."""
        files = self._files
        self.use(())
        for module in modules:
            with contextlib.suppress(Exception):  # a task that needs it will say what is wrong
                importlib.import_module(module)
                if module == "s3fs":
                    s3_models.load_for_forks()
        self.use(files)

    def after_fork(self) -> None:
        self._has_served = False
        self._inherited |= self._imported()
        self._link_files()  # the parent's links go when it does

    def _link_files(self) -> None:
        self._unlinked = ""
        self._make_local_directory()
        if not (self._files or self._path):
            return
        view = os.path.join(self._folder, str(os.getpid()))
        shutil.rmtree(view, ignore_errors=True)
        own = self._files[: (*self._files, INSTALLED).index(INSTALLED)]
        installed = [entry for entry in sys.path if entry not in self._path]
        path = [view]
        for file in self._modules:
            source = os.path.join(self._folder, file)
            link = os.path.join(view, os.path.basename(source))
            path += installed if file == INSTALLED else [source] * file.endswith(ARCHIVES)
            if is_folder := file != INSTALLED and os.path.isdir(source):
                # Not by way of the links, or a fork's packages would lead to its parent's.
                at = path.index(view)
                path[at:at] = [source] * (not _is_package(source)) + [os.path.dirname(source)]
            try:
                if file != INSTALLED and not file.endswith(KIT_FILE):
                    os.makedirs(view, exist_ok=True)
                    (os.symlink if is_folder else os.link)(source, link)
                    self._show(link)
            except OSError as error:
                if file in own:
                    self._unlinked = f"the uploaded {os.path.basename(file)} can't be used: {error}"
            with contextlib.suppress(OSError):
                # Bytecode may lie elsewhere, and Python tells versions only by second and size.
                os.unlink(importlib.util.cache_from_source(link))
        with contextlib.suppress(OSError):  # it has no file
            os.dup2(opened := os.open(view, os.O_PATH), _VIEW, inheritable=False)
            os.close(opened)
        self._path = [entry for entry in path if entry not in installed]
        sys.path[:] = dict.fromkeys(path + installed)
        importlib.invalidate_caches()

    def _make_local_directory(self) -> None:
        with contextlib.suppress(OSError):  # the disk is full
            os.makedirs(self.local_directory, exist_ok=True)

    def _show(self, link: str) -> None:
        name = os.path.basename(link)
        with contextlib.suppress(FileExistsError):
            os.symlink(f"/proc/self/fd/{_VIEW}/{name}", os.path.join(self.local_directory, name))

    def _modules_in(self, file: str) -> set[str]:
        path = os.path.join(self._folder, file)
        if file != INSTALLED and os.path.isdir(path):
            inside = [] if _is_package(path) else [each.path for each in os.scandir(path)]
            return set(filter(None, map(_module_at, [path, *inside])))
        if not file.endswith(ARCHIVES):
            return {os.path.basename(file).partition(".")[0]} if file.endswith(MODULES) else set()
        import zipfile  # few processes need it

        with contextlib.suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(path) as archive:
            code = (name for name in archive.namelist() if name.endswith((".py", ".pyc")))
            return {name.partition("/")[0].partition(".")[0] for name in code}
        return set()


@cache
def _imports_of(module: str) -> frozenset[str]:
    """The top-level names in its source's `import` statements."""
    with contextlib.suppress(Exception):  # it has no source
        path = object.__getattribute__(sys.modules[module], "__file__")  # even if it is lazy
        found = _IMPORT.findall(Path(path).read_text("utf-8")) if path.endswith(".py") else ()
        return frozenset(re.findall(r",\s*(\w+)", ",".join(["", *map("".join, found)])))
    return frozenset()


def _is_package(folder: str) -> bool:
    return os.path.exists(os.path.join(folder, "__init__.py"))


def _module_at(path: str) -> str:
    """Any folder can be imported, but only a package hides an installed module."""
    name = os.path.basename(path)
    if not os.path.isdir(path):
        name = name.partition(".")[0] * name.endswith(MODULES)
    elif not (name.isidentifier() and (_is_package(path) or not _is_installed(name))):
        return ""
    return "" if name == "__main__" else name


def _is_installed(name: str) -> bool:
    return any(
        finder.find_spec(name, None) for finder in sys.meta_path if hasattr(finder, "find_spec")
    )


def _take_modules(packages: set[str], table: dict[str, ModuleType]) -> dict[str, ModuleType]:
    names = [name for name in table if name.partition(".")[0] in packages]
    return {name: table.pop(name) for name in names}
