"""Takes a set-up's patches off while a task process repeats it, so that each is applied once.

A patch replaces a function of a module or a class, under a name that the set-up's code reads.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import itertools
import sys
import threading
from collections.abc import Iterator
from types import ModuleType
from typing import Any, NamedTuple

from slackwater.task.gathering import named

_MOST = 2_000  # objects that are searched for a patch under another
_INHERITED = object()  # stands for a method that the class did not have itself


class Patch(NamedTuple):
    owner: Any
    name: str
    original: Any
    replacement: Any


@contextlib.contextmanager
def noting(plugin: Any, set_up: Any, patches: list[Patch]) -> Iterator[None]:
    """Keeps those that the block makes, also to modules that it imports."""
    names = {each.rpartition(".")[2] for each in named(plugin, set_up)[0]}
    before: dict[int, tuple[Any, dict[str, Any]]] = {}
    bootstrap: Any = importlib._bootstrap
    load, importing = bootstrap._find_and_load, threading.Lock()

    def note_new_modules() -> None:
        for module in list(sys.modules.values()):
            if id(module) not in before and issubclass(type(module), ModuleType):
                classes = [it for it in list(_space(module).values()) if issubclass(type(it), type)]
                for owner in (module, *classes):
                    if id(owner) not in before:
                        before[id(owner)] = owner, _functions(owner, names)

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
    made, is_guarded = [], False
    for owner, originals in list(before.values()):
        for name, value in _functions(owner, names).items():
            bases = owner.__mro__[1:] if issubclass(type(owner), type) else ()
            original = originals.get(name, _INHERITED)
            if value is original:
                continue
            if value is True or original is True:
                is_guarded = True
            elif name in originals or any(name in _space(each) for each in bases):
                made.append(Patch(owner, name, original, value))
            else:
                is_guarded |= "hasattr" in names
    _refuse_doubles(made, patches)
    if made and not is_guarded:  # or else it has left a mark, to patch only once
        patches[:] = made


def _refuse_doubles(made: list[Patch], earlier: list[Patch]) -> None:
    """A patch can't be taken off while a later one calls it."""
    for new, old in itertools.product(made, earlier):
        is_again = new.owner is old.owner and new.name == old.name
        if is_again and new.original is not old.original and _holds(new.original, old.replacement):
            _take_off(made)
            raise RuntimeError(
                f"its patch of `{new.name}` would be applied twice, as later set-up has patched "
                "that too. Make the patch in a plugin of its own, or register this one last"
            )


def _holds(function: Any, other: Any) -> bool:
    found, seen = [function], {id(function)}
    for each in itertools.islice(found, _MOST):
        if not issubclass(type(each), type | ModuleType):
            new = {id(it): it for it in gc.get_referents(each)[:_MOST] if id(it) not in seen}
            seen.update(new)
            found += new.values()
    return id(other) in seen


def _take_off(patches: list[Patch]) -> None:
    for owner, name, original, _ in patches:
        delattr(owner, name) if original is _INHERITED else setattr(owner, name, original)


@contextlib.contextmanager
def lifting(patches: list[Patch]) -> Iterator[None]:
    """Those that the block does not make again are put back."""
    lifted = [each for each in patches if _present(each) is each.replacement]
    _take_off(lifted)
    try:
        yield
    finally:
        for each in lifted:
            if _present(each) is each.original:
                setattr(each.owner, each.name, each.replacement)


def _present(patch: Patch) -> Any:
    return _space(patch.owner).get(patch.name, _INHERITED)


def _functions(owner: Any, names: set[str]) -> dict[str, Any]:
    """And its flags that are set."""
    space, kinds = _space(owner), (classmethod, property)
    found = ((name, space.get(name)) for name in space.keys() & names)
    return {name: it for name, it in found if it is True or callable(it) or type(it) in kinds}


def _space(owner: Any) -> Any:
    """Without waking a module that loads lazily."""
    kind: Any = type if issubclass(type(owner), type) else ModuleType
    return kind.__getattribute__(owner, "__dict__")
