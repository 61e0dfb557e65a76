"""Finds the user's own modules that some code's `import` statements would run, and imports none.

It only adds files to a job's edition. Tasks report any that it misses, so no answer rests on it.
"""

from __future__ import annotations

import dis
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import resolve_name
from inspect import getattr_static
from types import CodeType

from slackwater.system.module_copies import is_own, is_pips
from slackwater.system.portable import IS_LINUX

_IMPORT = re.compile(
    r"(?:\bfrom[ \t]+([.\w]+)[ \t]*)?\bimport\b[ \t]*(\([^)]*|(?:[\w., \t]|\\\n)*)"
)
_CALL = re.compile(r"""(?:__import__|import_module)\(\s*['"]([\w.]+)""")
_NAME = re.compile(r"[\w.]+")
_SCRIPTS = "__main__", "__mp_main__"  # whose functions go by value


def exists(name: str) -> bool:
    """Whether its top-level module does."""
    return _spec_of(name.partition(".")[0], None) is not None


def file_of(name: str) -> str:
    """That of an imported module, if it is the user's own."""
    return _own_file(name, _spec_of(name, None)) if name in sys.modules else ""


def files_of(name: str) -> Iterator[tuple[str, str]]:
    """Those of the user's own that its import runs, each with its package's name."""
    parts = name.split(".")
    folders: list[str] | None = None
    for count in range(1, len(parts) + 1):
        if (spec := _spec_of(above := ".".join(parts[:count]), folders)) is None:
            return
        if spec.origin and spec.has_location:
            if not (path := _own_file(above, spec)):
                return
            yield path, spec.parent or ""
        folders = []
        with suppress(KeyError):  # a namespace whose parent has been taken out of `sys.modules`
            folders = list(spec.submodule_search_locations or ())
        if not folders:
            return


def imported_in(source: bytes, package: str) -> set[str]:
    """With some names that are no modules. Parsing would take twenty times as long."""
    text = source.decode(errors="replace")
    names = set(_CALL.findall(text))
    for origin, listed in _IMPORT.findall(text):
        with suppress(ImportError):
            base = resolve_name(origin, package) if origin else ""
            names.update([base], (f"{base}.{each}" for each in _NAME.findall(listed)))
    return {each.strip(".") for each in names} - {""}


@lru_cache(maxsize=4_096)
def imported_by(code: CodeType) -> frozenset[str]:
    """Its inner functions are pickled too, so they are left out."""
    names, base = set[str](), ""
    has_statement = dis.opmap["IMPORT_NAME"] in code.co_code[::2]
    for step in dis.get_instructions(code) if has_statement else ():
        if step.opname == "IMPORT_NAME":
            names.add(base := step.argval)
        elif step.opname == "IMPORT_FROM":
            names.add(f"{base}.{step.argval}")
    if not {"__import__", "import_module"}.isdisjoint(code.co_names):
        names.update(e for e in code.co_consts if type(e) is str and _NAME.fullmatch(e))
    return frozenset(each for each in names if each.partition(".")[0])


def _spec_of(name: str, folders: list[str] | None) -> ModuleSpec | None:
    """Loads no lazy module."""
    if name in sys.modules:
        spec = getattr_static(sys.modules.get(name), "__spec__", None)
        return spec if isinstance(spec, ModuleSpec) else None
    with suppress(KeyError, OSError):  # a namespace within a package that is not imported
        return PathFinder.find_spec(name, folders)
    return None


def _own_file(name: str, spec: ModuleSpec | None) -> str:
    if not (IS_LINUX and spec and isinstance(spec.loader, SourceFileLoader)) or name in _SCRIPTS:
        return ""
    path = os.path.abspath(spec.loader.path)
    return path if is_own(path) and not is_pips(spec.name, path) else ""
