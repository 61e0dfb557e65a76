"""Sets the environment variables of a task's kit, on top of all that set-up has set."""

from __future__ import annotations

import os
import sys
import time
from collections.abc import ItemsView
from contextlib import ExitStack, suppress
from typing import ClassVar

from slackwater.protocol.kits import KIT_VARIABLE, Kit
from slackwater.system import library_options
from slackwater.task.process import credentials
from slackwater.task.process.imports import being_imported, is_library

# These go through all of `os.environ` as they are imported, and use only names with this prefix.
# Any other module that does so may have used any.
_PREFIXES = {"numba.core.config": "NUMBA_", "tqdm.std": "TQDM_"}


class _Noting(os._Environ):  # type: ignore[type-arg]
    """Stands in for the class of `os.environ`, once the process has had a job's variables."""

    names: ClassVar[set[str]] = set()
    reads: ClassVar[dict[tuple[str, str], str | None]] = {}  # by a module's top level, and name

    def __getitem__(self, name: str) -> str:
        value: str | None = None
        try:
            return (value := str(super().__getitem__(name)))
        finally:
            if name in self.names and (module := next(being_imported(), "")):
                is_in_pass = sys._getframe(1).f_code is ItemsView.__iter__.__code__
                if not is_in_pass or name.startswith(_PREFIXES.get(module, "")):
                    self.reads[module, name] = value


class Variables:
    def __init__(self) -> None:
        self._covered: dict[str, str | None] = {}
        self._latest: dict[str, str] = {}
        self._settings = ExitStack()

    def apply(self, kit: Kit, kit_path: str, import_path: list[str]) -> None:
        variables = kit.variables | ({KIT_VARIABLE: kit_path} if kit_path else {})
        if import_path:  # for the task's programs
            entries = *import_path, os.environ.get("PYTHONPATH")
            variables["PYTHONPATH"] = os.pathsep.join(filter(None, entries))
        self._latest = variables
        self.put_back()
        library_options.revise(kit.variables)
        if kit.variables:
            _Noting.names.update(kit.variables)
            os.environ.__class__ = _Noting

    def put_back(self) -> None:
        self._covered = {name: os.environ.get(name) for name in self._latest}
        for name, text in self._latest.items():
            if name.startswith("DASK_"):
                self._tell_dask(name, text)
        if any(name.startswith("FSSPEC_") for name in self._latest):
            self._settings.enter_context(credentials.fsspec_settings(self._latest))
        if self._latest.keys() - {KIT_VARIABLE, "PYTHONPATH"}:
            self._settings.enter_context(credentials.own_clients())
        _set(dict(self._latest))

    def _tell_dask(self, name: str, text: str) -> None:
        """Dask reads its variables only as it is imported. That must be before this one is set,
        or the setting could not be taken back."""
        from dask import config

        key = name.removeprefix("DASK_").lower().replace("__", ".")
        with suppress(
            TypeError, ValueError
        ):  # Dask can have no such setting: it is a plain variable
            self._settings.enter_context(config.set({key: config.interpret_value(text)}))

    def lift(self) -> None:
        self._settings.close()
        covered, self._covered = self._covered, {}
        _set(covered)

    def outdated_by(self, kit: Kit) -> dict[str, str]:
        """After `lift`: the modules that were imported with another value, and of what variable."""
        return {
            module: name
            for (module, name), value in _Noting.reads.items()
            if value != kit.variables.get(name, os.environ.get(name)) and not is_library(module)
            if module != credentials.FSSPEC_SETTINGS  # which is told
        }


def _set(variables: dict[str, str | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()
