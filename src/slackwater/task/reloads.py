"""Runs an upload in the module that it replaces, which libraries may still refer to.

That is Dask's reload in place, so the module has one set of globals. Here it can be undone for
another user's task.
"""

from __future__ import annotations

import contextlib
import importlib.util
import sys
from importlib.machinery import ExtensionFileLoader, PathFinder
from types import ModuleType
from typing import Any, NamedTuple


class _State(NamedTuple):
    module: ModuleType
    kind: type[ModuleType]
    names: dict[str, Any]

    @classmethod
    def of(cls, module: ModuleType) -> _State:
        return cls(module, type(module), dict(vars(module)))

    def restore(self) -> None:
        self.module.__class__ = self.kind
        (names := vars(self.module)).update(self.names)
        for name in names.keys() - self.names.keys():
            del names[name]


class _Undone(ModuleType):
    """Has a reloaded module's place in `sys.modules`, to be put aside with its user's others."""

    def __init__(self, name: str, state: _State) -> None:
        super().__init__(name)
        self.state = state


class Reloads:
    def __init__(self) -> None:
        self._before: dict[ModuleType, tuple[str, _State]] = {}
        self._due: list[tuple[str, ModuleType]] = []
        self._names: set[str] = set()  # of all that were ever undone

    def plan(self, replaced: list[tuple[str, ModuleType]]) -> None:
        """What was undone, and is back in `sys.modules`, is not run again."""
        for name in self._names:
            if type(undone := sys.modules.get(name)) is _Undone:
                module = sys.modules[name] = undone.state.module
                self._before[module] = name, _State.of(module)
                undone.state.restore()
        plain = ((name, module) for name, module in replaced if type(module) is ModuleType)
        self._due = [(name, module) for name, module in plain if module not in self._before]

    def run(self) -> str:
        """Says why it can't."""
        while self._due:
            name, module = self._due[-1]
            before = _State.of(module)
            try:
                _reload(name, module)
            except (Exception, SystemExit) as error:
                before.restore()
                if sys.modules.get(name) is module:
                    del sys.modules[name]
                return (
                    f"the uploaded {name} replaces a module that is in use, and importing "
                    f"it raised {error!r}. Upload a version that can be imported"
                )
            self._before.setdefault(module, (name, before))
            self._due.pop()
        return ""

    def undo(self) -> None:
        for module, (name, before) in self._before.items():
            if sys.modules.get(name) is module:
                sys.modules[name] = _Undone(name, _State.of(module))
                self._names.add(name)
            before.restore()
        self._before, self._due = {}, []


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
