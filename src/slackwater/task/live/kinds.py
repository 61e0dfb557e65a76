"""The types whose whole state can be watched, and where they keep it.

These lists are all that is trusted. A value with a member of any other type serves one task.
"""

from __future__ import annotations

import enum
import functools
import operator
import sys
import threading
import types
from collections import OrderedDict, defaultdict
from typing import Any

from slackwater.program import is_importable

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
    **dict.fromkeys((types.CellType, types.MethodType, types.SimpleNamespace, slice), _BODY),
    **dict.fromkeys((types.MappingProxyType, property, staticmethod, classmethod), _BODY),
    **dict.fromkeys((functools.partial, operator.itemgetter, operator.attrgetter), _BODY),
    **dict.fromkeys((type(threading.Lock()), type(threading.RLock())), _BODY),
}
SCALARS = frozenset({types.NoneType, bool, int, float, complex, str, bytes, range})
# These can't change, or else belong to the process and not to the value.
_LEAF_BASES = (
    *(enum.Enum, types.CodeType, types.EllipsisType, types.GenericAlias, types.UnionType),
    *(types.MemberDescriptorType, types.GetSetDescriptorType, types.MethodDescriptorType),
    types.WrapperDescriptorType,
)
_LEAF_NAMES = (  # how they start
    *("datetime.", "zoneinfo.", "pandas._libs.tslibs.", "decimal.Decimal.", "fractions."),
    *("ipaddress.", "pathlib.", "uuid.", "re.Pattern.", "shapely.geometry.", "typing."),
    *("logging.Logger.", "logging.RootLogger.", "numpy.ufunc.", "numpy._ArrayFunctionDispatcher."),
    *("collections._tuplegetter.", "_collections._tuplegetter.", "torch.dtype.", "torch.device."),
)
_ARROW_DATA = {"Array", "ChunkedArray", "_Tabular", "Buffer"}
_ARROW_LEAVES = {*_ARROW_DATA, "Scalar", "Schema", "DataType"}
# Their attributes can't be watched: reading fills caches there, or they are native.
_TABLE_NAMES = (
    *("pandas.", "polars.dataframe.frame.", "polars.series.series."),
    *("xarray.core.", "xarray.coding.cftimeindex."),
)
# The pickles of these show all that a task can change, but for attributes that it adds.
_PICKLED_NAMES = (
    *_TABLE_NAMES,
    *("collections.deque.", "array.array.", "decimal.Context.", "random.Random."),
    *("numpy.dtypes.", "numpy.random.", "numpy.ma.", "numpy.matrix.", "numpy.rec."),
    *("numpy.ndarray.", "sklearn.", "scipy.spatial._kdtree.", "scipy.spatial._ckdtree."),
    *("xgboost.core.Booster.", "lightgbm.basic.Booster."),
    *("torch.Tensor.", "torch.nn.parameter.Parameter."),
)
_METHOD_CACHE = type(functools.cache(id))


def classify(kind: type, undoes: bool = False) -> int:
    """How native/live/walk.c is to watch its objects, whatever they choose to pickle."""
    if issubclass(kind, enum.Enum) or is_arrow_data(kind):
        return _OTHER
    if is_leaf(kind):
        return _LEAF
    if kind.__module__ == "cftime._cftime" and not kind.__dictoffset__:
        return _BODY | kind.__basicsize__ << 8  # a date caches its weekday, and pickles that
    base = next(each for each in kind.__mro__ if not _is_written_in_python(each))
    classes = [each for each in kind.__mro__ if each not in base.__mro__]
    if base not in _BUILT_IN or not all(map(_keeps_state_in_attributes, classes)):
        return _OTHER
    flags = _BUILT_IN[base]
    if kind.__dictoffset__:
        flags |= _ATTRIBUTES | (_MANAGED if kind.__flags__ & _MANAGED_DICT else 0)
    if not flags & _BODY:
        return flags
    if undoes and base in (list, dict, defaultdict):
        flags = flags & ~(_LIST | _DICT) | (list if base is list else dict).__basicsize__ << 56
    return flags | kind.__basicsize__ << 8 | max(kind.__weakrefoffset__, 0) << 32


def is_shown_by_pickle(kind: type) -> bool:
    return _is_in(kind, _PICKLED_NAMES)


def goes_by_name(value: Any) -> bool:
    """A module's class or function. It is the process's, and would be after a new load too."""
    if isinstance(value, types.BuiltinMethodType):
        return isinstance(value.__self__, types.ModuleType | type | None)
    return callable(value) and hasattr(value, "__qualname__") and is_importable(value)


def is_leaf(kind: type) -> bool:
    if kind.__module__ == "numpy" and issubclass(kind, sys.modules["numpy"].generic):
        return not issubclass(kind, sys.modules["numpy"].void)
    if kind.__module__ == "numpy.dtypes":
        return kind.__name__ != "VoidDType"  # whose fields can be renamed
    if kind.__module__ == "pyarrow.lib":
        return any(base.__name__ in _ARROW_LEAVES for base in kind.__mro__)
    return kind in SCALARS or issubclass(kind, _LEAF_BASES) or _is_in(kind, _LEAF_NAMES)


def is_arrow_data(kind: type) -> bool:
    """Its buffers can be written to through a view, and a table can be told to destroy itself."""
    return kind.__module__ == "pyarrow.lib" and any(b.__name__ in _ARROW_DATA for b in kind.__mro__)


def is_array(value: Any) -> bool:
    """Of a kind whose items are all in its own memory, or are Python objects."""
    kind = type(value)
    if kind.__name__ != "ndarray" or kind.__module__ != "numpy":
        return False
    return value.dtype.kind == "O" or not value.dtype.hasobject


def _is_in(kind: type, names: tuple[str, ...]) -> bool:
    return f"{kind.__module__}.{kind.__name__}.".startswith(names)


def _keeps_state_in_attributes(kind: type) -> bool:
    """A finaliser shows that it owns something else. A method's cache is kept in the class."""
    has_more = "__del__" in vars(kind) or _METHOD_CACHE in map(type, vars(kind).values())
    return _is_written_in_python(kind) and not (has_more or _is_in(kind, _TABLE_NAMES))


def _is_written_in_python(kind: type) -> bool:
    """Such a class adds no state to its base's but slots, a dict and weak references."""
    if kind.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) != _HEAP_TYPE or not (base := kind.__base__):
        return False
    members = (each for each in vars(kind).values() if type(each) is types.MemberDescriptorType)
    slots = sum("__slots__" in vars(kind) and each.__objclass__ is kind for each in members)
    weak = kind.__weakrefoffset__ > 0 and not base.__weakrefoffset__
    attributes = kind.__dictoffset__ and not (base.__dictoffset__ or kind.__flags__ & _MANAGED_DICT)
    return kind.__basicsize__ == base.__basicsize__ + 8 * (slots + weak + bool(attributes))
