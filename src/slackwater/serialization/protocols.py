"""Sees through the `__init__` that Python copies into a class whose first base is a `Protocol`.

The first instance brings that about. The copy only saves a search of the other bases, so it is no
part of the class, and must not outlive the method that it is a copy of.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Protocol


class _Empty(Protocol):
    pass


_SEARCH = vars(_Empty)["__init__"]


def own_of(kind: type, attributes: Mapping[str, Any]) -> Mapping[str, Any]:
    """Those attributes of the class, less such a copy."""
    if not _has_copied_init(kind):
        return attributes
    return {name: each for name, each in attributes.items() if name != "__init__"}


def _has_copied_init(kind: type) -> bool:
    if Protocol not in (bases := kind.__mro__[1:]) or "__init__" not in vars(kind):
        return False
    first, *others = (vars(each)["__init__"] for each in bases if "__init__" in vars(each))
    found = next((each for each in others if each is not _SEARCH), None)
    return first is _SEARCH and vars(kind)["__init__"] is found


def forget_copies(base: type) -> None:
    """Comes before its methods are replaced."""
    subclasses: list[type] = type.__subclasses__(base)
    for kind in subclasses:
        forget_copies(kind)
        if _has_copied_init(kind):
            type.__delattr__(kind, "__init__")
