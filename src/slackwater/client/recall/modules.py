"""Digests the code that a task only names: installed packages, and the user's own modules."""

from __future__ import annotations

import os
import re
import sys
from contextlib import suppress
from functools import lru_cache
from itertools import islice

from xxhash import xxh3_64_intdigest

from slackwater.system.installed import packages_digest
from slackwater.system.versions import (
    CODE,
    code_in,
    digest_of,
    is_installed,
    package_digest,
    packages_in,
    status_of,
    version_of,
)

_WORD = re.compile(rb"[A-Za-z_]\w*")
MOST_SEARCHED = 1_000  # names in a folder, for a sign that it has code


def _has_code(place: str) -> bool:
    """A folder needs no `__init__.py` to be imported."""
    if place.endswith(CODE) or os.path.exists(os.path.join(place, "__init__.py")):
        return True
    return os.path.basename(place).isidentifier() and _lists_code(
        place, version_of(status_of(place))
    )


@lru_cache(maxsize=1_024)
def _lists_code(folder: str, _version: int) -> bool:
    with suppress(OSError), os.scandir(folder) as entries:
        return any(each.name.endswith(CODE) for each in islice(entries, MOST_SEARCHED))
    return False


class Modules:
    """As they are now. A module counts as used if a task, or a module that it uses, has its name
    anywhere. A task that imports any other is not kept."""

    def __init__(self, looks: bool = True) -> None:
        self._places: dict[str, list[str]] = {}
        self._used: dict[str, dict[str, list[int]]] = {}
        self._digests: dict[str, int] = {}
        self._sources: dict[str, tuple[list[int], set[str]]] = {}
        self.here = set[str]()  # the current folder's names
        if looks:
            self._look()
        self.names = set(self._places)

    @property
    def packages(self) -> int:
        return packages_digest(packages_in(map(os.path.abspath, sys.path)))

    def _look(self) -> None:
        with suppress(OSError):
            self.here.update(os.listdir())
        for folder in map(os.path.abspath, sys.path):
            with suppress(OSError):
                for name in () if is_installed(folder) else os.listdir(folder):
                    if _has_code(place := os.path.join(folder, name)):
                        self._add(name.partition(".")[0], place)
        for name, module in list(sys.modules.items()):
            if "." not in name and name not in ("__main__", "__mp_main__"):
                known = getattr(module, "__dict__", {})
                for place in known.get("__path__") or [known.get("__file__")]:
                    if isinstance(place, str) and not is_installed(place):
                        self._add(name, os.path.abspath(place))
        self._places.pop("slackwater", None)

    def _add(self, name: str, place: str) -> None:
        if name.isidentifier() and place not in self._places.get(name, ()):
            self._places.setdefault(name, []).append(place)

    def used_by(self, name: str) -> dict[str, list[int]]:
        """It and the modules that it uses, as in `Cover.modules`."""
        if name not in self._used:
            used, stack = {name}, [name]
            while stack:
                stack += (new := self._source(stack.pop())[1] - used)
                used |= new
            self._used[name] = {each: self._source(each)[0] for each in sorted(used)}
        return self._used[name]

    def digest(self, name: str) -> int:
        if name not in self._digests:
            self._digests[name] = digest_of(self.used_by(name))
        return self._digests[name]

    def _source(self, name: str) -> tuple[list[int], set[str]]:
        """The digest of each of its places, and the modules that those name."""
        if name not in self._sources:
            digests, words = [], set[bytes]()
            for place in self._places.get(name, ()):
                files = {}
                for path, source in code_in(place):
                    files[path] = xxh3_64_intdigest(source)
                    words.update(_WORD.findall(source) if path.endswith(".py") else ())
                digests.append(package_digest(place, files))
            self._sources[name] = digests, self.names.intersection(e.decode() for e in words)
        return self._sources[name]


NO_MODULES = Modules(looks=False)
