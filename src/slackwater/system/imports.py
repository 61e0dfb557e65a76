"""Waits for a library's import, which is left to the user: some take a second, or are absent.

A change that does not fit the library's version never breaks the import. What relies on it is
refused later, if it is used with Slackwater.
"""

from __future__ import annotations

import sys
import traceback
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

Change = Callable[[Any], None]

_changes: dict[str, dict[Change, str]] = {}
_misfits: dict[str, str] = {}  # refusals, by the package or module whose calls they apply to


class UnknownVersion(RuntimeError):
    """A library is used with Slackwater in a version that Slackwater can't work with."""


def after_import(name: str, change: Change, needed_by: str = "") -> None:
    """Calls `change(module)` now or when the module is imported. Each is made only once.

    `needed_by` names the package or module whose calls rely on it. By default, all calls do.
    """
    if change in (changes := _changes.setdefault(name, {})):
        return
    changes[change] = needed_by
    if (module := sys.modules.get(name)) is not None:
        _make(name, change, module)
    elif _Finder not in sys.meta_path:
        sys.meta_path.insert(0, _Finder)


def imported(name: str) -> Any:
    """The module, or None until its import has ended, as another thread may be half way."""
    module = sys.modules.get(name)
    return None if getattr(getattr(module, "__spec__", None), "_initializing", False) else module


def refuse_unknown_versions() -> None:
    """Raises if the code that led to this call relies on a change that could not be made."""
    for needed_by, refusal in list(_misfits.items()):
        callers = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(None))
        if not needed_by or any(f"{each}.".startswith(f"{needed_by}.") for each in callers):
            raise UnknownVersion(refusal)


def _make(name: str, change: Change, module: Any) -> None:
    if "" in _misfits:
        return  # every call is refused, so the libraries are best left as they are
    try:
        change(module)
    except Exception as error:
        library = name.partition(".")[0]
        version = getattr(sys.modules.get(library), "__version__", "in this version")
        _misfits.setdefault(
            _changes[name][change],
            f"Slackwater can't work with {library} {version} ({error}). "
            "docs/reference/dask-compatibility.md lists the versions that it is tested with",
        )


class _Finder:
    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name in _changes else None
        if spec is not None and (loader := spec.loader) is not None:
            execute = loader.exec_module

            def execute_and_change(module: Any) -> None:
                execute(module)
                if module.__spec__ is spec:  # one loader serves a whole zip file
                    for change in list(_changes[name]):
                        _make(name, change, module)

            loader.exec_module = execute_and_change  # type: ignore[method-assign]
        return spec
