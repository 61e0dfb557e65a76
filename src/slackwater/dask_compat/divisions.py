"""Keeps the divisions that Dask has computed apart for each job's variables and version of code.

Dask remembers them by the name of an expression, whose data may depend on those too.
"""

from __future__ import annotations

from contextvars import ContextVar
from typing import Any
from weakref import WeakValueDictionary

kit: ContextVar[bytes] = ContextVar("kit", default=b"")  # of the innermost `job_environment`
edition = 0  # rises whenever a module is uploaded or reloaded


def note_new_code() -> None:
    global edition
    edition += 1


class _ByKit:
    """Acts as the cache itself, but for the names of its entries."""

    def __init__(self, cache: Any) -> None:
        vars(self)["_cache"] = cache

    def __len__(self) -> int:
        return len(self._cache)

    def __contains__(self, key: object) -> bool:
        return _named(key) in self._cache

    def __getitem__(self, key: object) -> Any:
        return self._cache[_named(key)]

    def __setitem__(self, key: object, divisions: Any) -> None:
        self._cache[_named(key)] = divisions

    def __getattr__(self, name: str) -> Any:
        return getattr(self._cache, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._cache, name, value)

    def get(self, key: object) -> Any:
        return self._cache.get(_named(key))


def install(shuffle: Any) -> None:
    shuffle.divisions_lru = _ByKit(shuffle.divisions_lru)


def install_for_expressions(expr: Any) -> None:
    """Dask keeps one object for equal expressions, which remembers its divisions too."""
    make = expr.SingletonExpr.__new__

    def make_for_kit(kind: Any, /, *args: Any, **kwargs: Any) -> Any:
        is_apart = edition or kit.get()
        if is_apart and not isinstance(known := getattr(kind, "_instances", None), _ByKit):
            kind._instances = _ByKit(WeakValueDictionary() if known is None else known)
        return make(kind, *args, **kwargs)

    expr.SingletonExpr.__new__ = staticmethod(make_for_kit)


def _named(key: object) -> object:
    return (edition, kit.get(), key) if edition or kit.get() else key
