"""Digests objects whose state can be seen only by pickling them, without their large parts."""

from __future__ import annotations

import contextlib
import ctypes
import pickle
import sys
import types
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container, Hashable
from typing import Any

from xxhash import xxh3_64

from slackwater.serialization.canonical import bytes_of_storage
from slackwater.task.live.kinds import SCALARS, is_array, is_leaf

LARGE = 64  # members, or words of an array
_CONTAINERS = frozenset({dict, list, set, tuple, frozenset, defaultdict, OrderedDict})
_OF_THE_PROCESS = (type, types.FunctionType, types.ModuleType)


def lasting_parts(objects: list[Any]) -> dict[Hashable, Any]:
    """By name. A part that two picklings both show is an object's own, and not a copy."""
    first: dict[Hashable, Any] = {}
    lasting: dict[Hashable, Any] = {}

    def note(name: Hashable, part: Any) -> bool:
        first[name] = part
        return True

    def confirm(name: Hashable, part: Any) -> bool:
        if name in first:
            lasting[name] = part
        return name in first

    _Digester(note).digest(objects)
    _Digester(confirm).digest(objects)
    return lasting


def digest(objects: list[Any], watched: Container[Hashable]) -> int:
    """Changes if the objects do, unless the change is within a part that is `watched`."""
    return _Digester(lambda name, _: name in watched).digest(objects) if objects else 0


def class_data(kind: type) -> list[tuple[str, Any]]:
    named = (each for each in vars(kind).items() if not each[0].startswith(("__", "_abc_")))
    return [(name, value) for name, value in named if not hasattr(value, "__get__")]


def contents(part: Any) -> Any:
    """What must be watched of a part."""
    if not _is_dense_tensor(part):
        return part
    storage = part.untyped_storage()
    data = (
        sys.modules["numpy"].frombuffer(bytes_of_storage(storage), "B")
        if storage.nbytes()
        else None
    )
    return data, vars(part), part.grad if part.is_leaf else None


def prime(objects: list[Any]) -> None:
    """Builds the hash tables that pandas makes on a first look-up, or else each fork would."""
    pandas: Any = sys.modules.get("pandas")
    for each in objects if pandas else ():
        if isinstance(each, pandas.Series | pandas.DataFrame):
            with contextlib.suppress(Exception):  # a task that looks something up will see it too
                each.index.get_indexer_for(each.index[-1:])


class _Digester(pickle.Pickler):
    def __init__(self, leaves_out: Callable[[Hashable, Any], bool]) -> None:
        self._hash = hashed = xxh3_64()
        self._leaves_out = leaves_out
        self._names: list[Hashable] = []
        output = types.SimpleNamespace(write=hashed.update)
        super().__init__(output, 5, buffer_callback=lambda buffer: hashed.update(buffer.raw()))

    def digest(self, objects: list[Any]) -> int:
        for each in objects:
            self.dump(each)
        self.clear_memo()
        return hash((self._hash.intdigest(), *self._names))

    def persistent_id(self, part: Any) -> Any:
        if type(part) in SCALARS:
            return None
        if isinstance(part, _OF_THE_PROCESS):
            return id(part)
        if (name := _name_of(part)) is None or not self._leaves_out(name, part):
            return None
        self._names.append(name)
        return len(self._names)


def _name_of(part: Any) -> Hashable:
    """The same for as long as the part is. None if it is better pickled."""
    kind = type(part)
    if kind in _CONTAINERS:
        return id(part) if len(part) >= LARGE else None
    if is_array(part) and part.nbytes >= 8 * LARGE:
        data = ctypes.c_size_t.from_address(id(part) + object.__basicsize__).value
        return data, part.shape, part.strides, hash(part.dtype)
    if _is_dense_tensor(part):
        layout = part.data_ptr(), part.shape, part.stride(), part.dtype
        learning = part.requires_grad, id(part.grad) if part.is_leaf else 0
        return id(part), layout, learning, len(part._backward_hooks or ())
    return id(part) if kind.__module__ == "pyarrow.lib" and is_leaf(kind) else None


def _is_dense_tensor(value: Any) -> bool:
    kind = type(value)
    if kind.__name__ not in ("Tensor", "Parameter") or not kind.__module__.startswith("torch"):
        return False
    is_strided = value.is_cpu and value.layout is sys.modules["torch"].strided
    return is_strided and not (value.is_quantized or value.is_nested)
