"""What the attributes of a class hold, as far as it is pickled with them."""

from __future__ import annotations

import contextlib
import copyreg
import functools
import gc
import importlib
import itertools
import marshal
import pickle
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from operator import length_hint
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from xxhash import xxh3_64, xxh3_64_digest

from slackwater.serialization import plain_data
from slackwater.serialization.tables import SCALARS
from slackwater.system.imports import imported

_WITHOUT_REFERENCES = 2  # a version of marshal's format
_ITEMS_AT_ONCE = 4096
_CONTAINERS = dict, list, tuple, set, frozenset, deque
_MANY = 1024  # items
_SHORT = 256  # characters or bytes
_LONG = _SHORT * _ITEMS_AT_ONCE

Opener = Callable[[Any], list[Any] | None]


class _Met(dict[int, tuple[Any, bytes]]):
    def __init__(self, opener: Opener | None) -> None:
        self.opener = opener


def digest(value: Any, opener: Opener | None = None) -> bytes | None:
    """The same for a value and a copy of it, which its pickle often is not. None if unknown.

    `opener` may give the parts of an object that would otherwise be pickled.
    """
    with contextlib.suppress(Exception):  # it is too deep, can't be pickled, or is being changed
        return _digest(value, _Met(opener))
    return None


def functions_of(attribute: Any) -> list[Any]:
    """Those of a method or a property. Other attributes have none."""
    kind = type(attribute)
    if kind is property:
        return [attribute.fget, attribute.fset, attribute.fdel]
    if kind is functools.cached_property:
        return [attribute.func]
    if kind is classmethod or kind is staticmethod:
        return [attribute.__func__]
    return [attribute] if kind is FunctionType else []


def names_in(function: FunctionType) -> list[str]:
    """Of the globals that it uses."""
    return sorted(name for name in globals_in(function.__code__) if name in function.__globals__)


def globals_in(code: CodeType) -> Iterable[str]:
    names: Iterable[str] = _cloudpickle()._extract_code_globals(code)
    return names


def globals_of(function: FunctionType) -> list[Any]:
    return [function.__globals__[name] for name in names_in(function)]


def within(roots: Iterable[Any], closed: Container[int] = ()) -> Iterator[Any]:
    """Them and all that they refer to, short of what has a name. A scalar may come many times.

    The objects whose ids are `closed` are not looked into.
    """
    stack, met = list(roots), dict[int, Any]()
    while stack:
        if type(each := stack.pop()) in SCALARS:
            yield each
        elif id(each) not in met and not has_name(each):
            met[id(each)] = each
            yield each
            if id(each) in closed:
                continue
            if type(each) is FunctionType:
                yield each.__globals__
                stack += _held_by(each)
                continue
            stack += gc.get_referents(each)
            numpy = imported("numpy")
            if numpy and issubclass(type(each), numpy.ndarray) and each.dtype.hasobject:
                stack.append(numpy.ndarray.tolist(each))


@functools.cache
def _cloudpickle() -> Any:
    return importlib.import_module("cloudpickle.cloudpickle")


def has_name(value: Any) -> bool:
    if type(value) is FunctionType:
        return bool(_cloudpickle()._should_pickle_by_reference(value))
    return issubclass(type(value), type | ModuleType)


def _held_by(function: FunctionType) -> list[Any]:
    cells = gc.get_referents(*function.__closure__ or ())
    defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    return [*globals_of(function), *cells, *defaults, *vars(function).values()]


def _digest(value: Any, met: _Met) -> bytes:
    if type(value) in (str, bytes) and len(value) > _LONG:
        pieces = (value[at : at + _SHORT] for at in range(0, len(value), _SHORT))
        return b"".join(_items(pieces, met))
    if type(value) in SCALARS:
        return marshal.dumps(value, _WITHOUT_REFERENCES)
    if has_name(value):
        return _name_of(value).encode()
    if type(value) is CodeType:
        return _digest_of_code(value)
    if id(value) not in met:
        met[id(value)] = value, b""  # for when it is within itself
        # Not for each small part too, as all of those might hold one large table.
        is_worth_it = len(met) == 1 or (isinstance(value, _CONTAINERS) and len(value) >= _MANY)
        plain = plain_data.digest(value) if is_worth_it else None
        parts = [type(value).__name__.encode(), *([plain] if plain else _parts(value, met))]
        met[id(value)] = value, xxh3_64_digest(b"".join(parts))
    return met[id(value)][1]


def _name_of(value: Any) -> str:
    """A class that goes by value may be defined again, and is then another."""
    if not isinstance(value, type | FunctionType):
        return str(value.__name__)
    if isinstance(value, type) and not _cloudpickle()._should_pickle_by_reference(value):
        is_pythons = value.__module__ == "builtins"  # as the type of None
        return str(
            value.__name__ if is_pythons else _cloudpickle()._get_or_create_tracker_id(value)
        )
    return f"{value.__module__} {value.__qualname__}"


@functools.lru_cache(maxsize=4096)
def _digest_of_code(code: CodeType) -> bytes:
    """Of what it does, wherever it was written."""
    counts = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags
    names = code.co_names, code.co_varnames, code.co_freevars
    return _digest(
        [code.co_code, code.co_exceptiontable, code.co_consts, counts, names], _Met(None)
    )


def _digest_of_pickle(value: Any, met: _Met) -> bytes:
    def reduce(each: Any) -> Any:
        is_code = isinstance(each, type | FunctionType) and each is not bytes
        return (bytes, (_digest(each, met),)) if is_code else NotImplemented

    pickled = xxh3_64()
    pickler: Any = _Pickler(SimpleNamespace(write=pickled.update), 5)
    pickler.reducer_override = reduce
    pickler.dispatch_table = dict(_cloudpickle().Pickler.dispatch_table)
    pickler.dump(value)
    return pickled.digest()


class _Pickler(pickle.Pickler):
    """Unlike its base, it can be given a `reducer_override`."""


def _parts(value: Any, met: _Met) -> list[bytes]:
    if type(value) is FunctionType:
        return _items([value.__code__, *_held_by(value)], met)
    if functions := functions_of(value):
        return _items(functions, met)
    if isinstance(value, dict):
        parts = _items(value, met) + _items(value.values(), met)
    elif isinstance(value, set | frozenset):
        parts = sorted(_digest(each, met) for each in value)
    elif isinstance(value, list | tuple | deque):
        parts = _items(value, met)
    elif met.opener and (opened := met.opener(value)) is not None:
        return _items(opened, met)
    elif is_opaque(value):
        return [_digest_of_pickle(value, met)]
    else:
        parts = []
    slots = copyreg._slotnames(type(value))  # type: ignore[attr-defined]
    fields = [*getattr(value, "__dict__", {}).items(), *[getattr(value, n, None) for n in slots]]
    return parts + _items(fields, met) if fields else parts


def _items(items: Iterable[Any], met: _Met) -> list[bytes]:
    """A few at a time, so that a large table's digest takes no memory."""
    digests, rest = [], iter(items)
    while some := list(itertools.islice(rest, _ITEMS_AT_ONCE)):
        if SCALARS.issuperset(map(type, some)) and sum(map(length_hint, some)) <= _LONG:
            data = marshal.dumps(some, _WITHOUT_REFERENCES)
        else:
            data = b"".join([xxh3_64_digest(_digest(each, met)) for each in some])
        digests.append(xxh3_64_digest(data))
    return digests


def is_opaque(value: Any) -> bool:
    """Only its own way of being pickled shows what it holds."""
    hooks = ("__reduce__", "__reduce_ex__", "__getstate__")
    has_hook = any(getattr(type(value), each) is not getattr(object, each) for each in hooks)
    return has_hook or not hasattr(value, "__dict__") or hasattr(value, "__getnewargs__")
