"""Tells whether tasks have changed a plugin, and so may have given its teardown rows to save.

Whatever can't be seen whole counts as changed. No hook runs or is skipped for this: it only says
whether a lost teardown, or one that meets another's file, is an error.
"""

from __future__ import annotations

import contextlib
import enum
import functools
import gc
import io
import logging
import re
import sys
import weakref
from collections import deque
from collections.abc import Callable, Mapping
from datetime import date, timedelta
from decimal import Decimal
from types import (
    BuiltinFunctionType,
    CellType,
    CodeType,
    FunctionType,
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
    WrapperDescriptorType,
)
from typing import Any

from slackwater.task.process.belongings import is_users_own, users_modules

MOST_OBJECTS = 2_000

# By how their full names start: pools of connections, locks, and files, which are flushed.
_NO_ROWS = (
    *("aiobotocore.", "aiohttp.", "asyncio.", "boto3.session.", "botocore.", "fsspec.", "httpx."),
    *("psycopg2.pool.", "psycopg_pool.", "pyarrow._s3fs.", "redis.connection.", "requests."),
    *("s3fs.", "sqlalchemy.engine.base.Engine.", "sqlalchemy.pool.", "urllib3.", "slackwater."),
    *("_asyncio.", "socket.", "threading.", "_thread.", "functools._lru_cache_", "pathlib."),
    *("_io.FileIO.", "logging.Logger.", "logging.Root"),
)
_SCALARS = frozenset({int, float, str, bytes, bool, type(None), object})
_CONTAINERS = dict, list, set, frozenset, tuple, deque
_CONSTANT = (
    *(ModuleType, CodeType, BuiltinFunctionType, weakref.ref, property, re.Pattern, enum.Enum),
    *(GetSetDescriptorType, MemberDescriptorType, date, timedelta, Decimal),
)
_WRAPPERS = MethodType, CellType, SimpleNamespace, functools.partial, classmethod, staticmethod
_STREAMS = io.TextIOWrapper, io.BufferedWriter, io.BufferedReader, io.BufferedRandom
_NATIVE = BuiltinFunctionType, MethodDescriptorType, WrapperDescriptorType
_DUNDER = re.compile("__.+__|_abc_impl")  # Python's own entries in a module or a class


class Rows:
    """Covers the plugin, the worker's attributes, the user's modules and the handlers of logs."""

    def __init__(self, plugin: Any, teardown: Any, attributes: Callable[[], list[Any]]) -> None:
        function = getattr(teardown, "__func__", teardown)
        self._roots, self._attributes = [plugin, function], attributes
        self._globals = getattr(function, "__globals__", {})
        self._modules: list[Any] = []
        self._module_count = 0
        self._first = self._digest()

    def may_have_changed(self) -> bool:
        return self._first is None or self._digest() != self._first

    def _digest(self) -> int | None:
        if self._module_count != len(sys.modules):
            self._module_count = len(sys.modules)
            self._modules = [each for each in users_modules() if getattr(each, "__spec__", None)]
        spaces = [self._globals, *(vars(it) for it in self._modules if type(it) is ModuleType)]
        values = [value for space in spaces for value in _values(space)]
        handlers = [each() for each in logging._handlerList]  # type: ignore[attr-defined]
        return digest([*self._roots, *self._attributes(), *values, *handlers])


def digest(roots: list[Any]) -> int | None:
    """Of all that they lead to. None if that is large, or is hidden in native code."""
    found, seen, facts = list(roots), set(), list[object]()
    for value in found:
        if (kind := type(value)) in _SCALARS:
            facts.append(value)
        elif id(value) not in seen:
            seen.add(id(value))
            members = _members(value)
            if members is None or len(found) + len(members) > MOST_OBJECTS:
                return None
            facts += id(kind), len(members)
            found += members
    return hash(tuple(facts))


def _members(value: Any) -> list[Any] | None:
    kind = type(value)
    if base := next((each for each in _CONTAINERS if issubclass(kind, each)), None):
        if base.__len__(value) > MOST_OBJECTS:
            return None
        return [*(dict.keys(value) if base is dict else ()), *gc.get_referents(value)]
    if issubclass(kind, type):
        return [*_values(vars(value)), *value.__bases__] if is_users_own(value) else []
    if kind is FunctionType:
        return [value.__closure__, value.__defaults__]
    if issubclass(kind, _CONSTANT) or f"{kind.__module__}.{kind.__name__}.".startswith(_NO_ROWS):
        return []
    if issubclass(kind, io.StringIO | io.BytesIO):
        return [value.closed or value.tell()]
    if kind in _WRAPPERS:
        return gc.get_referents(value)
    if kind in _STREAMS:  # only a plain file's buffers are flushed after each task
        with contextlib.suppress(ValueError):  # it is detached
            lower = getattr(value, "buffer", value)
            return [] if type(getattr(lower, "raw", lower)) is io.FileIO else None
    if _is_native(kind):  # type: ignore[arg-type]
        return None
    state = object.__getattribute__(value, "__dict__") if kind.__dictoffset__ else None
    others = [each for each in gc.get_referents(value) if each is not state]
    return [state, *others] if state is not None or others else None


@functools.lru_cache(1024)
def _is_native(kind: type) -> bool:
    return any(type(it) in _NATIVE for each in kind.__mro__[:-1] for it in vars(each).values())


def _values(space: Mapping[str, Any]) -> list[Any]:
    return [value for name, value in list(space.items()) if not _DUNDER.fullmatch(str(name))]
