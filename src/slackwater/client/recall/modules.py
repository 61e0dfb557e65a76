"""Digests the code that a task only names: installed packages, and the user's own modules."""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

_WORD = re.compile(rb"[A-Za-z_]\w*")
_CODE = ".py", ".so", ".pyd"


def digest_of(*parts: object) -> int:
    """In 63 bits, of values whose `repr` is all that there is to them."""
    return xxh3_64_intdigest(ascii(parts).encode()) >> 1


def _is_installed(folder: str) -> bool:
    if "site-packages" in folder or "dist-packages" in folder:
        return True
    return (folder + os.sep).startswith(os.path.dirname(os.__file__) + os.sep)


class Modules:
    """As they are now. A module counts as used if a task, or a module that it uses, has its name
    anywhere. That errs only towards running a task again."""

    def __init__(self, uploaded: Mapping[str, str]) -> None:
        """`uploaded` has digests for those that are only on the cluster."""
        self._uploaded = uploaded
        self._places: dict[str, list[Path]] = {}
        self._digests: dict[str, int] = {}
        self._sources: dict[str, tuple[int, set[str]]] = {}
        packages, self.here = set[str](), set[str]()  # the second is the current folder's names
        with suppress(OSError):
            self.here.update(os.listdir())
        for folder in map(os.path.abspath, sys.path):
            with suppress(OSError):
                names = os.listdir(folder)
                packages.update(
                    each for each in names if each.endswith((".dist-info", ".egg-info"))
                )
                for name in () if _is_installed(folder) else names:
                    self._add(name.partition(".")[0], Path(folder, name), is_imported=False)
        for name, module in list(sys.modules.items()):
            if "." not in name and name not in ("__main__", "__mp_main__"):
                known = getattr(module, "__dict__", {})
                for place in known.get("__path__") or [known.get("__file__")]:
                    if isinstance(place, str) and not _is_installed(place):
                        self._add(name, Path(place), is_imported=True)
        self._places.pop("slackwater", None)
        self.names = self._places.keys() | uploaded.keys()
        self.packages = digest_of(sys.version_info[:2], sorted(packages))

    def _add(self, name: str, place: Path, is_imported: bool) -> None:
        if not name.isidentifier() or place in self._places.get(name, ()):
            return
        if is_imported or place.suffix in _CODE or os.path.exists(place / "__init__.py"):
            self._places.setdefault(name, []).append(place)

    def digest(self, name: str) -> int:
        if name not in self._digests:
            used, stack = {name}, [name]
            while stack:
                stack += (new := self._source(stack.pop())[1] - used)
                used |= new
            self._digests[name] = digest_of(*(self._source(each)[0] for each in sorted(used)))
        return self._digests[name]

    def _source(self, name: str) -> tuple[int, set[str]]:
        """The digest of its own files, and the modules that those name."""
        if name not in self._sources:
            digests, words = [], set[bytes]()
            for place in self._places.get(name, ()):
                for file in sorted(place.rglob("*")) if place.is_dir() else [place]:
                    with suppress(OSError):
                        source = file.read_bytes() if file.suffix in _CODE else b""
                        digests += [xxh3_64_intdigest(source)] if source else []
                        words.update(_WORD.findall(source) if file.suffix == ".py" else ())
            named = self.names.intersection(each.decode() for each in words)
            self._sources[name] = digest_of(name, self._uploaded.get(name), digests), named
        return self._sources[name]
