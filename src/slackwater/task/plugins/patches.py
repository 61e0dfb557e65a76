"""Takes a set-up's patches off while a task process repeats it, so that each is applied once.

A patch replaces a function of a module or a class. Whatever else the set-up changes there, or in
the user's own modules, goes with it, since that may be a mark to patch only once. What it
appends to a list in those modules is replaced by what the repeat appends.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import itertools
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import ModuleType
from typing import Any

from slackwater.task.process.belongings import is_users_own

_MOST = 2_000  # objects that are searched for a patch under another
_ABSENT = object()


@dataclass(slots=True, eq=False)
class Patch:
    owner: Any
    name: str
    original: Any
    replacement: Any


@dataclass(slots=True)
class Patches:
    made: list[Patch] = field(default_factory=list)
    appended: list[tuple[list[Any], range]] = field(default_factory=list)  # and where


@contextlib.contextmanager
def noting(patches: Patches) -> Iterator[None]:
    """Adds those that the block makes, also to modules that it imports."""
    before: dict[int, tuple[Any, dict[str, Any]]] = {}
    lengths: dict[int, tuple[list[Any], int]] = {}
    bootstrap: Any = importlib._bootstrap
    load, importing = bootstrap._find_and_load, threading.Lock()

    def note_new_modules() -> None:
        for module in list(sys.modules.values()):
            if id(module) not in before and issubclass(type(module), ModuleType):
                classes = [it for it in list(_space(module).values()) if issubclass(type(it), type)]
                for owner in (module, *classes):
                    if id(owner) not in before:
                        before[id(owner)] = owner, _space(owner).copy()
                        own = before[id(owner)][1].values() if is_users_own(owner) else ()
                        lengths.update({id(it): (it, len(it)) for it in own if type(it) is list})

    def load_and_note(*arguments: Any) -> Any:
        if not importing.acquire(blocking=False):
            return load(*arguments)
        try:
            return load(*arguments)
        finally:
            note_new_modules()
            importing.release()

    note_new_modules()
    bootstrap._find_and_load = load_and_note
    try:
        yield
    finally:
        bootstrap._find_and_load = load
    changes = [
        Patch(owner, name, originals.get(name, _ABSENT), value)
        for owner, originals in list(before.values())
        for name, value in _space(owner).copy().items()
        if value is not originals.get(name, _ABSENT) and not issubclass(type(value), ModuleType)
    ]
    patches.appended += ((it, range(n, len(it))) for it, n in lengths.values() if len(it) > n)
    if patched := {id(each.owner) for each in changes if _replaces_function(each)}:
        patches.made += (it for it in changes if id(it.owner) in patched or is_users_own(it.owner))


def _replaces_function(change: Patch) -> bool:
    bases = change.owner.__mro__[1:] if issubclass(type(change.owner), type) else ()
    former = [change.original, *(_space(each).get(change.name) for each in bases)]
    return any(callable(each) or type(each) in (classmethod, property) for each in former)


def _holds(function: Any, other: Any) -> bool:
    found, seen = [function], {id(function)}
    for each in itertools.islice(found, _MOST):
        if not issubclass(type(each), type | ModuleType):
            new = {id(it): it for it in gc.get_referents(each)[:_MOST] if id(it) not in seen}
            seen.update(new)
            found += new.values()
    return id(other) in seen


@contextlib.contextmanager
def lifting(earlier: Patches) -> Iterator[None]:
    """Those that the block does not make again are put back."""
    patches, lengths = earlier.made, [len(each) for each, _ in earlier.appended]
    lifted = [each for each in patches if _present(each) is each.replacement]
    covered = [(each, _present(each)) for each in patches if _present(each) is not each.replacement]
    for each in lifted:
        _put(each, each.original)
    try:
        yield
    finally:
        for each in lifted:
            if _present(each) is each.original:
                _put(each, each.replacement)
            each.replacement = _present(each)  # for the forks of a holder
    for (items, first), length in zip(earlier.appended, lengths, strict=True):
        if 0 < len(again := items[length:]) <= len(first) and first.stop <= length:
            items[first.stop - len(again) :] = again + items[first.stop : length]
    for each, later in covered:  # a patch can't be taken off while a later one calls it
        is_again = _present(each) is not later and _replaces_function(each)
        if is_again and _holds(later, each.replacement):
            _put(each, later)
            raise RuntimeError(
                f"its patch of `{each.name}` would be applied twice, as later set-up has patched "
                "that too. Make the patch in a plugin of its own, or register this one last"
            )


def _put(patch: Patch, value: Any) -> None:
    owner, name = patch.owner, patch.name
    with contextlib.suppress(TypeError):  # a native class, which only Slackwater changes
        delattr(owner, name) if value is _ABSENT else setattr(owner, name, value)


def _present(patch: Patch) -> Any:
    return _space(patch.owner).get(patch.name, _ABSENT)


def _space(owner: Any) -> Any:
    """Without waking a module that loads lazily."""
    kind: Any = type if issubclass(type(owner), type) else ModuleType
    return kind.__getattribute__(owner, "__dict__")
