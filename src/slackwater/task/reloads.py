"""Runs an upload in the module that it replaces, which libraries may still refer to.

A process serves one set of uploads, so this is only for what set-up has imported, and for processes
that keep unpicklable results. It is Dask's reload in place, so the module has one set of globals.
Here it can be undone for another user.
"""

from __future__ import annotations

import contextlib
import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, PathFinder
from types import ModuleType
from typing import Any, NamedTuple


class _Version(NamedTuple):
    """A top-level module, as it was last seen under one file."""

    file: str  # empty if it is installed
    module: ModuleType
    names: dict[str, Any]
    entries: dict[str, ModuleType]  # its own and its parts', in `sys.modules`


class Reloads:
    def __init__(self) -> None:
        self._first: dict[str, _Version] = {}  # whose module other code may refer to
        self._left: dict[str, dict[str, _Version]] = {}  # by name and file, the latest last
        self._due: dict[str, tuple[ModuleType, _Version | None]] = {}

    def leave(self, name: str, file: str) -> None:
        """The module is to come from this file no longer."""
        if self._due.pop(name, None) or (module := sys.modules.get(name)) is None:
            return
        parts = [each for each in list(sys.modules) if each.partition(".")[0] == name]
        entries = {each: sys.modules.pop(each) for each in parts}
        left = self._left.setdefault(name, {})
        left.pop(file, None)
        left[file] = _Version(file, module, _names_of(module), entries)
        if (first := self._first.get(name)) is None or first.file == file:
            self._first[name] = left[file]
        else:
            _restore(first.module, first.names)

    def enter(self, name: str, file: str, in_place: bool, afresh: bool) -> None:
        """A version that comes back has the globals that set-up gave it, unless it starts `afresh`.

        It runs again if another upload has run since, and may have registered with libraries.
        """
        if (first := self._first.get(name)) is None:
            return
        left = None if afresh else self._left[name].get(file)
        latest = next(filter(None, reversed(self._left[name])), "")
        module = (left or first).module
        in_place &= type(module) is ModuleType
        if left and (file in ("", latest) or (file == first.file and not in_place)):
            _restore(module, left.names)
            sys.modules.update(left.entries)
        elif in_place:
            self._due[name] = module, left

    def forget(self, is_gone: Callable[[str], bool]) -> None:
        for left in self._left.values():
            for file in list(filter(is_gone, list(filter(None, left))[:-1])):
                del left[file]

    def run(self) -> str:
        """Says why it can't."""
        for name, (module, left) in list(self._due.items()):
            before = _names_of(module)
            try:
                _reload(name, module)
            except (Exception, SystemExit) as error:
                _restore(module, before)
                if sys.modules.get(name) is module:
                    del sys.modules[name]
                return (
                    f"the uploaded {name} replaces a module that is in use, and importing "
                    f"it raised {error!r}. Upload a version that can be imported"
                )
            if left:
                _restore(module, left.names)
                sys.modules.update(left.entries)
            del self._due[name]
        return ""


def _names_of(module: ModuleType) -> dict[str, Any]:
    """Only a plain one is reloaded in place."""
    return dict(vars(module)) if type(module) is ModuleType else {}


def _restore(module: ModuleType, saved: dict[str, Any]) -> None:
    if saved:
        module.__class__ = ModuleType
        (names := vars(module)).update(saved)
        for name in names.keys() - saved.keys():
            del names[name]


def _reload(name: str, module: ModuleType) -> None:
    names, spec = vars(module), PathFinder.find_spec(name)
    if spec is None or spec.loader is None or isinstance(spec.loader, ExtensionFileLoader):
        return names.update(vars(importlib.import_module(name)))  # it has no code to run here
    # Or `from package import part` would find the replaced package's.
    parts = {key: names.pop(key) for key in list(names) if _is_part(names[key], f"{name}.{key}")}
    names.pop("__path__", None)
    names.update(vars(importlib.util.module_from_spec(spec)))
    sys.modules.setdefault(name, module)
    spec.loader.exec_module(module)
    for key, part in parts.items():
        with contextlib.suppress(ImportError):
            names.setdefault(key, importlib.import_module(f"{name}.{key}"))
        names.setdefault(key, part)


def _is_part(value: Any, name: str) -> bool:
    return type(value) is ModuleType and value.__name__ == name
