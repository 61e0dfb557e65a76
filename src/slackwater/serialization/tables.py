"""A long dict of scalars, which system/native/tables pickles and rebuilds faster than pickle."""

from __future__ import annotations

import ctypes
import functools
import io
import pickle
from collections.abc import Callable
from itertools import chain
from operator import attrgetter
from types import NoneType, SimpleNamespace
from typing import Any

from slackwater.serialization.canonical import Call
from slackwater.system.portable import speed_up

SCALARS = frozenset({NoneType, bool, int, float, str, bytes})
_FRAME_HEAD = 9  # its opcode and length
_TAIL = pickle.TUPLE1 + pickle.REDUCE + pickle.STOP


class Filler(list[Any]):
    """Stored results name this class. Pickle appends each key and then its value to it."""

    @property
    def table(self) -> dict[Any, Any]:
        if native := _native():
            return native.table_build(self)  # type: ignore[no-any-return]
        return dict(zip(self[::2], self[1::2], strict=True))


def pickled(table: dict[Any, Any]) -> list[bytes] | None:
    """In pieces. None unless its keys and values are all scalars."""
    if type(next(iter(table.values()))) not in SCALARS:
        return None
    _dump({}, (empty := io.BytesIO()).write, is_shared=False)
    pieces = [empty.getvalue()[:2]]
    if (native := _native()) and native.table_pickle(
        table, pieces, empty.getvalue()[2 + _FRAME_HEAD : -len(_TAIL)], _TAIL
    ):
        return pieces
    pieces.clear()
    kinds = set(map(type, table.values()))
    if not (kinds <= SCALARS and SCALARS.issuperset(map(type, table))):
        return None
    _dump(table, pieces.append, is_shared=not kinds.isdisjoint((str, bytes)))
    return pieces


def _dump(table: dict[Any, Any], write: Callable[[bytes], object], is_shared: bool) -> None:
    pickler = pickle.Pickler(SimpleNamespace(write=write), 5)
    pickler.fast = not is_shared  # noting each key takes 3/4 of the time
    items = chain.from_iterable(table.items())
    pickler.dump(Call(attrgetter("table"), (Call(Filler, (), None, items),)))


@functools.cache
def _native() -> ctypes.PyDLL | None:
    if (native := speed_up("tables")) is None:
        return None
    anything = ctypes.py_object
    native.table_build.argtypes, native.table_build.restype = [anything], anything
    native.table_pickle.argtypes = [anything, anything, ctypes.c_char_p, ctypes.c_char_p]
    return native
