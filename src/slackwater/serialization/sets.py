"""Pickles a set so that it keeps its order, or else has the same one in every process."""

from __future__ import annotations

import contextlib
import io
import pickle
import sys
from operator import itemgetter
from types import NoneType
from typing import Any

from slackwater.config.limits import KIB
from slackwater.serialization import nans, native, set_tables

_SCALARS = frozenset({NoneType, bool, int, float, str, bytes})
_STABLE = frozenset({bool, int, str, bytes})  # hash alike in every worker
_OF_VALUES = ("datetime", "decimal", "fractions", "numpy", "pandas", "pathlib", "uuid")
_NONE_HASHES_ALIKE = sys.version_info >= (3, 12)
_has_set = native.finder(pickle.EMPTY_SET + pickle.MEMOIZE + pickle.MARK)
_has_frozenset = native.finder(pickle.FROZENSET + pickle.MEMOIZE)


def may_be_in(chunks: list[Any]) -> bool:
    """A chunk that is much longer than pickle's 64 KiB frames is one bytes or string."""
    for chunk in chunks:
        if len(chunk) <= 128 * KIB and (_has_set(chunk) or _has_frozenset(chunk)):
            return True
    return False


def _sort_key(member: Any) -> str:
    """Orders set members the same in every process. Raises TypeError for unknown kinds."""
    kind = type(member)
    if kind in _SCALARS:
        return hex(member) if kind is int else repr(member)
    if isinstance(member, tuple) and not hasattr(member, "__dict__"):
        return f"({','.join(map(_sort_key, member))})"
    if kind is frozenset:
        return f"{{{','.join(sorted(map(_sort_key, member)))}}}"
    if kind.__module__ in ("datetime", "decimal", "numpy", "uuid") or kind is type:
        return repr(member)
    raise TypeError


def sorted_if_unstable(members: Any) -> list[Any] | None:
    """None, NaN and classes hash by address, so sets that hold them vary between processes.

    Other sets are left in their own order, which is the one that a single machine would see.
    Raises TypeError for members of unknown kinds.
    """
    if _STABLE.issuperset(map(type, members)):
        return None
    keys = list(map(_sort_key, members))
    if not any(word in key for key in keys for word in ("None", "nan", "NaN", "NaT", "<class")):
        return None
    return [member for _, member in sorted(zip(keys, members, strict=True), key=itemgetter(0))]


def have_own_hashes(members: Any) -> bool:
    """Whether they hash alike in every worker, as far as can be seen, and not by address."""
    if _STABLE.issuperset(map(type, members)):
        return True
    with contextlib.suppress(RecursionError):
        return all(map(_has_own_hash, members))
    return False


def _has_own_hash(member: Any) -> bool:
    """Other objects, or their classes, may refer back to their set. Only pickle can load that."""
    kind: Any = type(member)
    if member is None:
        return _NONE_HASHES_ALIKE
    if kind.__hash__ is object.__hash__ or isinstance(member, type):
        return False
    if kind is tuple or kind is frozenset:
        return all(map(_has_own_hash, member))
    if kind in _SCALARS or str(kind.__module__).partition(".")[0] in _OF_VALUES:
        return kind.__name__ == "NAType" or bool(member == member)  # NaN hashes by address
    return False


class _ViewReader(io.RawIOBase):
    """A file over a view, which BytesIO would copy."""

    def __init__(self, view: memoryview) -> None:
        self.rest = view

    def readinto(self, target: Any) -> int:
        size = min(len(target), len(self.rest))
        target[:size], self.rest = self.rest[:size], self.rest[size:]
        return size


class Unpickler(pickle.Unpickler):
    def __init__(self, stream: memoryview, buffers: list[memoryview]) -> None:
        super().__init__(_ViewReader(stream), buffers=buffers)
        self.sets: dict[int, tuple[Any, int]] = {}  # with how many members each was given

    def persistent_load(self, stand_in: Any) -> Any:
        """A member's class may name the set, which is then met before its list is complete."""
        if type(stand_in) is str:
            return nans.of_module(stand_in)
        number, mutable, members, *table = stand_in
        earlier, given = self.sets.get(number, (None, -1))
        if given < len(members):
            kind = set if mutable else frozenset
            made = set_tables.with_table(kind, members, *table) if table else kind(members)
            if earlier is not None:
                set_tables.swap(earlier, made)
            self.sets[number] = made if earlier is None else earlier, len(members)
        return self.sets[number][0]
