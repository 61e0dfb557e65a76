"""Reads records on a client that lacks system/native/objects. See records.h for their format."""

from __future__ import annotations

import struct
import sys
from collections.abc import Callable
from typing import Any

from slackwater.serialization import set_tables

(CONSTANT, INT, FLOAT, TEXT, NAME, BYTES, AGAIN, PICKLED, TUPLE, LIST, SET, FROZENSET) = range(12)
DICT, INSTANCE, NAMED_TUPLE, CALL, MAPPING = range(12, 17)
_RECURS = 0x80
_FLOAT = struct.Struct("d")


class Reader:
    def __init__(self, data: memoryview, pickled: list[Any], shared: list[tuple[int, Any]]) -> None:
        self._data, self._at = data, 0
        self._pickled, self._shared = iter(pickled), dict(shared)
        self._recurring = dict(shared)  # by offset

    def take(self) -> Any:
        offset, tag = self._at, self._bytes(1)[0]
        if tag == FLOAT:
            return _FLOAT.unpack(self._bytes(8))[0]
        number = self._number()
        if tag == INT:
            return number >> 1 ^ -(number & 1)
        if tag == AGAIN:
            return self._recurring[number]

        def noted(made: Any) -> Any:
            if tag & _RECURS:
                self._recurring.setdefault(offset, made)
            return made

        return self._shared.get(offset, noted(self._new(tag & ~_RECURS, number, noted)))

    def _new(self, tag: int, number: int, noted: Callable[[Any], Any]) -> Any:
        """What may be within itself is `noted` before it is filled."""
        if tag == CONSTANT:
            return (None, False, True)[number]
        if tag in (TEXT, NAME):
            text = str(self._bytes(number), "utf-8")
            return sys.intern(text) if tag == NAME else text
        if tag == BYTES:
            return bytes(self._bytes(number))
        if tag == PICKLED:
            return next(self._pickled)
        if tag == TUPLE:
            return tuple(self._items([], number))
        if tag == LIST:
            return self._items(noted([]), number)
        if tag == DICT:
            return self._entries(noted({}), number)
        if tag in (SET, FROZENSET):
            kind, members = set if tag == SET else frozenset, self._items([], number)
            if not (slots := bytes(self._bytes(self._number()))):
                return kind(members)
            return set_tables.with_table(kind, members, (slots, self._number()))
        if not isinstance(its_class := self.take(), type):
            raise TypeError(f"a stored object's class is now {its_class!r}")
        return self._with_class(its_class, tag, number, noted)

    def _with_class(self, kind: Any, tag: int, count: int, noted: Callable[[Any], Any]) -> Any:
        if tag == INSTANCE:
            made = noted(kind.__new__(kind))
            if hasattr(kind, "__setstate__"):
                made.__setstate__(self._entries({}, count))
            else:
                self._entries(object.__getattribute__(made, "__dict__"), count)
            return made
        items = self._items([], count)
        if tag == NAMED_TUPLE and len(getattr(kind, "_fields", ())) == count:
            return tuple.__new__(kind, items)
        made = kind(*items)
        return self._entries(made, self._number()) if tag == MAPPING else made

    def _items(self, items: list[Any], count: int) -> list[Any]:
        for _ in range(count):
            items.append(self.take())
        return items

    def _entries(self, table: dict[Any, Any], count: int) -> dict[Any, Any]:
        for _ in range(count):
            dict.__setitem__(table, self.take(), self.take())
        return table

    def _bytes(self, size: int) -> memoryview:
        self._at += size
        return self._data[self._at - size : self._at]

    def _number(self) -> int:
        number = shift = 0
        while (byte := self._bytes(1)[0]) >= 0x80:
            number, shift = number | (byte & 0x7F) << shift, shift + 7
        return number | byte << shift
