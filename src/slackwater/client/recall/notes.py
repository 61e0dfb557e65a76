"""What each run of a script leaves with its submissions, for later runs to go by."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64

from slackwater.system.changes import ANSWERED, APPENDED, NEW, READING, REMOVED, WRITTEN
from slackwater.system.versions import digest_of

BLOCK_BYTES = 1 << 20
GONE = 1  # the version of a file that the script has removed


class Notes(msgspec.Struct, array_like=True):
    sizes: dict[int, list[int]] = {}  # the cluster's, by the number of the question
    versions: list[tuple[int, int]] = []  # digests of a name, and of what it left or read there
    turns: list[int] = []  # the futures that `as_completed` has given it


def merged(stored: Iterable[bytes]) -> Notes:
    whole = Notes()
    for each in (msgspec.msgpack.decode(it, type=Notes) for it in stored):
        whole.sizes |= each.sizes
        whole.versions += each.versions
        whole.turns += each.turns
    return whole


class Change(NamedTuple):
    name: str
    version: int  # a digest, or 0 if the script has only added to its end
    is_new: bool  # this run has made it or, if it is gone, had not written it


class OwnFiles:
    """The files, objects and tables that the script itself writes, and its tasks may read.

    Its reads are gathered on the way, for the caller to take.
    """

    def __init__(self, log: str) -> None:
        self._log, self._place = log, 0
        self._kinds: dict[str, set[int]] = {}
        self._given = set[str]()
        self.reads = set[str]()  # of what its earlier runs' tasks have changed
        self.answers = list[tuple[int, int]]()  # digests of its queries, and of their answers

    def changed(self) -> Iterator[Change]:
        """Since the last call."""
        with open(self._log, "rb") as log:
            log.seek(self._place)
            *entries, _ = log.read().split(b"\0")
        latest = dict[str, str]()
        for entry in entries:
            self._place += len(entry) + 1
            version, _, name = os.fsdecode(entry[1:]).partition(" ")
            if entry[0] == READING:
                self.reads.add(name)
            elif entry[0] == ANSWERED:
                self.answers.append((digest_of(name), digest_of(version)))
            else:
                self._kinds.setdefault(name, set()).add(entry[0])
                latest[name] = version
        for name, version in latest.items():
            if APPENDED in (kinds := self._kinds[name]) and WRITTEN not in kinds:
                yield Change(name, 0, NEW in kinds)
            elif version := version or _content(name):
                self._given.add(name)
                yield Change(name, digest_of(version), NEW in kinds)
            elif REMOVED in kinds:
                yield Change(name, GONE, name not in self._given)


def _content(path: str) -> str:
    """Empty if it has gone."""
    digest = xxh3_64()
    try:
        with open(path, "rb") as file:
            while block := file.read(BLOCK_BYTES):
                digest.update(block)
    except OSError:
        return ""
    return digest.hexdigest()
