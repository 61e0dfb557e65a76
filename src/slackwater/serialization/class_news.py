"""Tells a task of its client's changes to a class that it gets only inside an earlier result."""

from __future__ import annotations

import contextlib
import sys
import weakref
from collections.abc import Collection, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from slackwater.protocol.base import session_of
from slackwater.protocol.clients import TaskSpec
from slackwater.serialization import class_data, tallies
from slackwater.serialization.class_versions import ledgers, unpacked, version_of
from slackwater.serialization.values import deserialize, serialize

News = tuple[str, tuple[int, int], bytes]  # cloudpickle's name for a class, its version, and itself


@dataclass
class _Reach:
    """The keys of one session whose results may hold a class."""

    first: int
    last: int
    version: tuple[int, int] | None = None  # of the class, at `last`
    outdated: int = 0  # the last key before its latest edit


# Set for a submission that has two bulletins, as a class's data may take long to digest.
already_read: ContextVar[set[type]] = ContextVar("already_read")
_reaches: weakref.WeakKeyDictionary[type, dict[int, _Reach]] = weakref.WeakKeyDictionary()
_latest_news: weakref.WeakKeyDictionary[type, News] = weakref.WeakKeyDictionary()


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
        self._news: dict[tuple[type, ...], tuple[News, ...]] = {}

    def __bool__(self) -> bool:
        return bool(self._earlier)

    def news_for(self, inputs: Collection[int]) -> tuple[News, ...]:
        """What a task must be told if it takes these keys. Equal news is one object."""
        if not self._earlier:
            return ()
        edited: dict[type, None] = {}
        for kind, reaches in self._earlier:
            for reach in reaches.values():
                last = self._lasts[id(reach)]
                if keys := [key for key in inputs if reach.first <= key <= last]:
                    self._take(kind, reach)
                    if min(keys) <= reach.outdated:
                        edited[kind] = None
        if (key := tuple(edited)) not in self._news:
            self._news[key] = tuple(filter(None, map(_news_of, edited)))
        return self._news[key]

    def _take(self, kind: type, reach: _Reach) -> None:
        if kind not in self._taken:
            self._taken.add(kind)
            if kind not in self._read:
                self._read.add(kind)
                class_data.note_changes(kind)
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
    if reach.version != (version := version_of(ledgers[kind].stamp)):
        reach.version, reach.outdated = version, reach.last


def _news_of(kind: type) -> News | None:
    """None if it can't be pickled, which must not fail a task that may never meet the class."""
    news = _latest_news.get(kind)
    with contextlib.suppress(Exception):
        if news is None or news[1] != version_of(ledgers[kind].stamp):
            data = serialize(kind).tobytes()
            name = _cloudpickle()._DYNAMIC_CLASS_TRACKER_BY_CLASS[kind]
            news = _latest_news[kind] = name, version_of(ledgers[kind].stamp), data
        return news
    return None


def take_news(news: tuple[News, ...]) -> None:
    """Comes after a task's inputs are loaded, and before its code. Payloads name this function."""
    for name, version, data in news:
        if (kind := _if_met(name)) is not None and version > version_of(ledgers[kind].stamp):
            deserialize(memoryview(data), copy=True)


def catch_up(news: tuple[tuple[str, bytes], ...]) -> None:
    """The payloads of version 0.4 name this function. They bring only the edited parts."""
    for name, data in news:
        if (kind := _if_met(name)) is not None:
            versions, values = deserialize(memoryview(data), copy=True)
            own = class_data.note_changes(kind).stamp
            whole = tallies.with_later_parts(kind, own, unpacked(versions), values)
            class_data.note_load(kind, whole)


def _if_met(name: str) -> type | None:
    kind = _cloudpickle()._DYNAMIC_CLASS_TRACKER_BY_ID.get(name) if class_data.met else None
    return kind if kind in class_data.met else None


def _cloudpickle() -> Any:
    return sys.modules["cloudpickle.cloudpickle"]
