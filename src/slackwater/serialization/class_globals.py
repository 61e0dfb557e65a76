"""Keeps one set of globals between a script and its classes' methods, as far as copies allow."""

from __future__ import annotations

import contextlib
import functools
from collections import defaultdict
from collections.abc import Collection
from types import FunctionType
from typing import Any

from slackwater.serialization import contents
from slackwater.serialization.glances import Watch
from slackwater.serialization.tables import SCALARS

Namespace = dict[str, Any]

_ABSENT = object()
_VALUES = SCALARS - {bool}  # a flag may say what the task's process has done, and this one has not
_CONTAINERS = list, set, dict
_DESCRIPTIONS = (*functools.WRAPPER_ASSIGNMENTS, "__kwdefaults__")


def can_take(own: Any, new: Any) -> bool:
    """Whether a script's global may be given a task's change.

    Other objects may differ only by having been copied, and a copy must not replace those.
    """
    if type(own) in _VALUES:
        return True
    if type(own) is not type(new) or type(own) not in _CONTAINERS:
        return False
    items = own.values() if type(own) is dict else own
    return len(own) != len(new) or SCALARS.issuperset(map(type, items))


def taken(own: Any, new: Any) -> Any:
    """What the global is to be. A container stays the same object."""
    if type(own) in SCALARS or own is new:
        return new
    own.clear()
    (own.extend if type(own) is list else own.update)(new)
    return own


class Following(dict[str, Any]):
    """The globals of methods that are copies. Each gives way to the script's once that changes."""

    def __init__(self, copies: Namespace, present: Namespace, apart: Collection[str]) -> None:
        """Those that are `apart` are not the objects that the `present` methods have."""
        super().__init__(copies)
        earlier = present if isinstance(present, Following) else None
        self._script: Namespace = present if earlier is None else earlier._script
        self._seen: dict[str, tuple[Any, bytes | None]] = {}
        self._watches: defaultdict[str, Watch] = defaultdict(Watch)
        for name in copies:
            value = self._script.get(name, _ABSENT)
            digest = earlier._seen.get(name, (None, None))[1] if earlier else None
            if name in apart and type(value) not in SCALARS:
                digest = contents.digest(value)
            self._seen[name] = value, digest

    def __getitem__(self, name: str) -> Any:
        if (value := self._script.get(name, _ABSENT)) is not _ABSENT:
            seen, digest = self._seen.get(name, (_ABSENT, None))
            if value is not seen or (digest and digest != self._watches[name].digest(value)):
                self._share(name, value)
        return super().__getitem__(name)

    def __setitem__(self, name: str, value: Any) -> None:
        """Takes a task's change. Python does not call this for a method's own assignment."""
        if type(self._script.get(name)) in _VALUES:
            self._script[name] = value
            self._share(name, value)
        else:
            super().__setitem__(name, value)

    def _share(self, name: str, value: Any) -> None:
        super().__setitem__(name, value)
        self._seen[name] = value, None


class Mover:
    """Makes functions again with other globals, which are given by the id of those they have."""

    def __init__(self, namespaces: dict[int, Following]) -> None:
        self._namespaces = namespaces
        self._moved: dict[int, tuple[Any, Any]] = {}
        for namespace in namespaces.values():
            namespace.update({name: self.move(each) for name, each in namespace.items()})

    def move(self, value: Any) -> Any:
        kind = type(value)
        if kind is property:
            return property(*map(self.move, contents.functions_of(value)), doc=value.__doc__)  # type: ignore[misc]
        if kind is classmethod or kind is staticmethod:
            return kind(self.move(value.__func__))
        if kind is functools.cached_property:
            value.func = self.move(value.func)
        if kind is not FunctionType or contents.has_name(value):
            return value
        if id(value) not in self._moved:
            self._move_function(value)
        return self._moved[id(value)][1]

    def _move_function(self, old: Any) -> None:
        namespace = self._namespaces.get(id(old.__globals__), old.__globals__)
        new = FunctionType(old.__code__, namespace, None, old.__defaults__, old.__closure__)
        self._moved[id(old)] = self._moved[id(new)] = old, new
        for name in _DESCRIPTIONS:
            setattr(new, name, getattr(old, name))
        vars(new).update({name: self.move(each) for name, each in vars(old).items()})
        for cell in old.__closure__ or ():
            with contextlib.suppress(ValueError):  # it is empty
                cell.cell_contents = self.move(cell.cell_contents)
