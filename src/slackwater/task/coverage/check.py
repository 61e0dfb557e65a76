"""Says what a task may have used beyond its cover.

A process may keep anything that it has read, and no look shows that being used. So a task counts
as having looked at all that its process has, in set-up and in earlier tasks.
"""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from math import inf
from typing import NamedTuple

from xxhash import xxh3_128_hexdigest

from slackwater.protocol.base import session_of
from slackwater.protocol.covers import Cover, Sort, cover_in, entry
from slackwater.protocol.plugins import PLUGIN_SUFFIX
from slackwater.protocol.slots import Execute
from slackwater.system import sources
from slackwater.system.versions import Packages, digest_of, folders_above, status_of, version_of
from slackwater.task.coverage import files, looks, remote
from slackwater.task.coverage.looks import Kind, Look
from slackwater.task.coverage.packages import Installed
from slackwater.task.setup import SetUp

MOST_COMPARED = 256  # earlier looks, with each new cover. A new process costs less than more


class _Stray(NamedTuple):
    """A look that its own task's cover lacks, so its version is not known."""

    look: Look
    functions: int
    session: int


class Check:
    def __init__(self, setup: SetUp, scratch: str, folders: list[str], packages: Packages) -> None:
        """Those are the installed packages as this process, or its first ancestor, began."""
        self._installed = Installed(folders, packages, setup.code.path_of(""))
        self._setup, self._modules = setup, setup.code.on_disk
        self._places = files.Places(scratch, folders)
        self._stray: _Stray | None = None
        self._was_born_old = False  # it has inherited a package that has been replaced
        self._earlier: dict[Look, int] = {}  # the other looks of its tasks, with their versions
        self._compared = Cover()  # the latest that has all of those
        self._latest_runs: dict[int, int] = {}  # by session, the key of its call of `run`
        # By a plugin's source, or the session that called `run`: each look, with its version then.
        self._of_set_up: dict[str | int, dict[Look, int]] = {}
        self.listed = looks.listed
        self._modules.on_import = partial(looks.note, Kind.IMPORTS)
        looks.install()
        remote.install()

    @contextmanager
    def setting_up(self, owner: str | int) -> Iterator[None]:
        """Later tasks may use what it has read."""
        if looks.is_on:  # a call that sets a plugin up
            yield
            return
        try:
            with looks.listed() as found:
                yield
        finally:
            made = (each for each in found if each.kind == Kind.MAKES)
            for look in (*made, *self._data_in(found)):
                self._of_set_up.setdefault(owner, {})[look] = _version_of(look)

    def note_first_task(self) -> None:
        self._was_born_old = not self._installed.digest()

    def note_run(self, key: int) -> None:
        self._latest_runs[session_of(key)] = key

    def is_unfit_for(self, order: Execute) -> bool:
        """Not for a task like one that has strayed, which would only load the same again."""
        cover = cover_in(order.payload)
        if not (self._installed.digest() or self._was_born_old):
            return True
        if stray := self._stray:
            is_alike = (stray.functions, stray.session) == (cover.functions, session_of(order.key))
            return not is_alike or self._is_covered(stray.look, cover)
        return bool(self._lacking(cover) or self._outdated(cover))

    def _unlisted(self, found: list[Look]) -> list[Look]:
        """What Arrow has read on S3, and libraries on their import."""
        opened = set(self._places.opened()).difference(each.place for each in found)
        for look in found if opened else ():
            opened.discard(os.path.realpath(look.place))
        objects = (Look(Kind.OBJECT, f"s3://{each}") for each in list(sources.objects))
        return [*objects, *(Look(Kind.READS, each) for each in sorted(opened))]

    def uncovered(self, order: Execute, found: list[Look]) -> str:
        """As in `Done.uncovered`."""
        cover, found = cover_in(order.payload), found + self._unlisted(found)
        session, plugins = session_of(order.key), self._setup.context.plugins
        owners = session, 0, *plugins
        of_set_up = [self._of_set_up[each] for each in owners if each in self._of_set_up]
        made = [look for each in of_set_up for look in each if look.kind == Kind.MAKES]
        data = {look: _version_of(look) for look in self._data_in(made + found)}
        unnamed = (each for each in data if not self._is_read_as_named(each, cover))
        if stray := next(unnamed, None) or _newcomer(found, cover):
            self._stray = _Stray(stray, cover.functions, session)
            return _text_of(stray)
        if lacking := self._stray.look if self._stray else self._lacking(cover):
            self._stray = self._stray or _Stray(lacking, cover.functions, session)
            return f"followed one that {_text_of(lacking)}"
        for look, version in data.items():
            is_untagged = look.kind == Kind.OBJECT and not _is_as_then(look, version, cover)
            self._earlier[look] = cover.submission if is_untagged else version
        for versions in of_set_up:
            for look in (each for each in versions if each.kind != Kind.MAKES):
                if not (_is_as_then(look, versions[look], cover) and self._is_covered(look, cover)):
                    return f"followed set-up that {_text_of(look)}"
        paths = (self._setup.code.path_of(e) for e in plugins if e.endswith(PLUGIN_SUFFIX))
        is_later = self._latest_runs.get(session, 0) > order.key
        if is_later or set(map(_digest_of_plugin, paths)) != cover.plugins:
            return "ran with other set-up than it was submitted with"
        if not (installed := self._installed.digest()):
            return "may have used a package that was replaced after its worker had imported it"
        if installed not in cover.packages:
            return "ran on a worker with other packages than its fingerprint has"
        outdated = self._outdated(cover)
        return outdated and f"may have used another version of {outdated}"

    def _lacking(self, cover: Cover) -> Look | None:
        """An earlier task's look that it does not have in the same version."""
        if cover != self._compared:
            if len(self._earlier) > MOST_COMPARED:
                return Look(Kind.TOO_MANY, "")
            for look, version in self._earlier.items():
                is_same = version == cover.submission or _is_as_then(look, version, cover)
                if not (is_same and self._is_covered(look, cover)):
                    return look
            self._compared = cover
        return None

    def _outdated(self, cover: Cover) -> str:
        """A module that this process has in another version."""
        modules = (self._modules.differing(*each) for each in cover.modules.items())
        return next(filter(None, modules), "")

    def _is_read_as_named(self, look: Look, cover: Cover) -> bool:
        """For a look of the latest task."""
        if look.kind == Kind.OBJECT and look.place in looks.tags:
            return _is_as_then(look, _version_of(look), cover) or remote.is_below(look.place, cover)
        return self._is_covered(look, cover)

    def _data_in(self, found: Iterable[Look]) -> Iterator[Look]:
        """Leaves out what is nobody's data, and what it had made itself or went on to make."""
        found, own = list(found), set[str]()
        made = {os.path.normpath(each.place) for each in found if each.kind == Kind.MAKES}
        for look in found:
            if look.kind in (Kind.MAKES, Kind.MAKES_OBJECT):
                own.add(look.place.rstrip("/"))
            elif look.kind in (Kind.FINDS, Kind.READS):
                path, is_read = os.path.normpath(look.place), look.kind == Kind.READS
                is_data = not (self._places.is_left_out(path) or self._modules.is_source(path))
                is_data = is_data and (is_read or not self._places.is_passed(path))
                if is_data and not _is_among(path, own if is_read else made):
                    yield look
            elif look.place not in own:
                yield look

    def _is_covered(self, look: Look, cover: Cover) -> bool:
        match look.kind:
            case Kind.FINDS | Kind.READS:
                return files.is_covered(look.place, look.kind == Kind.READS, cover)
            case Kind.OBJECT:
                return remote.is_covered(look.place, cover)
            case Kind.IMPORTS:
                return look.place in cover.modules
        return False


def _newcomer(found: list[Look], cover: Cover) -> Look | None:
    """An object that the latest task has found, though not made, and its client had not."""
    made = {each.place for each in found if each.kind == Kind.MAKES_OBJECT}
    remote.ask_again(cover)
    times = dict.fromkeys((f"s3://{each}" for each in list(sources.objects)), inf) | looks.objects
    new = (url for url in times if remote.has_come_since(url, times[url], cover))
    return next((Look(Kind.OBJECT, url) for url in new if url not in made), None)


def _version_of(look: Look) -> int:
    """Of what the latest task has looked at."""
    if look.kind == Kind.OBJECT:
        return digest_of(looks.tags.get(look.place))
    return 0 if look.kind == Kind.IMPORTS else version_of(status_of(look.place))


def _is_as_then(look: Look, version: int, cover: Cover) -> bool:
    if look.kind == Kind.OBJECT:
        return entry(Sort.OBJECT, look.place, version) in cover.entries
    return version == _version_of(look)


@cache
def _digest_of_plugin(path: str) -> str:
    with suppress(OSError), open(path, "rb") as file:  # one that has been replaced is removed
        return xxh3_128_hexdigest(file.read())
    return ""


def _is_among(path: str, own: set[str]) -> bool:
    """The gate lists what is made by its real path."""
    if not own:
        return False
    real = os.path.realpath(path)
    return not own.isdisjoint((real, *folders_above(real)))


def _text_of(look: Look) -> str:
    return {
        Kind.HIDES: "ran {}, whose reads can't be seen",
        Kind.SUBMITS: "submitted tasks, whose reads can't be seen",
        Kind.TOO_MANY: "looked at too many files to list",
        Kind.IMPORTS: "imported {}, which its fingerprint lacks",
        Kind.MISSES: "looked for the module {}, which its fingerprint lacks",
    }.get(look.kind, "looked at {}, which its fingerprint lacks in that version").format(look.place)
