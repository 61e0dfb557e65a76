"""Says what a task may have used beyond its cover.

A task may also use what its process has kept, from set-up or from an earlier task. So each of
those that read something uncovered leaves a *doubt*, which a new process is free of.
"""

from __future__ import annotations

import os
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
from typing import NamedTuple

from slackwater.protocol.base import session_of
from slackwater.protocol.covers import Cover, Sort, cover_in, entry
from slackwater.protocol.slots import Execute
from slackwater.system import sources
from slackwater.system.versions import digest_of, folders_above, status_of, version_of
from slackwater.task.coverage import files, looks, remote
from slackwater.task.coverage.looks import Kind, Look
from slackwater.task.setup import SetUp

FIRST_READS = 16  # of some functions in a process, which is when they load a model or a table
MOST_HELD = 512
_ANY = -1  # in place of `Cover.functions`: the user's modules and the worker serve any task
_NO_COVER = Cover()


class _Doubt(NamedTuple):
    look: Look
    cover: Cover  # of its task
    session: int = 0


class Check:
    def __init__(self, setup: SetUp, scratch: str) -> None:
        self._setup, self._modules = setup, setup.code.on_disk
        self._places = files.Places(scratch)
        self._doubts: dict[int, _Doubt] = {}  # by the functions whose libraries may have kept it
        self._held: dict[Look, int] = {}  # covered reads that it may have kept, with their versions
        self._reads = Counter[int]()  # among those, by `Cover.functions`
        self._changed = 0, list[Look]()  # those that may have changed, as of a submission
        # By a plugin's source, or the session that called `run`: each look, with its version then.
        self._of_set_up: dict[str | int, dict[Look, int]] = {}
        self.listed = looks.listed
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

    def is_unfit_for(self, order: Execute) -> bool:
        """Not for a task like the one that left a doubt, which would only load the same again."""
        cover = cover_in(order.payload)
        for doubt in self._doubts_for(cover):
            if doubt.cover.functions != cover.functions:
                return doubt.cover.submission != cover.submission
            return doubt.session != session_of(order.key) or self._is_covered(doubt.look, cover)
        return bool(self._outdated(cover))

    def note_unwatched(self, has_imported: bool) -> None:
        """After a task with no cover, in a process that may keep what it has read."""
        if _ANY not in self._doubts:
            read = [*sources.objects, *self._places.opened()]
            if read or has_imported:
                look = Look(Kind.READS, read[0]) if read else Look(Kind.IMPORTS, "a module")
                self._doubts[_ANY] = _Doubt(look, _NO_COVER)

    def _unlisted(self, found: list[Look]) -> list[Look]:
        """What Arrow has read on S3, and libraries on their import."""
        opened = set(self._places.opened()).difference(each.place for each in found)
        for look in found if opened else ():
            opened.discard(os.path.realpath(look.place))
        objects = (Look(Kind.OBJECT, f"s3://{each}") for each in list(sources.objects))
        return [*objects, *(Look(Kind.READS, each) for each in sorted(opened))]

    def uncovered(self, order: Execute, found: list[Look], may_hold: bool) -> str:
        """As in `Done.uncovered`. The process `may_hold` things in the user's own modules."""
        cover, found = cover_in(order.payload), found + self._unlisted(found)
        owners = session_of(order.key), 0, *self._setup.context.plugins
        of_set_up = [self._of_set_up[each] for each in owners if each in self._of_set_up]
        made = [look for each in of_set_up for look in each if look.kind == Kind.MAKES]
        data, earlier = list(self._data_in(made + found)), list(self._doubts_for(cover))
        if stray := next((each for each in data if not self._is_covered(each, cover)), None):
            for keeper in (cover.functions, _ANY) if may_hold else (cover.functions,):
                self._doubts[keeper] = _Doubt(stray, cover, session_of(order.key))
            return _text_of(stray)
        outdated = self._outdated(cover)
        self._note_held(data, cover)
        if earlier:
            return f"followed one that {_text_of(earlier[0].look)}"
        for versions in of_set_up:
            for look in (each for each in versions if each.kind != Kind.MAKES):
                if not (_is_as_then(look, versions[look], cover) and self._is_covered(look, cover)):
                    return f"followed set-up that {_text_of(look)}"
        return outdated and f"may have used another version of {outdated}"

    def _doubts_for(self, cover: Cover) -> list[_Doubt]:
        return [self._doubts[each] for each in (_ANY, cover.functions) if each in self._doubts]

    def _outdated(self, cover: Cover) -> str:
        """A module or a file that this process may have in another version."""
        modules = (self._modules.differing(*each) for each in cover.modules.items())
        if self._changed[0] != cover.submission:
            changed = (e for e, was in self._held.items() if not _is_as_then(e, was, _NO_COVER))
            self._changed = cover.submission, list(changed)
        given = (each for each in self._changed[1] if self._is_covered(each, cover))
        stale = (e.place for e in given if not _is_as_then(e, self._held.get(e, 0), cover))
        return next(filter(None, modules), "") or next(stale, "")

    def _note_held(self, data: list[Look], cover: Cover) -> None:
        tagged = (
            e for e in data if e.kind == Kind.OBJECT and _is_as_then(e, _version_of(e), cover)
        )
        reads = chain((each for each in data if each.kind == Kind.READS), tagged)
        for look in islice(reads, FIRST_READS - self._reads[cover.functions]):
            if look not in self._held:
                self._held[look] = _version_of(look)
                self._reads[cover.functions] += 1
        while len(self._held) > MOST_HELD:
            del self._held[next(iter(self._held))]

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
            elif look.kind == Kind.IMPORTS:
                yield from [look] * self._modules.has(look.place)  # and not from an upload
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


def _version_of(look: Look) -> int:
    """Of what the latest task has looked at."""
    if look.kind == Kind.OBJECT:
        return digest_of(looks.tags.get(look.place))
    return version_of(status_of(look.place))


def _is_as_then(look: Look, version: int, cover: Cover) -> bool:
    if look.kind == Kind.OBJECT:
        return entry(Sort.OBJECT, look.place, version) in cover.entries
    return version == version_of(status_of(look.place))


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
    }.get(look.kind, "looked at {}, which its fingerprint lacks in that version").format(look.place)
