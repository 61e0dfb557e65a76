"""Carries the attributes that the pickles of arrays, frames and some dicts leave out."""

from __future__ import annotations

import copyreg
import functools
from collections.abc import Callable
from typing import Any

_HOOKS = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
_BASES = {
    *(("numpy", "ndarray"), ("pandas", "NDFrame")),
    *(("collections", "Counter"), ("collections", "defaultdict")),
}


def _package(kind: type) -> str:
    return str(kind.__module__).partition(".")[0]


@functools.lru_cache(maxsize=1024)
def are_left_out(kind: type) -> bool:
    """Not for a class that has chosen how to be pickled."""
    if not kind.__dictoffset__ or _package(kind) == "numpy" or kind in copyreg.dispatch_table:
        return False
    return any(
        all(getattr(kind, each, None) is getattr(base, each, None) for each in _HOOKS)
        for base in kind.__mro__
        if (_package(base), base.__name__) in _BASES
    )


def added_to(reduced: Any, value: Any, can_be_pickled: Callable[[Any], bool]) -> Any:
    """`reduced` is as a reducer gives it. A frame's private names and accessors are pandas' own."""
    own = vars(value)
    if "_mgr" in own:
        names = (name for name in own if name[:1] != "_" and not hasattr(type(value), name))
        own = {name: own[name] for name in names if name not in value._metadata}
    if not (own := {name: each for name, each in own.items() if can_be_pickled(each)}):
        return reduced
    reduced = value.__reduce_ex__(5) if reduced is NotImplemented else reduced
    make, arguments, state, items, entries = (*reduced, None, None, None)[:5]
    return make, arguments, (state, own), items, entries, restore


def restore(value: Any, state_and_attributes: tuple[Any, dict[str, Any]]) -> None:
    """Stored results name this function."""
    state, attributes = state_and_attributes
    if state is not None:
        value.__setstate__(state)
    vars(value).update(attributes)
