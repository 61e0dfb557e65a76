"""Digests the objects whose pickles show their state.

Their large parts are left out to be watched, and so is any member of another type.
"""

from __future__ import annotations

import ctypes
import pickle
import sys
import types
from collections import OrderedDict, defaultdict
from collections.abc import Container, Hashable
from typing import Any

from xxhash import xxh3_64

from slackwater.serialization.canonical import bytes_of_storage
from slackwater.task.live.kinds import SCALARS, goes_by_name, is_array, is_leaf, is_shown_by_pickle

LARGE = 64  # members, or words of an array
_CONTAINERS = frozenset({dict, list, set, tuple, frozenset, defaultdict, OrderedDict})
_BYTES_AND_BOUNDS = (bytearray, pickle.PickleBuffer, slice)


def lasting_parts(objects: list[Any]) -> dict[Hashable, Any]:
    """By name. A part that two picklings both show is an object's own, and not a copy."""
    first = _Digester(objects, None)
    return _Digester(objects, first.left_out).left_out


def digest(objects: list[Any], watched: Container[Hashable]) -> int:
    """Changes if the objects do, unless the change is within a part that is `watched`."""
    return _Digester(objects, watched).digest if objects else 0


def contents(part: Any) -> Any:
    """What must be watched of a part."""
    if not _is_dense_tensor(part):
        return part
    storage = part.untyped_storage()
    data = storage.nbytes() and sys.modules["numpy"].frombuffer(bytes_of_storage(storage), "B")
    return data, vars(part), part.grad if part.is_leaf else None


class _Digester(pickle.Pickler):
    def __init__(self, objects: list[Any], only: Container[Hashable] | None) -> None:
        """Leaves out the parts that have a name, or `only` these."""
        self.left_out: dict[Hashable, Any] = {}
        self._hash = hashed = xxh3_64()
        self._only = only
        self._names: list[Hashable] = []
        output = types.SimpleNamespace(write=hashed.update)
        super().__init__(output, 5, buffer_callback=lambda buffer: hashed.update(buffer.raw()))
        for each in objects:
            self.dump(each)
        self.clear_memo()
        self.digest = hash((self._hash.intdigest(), *self._names))

    def persistent_id(self, part: Any) -> Any:
        if type(part) in SCALARS:
            return None
        if goes_by_name(part):
            return part.__qualname__
        if (name := _name_of(part)) is not None and (self._only is None or name in self._only):
            self.left_out[name] = part
            self._names.append(name)
            return len(self._names)
        if not _may_pickle(part):
            raise pickle.PicklingError(f"{type(part)} may have state that its pickle lacks")
        if is_shown_by_pickle(type(part)):
            if type(part).__module__.startswith("pandas"):
                _empty_cache(part)
            self._hash.update(ascii(_attributes(part)).encode())
        return None


def _empty_cache(part: Any) -> None:
    """A task can change what pandas caches, and some objects would pickle it.

    pandas makes it all again when it is wanted. An index keeps its facts and its hash table.
    """
    attributes = getattr(part, "__dict__", {})
    if not hasattr(type(part), "_engine"):
        attributes.setdefault("_cache", {}).clear()
        return
    cache = attributes.get("_cache", {})
    lasting = () if hasattr(part, "_range") else ("_engine",)  # a range's is over a cached array
    for name in [n for n, each in cache.items() if type(each) not in SCALARS and n not in lasting]:
        del cache[name]


def _may_pickle(part: Any) -> bool:
    kind = type(part)
    is_plain = kind in _CONTAINERS or kind in _BYTES_AND_BOUNDS or is_array(part)
    return is_plain or is_shown_by_pickle(kind) or is_leaf(kind)


def _attributes(part: Any) -> list[tuple[str, Any]]:
    """Enough to show that a task has set one that the pickle leaves out."""
    own = list(getattr(part, "__dict__", {}).items())
    if hasattr(type(part), "setflags"):  # NumPy's arrays
        own.append(("writeable", part.flags.writeable))
        if hasattr(part, "shrink_mask"):  # NumPy's pickle fills in an absent mask
            own.append(("has a mask", is_array(part._mask)))
    return [(name, type(each) in SCALARS and each) for name, each in own if name != "_cache"]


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
    return id(part) if kind.__module__ == "pyarrow.lib" or not _may_pickle(part) else None


def _is_dense_tensor(value: Any) -> bool:
    kind = type(value)
    if kind.__name__ not in ("Tensor", "Parameter") or not kind.__module__.startswith("torch"):
        return False
    is_strided = value.is_cpu and value.layout is sys.modules["torch"].strided
    return is_strided and not (value.is_quantized or value.is_nested)
