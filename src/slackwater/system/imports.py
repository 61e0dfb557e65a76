"""Waits for a library's import, which is left to the user: some take a second, or are absent."""

from __future__ import annotations

import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

Change = Callable[[Any], None]

_changes: dict[str, list[Change]] = {}


def after_import(name: str, change: Change) -> None:
    """Calls `change(module)` now or when the module is imported. Each is made only once."""
    if change in (changes := _changes.setdefault(name, [])):
        return
    changes.append(change)
    if (module := sys.modules.get(name)) is not None:
        change(module)
    elif _Finder not in sys.meta_path:
        sys.meta_path.insert(0, _Finder)


class _Finder:
    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None, target: Any = None) -> ModuleSpec | None:
        spec: Any = PathFinder.find_spec(name, path) if name in _changes else None
        if spec is not None:
            execute = spec.loader.exec_module

            def execute_and_change(module: Any) -> None:
                execute(module)
                for change in _changes[name]:
                    change(module)

            spec.loader.exec_module = execute_and_change
        return spec  # type: ignore[no-any-return]
