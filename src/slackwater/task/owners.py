"""Finds results that delete files when they are collected, as a TemporaryDirectory does.

A copy would outlive the files, so such a result stays in its process until it is released. That is
decided by what its finalisers do when they are rehearsed.
"""

from __future__ import annotations

import gc
import io
import weakref
from collections.abc import Collection
from functools import partial
from typing import Any

from slackwater.serialization import serialize
from slackwater.task.live.indexes import instances
from slackwater.task.rehearsal import are_harmless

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
    owners: dict[int, list[Any]] = {}
    suspects = {kind for kind in kinds if _has_finaliser(kind)}
    sought = set(suspects)
    for finaliser, info in list(_finalisers._registry.items()):
        is_new = finaliser not in _earlier or finaliser in _of_results
        if is_new and type(owner := info.weakref()) in kinds:
            owners.setdefault(id(owner), []).append(finaliser)
            sought.add(type(owner))
    if not sought:
        return False
    found = _find(result, tuple(sought))
    if not suspects.issubset(map(type, found.values())):  # one is out of sight, as in an array
        found |= _pickled(result, sought)
    finalisers = [finaliser for each in found for finaliser in owners.get(each, ())]
    _of_results.update(finalisers)
    finalisers += [partial(type(it).__del__, it) for it in found.values() if type(it) in suspects]
    return bool(finalisers) and not are_harmless(finalisers)


def _has_finaliser(kind: type) -> bool:
    is_buffer = kind in (io.BytesIO, io.StringIO)
    return not is_buffer and any("__del__" in vars(base) for base in kind.__mro__)


def _find(result: Any, kinds: tuple[type, ...]) -> dict[int, Any]:
    """By id, with those within each other."""
    found: dict[int, Any] = {}
    while new := {id(each): each for each in instances(result, kinds) if id(each) not in found}:
        found |= new
        result = gc.get_referents(*new.values())
    return found


def _pickled(result: Any, kinds: Collection[type]) -> dict[int, Any]:
    found: dict[int, Any] = {}

    def note(each: Any) -> Any:
        if type(each) in kinds:
            found[id(each)] = each
        return NotImplemented

    serialize(result, first=note)
    return found
