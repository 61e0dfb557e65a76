"""Reads the user's own modules that this process has imported, as they are at a submission.

Tasks that have the same disk then run these versions, whatever becomes of the files: see
`task.uploads.on_disk`. A client whose work has named none of its own modules reads none.
"""

from __future__ import annotations

import os
import secrets
import sys
import time
from collections.abc import Mapping, Set
from functools import lru_cache
from importlib.machinery import ModuleSpec, SourceFileLoader
from inspect import getattr_static
from types import MappingProxyType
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
from slackwater.system.module_copies import Copies, is_own, is_pips, is_tasks_work, read
from slackwater.system.portable import IS_LINUX
from slackwater.system.versions import status_of

MOST_TEXT = 64 * KIB  # of the latest files in named packages. The others have only their digests
MOST_FILES = 400  # as each submission looks at them all. Past that, it has only those that it names
SETTLING_SECONDS = 2.0  # in which a file may change again with no new time

_Stamp = tuple[int, int] | None  # a file's last change, and its inode


class _File(NamedTuple):
    source: Source
    stamp: _Stamp
    unsettled: bytes | None  # what it had, if its stamp may yet stand for other bytes
    top: str  # its top-level module, or "" if a task hands it on, and its source with it


class Edition(NamedTuple):
    """Never changed, as a job keeps its own while later ones are submitted."""

    named: frozenset[str] = frozenset()  # by pickles
    tops: frozenset[str] = frozenset()  # the top-level modules of those that are the user's own
    imported: frozenset[str] = frozenset()  # the modules that have been looked at
    size: int = 0  # of `sys.modules`, at that look
    files: Mapping[str, _File] = MappingProxyType({})
    inherited: bytes = b""  # from the job of the task that submits
    restart: int = 0
    packed: bytes = b""

    def renewed(self) -> Edition:
        """For a new job."""
        inherited = module_copies.edition
        if inherited == self.inherited and all(map(self._is_current, self.files)):
            return self
        parents = read_edition(inherited)
        files = {each.path: _file_at(each.path, "", each) for each in parents.files}
        restart = parents.restart if inherited != self.inherited else self.restart
        fresh = Edition(files=files, inherited=inherited, restart=restart)
        earlier = self.files.items() if restart and restart == self.restart else ()
        firsts = {path: each.source.at_restart or each.source.digest for path, each in earlier}
        return fresh.with_all(self.named)._with_firsts(firsts)

    def restarted(self) -> Edition:
        fresh = self.renewed()._replace(restart=secrets.randbits(62) + 1)
        return fresh._with_firsts(dict.fromkeys(fresh.files, 0))

    def with_all(self, named: Set[str]) -> Edition:
        """Takes the modules that pickles have named. A task hands on its own in any case."""
        grown, due = self, dict[str, str]()
        if new := named - self.named:
            due = _files_of(new)
            tops = {each.partition(".")[0] for each in due.values()}
            grown = self._replace(named=self.named | new, tops=self.tops | tops)
        if (grown.tops or module_copies.running) and (size := len(sys.modules)) != self.size:
            grown = grown._replace(imported=frozenset(list(sys.modules)), size=size)
            others = _files_of(grown.imported - self.imported)
            due |= others if len(others.keys() | self.files.keys()) <= MOST_FILES else {}
        if not due:
            return grown
        unread = due.keys() - self.files.keys()
        files = {at: _file_at(at, due[at].partition(".")[0], None) for at in unread}
        grown = grown._replace(files={**self.files, **files})
        return grown._replace(packed=_packed(grown))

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


def _file_at(path: str, top: str, inherited: Source | None) -> _File:
    """A task hands on the version that it runs, or would run, unless a task has written another."""
    status = status_of(path)
    is_recent, text = _is_recent(stamp := _stamp_of(status)), read(path)
    unsettled = text if is_recent else None
    real = os.path.realpath(path)
    source = Source(path, real, disk_of(real), xxh3_64_intdigest(text), text)
    if not (status and is_tasks_work(path, status)):
        running = module_copies.running.get(path)
        if inherited and running in (None, inherited.digest):
            return _File(inherited, stamp, unsettled, top)
        if running is not None and running != source.digest:
            copy = Copies(module_copies.uploads[0]).with_digest(path, running)
            source, top = replace(source, digest=running, text=copy), ""
    return _File(source, stamp, unsettled, top)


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
    for source, _, _, top in sorted(files, key=lambda each: each.stamp or (), reverse=True):
        fits = (size := len(source.text or b"")) <= room and (not top or top in edition.tops)
        room -= size * fits
        sources.append(source if fits else replace(source, text=None))
    sources.sort(key=lambda each: each.path)
    return packed_edition(Sources(sources, edition.restart))


@lru_cache(maxsize=8)
def _with_edition(kit: bytes, edition: bytes) -> bytes:
    return encode(replace(read_kit(kit), edition=edition))


def _files_of(names: Set[str]) -> dict[str, str]:
    """The names of the user's own modules among them, by their paths."""
    return {path: name for name in names if (path := _file_of(name))}


def _file_of(name: str) -> str:
    """That of an imported module, if it is the user's own. Loads no lazy one."""
    spec = getattr_static(sys.modules.get(name), "__spec__", None)
    if not (
        IS_LINUX and isinstance(spec, ModuleSpec) and isinstance(spec.loader, SourceFileLoader)
    ):
        return ""
    path = os.path.abspath(spec.loader.path)
    is_script = name in ("__main__", "__mp_main__")  # whose functions go by value
    return path if is_own(path) and not (is_script or is_pips(spec.name, path)) else ""
