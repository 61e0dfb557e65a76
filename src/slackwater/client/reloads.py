"""Refuses work while this process runs a later version of a module than the one that it uploaded.

A function of a module is sent by its name, so tasks would silently run the upload.
"""

from __future__ import annotations

import contextlib
import os
import sys
import zipfile
from collections.abc import Iterable, Mapping, Sequence
from importlib.machinery import PathFinder
from pathlib import Path

from xxhash import xxh3_128_intdigest

from slackwater.dask_compat import divisions
from slackwater.system.versions import is_installed

Sources = dict[str, int]  # a digest of each Python file that was sent, by its real path

count = 0  # of reloads of the user's own modules
_stems: set[str] = set()  # the last parts of those modules' names
_changed_at: dict[str, int] = {}  # when each file was last read
_imported: dict[str, tuple[str, int | None]] = {}  # since then, by path: a name and a digest
_archived: dict[tuple[str, int | None], list[Sources]] = {}  # by each member's module and digest


class _Witness:
    """A finder that finds nothing. Python asks it before each import, and each reload."""

    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        if target is not None and not is_installed(str(getattr(target, "__file__", ""))):
            global count
            count += 1
            divisions.note_new_code()
        spec = PathFinder.find_spec(name, path) if name.rpartition(".")[2] in _stems else None
        if spec and spec.origin:
            origin = os.path.realpath(spec.origin)
            _imported[origin] = name, (digest := _digest(origin))
            for sources in _archived.get((name, digest), ()) if digest else ():
                sources[origin] = digest or 0


def watch() -> None:
    if _Witness not in sys.meta_path:
        sys.meta_path.insert(0, _Witness)


def note_sources(files: Iterable[Path]) -> Sources:
    """Of files that are being sent. An archive stands for the files here that equal its members."""
    sources: Sources = {}
    for file in files:
        for each in _copies(file, sources) if file.suffix in (".zip", ".egg", ".whl") else [file]:
            if each.suffix == ".py" and (digest := _digest(path := os.path.realpath(each))):
                sources[path] = digest
                _stems.add(_stem_of(each))
                _changed_at[path] = os.stat(path).st_ctime_ns
                if path in _imported:  # the user means this version, whichever is loaded
                    _imported[path] = _imported[path][0], digest
    watch()
    return sources


def check(sent: Mapping[str, Sources]) -> None:
    """Takes the sources of each file or folder, by its name."""
    if sent and "IPython.extensions.autoreload" in sys.modules:
        _note_edits(sent)
    for upload, sources in sent.items() if _imported else ():
        for path in sources.keys() & _imported.keys():
            name, digest = _imported[path]
            if digest != sources[path] and name in sys.modules:
                raise RuntimeError(
                    f"{path} has been edited and loaded again here, but tasks would run the "
                    f"version that was sent. Upload {upload} again"
                )


def _note_edits(sent: Mapping[str, Sources]) -> None:
    """`%autoreload` patches an edited module's functions before each cell, with no import."""
    for path in (each for sources in sent.values() for each in sources):
        with contextlib.suppress(OSError):
            if _changed_at.get(path) != (changed_at := os.stat(path).st_ctime_ns):
                _changed_at[path] = changed_at
                _imported[path] = _name_of(path), _digest(path)


def _name_of(path: str) -> str:
    """Of the module that was imported from there, or ""."""
    stem = _stem_of(Path(path))
    for name in [each for each in list(sys.modules) if each.rpartition(".")[2] == stem]:
        if os.path.realpath(getattr(sys.modules[name], "__file__", None) or "") == path:
            return name
    return ""


def _stem_of(file: Path) -> str:
    return file.parent.name if file.stem == "__init__" else file.stem


def _copies(archive: Path, sources: Sources) -> list[Path]:
    """Of its members. One that is not yet on the import path joins `sources` as it is imported."""
    with contextlib.suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(archive) as opened:
        found: list[Path] = []
        for member in (each for each in opened.namelist() if each.endswith(".py")):
            name = member.removesuffix(".py").removesuffix("/__init__").replace("/", ".")
            digest = xxh3_128_intdigest(opened.read(member))
            _stems.add(name.rpartition(".")[2])
            _archived.setdefault((name, digest), []).append(sources)
            files = [os.path.join(folder, member) for folder in sys.path]
            files.append(getattr(sys.modules.get(name), "__file__", None) or "")
            found += (Path(each) for each in files if _digest(each) == digest)
        return found
    return []


def _digest(path: str) -> int | None:
    with contextlib.suppress(OSError):
        return xxh3_128_intdigest(Path(path).read_bytes())
    return None
