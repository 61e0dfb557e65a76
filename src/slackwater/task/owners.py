"""Finds results that delete files when they are collected, as a TemporaryDirectory does.

A copy would outlive the files, so such a result stays in its process until it is released.
"""

from __future__ import annotations

import os
import weakref
from typing import Any

from slackwater.task.live.indexes import instances

_DELETING = frozenset({"unlink", "rmdir", "rmtree", "_rmtree"})
_finalisers: Any = weakref.finalize

_earlier: set[Any] = set()  # finalisers that were there before the running task
_of_results: weakref.WeakSet[Any] = weakref.WeakSet()  # a task may pass their owners on


class OwnsFiles(Exception):
    pass


def begin_task() -> None:
    """What set-up or an earlier task keeps alive does not depend on a result."""
    _earlier.clear()
    _earlier.update(_finalisers._registry)


def check(result: Any) -> None:
    """Raises OwnsFiles if it does."""
    owners = {
        id(owner): (owner, finaliser)
        for finaliser, info in list(_finalisers._registry.items())
        if (finaliser not in _earlier or finaliser in _of_results) and _deletes(info.func)
        if (owner := info.weakref()) is not None
    }
    kinds = tuple({type(owner) for owner, _ in owners.values()})
    found = [each for each in instances(result, kinds) if id(each) in owners] if kinds else []
    _of_results.update(owners[id(each)][1] for each in found)
    members = result.values() if type(result) is dict else result
    types = {type(result), *map(type, members if type(result) in (tuple, list, dict) else ())}
    if found or any(_deletes(getattr(each, "__del__", None)) for each in types):
        raise OwnsFiles("it deletes files when it is collected")


def _deletes(function: Any) -> bool:
    if any(function is each for each in (os.remove, os.unlink, os.rmdir)):
        return True
    code = getattr(function, "__code__", None)
    if code is None:
        return False
    names = {code.co_name, *code.co_names}
    return not names.isdisjoint(_DELETING) or {"os", "remove"} <= names
