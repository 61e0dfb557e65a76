"""Tells whether a large Python value has changed, in far less time than unpickling it takes.

Containers and plain instances are compared member by member, by identity. What can't be looked
into that way, such as an array, is fingerprinted.
"""

from __future__ import annotations

import ctypes
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, compress
from operator import attrgetter, is_
from types import BuiltinFunctionType, NoneType
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.serialization import fingerprint

_IMMUTABLE = frozenset(
    {NoneType, bool, int, float, complex, str, bytes, range, type, BuiltinFunctionType}
)
_DICTS = (dict, defaultdict, Counter)
_LARGE = 64  # from this length, a container's own memory is read instead of its members
_LARGE_DICT = _LARGE if sys.version_info < (3, 14) else sys.maxsize  # 3.14 has no dict versions
_WORD = ctypes.sizeof(ctypes.c_size_t)
_HEAP_TYPE = 1 << 9


class Snapshot:
    def __init__(self, value: Any) -> None:
        self._collections: list[Any] = []  # small lists, sets and dicts
        self._small_dicts: list[dict[Any, Any]] = []
        self._large: list[Any] = []
        self._pinned: list[Any] = []  # so that no new member can take an old one's address
        self._default_dicts: list[Any] = []
        self._instances: list[Any] = []
        self._opaque: list[Any] = []
        self._survey(value)
        self._members = list(self._current_members())
        self._summary = self._summarise()

    def is_intact(self) -> bool:
        summary = self._summarise()
        return (
            summary[0] is not None
            and summary == self._summary
            and all(map(is_, self._current_members(), self._members))
        )

    def _summarise(self) -> tuple[int | None, list[int], list[int]]:
        return (
            fingerprint(self._opaque),
            list(map(len, self._collections)),
            list(map(_stamp, self._large)),
        )

    def _current_members(self) -> Iterator[Any]:
        return chain(
            chain.from_iterable(self._collections),
            chain.from_iterable(map(dict.values, self._small_dicts)),
            map(attrgetter("default_factory"), self._default_dicts),
            map(type, self._instances),
            map(vars, self._instances),
        )

    def _survey(self, value: Any) -> None:
        seen: set[int] = set()
        pending: list[Iterable[Any]] = [(value,)]
        while pending:
            members = pending.pop()
            kinds = {kind for kind in set(map(type, members)) if not _is_immutable(kind)}
            if kinds:
                for member in compress(members, map(kinds.__contains__, map(type, members))):
                    if id(member) not in seen:
                        seen.add(id(member))
                        self._file(member, pending)

    def _file(self, member: Any, pending: list[Iterable[Any]]) -> None:
        kind = type(member)
        if kind is tuple or kind is frozenset:
            pending.append(member)
        elif kind is list or kind is set:
            if len(member) >= _LARGE:
                self._large.append(member)
                self._pinned += member
            else:
                self._collections.append(member)
            pending.append(member)
        elif kind in _DICTS:
            if len(member) >= _LARGE_DICT:
                self._large.append(member)
            else:
                self._collections.append(member)
                self._small_dicts.append(member)
            pending += (member, member.values())
            if kind is defaultdict:
                self._default_dicts.append(member)
                pending.append((member.default_factory,))
            elif kind is Counter:
                self._instances.append(member)
                pending.append((vars(member),))
        elif _is_plain(kind):
            self._instances.append(member)
            pending.append((vars(member),))
        else:
            self._opaque.append(member)


def _stamp(container: Any) -> int:
    """A dict's version number, or a hash of the table of addresses in a list or set."""
    fields = id(container) + object.__basicsize__  # see dictobject.h, listobject.h and setobject.h

    def field(index: int) -> int:
        return ctypes.c_size_t.from_address(fields + index * _WORD).value

    if isinstance(container, dict):
        return field(1)
    if isinstance(container, list):
        address, words = field(1), len(container)
    else:
        address, words = field(3), 2 * (field(2) + 1)
    return xxh3_64_intdigest(memoryview((ctypes.c_size_t * words).from_address(address)))


def _is_immutable(kind: type) -> bool:
    if kind.__module__ == "numpy":
        return kind.__name__.startswith(("int", "uint", "float", "bool", "str_", "datetime64"))
    return kind in _IMMUTABLE or kind.__module__ in ("datetime", "decimal")


def _is_plain(kind: type) -> bool:
    """Whether all of an instance's state is in its __dict__. pandas fills caches as it reads."""
    return (
        kind.__dictoffset__ != 0
        and kind.__basicsize__ == Snapshot.__basicsize__
        and not kind.__module__.startswith(("pandas", "xarray"))
        and all(
            base.__flags__ & _HEAP_TYPE and not vars(base).get("__slots__")
            for base in kind.__mro__[:-1]
        )
    )
