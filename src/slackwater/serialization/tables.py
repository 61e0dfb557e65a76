"""A long dict of scalars, pickled so that a task process can fill it by a faster means."""

from __future__ import annotations

from collections.abc import Callable
from itertools import chain
from operator import attrgetter
from typing import Any

from slackwater.serialization.canonical import Call


def _insert(table: dict[Any, Any], pairs: list[Any]) -> None:
    table.update(zip(pairs[::2], pairs[1::2], strict=True))


insert: Callable[[dict[Any, Any], list[Any]], object] = _insert  # keys and values come in turn


class Filler:
    """Stored results name this class. Pickle hands it the items, a thousand at a time."""

    def __init__(self) -> None:
        self.table: dict[Any, Any] = {}
        self._odd: list[Any] = []

    def extend(self, items: list[Any]) -> None:
        pairs = self._odd + items
        self._odd = [pairs.pop()] if len(pairs) % 2 else []
        insert(self.table, pairs)

    def append(self, item: Any) -> None:
        self.extend([item])


def stand_in(table: dict[Any, Any]) -> Call:
    """What to pickle instead of it."""
    return Call(attrgetter("table"), (Call(Filler, (), None, chain.from_iterable(table.items())),))
