"""Keeps a write to one of pandas' objects from reaching another, once a value has been loaded.

pandas lets columns, frames and indexes share an array, and copies it before a write. Its pickles
keep the sharing, but not the references by which it knows when to copy.
"""

from __future__ import annotations

import functools
import sys
from collections.abc import Iterator
from operator import methodcaller
from typing import Any

from slackwater.serialization.canonical import Call, names_of

_BLOCK, _SERIES, _INDEX = "Block", "SingleBlockManager", "Index"


@functools.lru_cache(maxsize=1024)
def role_of(kind: type) -> str | None:
    """None unless it is one of pandas' types that hold an array."""
    names = names_of(kind)
    return next((each for each in (_BLOCK, _SERIES, _INDEX) if ("pandas", each) in names), None)


class Owners:
    """Those of one value. A shared array is stored once, and its later owners load a copy."""

    def __init__(self) -> None:
        self.arrays: dict[int, Any] = {}  # by id, with the arrays inside them
        self._written: set[int] = set()  # those of columns; an index never writes

    def reduce(self, owner: Any, role: str) -> Any:
        """NotImplemented unless it needs a copy."""
        if role == _INDEX:
            array = vars(owner).get("_data")
            if array is None or self._written.isdisjoint(self._note(array)):
                return NotImplemented
            make, arguments, *rest = owner.__reduce__()
            if type(parts := arguments[-1]) is not dict or parts.get("data") is not array:
                return NotImplemented  # it is pickled as other indexes
            return make, (*arguments[:-1], parts | {"data": _copy_of(array)}), *rest
        block = owner if role == _BLOCK else owner.blocks[0]
        known = len(self.arrays)
        self._written |= (own := self._note(block.values))
        if len(self.arrays) == known + len(own) or not block.refs.has_reference():
            return NotImplemented
        if role == _SERIES:
            return type(owner).from_array, (_copy_of(block.values), owner.index)
        make, (_, *layout) = block.__reduce__()
        return make, (_copy_of(block.values), *layout)

    def _note(self, array: Any) -> set[int]:
        self.arrays |= (parts := {id(each): each for each in _parts(array)})
        return set(parts)


def _parts(array: Any) -> Iterator[Any]:
    yield array
    kinds = sys.modules["numpy"].ndarray, sys.modules["pandas"].api.extensions.ExtensionArray
    for each in (getattr(array, "_ndarray", None), *getattr(array, "__dict__", {}).values()):
        if isinstance(each, kinds):
            yield from _parts(each)


def _copy_of(array: Any) -> Any:
    """NumPy's own is stored again, since a copy would lose the order of its items in memory."""
    is_numpy = isinstance(array, sys.modules["numpy"].ndarray)
    return array.view() if is_numpy else Call(methodcaller("copy"), (array,))
