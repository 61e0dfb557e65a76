"""Hashes plain data natively, up to a hundred times as fast as `contents` walks it."""

from __future__ import annotations

import contextlib
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Set
from typing import Any

from slackwater.serialization import caches, native, records


class _NotPlain(Exception):
    pass


def digest(value: Any) -> bytes | None:
    """None unless it holds only scalars, the standard containers, and instances that are no more
    than their fields. The same for a value and a copy of it."""
    known: dict[type, native.Treatment] = {}

    def learn(kind: type) -> native.Treatment:
        known[kind] = native.Treatment(_parts_of(kind), kind.__name__)
        return known[kind]

    with contextlib.suppress(_NotPlain, NotImplementedError):
        return native.digester(known, learn)(value)[0].to_bytes(8)
    return None


def _parts_of(kind: type) -> native.Hook:
    if kind in (set, frozenset):
        return _in_order
    if kind in (defaultdict, Counter, OrderedDict):
        return lambda table: (dict(table), getattr(table, "__dict__", None))
    if kind is deque:
        return list
    if issubclass(kind, type) or not (plain := records.plain_kind(kind)) or caches.may_be_in(kind):
        raise _NotPlain
    return vars if plain == records.INSTANCE else tuple


def _in_order(members: Set[Any]) -> list[Any]:
    if (kinds := set(map(type, members))) <= {str} or kinds == {int}:
        return sorted(members)
    raise _NotPlain
