"""Keeps a second run from disturbing the variables, datasets, events and queues of others.

Each value says which tasks' families gave it. A fenced run may replace only its family's, and may
use a queue only if no item has passed between that family and anyone else.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from enum import Enum, auto
from hashlib import blake2b
from itertools import islice

from slackwater.core.scheduler.again.families import Families
from slackwater.core.scheduler.durable import Durable
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun
from slackwater.core.state.family import Deed
from slackwater.core.state.stored import Signature, StoredDataset, StoredItem
from slackwater.protocol import coordination as steps
from slackwater.protocol.families import Author

_Value = StoredItem | StoredDataset
_DISPLACED = b"\0displaced"  # with a name: someone else has replaced or removed the family's value


class Verdict(Enum):
    ALLOW = auto()
    SKIP = auto()  # it has been done already
    STOP = auto()


def _digest(name: str, data: bytes = b"") -> int:
    return int.from_bytes(blake2b(name.encode() + data, digest_size=8).digest(), signed=True)


def _givers(value: _Value) -> list[int]:
    return value.signature.lineage if value.signature else []


class Authorship:
    def __init__(self, cluster: Cluster, durable: Durable) -> None:
        self._cluster = cluster
        self._durable = durable
        self._families = Families(cluster)

    def signature(self, by: Author | None) -> Signature | None:
        if by is None:
            return None
        head = self._families.head(by.task)
        is_again = by.is_fenced or head != by.task  # a `repeatable` child is not fenced
        return Signature(self._families.lineage(by.task), head if is_again else 0)

    def of_dataset(self, by: Author | None, name: str, description: bytes | None) -> Verdict:
        """None stands for its removal."""
        if not (by and by.is_fenced):
            return Verdict.ALLOW
        head = self._families.head(by.task)
        if name in self._durable.datasets:
            _, old = self._durable.datasets[name]
            return self._replacing(head, old, old.description == description)
        revives = description is not None and self._was_displaced(head, name)
        return Verdict.STOP if revives and not self._is_resumed(head) else Verdict.ALLOW

    def of_step(self, by: Author | None, step: steps.Step, rows: Sequence[int]) -> Verdict:
        """`rows` are the items of its name."""
        if not (by and by.is_fenced):
            return Verdict.ALLOW
        head, items = self._families.head(by.task), self._durable.shared.items
        first = items[rows[0]] if rows else None
        match step:
            case steps.Set() | steps.Clear() if first:
                is_same = isinstance(step, steps.Set) and step.item.data == first.data
                verdict = self._replacing(head, first, is_same)
                if first.owned:  # a variable
                    return verdict
            case steps.Set(name) if self._was_displaced(head, name):
                verdict = Verdict.STOP
            case steps.Set(name, owned=False) if self._has_shared(head, name):
                verdict = Verdict.STOP  # someone has acted on this event, and cleared it
            case steps.Append(name, item) if not self._is_private(head, name, rows, 1):
                was_put = _digest(name, item.data) in self._families.deeds(head, Deed.PUT)
                verdict = Verdict.SKIP if was_put else Verdict.STOP
            case steps.Take(name, count) if not self._is_private(head, name, rows, count):
                verdict = Verdict.STOP
            case _:
                return Verdict.ALLOW
        return Verdict.ALLOW if self._is_resumed(head) else verdict

    def read(self, by: Author | None, value: _Value) -> None:
        """A run that has seen its forerunner's value might count on from there."""
        if by and by.is_fenced:
            head = self._families.head(by.task)
            if head in _givers(value) and not _is_from_second_run(value, head):
                self._families.record([head], Deed.SHARED, [_digest(value.name)])

    def displaced(self, by: Author | None, values: Iterable[_Value]) -> None:
        """They are about to be replaced or removed, which a giver's second run must not undo."""
        own = self._families.lineage(by.task) if by else []
        for value in values:
            if others := [each for each in _givers(value) if each not in own]:
                self._families.record(others, Deed.SHARED, [_digest(value.name, _DISPLACED)])

    def removed(self, by: Author | None, rows: Sequence[int]) -> None:
        """Each item joins the families that gave it to those that take it."""
        takers = set(self._families.lineage(by.task) if by else ())
        for item in map(self._durable.shared.items.__getitem__, rows):
            if strangers := sorted(takers.symmetric_difference(_givers(item))):
                self._families.record(strangers, Deed.SHARED, [_digest(item.name)])

    def put(self, by: Author | None, name: str, data: bytes) -> None:
        if by is not None:
            self._families.record(self._families.lineage(by.task), Deed.PUT, [_digest(name, data)])

    def _replacing(self, head: int, old: _Value, is_same: bool) -> Verdict:
        is_inherited = head in _givers(old) and not self._has_shared(head, old.name)
        if (is_inherited or _is_from_second_run(old, head)) and not old.outdated:
            return Verdict.ALLOW
        return Verdict.SKIP if is_same else Verdict.STOP

    def _is_private(self, head: int, name: str, rows: Sequence[int], count: int) -> bool:
        """Going by the queue's first `count` items, or by all if that is 0."""
        items = map(self._durable.shared.items.__getitem__, islice(rows, count or None))
        are_own = all(_is_from_second_run(item, head) for item in items)
        return are_own and not self._has_shared(head, name)

    def _has_shared(self, head: int, name: str) -> bool:
        return _digest(name) in self._families.deeds(head, Deed.SHARED)

    def _was_displaced(self, head: int, name: str) -> bool:
        return _digest(name, _DISPLACED) in self._families.deeds(head, Deed.SHARED)

    def _is_resumed(self, head: int) -> bool:
        """A backup has it as unfinished, with its queues and events as they were then."""
        task = self._cluster.tasks.get(head)
        return task is not None and not task.made and self._cluster.begun.get(head) == Begun.RESUMED


def _is_from_second_run(value: _Value, head: int) -> bool:
    return value.signature is not None and value.signature.head == head
