"""Searches a user's own modules and objects, and keeps out of libraries'."""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from itertools import islice
from types import (
    CellType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.task import worker
from slackwater.task.process.imports import is_installed, is_library

MOST_MEMBERS = 1_000  # that are searched of one object
_PLAIN = {int, float, str, bytes, bool, type(None)}
_DEFAULTS = "__defaults__", "__kwdefaults__"

_Put = Callable[[Any, Any], object]  # replaces the member of that name


def users_modules() -> list[object]:
    modules = list(sys.modules.items())
    return [each for name, each in modules if is_users_package(name.partition(".")[0])]


def is_users_own(module_or_class: object) -> bool:
    return is_users_package(package_of(module_or_class))


def search(owners: list[object], first: int) -> Iterator[tuple[int, Any, Any, _Put | None]]:
    """Members, the nearest first, each with a digest of the way to its owner."""
    own = set(map(package_of, owners)) - {"slackwater", *sys.stdlib_module_names}
    is_users = functools.cache(lambda package: package in own or is_users_package(package))
    due: list[tuple[int, Any]] = [(first, owners)]
    seen: set[int] = set()
    for place, owner in due:
        with contextlib.suppress(Exception):  # a proxy, or a thread is changing it
            for name, value, put in islice(_members(owner, is_users), MOST_MEMBERS):
                yield place, name, value, put
                if type(value) not in _PLAIN and id(value) not in seen:
                    seen.add(id(value))
                    due.append((within(place, name), value))


def is_tuple(value: object) -> bool:
    """A plain or a named one, which its members are enough to make again."""
    kind = type(value)
    return kind is tuple or (issubclass(kind, tuple) and "_fields" in vars(kind))


def within(place: int, name: object) -> int:
    return xxh3_64_intdigest(ascii(type(name) in _PLAIN and name).encode(), place)


def _members(owner: Any, is_users: Callable[[str], bool]) -> Iterator[tuple[Any, Any, _Put | None]]:
    kind = type(owner)
    if issubclass(kind, dict):
        items = list(islice(dict.items(owner), MOST_MEMBERS))
        yield from ((*each, functools.partial(dict.__setitem__, owner)) for each in items)
    elif kind is list or is_tuple(owner):
        yield from ((*each, getattr(owner, "__setitem__", None)) for each in enumerate(owner))
    elif kind is CellType:
        with contextlib.suppress(ValueError):  # it is empty
            yield "cell_contents", owner.cell_contents, owner.__setattr__
    elif kind is MethodType:
        yield "self", owner.__self__, None
    elif kind in (worker.Worker, SimpleNamespace) or is_users(package_of(owner)):
        yield from _attributes(owner, is_users)


def _attributes(
    owner: Any, is_users: Callable[[str], bool]
) -> Iterator[tuple[Any, Any, _Put | None]]:
    if (kind := type(owner)) is FunctionType:
        yield from [("closure", owner.__closure__, None), ("globals", owner.__globals__, None)]
        yield from [(e, it, owner.__setattr__) for e in _DEFAULTS if (it := getattr(owner, e))]
    elif issubclass(kind, type):
        put = functools.partial(type.__setattr__, owner)
        yield from [(name, value, put) for name, value in vars(owner).items()]
        yield "bases", owner.__bases__, None
    else:
        bases = (base for base in kind.__mro__[:-1] if not is_users(package_of(base)))
        methods = (it for base in bases for it in vars(base).values() if type(it) is FunctionType)
        of_library = {name for each in methods for name in each.__code__.co_names}
        with contextlib.suppress(AttributeError):
            names = object.__getattribute__(owner, "__dict__")
            own = (each for each in names.items() if each[0] not in of_library)
            yield from [(name, value, names.__setitem__) for name, value in own]
        yield "class", kind, None
        for name, slot in (each for base in kind.__mro__ for each in vars(base).items()):
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    yield name, slot.__get__(owner), functools.partial(object.__setattr__, owner)


def package_of(value: Any) -> str:
    if (kind := type(value)) in (ModuleType, FunctionType):
        module = (vars(value) if kind is ModuleType else value.__globals__).get("__name__")
    else:
        module = getattr(value if issubclass(kind, type) else kind, "__module__", "")
    return str(module).partition(".")[0]


def is_users_package(package: str) -> bool:
    if is_library(package):
        return False
    module = sys.modules.get(package)
    return module is None or (type(module) is ModuleType and not is_installed(vars(module)))
