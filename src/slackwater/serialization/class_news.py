"""Tells a task of its client's changes to a class that it gets only inside an earlier result."""

from __future__ import annotations

import contextlib
import sys
import weakref
from collections.abc import Collection, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from slackwater.protocol.base import session_of
from slackwater.protocol.clients import TaskSpec
from slackwater.serialization import class_data
from slackwater.serialization.class_parts import METHODS, is_global
from slackwater.serialization.class_versions import NEVER, Stamp, ledgers, packed, unpacked
from slackwater.serialization.values import deserialize, serialize

News = tuple[str, bytes]  # cloudpickle's name for a class, and its edited parts


@dataclass
class _Reach:
    """The keys of one session whose results may hold a class."""

    first: int
    last: int
    orders: dict[str, Any] = field(default_factory=dict)  # of the parts' versions, at `last`
    outdated: dict[str, int] = field(default_factory=dict)  # the last key before its latest edit


# Set for a submission that has two bulletins, as a class's data may take long to digest.
already_read: ContextVar[set[type]] = ContextVar("already_read")
_reaches: weakref.WeakKeyDictionary[type, dict[int, _Reach]] = weakref.WeakKeyDictionary()
_latest_news: weakref.WeakKeyDictionary[type, tuple[bytes, bytes]] = weakref.WeakKeyDictionary()


class Bulletin:
    """For one submission."""

    _task: int | None = None
    _earlier: Sequence[tuple[type, dict[int, _Reach]]] = ()

    def __init__(self) -> None:
        if Bulletin._task != class_data.task:  # a task's client is its own
            Bulletin._task = class_data.task
            _reaches.clear()
            _latest_news.clear()
        self._began = class_data.sendings
        self._taken: set[type] = set()
        if not class_data.sendings:
            return
        self._earlier = [(kind, dict(reaches)) for kind, reaches in list(_reaches.items())]
        self._lasts = {id(each): each.last for _, all in self._earlier for each in all.values()}
        self._read = already_read.get(set())
        self._news: dict[tuple[Any, ...], tuple[News, ...]] = {}

    def __bool__(self) -> bool:
        return bool(self._earlier)

    def news_for(self, inputs: Collection[int]) -> tuple[News, ...]:
        """What a task must be told if it takes these keys. Equal news is one object."""
        if not self._earlier:
            return ()
        edited: list[tuple[Any, ...]] = []
        for kind, reaches in self._earlier:
            names: set[str] = set()
            for reach in reaches.values():
                last = self._lasts[id(reach)]
                if keys := [key for key in inputs if reach.first <= key <= last]:
                    self._take(kind, reach)
                    names.update(n for n, until in reach.outdated.items() if min(keys) <= until)
            if names:
                edited.append((kind, *sorted(names)))
        if (key := tuple(edited)) not in self._news:
            self._news[key] = tuple(filter(None, (_news_of(*each) for each in edited)))
        return self._news[key]

    def _take(self, kind: type, reach: _Reach) -> None:
        if kind not in self._taken:
            self._taken.add(kind)
            if kind not in self._read:
                self._read.add(kind)
                ledgers[kind].note_changes(class_data.parts_of(kind), class_data.task)
            _note_edits(kind, reach)

    def note_keys(self, tasks: Sequence[TaskSpec]) -> None:
        """Their results may hold the classes that the submission has sent or taken so far."""
        if not self._taken and class_data.sendings == self._began:
            return
        sent = [kind for kind, at in list(class_data.sent_at.items()) if at > self._began]
        for kind in self._taken.union(sent) if tasks else ():
            keys, reaches = [task.key for task in tasks], _reaches.setdefault(kind, {})
            first, last = min(keys), max(keys)
            reach = reaches.setdefault(session_of(first), _Reach(first, 0))
            _note_edits(kind, reach)
            reach.first, reach.last = min(reach.first, first), max(reach.last, last)


def _note_edits(kind: type, reach: _Reach) -> None:
    for name, version in list(ledgers[kind].stamp.items()):
        if reach.orders.get(name) != version.order:
            reach.orders[name] = version.order
            if reach.last:
                reach.outdated[name] = reach.last


def _news_of(kind: type, *names: str) -> News | None:
    """None if they can't be pickled, which must not fail a task that may never meet the class."""
    stamp, parts = ledgers[kind].stamp, class_data.parts_of(kind).values
    values = {name: parts[name] for name in names if name in parts}
    if METHODS in values:  # which may name other globals than before
        names, values = (METHODS,), {METHODS: kind}
    with contextlib.suppress(Exception):
        versions = packed({name: stamp[name] for name in names})
        told, data = _latest_news.get(kind, (b"", b""))
        if told != versions or METHODS in names or any(stamp[n].digest is None for n in names):
            data = serialize((versions, values)).tobytes()
            _latest_news[kind] = versions, data
        return _cloudpickle()._DYNAMIC_CLASS_TRACKER_BY_CLASS[kind], data
    return None


def catch_up(news: tuple[News, ...]) -> None:
    """Comes after a task's inputs are loaded, and before its code. Payloads name this function."""
    for name, data in news if class_data.met else ():
        if (kind := _cloudpickle()._DYNAMIC_CLASS_TRACKER_BY_ID.get(name)) in class_data.met:
            versions, values = deserialize(memoryview(data), copy=True)
            _apply(kind, unpacked(versions), values)


def _apply(kind: type, stamp: Stamp, values: Any) -> None:
    ledger, parts = ledgers[kind], class_data.parts_of(kind)
    for part, version in stamp.items():
        own, value = ledger.stamp.get(part, NEVER), values.get(part)
        if part == METHODS or version.order <= own.order:  # the methods came as their class
            continue
        if part not in values:
            class_data.remove(kind, part)
        elif version.root == own.root and isinstance(present := parts.values.get(part), dict):
            class_data.add_missing(present, value)
            value = present
        elif is_global(part):
            parts.set_global(part, value)
        else:
            type.__setattr__(kind, part, value)
        ledger.stamp[part], ledger.ids[part] = version, id(value)


def _cloudpickle() -> Any:
    return sys.modules["cloudpickle.cloudpickle"]
