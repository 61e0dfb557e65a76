"""Finds results that delete files when they are collected, as a TemporaryDirectory does.

A copy would outlive the files, so such a result stays in its process until it is released.
"""

from __future__ import annotations

import os
import weakref
from collections.abc import Collection
from types import FunctionType
from typing import Any

from slackwater.task.live.indexes import instances

_DELETING = frozenset({"unlink", "rmdir", "rmtree", "_rmtree"})
_finalisers: Any = weakref.finalize

_earlier: set[Any] = set()  # finalisers that were there before the running task
_of_results: set[Any] = set()  # a task may pass their owners on


def begin_task() -> None:
    """What set-up or an earlier task keeps alive does not depend on a result."""
    _earlier.clear()
    _earlier.update(_finalisers._registry)
    _of_results.intersection_update(_earlier)


def owns_files(result: Any, kinds: Collection[type]) -> bool:
    """`kinds` are those of the objects in its pickle."""
    owners = {
        id(owner): (type(owner), finaliser)
        for finaliser, info in list(_finalisers._registry.items())
        if (finaliser not in _earlier or finaliser in _of_results) and _deletes(info.func)
        if type(owner := info.weakref()) in kinds
    }
    sought = tuple({kind for kind, _ in owners.values()})
    found = [each for each in instances(result, sought) if id(each) in owners] if sought else []
    _of_results.update(owners[id(each)][1] for each in found)
    return bool(found) or any(_method_deletes(kind, "__del__", set()) for kind in kinds)


def _method_deletes(kind: type, name: str, seen: set[str]) -> bool:
    """By itself, or through the other methods that it names."""
    seen.add(name)
    for method in (vars(base)[name] for base in kind.__mro__ if name in vars(base)):
        names = method.__code__.co_names if type(method) is FunctionType else ()
        if _deletes(method) or any(n not in seen and _method_deletes(kind, n, seen) for n in names):
            return True
    return False


def _deletes(function: Any) -> bool:
    if any(function is each for each in (os.remove, os.unlink, os.rmdir)):
        return True
    code = getattr(function, "__code__", None)
    if code is None:
        return False
    names = {code.co_name, *code.co_names}
    return not names.isdisjoint(_DELETING) or {"os", "remove"} <= names
