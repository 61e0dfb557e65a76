"""Tells which modules may hold something of an uploaded file, so that no other is run again."""

from __future__ import annotations

import os
import re
import sys
import traceback
from typing import Any

from slackwater.task import staying
from slackwater.task.uploads.reloads import parts_of


class Reads:
    def __init__(self) -> None:
        # By a file's name: the modules that have opened it, and whether on their import.
        self._readers: dict[str, dict[str, bool]] = {}

    def watch(self, names: set[str]) -> None:
        """Listens only once there is any, as a hook can't be removed."""
        if names and not self._readers:
            sys.addaudithook(self._note)
        self._readers = {name: {} for name in names} | self._readers

    def on_import(self, name: str) -> set[str]:
        return {module for module, is_early in self._readers.get(name, {}).items() if is_early}

    def outdated(self, modules: set[str], files: set[str], replaced: set[str]) -> set[str]:
        """Those that may hold something of these files, the `replaced` modules or each other."""
        found = replaced | {it for it in modules if any(self._may_hold(it, e) for e in files)}
        latest = found
        while latest := {each for each in modules - found if _mentions(each, latest)}:
            found = found | latest
        return found & modules

    def _may_hold(self, module: str, file: str) -> bool:
        """A function may have cached it, but a result that stays must keep its class."""
        if (is_early := self._readers.get(file, {}).get(module)) is None:
            return _mentions(module, {file})  # native code opens files unseen
        return is_early or module not in _modules_of_results()

    def _note(self, event: str, arguments: tuple[Any, ...]) -> None:
        """The callers of `open` are its readers, up to the module that is being imported."""
        if event != "open" or isinstance(path := arguments[0], int):
            return
        for name in self._readers.keys() & os.fsdecode(path).split("/"):
            readers = self._readers[name]
            for frame, _ in traceback.walk_stack(sys._getframe()):
                module = str(frame.f_globals.get("__name__")).partition(".")[0]
                readers.setdefault(module, False)
                if frame.f_code.co_name == "<module>":
                    readers[module] = True
                    break


def _modules_of_results() -> set[str]:
    values = [each.value for each in staying.kept.values()]
    for each in list(values):
        if type(each) in (tuple, list, dict):
            values += each.values() if type(each) is dict else each
    kinds = {base for kind in set(map(type, values)) for base in kind.__mro__}
    return {str(each.__module__).partition(".")[0] for each in kinds}


def _mentions(module: str, names: set[str]) -> bool:
    """Whether its source has any of them, or can't be read."""
    pattern = re.compile(os.fsencode(rf"(?<!\w)({'|'.join(map(re.escape, names))})(?!\w)"))
    for part in parts_of(module) if names else ():
        spec: Any = getattr(sys.modules[part], "__spec__", None)
        try:
            if spec and spec.has_location and pattern.search(spec.loader.get_data(spec.origin)):
                return True
        except (OSError, ImportError, AttributeError):
            return True
    return False
