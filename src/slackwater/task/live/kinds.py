"""Sorts types by where their objects keep their state, for native/live/walk.c."""

from __future__ import annotations

import enum
import functools
import sys
import types
from collections import OrderedDict, defaultdict
from typing import Any

_LEAF = 0  # it can't change
_FIXED = 1  # nor can this, but its members may
_BODY = 2  # its own words say what it holds
_LIST, _SET, _DICT = 4, 8, 16  # and so does the table that it points to
_ATTRIBUTES = 32  # it has a __dict__,
_MANAGED = 64  # whose address lies before it
_OTHER = 128  # left to watch.py

_MANAGED_DICT, _IMMUTABLE_TYPE, _HEAP_TYPE = 1 << 4, 1 << 8, 1 << 9  # in a type's flags
_BUILT_IN: dict[type, int] = {
    object: _BODY,
    tuple: _FIXED,
    frozenset: _FIXED,
    list: _BODY | _LIST,
    set: _BODY | _SET,
    dict: _BODY | _DICT,
    defaultdict: _BODY | _DICT,
    OrderedDict: _BODY | _DICT,
    types.CellType: _BODY,
    types.MethodType: _BODY,
    types.SimpleNamespace: _BODY,
    functools.partial: _BODY,
}
SCALARS = frozenset({types.NoneType, bool, int, float, complex, str, bytes, range})
# These can't change, or else belong to the process and not to the value.
_LEAF_BASES = (type, enum.Enum, types.ModuleType, types.CodeType)
_LEAF_NAMES = (  # how they start
    *(
        "datetime.",
        "decimal.Decimal.",
        "fractions.",
        "ipaddress.",
        "pathlib.",
        "uuid.",
        "zoneinfo.",
    ),
    *("logging.Logger.", "logging.RootLogger.", "re.Pattern.", "pandas._libs.tslibs."),
    "shapely.geometry.",
)
_ARROW_LEAVES = frozenset({"Array", "ChunkedArray", "_Tabular", "Scalar", "Schema", "DataType"})
_CACHING_PACKAGES = ("pandas.", "xarray.")  # reading these objects changes their attributes
_PICKLING = ("__reduce__", "__reduce_ex__", "__getstate__")


def classify(kind: type, trusted: bool) -> int:
    """Unless it is `trusted`, a class that pickles itself may have state that is out of sight."""
    if is_leaf(kind):
        return _LEAF
    base = next(each for each in kind.__mro__ if not _is_written_in_python(each))
    classes = [each for each in kind.__mro__ if each not in base.__mro__]
    own = {name for each in classes for name in vars(each)}
    hides_state = not own.isdisjoint(_PICKLING) and ("__del__" in own or not trusted)
    if base not in _BUILT_IN or hides_state or any(_is_in(c, _CACHING_PACKAGES) for c in classes):
        return _OTHER
    if not all(map(_is_written_in_python, classes)):
        return _OTHER
    flags = _BUILT_IN[base]
    if kind.__dictoffset__:
        flags |= _ATTRIBUTES | (_MANAGED if kind.__flags__ & _MANAGED_DICT else 0)
    if not flags & _BODY:
        return flags
    return flags | kind.__basicsize__ << 8 | max(kind.__weakrefoffset__, 0) << 32


def is_leaf(kind: type) -> bool:
    if kind.__module__ == "numpy":
        return issubclass(kind, sys.modules["numpy"].generic) and kind.__name__ != "void"
    if kind.__module__ == "pyarrow.lib":
        return any(base.__name__ in _ARROW_LEAVES for base in kind.__mro__)
    return kind in SCALARS or issubclass(kind, _LEAF_BASES) or _is_in(kind, _LEAF_NAMES)


def is_array(value: Any) -> bool:
    """Of a kind whose items are all in its own memory, or are Python objects."""
    kind = type(value)
    if kind.__name__ != "ndarray" or kind.__module__ != "numpy":
        return False
    return value.dtype.kind == "O" or not value.dtype.hasobject


def _is_in(kind: type, names: tuple[str, ...]) -> bool:
    return f"{kind.__module__}.{kind.__name__}.".startswith(names)


def _is_written_in_python(kind: type) -> bool:
    """Such a class adds no state to its base's but slots, a dict and weak references."""
    if kind.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) != _HEAP_TYPE or not (base := kind.__base__):
        return False
    members = (each for each in vars(kind).values() if type(each) is types.MemberDescriptorType)
    slots = sum("__slots__" in vars(kind) and each.__objclass__ is kind for each in members)
    weak = kind.__weakrefoffset__ > 0 and not base.__weakrefoffset__
    attributes = kind.__dictoffset__ and not (base.__dictoffset__ or kind.__flags__ & _MANAGED_DICT)
    return kind.__basicsize__ == base.__basicsize__ + 8 * (slots + weak + bool(attributes))
