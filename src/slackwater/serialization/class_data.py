"""Keeps a load from rewinding the data of a class that this process sent by value.

cloudpickle keeps one class for all the pickles of it, and each load sets its attributes again. So
the class leaves with a stamp, a digest of each data attribute, which other processes pass on. An
attribute that comes back as it left is no news, and does not replace one that has changed here.
"""

from __future__ import annotations

import contextlib
import functools
import marshal
import pickle
import weakref
from collections import deque
from collections.abc import Callable
from types import FunctionType, SimpleNamespace
from typing import Any

from xxhash import xxh3_64, xxh3_64_digest

from slackwater.serialization.tables import SCALARS

Stamp = dict[str, bytes]
Setter = Callable[[type, Any], Any]

_WITHOUT_REFERENCES = 2  # a version of marshal's format

_is_task_process = False
_own: weakref.WeakSet[type] = weakref.WeakSet()
_passed_on: weakref.WeakKeyDictionary[type, Stamp] = weakref.WeakKeyDictionary()


def own_no_class() -> None:
    """For a task process, where each task is to see a class as it was sent to that task."""
    global _is_task_process
    _is_task_process = True


def setter(usual: Setter, kind: type, attributes: dict[str, Any]) -> Setter:
    """What is to set the attributes as the class is loaded, in place of cloudpickle's `usual`."""
    stamp = _passed_on.get(kind)
    if stamp is None and not _is_task_process:
        _own.add(kind)
        digests = (
            (name, _digest(each)) for name, each in attributes.items() if _is_data(name, each)
        )
        stamp = {name: digest for name, digest in digests if digest}
    return functools.partial(set_attributes, usual, stamp) if stamp else usual


def set_attributes(usual: Setter, stamp: Stamp, kind: type, state: Any) -> None:
    """Stored values name this function.

    An attribute that is alike on both sides is replaced, since the objects that come with the class
    may be compared with it by identity.
    """
    attributes, slots = state
    if kind in _own:
        own = vars(kind)
        attributes = {
            name: each
            for name, each in attributes.items()
            if name not in stamp
            or (name in own and _digest(own[name]) == stamp[name])
            or _digest(each) != stamp[name]
        }
    else:
        _passed_on[kind] = stamp
    usual(kind, (attributes, slots))


def _is_data(name: str, value: Any) -> bool:
    is_declared = name == "_abc_impl" or (name.startswith("__") and name.endswith("__"))
    return not is_declared and not hasattr(type(value), "__get__")


def _digest(value: Any) -> bytes | None:
    with contextlib.suppress(Exception):  # it is too deep, or another thread is changing it
        return _content(value, {})
    return None


def _content(value: Any, met: dict[int, tuple[Any, bytes]]) -> bytes:
    """The same for a value and a copy of it, which its pickle often is not."""
    if type(value) in SCALARS:
        return marshal.dumps(value, _WITHOUT_REFERENCES)
    if isinstance(value, type | FunctionType):
        return value.__name__.encode()
    if id(value) not in met:
        met[id(value)] = value, b""  # for when it is within itself
        met[id(value)] = value, xxh3_64_digest(b"".join(_parts(value, met)))
    return met[id(value)][1]


def _parts(value: Any, met: dict[int, tuple[Any, bytes]]) -> list[bytes]:
    if isinstance(value, dict):
        return [*_parts(list(value), met), *_parts(list(value.values()), met)]
    if isinstance(value, set | frozenset):
        return sorted(_content(each, met) for each in value)
    if isinstance(value, list | tuple | deque):
        if SCALARS.issuperset(map(type, value)):
            return [marshal.dumps(list(value), _WITHOUT_REFERENCES)]
        return [_content(each, met) for each in value]
    if not _is_opaque(value):
        return _parts(vars(value), met)
    digest = xxh3_64()
    with contextlib.suppress(Exception):  # it takes cloudpickle, and what came before will do
        pickle.Pickler(SimpleNamespace(write=digest.update), 5).dump(value)
    return [digest.digest()]


def _is_opaque(value: Any) -> bool:
    """Only its own way of being pickled shows what it holds."""
    hooks = ("__reduce__", "__reduce_ex__", "__getstate__")
    has_hook = any(getattr(type(value), each) is not getattr(object, each) for each in hooks)
    return has_hook or not hasattr(value, "__dict__")
