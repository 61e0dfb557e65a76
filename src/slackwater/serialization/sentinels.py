"""A client's `object()` is the same object in all its copies, as identity is all that it has.

One that a task makes has no name, since its result must have the same bytes in every run.
"""

from __future__ import annotations

import os
import sys
from typing import Any

from slackwater.serialization import class_data

MOST_NAMED = 10_000  # by one client. They can't be referred to weakly, and so are never freed.

_by_name: dict[bytes, object] = {}
_names: dict[int, bytes] = {}


def reduce(sentinel: object) -> Any:
    if id(sentinel) not in _names and class_data.is_client() and len(_names) < MOST_NAMED:
        _by_name[name := os.urandom(12)] = sentinel
        _names.setdefault(id(sentinel), name)
    return (named, (_names[id(sentinel)],)) if id(sentinel) in _names else NotImplemented


def name_in_dataclasses(value: Any) -> str | None:
    """Of one of that module's own sentinels, such as MISSING, which pickle would copy."""
    if type(value).__module__ != "dataclasses":
        return None
    return next((n for n, each in vars(sys.modules["dataclasses"]).items() if each is value), None)


def named(name: bytes) -> object:
    """Stored values name this function."""
    sentinel = _by_name.setdefault(name, object())
    _names.setdefault(id(sentinel), name)
    return sentinel
