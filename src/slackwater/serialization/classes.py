"""Keeps objects right when they are loaded before their class, which goes by value, is whole.

cloudpickle makes an empty class, loads its attributes and its methods' globals, and only then sets
them. Instances among those would be hashed by address, and built without their class's help. So the
empty class has early methods that report their use, and the pickle is then loaded again:
cloudpickle keeps one class for all the pickles of it, which is whole the second time.
"""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, TypeVar

T = TypeVar("T")

_used_early: ContextVar[set[type]] = ContextVar("used_early")


def _early_hash(instance: Any) -> int:
    _used_early.get(set()).add(type(instance))
    return object.__hash__(instance)


def _early_setstate(instance: Any, state: Any) -> None:
    """Sets what pickle would, for other objects to look at while they load."""
    _used_early.get(set()).add(type(instance))
    for part in state if type(state) is tuple else [state]:
        if isinstance(part, dict) and hasattr(instance, "__dict__"):
            vars(instance).update(part)


def _early_new(kind: Any, *fields: Any) -> Any:
    """A named tuple's. It is exact, so it reports nothing."""
    return tuple.__new__(kind, fields)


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


def reduce(usual: Callable[[Any], Any], value: Any) -> Any:
    """What cloudpickle's own `reducer_override`, which is `usual`, gives, with early methods."""
    reduced = usual(value)
    if not isinstance(value, type) or reduced is NotImplemented or len(reduced) < 3:
        return reduced
    make, arguments, (attributes, _) = reduced[:3]
    names = [name for name in _EARLY if attributes.get(name)]
    if value.__base__ is tuple and attributes.keys() >= {"__new__", "_fields", "_make"}:
        names.append("__new__")
    return (empty_class, (names, make, *arguments), *reduced[2:]) if names else reduced


def loaded(load: Callable[[], T]) -> T:
    """What `load()` gives once no class is used too early."""
    kinds: set[type] = set()  # which keeps them known to cloudpickle
    token = _used_early.set(kinds)
    try:
        try:
            value = load()
        except Exception:  # perhaps over an instance that was built too early
            if not kinds:
                raise
        else:
            if not kinds:
                return value
            del value
        return load()
    finally:
        _used_early.reset(token)


def dumps(value: Any) -> bytes:
    """`cloudpickle.dumps`, for `loads`."""
    import cloudpickle

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            return reduce(super().reducer_override, value)

    Pickler(file := io.BytesIO()).dump(value)
    return file.getvalue()


def loads(pickled: bytes) -> Any:
    return loaded(lambda: pickle.loads(pickled))
