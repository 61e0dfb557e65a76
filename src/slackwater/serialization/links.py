"""Lets values that are pickled one by one share objects, as a station and its network do.

The largest is pickled with a table of its objects that can change. The others refer to those by
number, and add tables of their own. So a value that many calls take is still sent only once.
"""

from __future__ import annotations

import functools
import pickle
import sys
from dataclasses import dataclass
from enum import Enum
from types import CellType, FunctionType, ModuleType
from typing import Any

from slackwater.serialization import canonical, overlaps, sets
from slackwater.serialization.picklers import Output, dump
from slackwater.serialization.values import deserialize

_ARRAY, _FRAME = ("numpy", "ndarray"), ("pandas", "NDFrame")
_LABELS = {("pandas", "Index"), ("pandas", "Categorical")}
_CHANGEABLE = {
    *(_ARRAY, _FRAME, ("pandas", "ExtensionArray")),
    *(("numpy", name) for name in ("Generator", "BitGenerator", "RandomState")),
}
# Their other objects never change, or are found again by name.
_FIXED_PACKAGES = frozenset({"numpy", "pandas", "pyarrow", "typing", "logging"})
_FIXED = type, FunctionType, ModuleType, CellType, Enum, tuple, slice, pickle.PickleBuffer
_SINGLETONS = object, type(None), type(Ellipsis), type(NotImplemented)


@dataclass(eq=False)
class Census:
    value: Any
    objects: list[Any]  # those in it that have an identity, and some that pickling made
    size: int  # roughly, in bytes
    has_futures: bool = False

    @functools.cached_property
    def ids(self) -> set[int]:
        return set(map(id, self.objects))

    @functools.cached_property
    def arrays(self) -> list[Any]:
        return [each for each in self.objects if overlaps.owner_of(each) is not None]

    @functools.cached_property
    def owners(self) -> set[int]:
        """The ids of the objects whose memory those use."""
        return {id(overlaps.owner_of(each)) for each in self.arrays}

    @functools.cached_property
    def lasting(self) -> list[Any]:
        """An object that two picklings both meet is the value's own."""
        return [each for each in census(self.value).objects if id(each) in self.ids]


@functools.lru_cache(maxsize=1024)
def has_identity(kind: Any) -> bool:
    """Whether a task could tell one such object from two equal ones, other than by `is`."""
    if not _CHANGEABLE.isdisjoint(canonical.names_of(kind)):
        return True
    package = str(kind.__module__).partition(".")[0]
    if issubclass(kind, _FIXED) or kind in _SINGLETONS or package in _FIXED_PACKAGES:
        return False
    is_users = package not in sys.stdlib_module_names and package not in ("dask", "slackwater")
    has_slots = is_users and any(vars(each).get("__slots__") for each in kind.__mro__)
    return has_slots or bool(kind.__dictoffset__) or kind.__hash__ in (None, object.__hash__)


def census(value: Any) -> Census:
    """Raises if the value can't be pickled."""
    output = dump(value, _Counting, sort=True)
    kinds = set(filter(has_identity, set(map(type, output.met))))
    found = {id(each): each for each in output.met if type(each) in kinds}
    output.met.clear()
    objects = [each for number, each in found.items() if number not in output.states]
    return Census(value, objects, output.size)


class _Counting(Output):
    """Looks into neither classes nor the insides of frames, which have their own ways to share."""

    met: list[Any]

    def __init__(self) -> None:
        self.met, self.size = [], 0
        self.states: set[int] = set()  # objects' own dicts, of which pickle loads copies

    def write(self, data: Any) -> None:
        self.size += memoryview(data).nbytes

    def take(self, buffer: pickle.PickleBuffer) -> None:
        self.write(buffer)

    def stand_in(self, members: Any) -> None:
        return None

    def reduce(self, value: Any, usual: canonical.Reducer) -> Any:
        kind: type = type(value)
        if value is tuple:
            return NotImplemented
        if (arrays_of := _leaf(kind)) is not None:
            self.size += sum(each.nbytes for each in arrays_of(value))
            return tuple, (*(each.tolist() for each in arrays_of(value) if each.dtype == object),)
        if kind.__dictoffset__:
            self.states.add(id(vars(value)))
        if kind is FunctionType:
            self.states |= {id(value.__annotations__), id(value.__kwdefaults__)}
        reducer = canonical.reducer_for(kind)
        reduced = NotImplemented if reducer is None else reducer(value)
        return usual(value) if reduced is NotImplemented else reduced


@functools.lru_cache(maxsize=1024)
def _leaf(kind: type) -> canonical.Reducer | None:
    """For a type that is not looked into, a function that gives an object's arrays."""
    names = canonical.names_of(kind)
    if _ARRAY in names:
        return lambda array: [array]
    if _FRAME in names:
        return lambda frame: [block.values for block in frame._mgr.blocks] + labels_in(frame)
    if not _LABELS.isdisjoint(names):
        return labels_in
    is_closed = issubclass(kind, type) or any(each in ("pandas", "pyarrow") for each, _ in names)
    return (lambda _: []) if is_closed else None


def labels_in(value: Any) -> list[Any]:
    """The arrays of objects that are its labels or categories, if it is one of pandas' own."""
    kind: type = type(value)
    if {_FRAME, *_LABELS}.isdisjoint(canonical.names_of(kind)):
        return []
    pandas = sys.modules["pandas"]
    if isinstance(value, pandas.DataFrame | pandas.Series):
        parts = [*value.axes, *(block.values for block in value._mgr.blocks)]
    elif isinstance(value, pandas.MultiIndex):
        parts = value.levels
    elif isinstance(value, pandas.Categorical | pandas.CategoricalIndex):
        parts = [value.categories]
    else:
        return [value._data] if isinstance(value, pandas.Index) and value.dtype == object else []
    return [array for each in parts for array in labels_in(each)]


class _Unpickler(sets.Unpickler):
    def __init__(self, tables: list[list[Any]], stream: memoryview, buffers: list[Any]) -> None:
        super().__init__(stream, buffers)
        self._tables = tables

    def persistent_load(self, stand_in: Any) -> Any:
        for table in self._tables if type(stand_in) is int else ():
            if stand_in < len(table):
                return table[stand_in]
            stand_in -= len(table)
        return super().persistent_load(stand_in)


def load(first: tuple[Any, list[Any]], *others: bytes) -> list[Any]:
    """Each is a value and its table. Stored payloads name this function."""
    values, tables = [first[0]], [first[1]]
    unpickler: Any = functools.partial(_Unpickler, tables)
    for data in others:
        value, table = deserialize(memoryview(bytearray(data)), unpickler=unpickler)
        values.append(value)
        tables.append(table)
    return values
