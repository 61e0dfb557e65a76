"""Says which of two copies of a class is the later. See journal/script-classes.md.

An edit is noticed by a digest, when the class is next sent or loaded. Digests never leave their
process: a stamp says only when each part was last edited, by a client and then by a task.
"""

from __future__ import annotations

import marshal
import weakref
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from slackwater.serialization import seeded
from slackwater.serialization.class_parts import Parts
from slackwater.serialization.glances import Watch

Stamp = dict[str, tuple[Any, ...]]  # two counts for each part, and more if version 0.4 wrote it
NEVER = 0, 0

_WITHOUT_REFERENCES = 2  # a version of marshal's format
_ABSENT = b""  # as a digest


def packed(stamp: Stamp) -> bytes:
    """Equal stamps have equal bytes. Stored values hold these."""
    return marshal.dumps(dict(sorted(stamp.items())), _WITHOUT_REFERENCES)


def unpacked(data: bytes) -> Stamp:
    return dict(marshal.loads(data))


def edit_of(stamp: Stamp, part: str) -> tuple[int, ...]:
    return stamp.get(part, NEVER)[:2]


def version_of(stamp: Stamp) -> tuple[int, int]:
    """Of the whole class. Every edit makes it greater."""
    return sum(each[0] for each in stamp.values()), sum(each[1] for each in stamp.values())


@dataclass
class Ledger:
    """What this process knows of a class. It refers to nothing that would keep the class alive."""

    stamp: Stamp
    is_edited: bool = False  # or defined here
    is_outdated: bool = False  # so the next load replaces it
    as_loaded: bytes = b""  # the class itself, if a task's changes to it are to be undone
    stamp_as_loaded: Stamp = field(default_factory=dict)
    _loaded: dict[str, bytes | None] = field(default_factory=dict)  # its parts' digests
    _latest: dict[str, bytes | None] = field(default_factory=dict)
    _watches: defaultdict[str, Watch] = field(default_factory=lambda: defaultdict(Watch))

    def note_load(self, parts: Parts, task: int | None) -> None:
        self.stamp_as_loaded = self.stamp
        self._loaded = self._latest = self._digests(parts, task)

    def note_changes(self, parts: Parts, task: int | None) -> None:
        """They are that task's, or else a client's, for which a part with no digest has changed."""
        before, now, stamp = self._latest, self._digests(parts, task), dict(self.stamp)
        for name in before.keys() | now.keys():
            digest = now.get(name, _ABSENT)
            if digest != before.get(name, _ABSENT) or (digest, task) == (None, None):
                by_client, by_task, *rest = stamp.get(name, NEVER)
                edit = (by_client + 1, 0) if task is None else (by_client, max(by_task + 1, task))
                stamp[name], self.is_edited = (*edit, *rest), True
        self.stamp, self._latest = stamp, now

    def changed(self) -> list[str]:
        """The parts that were last seen to differ from what was loaded."""
        return sorted({name for name, _ in self._loaded.items() ^ self._latest.items()})

    def _digests(self, parts: Parts, task: int | None) -> dict[str, bytes | None]:
        values: dict[str, Any] = parts.values | parts.members
        if task is not None:
            for name in seeded.parts_in(parts):
                values[name] = type(values[name]), getattr(values[name], "__name__", "")
        return {n: self._watches[n].digest(each, task is None) for n, each in values.items()}


ledgers: weakref.WeakKeyDictionary[type, Ledger] = weakref.WeakKeyDictionary()
