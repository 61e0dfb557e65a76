"""Diverts calls of a library's function, even under names that were imported beforehand."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from operator import attrgetter
from types import FunctionType
from typing import Any


def divert(function: Any, route: Callable[..., Any]) -> None:
    """From now on `function(...)` is `route(original, ...)`. It must not be a closure."""
    original = FunctionType(function.__code__, function.__globals__, function.__name__)
    original.__defaults__, original.__kwdefaults__ = function.__defaults__, function.__kwdefaults__
    vars(original).update(vars(function))  # it may have been diverted before
    function.__code__, function.__defaults__ = _call_route.__code__, None
    function.__kwdefaults__ = {"_route": partial(route, original)}
    function.__wrapped__ = original  # which keeps its signature


def divert_class(kind: Any, route: Callable[..., Any]) -> None:
    """From now on `kind(...)` is `route(...)`, unless that gives None or `kind` is subclassed."""

    def new(cls: Any, *args: Any, **kwargs: Any) -> Any:
        other = route(*args, **kwargs) if cls is kind else None
        return object.__new__(cls) if other is None else other

    kind.__new__ = staticmethod(new)


def divert_context(manager: Any, route: Callable[..., Any]) -> None:
    """`divert` for a function made by `contextlib.contextmanager`. `route` is a generator."""
    (cell,) = manager.__closure__
    cell.cell_contents = partial(route, cell.cell_contents)


class StandIn:
    """`isinstance` also asks an object for its `__class__`, so these can pass for another class."""

    __slots__ = ()
    __class__ = property(attrgetter("_seen_as"))
    _seen_as: type

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        cls._seen_as = cls


def stand_in_for(kind: type, ours: type[StandIn]) -> None:
    """Makes instances of `ours` pass for `kind`, but not for its bases, which Dask looks for."""

    class WithoutBases(type):
        def mro(cls) -> list[type]:
            return [cls, kind, object]

    ours._seen_as = WithoutBases(kind.__name__, (kind,), {"__module__": ours.__module__})


def with_base_replaced(kind: type, base: type, other: type) -> Any:
    """A subclass of `kind` whose ancestry has `other` in place of `base`."""
    own = [each for each in kind.__mro__ if each not in (*base.__mro__, *other.__mro__)]

    class Replacing(type(kind)):  # type: ignore[misc]
        def mro(cls) -> list[type]:
            return [cls, *own, *other.__mro__]

    return Replacing(kind.__name__, (kind, other), {"__module__": kind.__module__})


def by_name(original: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[str, Any]:
    """A call's arguments as keywords."""
    while original.__code__ is _call_route.__code__:  # it had been diverted before
        original = original.__wrapped__
    names = original.__code__.co_varnames[: original.__code__.co_argcount]
    return dict(**dict(zip(names[: len(args)], args, strict=True)), **kwargs)


def _call_route(*args: Any, _route: Callable[..., Any], **kwargs: Any) -> Any:
    return _route(*args, **kwargs)
