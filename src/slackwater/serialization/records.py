"""Stores a value of many small objects as *records*, which native code writes and reads.

Pickle asks each instance how to reduce it, notes every object in case it recurs, and loads an
instance by way of a dict. Records do none of that. They hold scalars, containers, plain instances,
named tuples, dates and decimals. All else in the value, its classes included, goes in one pickle.
An object that is in both is loaded as one object.
"""

from __future__ import annotations

import copyreg
import gc
import sys
from operator import methodcaller
from typing import Any

from slackwater.serialization import canonical, native, plain_records

LEAST_OBJECTS = 1000
MOST_SHARED = 0.1
MARK = b"\xff"  # is before the pickle, so that nothing can take that for the value's own
INSTANCE, NAMED_TUPLE, _CALL, _MAPPING = range(13, 17)  # as in records.h

_HOOKS = "__reduce_ex__", "__reduce__", "__getstate__", "__getnewargs_ex__", "__getattribute__"
_reduced = methodcaller("__reduce_ex__", 5)
# For the last two kinds, a function gives a tuple whose second item has the class's arguments.
_STANDARD = {
    ("collections", "Counter"): (_MAPPING, lambda _: (None, ())),
    ("collections", "defaultdict"): (_MAPPING, _reduced),
    ("datetime", "date"): (_CALL, methodcaller("__reduce__")),
    ("datetime", "datetime"): (_CALL, _reduced),
    ("datetime", "timedelta"): (_CALL, methodcaller("__reduce__")),
    ("decimal", "Decimal"): (_CALL, methodcaller("__reduce__")),
    ("numpy", "float64"): (_CALL, lambda number: (None, (float(number),))),
    ("numpy", "int64"): (_CALL, lambda number: (None, (int(number),))),
}


class Records:
    """Its `rest` is to be pickled, with each object that pickle meets added to `met`."""

    def __init__(self, data: bytearray, pickled: list[Any], written: list[Any], offsets: Any):
        self.data, self._pickled, self._written, self._offsets = data, pickled, written, offsets
        self.met: list[Any] = []
        self.kinds: list[type] = []
        self.is_tangled = False  # with the pickle, so that it is better left to that

    @property
    def rest(self) -> Any:
        return len(self.data), self._pickled, self

    def __reduce__(self) -> Any:
        """It comes last, and stands for the records that the pickle has turned out to hold too."""
        shared = native.shared_records((self._written, self._offsets, self.met))
        is_repeated = len(shared) > MOST_SHARED * len(self._written)
        self.is_tangled = is_repeated or self._may_loop([each for _, each in shared])
        return list, (shared,)

    def _may_loop(self, shared: list[Any]) -> bool:
        """Through both. Whether pickle can load a loop depends on where it enters it."""
        dicts = [vars(each) for each in shared if type(each).__dictoffset__]
        states = set(map(id, dicts))
        if states and sum(map(states.__contains__, map(id, self.met))) > sum(map(bool, dicts)):
            return True  # it has met one by itself too
        parts = gc.get_referents(*shared, *dicts)
        held = {id(each) for each in parts if gc.is_tracked(each) and not isinstance(each, type)}
        return bool(held) and not held.isdisjoint(map(id, self._pickled))


def write(value: Any) -> Records | None:
    """None if it has few such objects, is very deep, or has a tuple that is within itself."""
    kinds: dict[type, Any] = {}
    found = native.write_records((value, kinds, lambda kind: kinds.setdefault(kind, _way(kind))))
    if found is None or found[0] < LEAST_OBJECTS:
        return None
    made = Records(*found[1:])
    made.kinds = [kind for kind, way in kinds.items() if way]
    return made


def read(rest: Any, stream: memoryview) -> Any:
    """The records are at the end of `stream`."""
    size, pickled, shared = rest
    if not native.IS_PRESENT:
        return plain_records.Reader(stream[-size:], pickled, shared).take()
    return native.read_records((stream[-size:], pickled, shared))


def plain_kind(kind: Any) -> int | None:
    """INSTANCE or NAMED_TUPLE, if pickle would save just an instance's `__dict__`, or its items."""
    root = tuple if issubclass(kind, tuple) else object
    for name in _HOOKS:
        if getattr(kind, name, None) is not getattr(root, name, None):
            return None
    if kind in copyreg.dispatch_table or any("__class__" in vars(e) for e in kind.__mro__[:-1]):
        return None
    if (arguments := getattr(kind, "__getnewargs__", None)) is not None:
        is_named_tuple = getattr(arguments, "__module__", None) == "collections"
        return NAMED_TUPLE if is_named_tuple and not kind.__dictoffset__ else None
    has_slots = any(vars(base).get("__slots__") for base in kind.__mro__)
    is_bare = (kind.__basicsize__, kind.__itemsize__) == (Records.__basicsize__, 0)
    return INSTANCE if is_bare and kind.__dictoffset__ and not has_slots else None


def _way(kind: Any) -> tuple[int, Any] | None:
    """None leaves the objects of this type to pickle."""
    module = str(kind.__module__)
    if way := _STANDARD.get((module, kind.__name__)):
        return way if getattr(sys.modules.get(module), kind.__name__, None) is kind else None
    if not (tag := plain_kind(kind)) or canonical.reducer_for(kind):
        return None
    cloudpickle = sys.modules.get("cloudpickle")
    if module == "dataclasses" or (cloudpickle and kind in cloudpickle.Pickler.dispatch_table):
        return None
    home = str(getattr(kind.__new__, "__module__", ""))  # `namedtuple` makes one up for its own
    is_made_plainly = kind.__new__ is object.__new__ or home.startswith("namedtuple_")
    runs_code = any(hasattr(kind, each) for each in ("__setstate__", "__getattr__", "__del__"))
    return (tag, None) if is_made_plainly and not runs_code else None
