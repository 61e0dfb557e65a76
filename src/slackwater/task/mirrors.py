"""Makes a module that an upload has replaced show the new code to whatever still refers to it."""

from __future__ import annotations

import importlib
from types import ModuleType
from typing import Any

# Asked of every module by code that looks through them all, which must import nothing.
_OWN = {*dir(ModuleType), *vars(ModuleType("")), "__file__", "__cached__", "__path__"}


class _Mirror(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        if name not in _OWN:
            new = importlib.import_module(self.__name__)
            if new is not self and hasattr(new, name):
                return getattr(new, name)
        return super().__getattribute__(name)

    def __setattr__(self, name: str, value: Any) -> None:
        super().__setattr__(name, value)
        if name not in _OWN and (new := importlib.import_module(self.__name__)) is not self:
            setattr(new, name, value)


class Mirrors:
    """The effect is that of Dask's reload in place, but it can be undone for another user."""

    def __init__(self) -> None:
        self._before: dict[ModuleType, dict[str, Any]] = {}
        self._unfilled: list[ModuleType] = []

    def show(self, modules: list[ModuleType]) -> None:
        for module in modules:
            if type(module) is ModuleType:
                self._before[module], module.__class__ = dict(vars(module)), _Mirror
                self._unfilled.append(module)

    def fill(self) -> str:
        """Gives old functions the new globals, which they read directly. Says why it can't."""
        while self._unfilled:
            old = self._unfilled[-1]
            try:
                new = vars(importlib.import_module(old.__name__))
            except (Exception, SystemExit) as error:
                return (
                    f"the uploaded {old.__name__} replaces a module that is in use, and importing "
                    f"it raised {error!r}. Upload a version that can be imported"
                )
            vars(old).update({name: new[name] for name in new.keys() - _OWN})
            self._unfilled.pop()
        return ""

    def undo(self) -> None:
        for module, before in self._before.items():
            module.__class__ = ModuleType
            vars(module).update(before)
            for name in vars(module).keys() - before.keys():
                delattr(module, name)
        self._before, self._unfilled = {}, []
