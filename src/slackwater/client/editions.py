"""Reads the user's own modules that a job may import, as they are at its submission.

Those are the ones that its client's pickles have named, and all that they import. Tasks that have
the same disk then run these versions, whatever becomes of the files: see `task.uploads.on_disk`.
"""

from __future__ import annotations

import dis
import os
import re
import secrets
import sys
import time
from collections.abc import Iterator, Mapping, Set
from contextlib import suppress
from functools import lru_cache
from glob import iglob
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import resolve_name
from inspect import getattr_static
from types import CodeType, MappingProxyType
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.msgpack import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from slackwater.client.session.state import Session
from slackwater.config.limits import KIB
from slackwater.protocol.kits import Source, Sources, packed_edition, read_edition, read_kit
from slackwater.system import module_copies
from slackwater.system.disks import disk_of
from slackwater.system.module_copies import Copies, is_own, is_tasks_work, read
from slackwater.system.portable import IS_LINUX
from slackwater.system.versions import status_of

MOST_TEXT = 64 * KIB  # of the latest files, in each batch. The others have only their digests
MOST_FILES = 400  # as each submission looks at them all. Workers judge the rest for themselves
SETTLING_SECONDS = 2.0  # in which a file may change again with no new time

_IMPORT = re.compile(
    r"(?:\bfrom[ \t]+([.\w]+)[ \t]*)?\bimport\b[ \t]*(\([^)]*|(?:[\w., \t]|\\\n)*)"
)
_CALL = re.compile(r"""(?:__import__|import_module)\(\s*['"]([\w.]+)""")
_NAME = re.compile(r"[\w.]+")

_Stamp = tuple[int, int] | None  # a file's last change, and its inode


class _File(NamedTuple):
    source: Source
    stamp: _Stamp
    unsettled: bytes | None  # what it had, if its stamp may yet stand for other bytes


class Edition(NamedTuple):
    """Never changed, as a job keeps its own while later ones are submitted."""

    names: frozenset[str] = frozenset()  # that have been looked up
    files: Mapping[str, _File] = MappingProxyType({})
    tops: frozenset[str] = frozenset()
    inherited: bytes = b""  # from the job of the task that submits
    restart: int = 0
    packed: bytes = b""

    def renewed(self) -> Edition:
        """For a new job."""
        inherited = module_copies.edition
        if inherited == self.inherited and all(map(self._is_current, self.files)):
            return self
        parents = read_edition(inherited)
        files = {each.path: _file_at(each.path, each) for each in parents.files}
        restart = parents.restart if inherited != self.inherited else self.restart
        fresh = Edition(frozenset(), files, frozenset(parents.tops), inherited, restart)
        earlier = self.files.items() if restart and restart == self.restart else ()
        firsts = {path: each.source.at_restart or each.source.digest for path, each in earlier}
        return fresh.with_all(self.names)._with_firsts(firsts)

    def restarted(self) -> Edition:
        fresh = self.renewed()._replace(restart=secrets.randbits(62) + 1)
        return fresh._with_firsts(dict.fromkeys(fresh.files, 0))

    def with_all(self, named: Set[str | CodeType]) -> Edition:
        """Takes modules' names, and code that may import some."""
        new = {it for e in named for it in ((e,) if isinstance(e, str) else _imported_by(e))}
        new = {e for e in new - self.names if IS_LINUX and _spec_of(e.partition(".")[0], None)}
        if not new:
            return self
        files, queue, met = dict(self.files), sorted(new), set(new)
        tops = set(self.tops)
        for name in queue:  # the nearest first
            for path, package in _files_of(name) if len(files) < MOST_FILES else ():
                if path not in files:
                    files[path] = file = _file_at(path, None)
                    queue += sorted(more := _imported_in(file.source.text or b"", package) - met)
                    met |= more
                    tops.add(name.partition(".")[0])
        grown = self._replace(names=self.names | new, files=files, tops=frozenset(tops))
        return grown if len(files) == len(self.files) else grown._replace(packed=_packed(grown))

    def added_to(self, kit: bytes) -> bytes:
        return _with_edition(kit, self.packed) if self.packed else kit

    def _with_firsts(self, digests: Mapping[str, int]) -> Edition:
        """Takes those that files had as they were first read since the restart."""
        files = dict(self.files)
        for path in files.keys() & digests.keys():
            source = files[path].source
            first = 0 if digests[path] == source.digest else digests[path]
            files[path] = files[path]._replace(source=replace(source, at_restart=first))
        return (marked := self._replace(files=files))._replace(packed=_packed(marked))

    def _is_current(self, path: str) -> bool:
        file = self.files[path]
        if _stamp_of(status_of(path)) != file.stamp:
            return False
        if file.unsettled is None:
            return True
        return _is_recent(file.stamp) and read(path) == file.unsettled


latest = WeakKeyDictionary[Session, Edition]()


def note_restart(session: Session) -> None:
    latest[session] = latest.get(session, Edition()).restarted()


def _file_at(path: str, inherited: Source | None) -> _File:
    """A task hands on the version that it runs, or would run, unless a task has written another."""
    status = status_of(path)
    is_recent, text = _is_recent(stamp := _stamp_of(status)), read(path)
    unsettled = text if is_recent else None
    real = os.path.realpath(path)
    source = Source(path, real, disk_of(real), xxh3_64_intdigest(text), text)
    if not (status and is_tasks_work(path, status)):
        running = module_copies.running.get(path)
        if inherited and running in (None, inherited.digest):
            source = inherited
        elif running is not None and running != source.digest:
            copy = Copies(module_copies.uploads[0]).with_digest(path, running)
            source = replace(source, digest=running, text=copy)
    return _File(source, stamp, unsettled)


def _stamp_of(status: os.stat_result | None) -> _Stamp:
    return status and (status.st_ctime_ns, status.st_ino)


def _is_recent(stamp: _Stamp) -> bool:
    return stamp is not None and abs(time.time() - stamp[0] / 1e9) < SETTLING_SECONDS


def _packed(edition: Edition) -> bytes:
    """A path that is no text can't be sent, so its file is left to the workers' copies."""
    sources, room = [], MOST_TEXT
    files = (
        e for e in edition.files.values() if (e.source.path + e.source.real_path).isprintable()
    )
    for source, _, _ in sorted(files, key=lambda each: each.stamp or (), reverse=True):
        fits = (size := len(source.text or b"")) <= room
        room -= size * fits
        sources.append(source if fits else replace(source, text=None))
    sources.sort(key=lambda each: each.path)
    return packed_edition(Sources(sources, edition.restart, sorted(edition.tops)))


@lru_cache(maxsize=8)
def _with_edition(kit: bytes, edition: bytes) -> bytes:
    return encode(replace(read_kit(kit), edition=edition))


def _spec_of(name: str, folders: list[str] | None) -> ModuleSpec | None:
    """Imports nothing, and loads no lazy module."""
    if name in sys.modules:
        spec = getattr_static(sys.modules.get(name), "__spec__", None)
        return spec if isinstance(spec, ModuleSpec) else None
    with suppress(KeyError, OSError):  # a namespace within a package that is not imported
        return PathFinder.find_spec(name, folders)
    return None


def _files_of(name: str) -> Iterator[tuple[str, str]]:
    """Those of the user's own that its import runs, each with its package's name."""
    parts = name.split(".")
    folders: list[str] | None = None
    for count in range(1, len(parts) + 1):
        if (spec := _spec_of(".".join(parts[:count]), folders)) is None:
            return
        if spec.origin and spec.has_location:
            if not (isinstance(spec.loader, SourceFileLoader) and is_own(spec.origin)):
                return
            if count == 1 and _has_installed(spec.origin, bool(spec.submodule_search_locations)):
                return
            yield os.path.abspath(spec.origin), spec.parent or ""
        folders = []
        with suppress(KeyError):  # a namespace whose parent has been taken out of `sys.modules`
            folders = list(spec.submodule_search_locations or ())
        if not folders:
            return


@lru_cache(maxsize=1_024)
def _has_installed(origin: str, is_package: bool) -> bool:
    """Whether a top-level module's folder is one that `pip install --target` has filled."""
    folder = os.path.dirname(os.path.dirname(origin) if is_package else origin)
    return next(iglob("*.dist-info", root_dir=folder or None), None) is not None


def _imported_in(source: bytes, package: str) -> set[str]:
    """With some names that are no modules. Parsing would take twenty times as long."""
    text = source.decode(errors="replace")
    names = set(_CALL.findall(text))
    for origin, listed in _IMPORT.findall(text):
        with suppress(ImportError):
            base = resolve_name(origin, package) if origin else ""
            names.update([base], (f"{base}.{each}" for each in _NAME.findall(listed)))
    return {each.strip(".") for each in names} - {"", "__main__"}


@lru_cache(maxsize=4_096)
def _imported_by(code: CodeType) -> frozenset[str]:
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
    return frozenset(each for each in names if each.partition(".")[0] not in ("", "__main__"))
