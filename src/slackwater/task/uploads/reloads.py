"""Runs an upload in the module that it replaces, which libraries may still refer to.

A process serves one set of uploads, so this is only for what set-up has imported, and for processes
that keep unpicklable results. It is Dask's reload in place, so the module has one set of globals.
Here it can be undone for another user.
"""

from __future__ import annotations

import contextlib
import importlib.util
import sys
from collections import ChainMap
from collections.abc import Callable, Sequence
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

_Entries = dict[str, ModuleType]  # a top-level module and its parts, as in `sys.modules`


class _Version(NamedTuple):
    """A top-level module, as it was last seen under one file."""

    file: str  # empty if it is installed
    entries: _Entries
    names: dict[str, dict[str, Any]]  # the globals of each

    @classmethod
    def of(cls, file: str, entries: _Entries) -> _Version:
        plain = {name: each for name, each in entries.items() if _is_plain(each, name)}
        return cls(file, entries, {name: dict(vars(each)) for name, each in plain.items()})

    def restore_globals(self) -> None:
        for name, saved in self.names.items():
            self.entries[name].__class__ = ModuleType
            (names := vars(self.entries[name])).update(saved)
            for added in names.keys() - saved.keys():
                del names[added]

    def restore(self) -> None:
        self.restore_globals()
        sys.modules.update(self.entries)


class Reloads:
    def __init__(self) -> None:
        self._first: dict[str, _Version] = {}  # whose modules other code may refer to
        self._left: dict[str, dict[str, _Version]] = {}  # by name and file, the latest last
        self._due: dict[str, tuple[str, _Entries, _Version | None]] = {}
        self._ran: dict[str, str] = {}  # the file that was last run in each module's place

    def leave(self, name: str, file: str) -> None:
        """The module is to come from this file no longer."""
        was_due, entries = self._due.pop(name, None), _take_out(name)
        if was_due or entries.get(name) is None:
            return
        left = self._left.setdefault(name, {})
        left.pop(file, None)
        left[file] = _Version.of(file, entries)
        if (first := self._first.get(name)) is None or first.file == file:
            self._first[name] = left[file]
        else:
            first.restore_globals()

    def enter(self, name: str, file: str, in_place: bool, afresh: bool) -> None:
        """A version that comes back has the globals that set-up gave it, unless it starts `afresh`.

        It runs again if another has run since, and may have registered with libraries.
        """
        if (first := self._first.get(name)) is None:
            return
        left = None if afresh else self._left[name].get(file)
        latest = next(filter(None, reversed(self._left[name])), "")
        if left and (file in ("", latest) or (file == first.file and not in_place)):
            left.restore()
            in_place = not file and bool(self._ran.get(name))
        if in_place and name in (version := left or first).names:
            others = (each.entries for each in self._left[name].values())
            alike = [each for each in others if each[name] is version.entries[name]]
            self._due[name] = file, dict(ChainMap(version.entries, *alike)), left

    def replaces(self, name: str) -> bool:
        """Whether its present file stands in for one that has run here."""
        return name in self._due or "" in self._left.get(name, ())

    def forget(self, is_gone: Callable[[str], bool]) -> None:
        for left in self._left.values():
            for file in list(filter(is_gone, list(filter(None, left))[:-1])):
                del left[file]

    def run(self) -> str:
        """Says why it can't."""
        if not self._due:
            return ""
        before = {name: _Version.of(*due[:2]) for name, due in self._due.items()}
        in_place = _InPlace(dict(ChainMap(*(each.entries for each in before.values()))))
        for name in before:  # all at once, as one may import another
            _take_out(name)
        for name, (file, _, left) in list(self._due.items()):
            try:
                in_place.run(name)
            except (Exception, SystemExit) as error:
                for each in self._due:
                    _take_out(each)
                    before[each].restore_globals()
                return (
                    f"the uploaded {name} replaces a module that is in use, and importing "
                    f"it raised {error!r}. Upload a version that can be imported"
                )
            if left:
                _take_out(name)
                left.restore()
            self._ran[name] = file
            del self._due[name]
        return ""


class _InPlace:
    """A finder and loader, by which importing a module runs it in the object that it has had."""

    def __init__(self, entries: _Entries) -> None:
        self._old = {name: each for name, each in entries.items() if _is_plain(each, name)}

    def run(self, top: str) -> None:
        finder: Any = self
        sys.meta_path.insert(0, finder)
        try:
            importlib.import_module(top)
            for name in sorted(each for each in self._old if each.startswith(f"{top}.")):
                with contextlib.suppress(ImportError):
                    importlib.import_module(name)
                package, _, key = name.rpartition(".")
                if name not in sys.modules and package in self._old:  # this version lacks it
                    vars(self._old[package]).setdefault(key, self._old[name])
        finally:
            sys.meta_path.remove(finder)

    def find_spec(self, name: str, path: Sequence[str] | None, *_: object) -> ModuleSpec | None:
        loader: Any = self
        others = (
            each for each in sys.meta_path if each is not loader and hasattr(each, "find_spec")
        )
        found = (each.find_spec(name, path) for each in others if name in self._old)
        spec = next(filter(None, found), None)
        return spec and ModuleSpec(name, loader, origin=spec.origin, loader_state=spec)

    def create_module(self, spec: ModuleSpec) -> None:
        """Leaves Python to make the stand-in."""

    def exec_module(self, stand_in: Any) -> None:
        name, spec = stand_in.__name__, stand_in.__spec__.loader_state
        names, new = vars(self._old[name]), importlib.util.module_from_spec(spec)
        if isinstance(spec.loader, ExtensionFileLoader):  # it has no code to run there
            sys.modules[name] = new
            spec.loader.exec_module(new)
            return names.update(vars(new))
        # Or `from package import part` would not run that part.
        for key in [key for key, value in names.items() if _is_plain(value, f"{name}.{key}")]:
            del names[key]
        names.pop("__path__", None)
        names.update(vars(new))
        sys.modules[name] = self._old[name]
        spec.loader.exec_module(self._old[name])


def _take_out(name: str) -> _Entries:
    return {each: sys.modules.pop(each) for each in parts_of(name)}


def parts_of(name: str) -> list[str]:
    """The imported ones, with the top-level module itself."""
    return [each for each in list(sys.modules) if each.partition(".")[0] == name]


def _is_plain(value: Any, name: str) -> bool:
    """Only such a module is run in place: not an alias, nor one with a class of its own."""
    return type(value) is ModuleType and value.__name__ == name
