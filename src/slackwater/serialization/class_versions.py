"""Says which of two copies of a class's part is the later. See journal/script-classes.md.

A change is noticed by its digest, when the class is next sent or loaded. A client's change is later
than all that tasks have done to what it sent before. Tasks' changes are in the order of their keys.
"""

from __future__ import annotations

import itertools
import marshal
import weakref
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from slackwater.serialization import appends, contents
from slackwater.serialization.class_parts import Parts
from slackwater.serialization.glances import Watch

MOST_REMEMBERED = 32  # of the versions that one has come from
_WITHOUT_REFERENCES = 2  # a version of marshal's format
_ABSENT = object()


class Version(NamedTuple):
    by_client: int
    by_task: int
    digest: bytes | None  # None if it has none, and then a client takes it to have changed
    root: bytes | None  # dicts or lists that have the same differ only in what each has gained
    size: int  # of a dict
    past: tuple[tuple[int, int], ...] = ()  # the orders of those that it has come from
    length: int = -1  # of a list
    added: appends.Added = ()  # to it, since its root

    @property
    def order(self) -> tuple[int, int]:
        return self.by_client, self.by_task

    def rivals(self, other: Version) -> bool:
        """Whether each has a change that the other lacks."""
        if self.order == other.order:
            return False
        earlier, later = (self, other) if self.order < other.order else (other, self)
        is_forgotten = len(later.past) == MOST_REMEMBERED and earlier.order < later.past[0]
        return bool(earlier.by_task) and earlier.order not in later.past and not is_forgotten


Stamp = dict[str, Version]
NEVER = Version(0, 0, b"", b"", 0)  # of a part that is not there


def packed(stamp: Stamp) -> bytes:
    """Equal stamps have equal bytes. Stored values hold these."""
    return marshal.dumps({name: tuple(stamp[name]) for name in sorted(stamp)}, _WITHOUT_REFERENCES)


def unpacked(data: bytes) -> Stamp:
    return {name: Version(*each) for name, each in marshal.loads(data).items()}


class Ledger:
    """What this process knows of a class. It refers to nothing that would keep the class alive."""

    def __init__(self, stamp: Stamp) -> None:
        self.stamp = stamp
        self.ids: dict[str, int] = {}  # of its parts
        self._watches: defaultdict[str, Watch] = defaultdict(Watch)

    def note_changes(self, parts: Parts, task: int | None, names: Iterable[str] = ()) -> None:
        """They are that task's, or else a client's. With `names`, only those parts are read."""
        for name in names or parts.values.keys() | self.stamp.keys():
            value, old = parts.values.get(name, _ABSENT), self.stamp.get(name, NEVER)
            digest = b"" if value is _ABSENT else self._watches[name].digest(value)
            is_new_dict = isinstance(value, dict) and self.ids.get(name, id(value)) != id(value)
            self.ids[name] = id(value)
            if digest == old.digest and not is_new_dict and (digest, task) != (None, None):
                continue
            order = (old.by_client + 1, 0)
            if task is not None:
                order = old.by_client, max(old.by_task + 1, task)
            root, added, length = old.root, NEVER.added, _length(value)
            if task is not None and _is_longer(value, old):
                added = appends.with_more(old.added, task, length - old.length)
            elif is_new_dict or not _has_grown(value, old):
                root = str(order).encode() + (digest or b"")
            past = (*old.past, old.order)[-MOST_REMEMBERED:]
            self.stamp[name] = Version(*order, digest, root, _size(value), past, length, added)

    def note_loaded(self, parts: Parts, names: Iterable[str]) -> None:
        """A load has changed them, and a copy's digest need not be its original's."""
        for name in parts.values.keys() & self.stamp.keys() & set(names):
            value, self.ids[name] = parts.values[name], id(parts.values[name])
            version = self.stamp[name]
            self.stamp[name] = version._replace(digest=contents.digest(value), size=_size(value))


ledgers: weakref.WeakKeyDictionary[type, Ledger] = weakref.WeakKeyDictionary()


def _size(value: Any) -> int:
    return len(value) if isinstance(value, dict) else -1


def _length(value: Any) -> int:
    return len(value) if type(value) is list else -1


def _is_longer(value: Any, old: Version) -> bool:
    if not 0 <= old.length < _length(value) or old.digest is None:
        return False
    return contents.digest(value[: old.length]) == old.digest


def _has_grown(value: Any, old: Version) -> bool:
    if not 0 <= old.size < _size(value) or old.digest is None:
        return False
    return contents.digest(dict(itertools.islice(value.items(), old.size))) == old.digest
