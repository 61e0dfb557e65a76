"""Finds results that delete files when they are collected, as a TemporaryDirectory does.

A copy would outlive the files, so such a result stays in its process until it is released.
"""

from __future__ import annotations

import gc
import io
import os
import weakref
from collections.abc import Collection
from functools import partial
from types import FunctionType
from typing import Any

from slackwater.serialization import hdf5
from slackwater.task.live.indexes import instances
from slackwater.task.rehearsal import are_harmless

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
    if any(map(hdf5.is_handle, kinds)):  # only the original can read a file once it is deleted
        return True
    if io.TextIOWrapper in kinds and any(map(_is_updated, instances(result, io.TextIOWrapper))):
        return True  # its copy is a StringIO, which would swallow what is written
    owners = {
        id(owner): (type(owner), finaliser)
        for finaliser, info in list(_finalisers._registry.items())
        if (finaliser not in _earlier or finaliser in _of_results) and _deletes(info.func)
        if type(owner := info.weakref()) in kinds
    }
    suspects = {kind for kind in kinds if _method_deletes(kind, "__del__", set())}
    if not (owners or suspects):
        return False
    found = _find(result, (*suspects, *{kind for kind, _ in owners.values()}))
    finalisers = [owners[id(each)][1] for each in found if id(each) in owners]
    _of_results.update(finalisers)
    if not suspects.issubset(map(type, found)):  # one is out of sight, as in an array
        return True
    finalisers += [partial(type(each).__del__, each) for each in found if type(each) in suspects]
    return bool(finalisers) and not are_harmless(finalisers)


def _is_updated(file: io.TextIOWrapper) -> bool:
    return not file.closed and file.readable() and file.writable()


def _find(result: Any, kinds: tuple[type, ...]) -> list[Any]:
    """Those within each other too."""
    found: dict[int, Any] = {}
    while new := {id(each): each for each in instances(result, kinds) if id(each) not in found}:
        found |= new
        result = gc.get_referents(*new.values())
    return list(found.values())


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
