"""Reads the user's own modules that a job may import, as they are at its submission.

Those are the ones that its client's pickles have named, all that they import, and any other that
this process has imported. Tasks that have the same disk then run these versions, whatever becomes
of the files: see `task.uploads.on_disk`. A client whose work has named none reads none.
"""

from __future__ import annotations

import os
import secrets
import sys
import time
from collections.abc import Mapping, Set
from functools import lru_cache
from types import CodeType, MappingProxyType
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.msgpack import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from slackwater.client import imports
from slackwater.client.session.state import Session
from slackwater.config.limits import KIB
from slackwater.protocol.kits import Source, Sources, packed_edition, read_edition, read_kit
from slackwater.system import module_copies
from slackwater.system.disks import disk_of
from slackwater.system.module_copies import Copies, is_tasks_work, read
from slackwater.system.versions import status_of

MOST_TEXT = 64 * KIB  # of the latest files in searched packages. The others have only digests
MOST_FILES = 400  # as each submission looks at them all. Tasks report the rest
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
    searched: frozenset[str] = frozenset()  # the user's own files that those may import
    tops: frozenset[str] = frozenset()  # their top-level modules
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
        fresh = Edition(
            searched=frozenset(files), files=files, inherited=inherited, restart=restart
        )
        earlier = self.files.items() if restart and restart == self.restart else ()
        firsts = {path: each.source.at_restart or each.source.digest for path, each in earlier}
        return fresh.with_all(self.named)._with_firsts(firsts)

    def restarted(self) -> Edition:
        fresh = self.renewed()._replace(restart=secrets.randbits(62) + 1)
        return fresh._with_firsts(dict.fromkeys(fresh.files, 0))

    def with_all(self, named: Set[str | CodeType]) -> Edition:
        """Takes what pickles have named, and their code. A task hands on its own in any case."""
        grown = self
        names = {
            it for e in named for it in ((e,) if isinstance(e, str) else imports.imported_by(e))
        }
        if new := set(filter(imports.exists, names - self.named)):
            grown = self._with_imports_of(new)
        if (grown.tops or module_copies.running) and (size := len(sys.modules)) != self.size:
            grown = grown._replace(imported=frozenset(list(sys.modules)), size=size)
            others = _files_of(grown.imported - self.imported)
            unread = others.keys() - grown.files.keys()
            if unread and len(unread) + len(grown.files) <= MOST_FILES:
                files = {at: _file_at(at, others[at].partition(".")[0], None) for at in unread}
                grown = grown._replace(files={**grown.files, **files})
        is_same = len(grown.files) == len(self.files) and len(grown.tops) == len(self.tops)
        return grown if is_same else grown._replace(packed=_packed(grown))

    def _with_imports_of(self, new: set[str]) -> Edition:
        """The named ones, and then the nearest first."""
        files, searched, tops = dict(self.files), set(self.searched), set(self.tops)
        queue, met = sorted(new), set(new)
        for name in queue:
            has_room = name in new or len(searched) < MOST_FILES
            for path, package in imports.files_of(name) if has_room else ():
                tops.add(top := name.partition(".")[0])
                if path not in searched:
                    searched.add(path)
                    files[path] = file = files.get(path) or _file_at(path, top, None)
                    more = imports.imported_in(file.source.text or b"", package) - met
                    queue += sorted(more)
                    met |= more
        grown = self._replace(named=self.named | new, searched=frozenset(searched))
        return grown._replace(tops=frozenset(tops), files=files)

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
    """The names of the user's own imported modules among them, by their paths."""
    return {path: name for name in names if (path := imports.file_of(name))}
