"""What the tasks of a script's earlier runs have left, and what this run clears of that."""

from __future__ import annotations

import os
from collections.abc import Callable

from slackwater.protocol.changes import UNSEEN_FILES, digests_in, path_digest, with_folders
from slackwater.protocol.scripts import MOST_CHANGED, Left

_SIZE = len(UNSEEN_FILES)


def _digests_of(name: str) -> list[bytes]:
    return list(map(path_digest, with_folders(os.fsencode(name))))


class Digests:
    """Of names for the scheduler. One in a folder that is listed needs no place of its own, and
    files take up no folder's room."""

    def __init__(self) -> None:
        self.has_overflowed = False
        self._known = {True: set[bytes](), False: set[bytes]()}  # by whether they are folders'
        self._untold = {True: b"", False: b""}

    def add(self, name: str) -> None:
        digests = _digests_of(name)
        if all(each.isdisjoint(digests) for each in self._known.values()):
            self.add_digest(digests[0], name.endswith("/"))

    def add_digest(self, digest: bytes, is_folder: bool) -> None:
        if len(known := self._known[is_folder]) * _SIZE >= MOST_CHANGED:
            self.has_overflowed = True
        elif digest not in known:
            known.add(digest)
            self._untold[is_folder] += digest

    def take(self) -> bytes:
        untold, self._untold = self._untold, {True: b"", False: b""}
        return (untold[True] + untold[False])[:MOST_CHANGED]


class Leftovers:
    """`ask` gives the scheduler's list, which lags behind the script, and leads for its set-up."""

    def __init__(self, ask: Callable[[], Left]) -> None:
        self._ask = ask
        self._cleared = list[str]()
        self._load()

    def _load(self) -> None:
        self._left = {folders: set(digests_in(its)) for folders, its in self._ask().items()}
        self._emptied = set[bytes]()  # folders, one file at a time
        for name in self._cleared:
            self._strike(name)

    def __bool__(self) -> bool:
        return bool(self._left)

    def clear(self, name: str) -> bool:
        """Returns whether any was there."""
        if was_left := self._strike(name):
            self._cleared.append(name)
        return was_left

    def _strike(self, name: str) -> bool:
        own, *above = _digests_of(name)
        below = self._below(own) if name.endswith("/") else []
        for each in below:
            del self._left[each]
        if own not in (beside := self._left.get(folders := b"".join(above), set())):
            return bool(below)
        beside.remove(own)
        if not beside:
            del self._left[folders]
            self._emptied.update(above[:1])
        return True

    def _below(self, folder: bytes) -> list[bytes]:
        return [each for each in self._left if folder in digests_in(each)]

    def has(self, name: str) -> bool:
        """Whether any is left there, or below it if it ends with a slash."""
        if self._has(name):
            self._load()
        return self._has(name)

    def _has(self, name: str) -> bool:
        digests = _digests_of(name)
        return (name.endswith("/") and bool(self._below(digests[0]))) or any(
            each in self._left.get(b"".join(digests[at:]), ()) for at, each in enumerate(digests, 1)
        )

    def sum_up(self, into: Digests) -> None:
        """If the files are too many, a folder stands for them once none is left in it."""
        if into.has_overflowed:
            for folder in self._emptied.difference(*map(digests_in, self._left)):
                into.add_digest(folder, is_folder=True)
