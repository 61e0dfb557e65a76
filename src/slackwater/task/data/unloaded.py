"""Lets a step load its inputs one at a time, so that they need not fit in memory together."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

F = TypeVar("F", bound=Callable[..., Any])

takers: list[Callable[..., Any]] = []


def takes_unloaded(function: F) -> F:
    """A step that is a call of this function may be given `Unloaded` for each stored input."""
    takers.append(function)
    return function


@dataclass(slots=True)
class Unloaded:
    """Can be loaded any number of times, but only during its step."""

    load: Callable[[], Any]
    size: float  # as it is stored. Infinite if all that is known is that they don't fit together
    let_go: Callable[[], None] = lambda: None  # of its stored bytes, if they have been copied


def loaded(value: Any) -> Any:
    return value.load() if type(value) is Unloaded else value
