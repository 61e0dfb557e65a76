"""Keeps objects right when they are loaded before their class, which goes by value, is whole.

cloudpickle makes an empty class, loads its attributes and its methods' globals, and only then sets
them. Instances among those would be hashed by address, and built without their class's help. So the
empty class has early methods that report their use, and the pickle is then loaded again:
cloudpickle keeps one class for all the pickles of it, which is whole the second time.
"""

from __future__ import annotations

import enum
import functools
import io
import pickle
import sys
from abc import ABCMeta
from collections.abc import Callable
from types import MemberDescriptorType
from typing import Any, NamedTuple, TypeVar

from slackwater.serialization import class_data, enums, protocols, second_loads, sentinels

T = TypeVar("T")


def _note_early_use(instance: Any) -> None:
    if load := class_data.loading.get(None):
        load[1].add(type(instance))


def _early_hash(instance: Any) -> int:
    _note_early_use(instance)
    return object.__hash__(instance)


def _early_setstate(instance: Any, state: Any) -> None:
    """Sets what pickle would, for other objects to look at while they load."""
    _note_early_use(instance)
    for part in state if type(state) is tuple else [state]:
        if isinstance(part, dict) and hasattr(instance, "__dict__"):
            vars(instance).update(part)


def _early_new(kind: Any, *fields: Any) -> Any:
    """A named tuple's. It is exact, so it reports nothing."""
    return tuple.__new__(kind, fields)


_CACHED: Any = type(functools.lru_cache(abs))
MENDED = type, functools.cached_property, _CACHED  # what `reduce` is for
_EARLY = {"__hash__": _early_hash, "__setstate__": _early_setstate}


def empty_class(names: list[str], make: Callable[..., Any], *arguments: Any) -> Any:
    """`make` gives the whole class if it is known already. Stored values name this function."""
    kind = make(*arguments)
    for name in names:
        if name == "__new__":
            if not getattr(kind, "_fields", None):
                type.__setattr__(kind, name, staticmethod(_early_new))
        elif name not in vars(kind):
            type.__setattr__(kind, name, _EARLY[name])
    return kind


def known_or_made(make: Callable[..., Any], *arguments: Any) -> Any:
    """`make` is cloudpickle's, and gives an empty class. Stored values name this function.

    It would make one even for a class that it knows, and `__init_subclass__` might register that.
    """
    known = sys.modules[make.__module__]._DYNAMIC_CLASS_TRACKER_BY_ID
    if (kind := known.get(arguments[4])) is None:
        kind = make(*arguments)
        if getattr(kind, "__abstractmethods__", None):  # its instances may come before its methods
            kind.__abstractmethods__ = frozenset()
    return kind


def reduce(usual: Callable[[Any], Any], value: Any) -> Any:
    """What cloudpickle's own `reducer_override`, which is `usual`, gives, with early methods."""
    if isinstance(value, functools.cached_property):
        state = {name: each for name, each in vars(value).items() if name != "lock"}
        return _empty_property, (type(value),), state
    if isinstance(value, _CACHED) and _goes_by_value(value):
        limits = value.cache_parameters()
        return _with_empty_cache, (value.__wrapped__, limits["maxsize"], limits["typed"])
    reduced = usual(value)
    if not isinstance(value, type) or reduced is NotImplemented or len(reduced) < 3:
        return reduced
    make, arguments, (attributes, slots) = reduced[:3]
    setter = reduced[5]
    if isinstance(value, enum.EnumMeta):
        (make, arguments), setter = enums.mended(value, (make, arguments), setter)
    else:
        make, arguments = known_or_made, (make, *_as_defined(value, *arguments))
        own = protocols.own_of(value, attributes)
        attributes = {name: each for name, each in own.items() if not _is_slot(value, each)}
    setter = class_data.setter(setter, value)
    names = [name for name in _EARLY if attributes.get(name)]
    if value.__base__ is tuple and attributes.keys() >= {"__new__", "_fields", "_make"}:
        names.append("__new__")
    made = (empty_class, (names, make, *arguments)) if names else (make, arguments)
    return *made, (attributes, slots), None, None, setter


def _goes_by_value(cached: Any) -> bool:
    """Whether a plain function would, in its place."""
    import cloudpickle

    name = getattr(cached, "__qualname__", "")
    module = cloudpickle.cloudpickle._lookup_module_and_qualname(cached, name) if name else None
    return module is None or cloudpickle.cloudpickle._is_registered_pickle_by_value(module[0])


def _with_empty_cache(function: Callable[..., Any], size: int | None, typed: bool) -> Any:
    """Stored values name this function."""
    return functools.lru_cache(size, typed)(function)


def _as_defined(
    kind: type, meta: type, name: str, bases: Any, body: dict[str, Any], *rest: Any
) -> tuple[Any, ...]:
    """cloudpickle's arguments for an empty class, mended.

    Its slots must be there from the start, or its instances get a `__dict__` that they lack here.
    """
    has_slots = any(_is_slot(kind, each) for each in vars(kind).values()) or not kind.__dictoffset__
    if has_slots and meta in (type, ABCMeta) and NamedTuple not in bases:  # others see to their own
        body = body | {"__slots__": vars(kind).get("__slots__", ())}
    if any(type(base) is meta for base in kind.__bases__):
        meta = type  # which finds it again, even if it has no name to import, as pybind11's
    return meta, name, bases, body, *rest


def _is_slot(kind: type, attribute: Any) -> bool:
    return type(attribute) is MemberDescriptorType and attribute.__objclass__ is kind


def _empty_property(kind: Any) -> Any:
    """A `cached_property` has a lock of its own in Python 3.11. Stored values name this."""
    made = kind.__new__(kind)
    functools.cached_property.__init__(made, id)
    return made


def loaded(load: Callable[[], T]) -> T:
    """What `load()` gives once no class is used too early, with its classes right."""
    arrivals: dict[type, class_data.Arrival] = {}
    early: set[type] = set()  # which keeps them known to cloudpickle
    token = class_data.loading.set((arrivals, early))
    try:
        try:
            value = load()
            if early:
                del value
        except Exception:  # perhaps over an instance that was built too early
            if not early:
                raise
        if early:
            value = second_loads.loaded_again(load, early, arrivals)
    finally:
        class_data.loading.reset(token)
    if arrivals:
        value = class_data.settle(list(arrivals.values()), value)
    return value


def dumps(value: Any) -> bytes:
    """`cloudpickle.dumps`, for `loads`."""
    import cloudpickle

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            return sentinels.name_in_dataclasses(value) or reduce(super().reducer_override, value)

    Pickler(file := io.BytesIO()).dump(value)
    return file.getvalue()


def loads(pickled: bytes) -> Any:
    return loaded(lambda: pickle.loads(pickled))
