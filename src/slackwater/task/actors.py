"""The tasks that make an actor and call it. Stored tasks name these functions.

An actor is a result that stays in its process: see `staying`.
"""

from __future__ import annotations

import pkgutil
from collections.abc import Callable, Hashable
from typing import Any, NoReturn

from slackwater.serialization import pack_exception
from slackwater.serialization.canonical import Call
from slackwater.task import staying
from slackwater.task.process.loops import awaited


class Home:
    def __init__(self, instance: object) -> None:
        self.instance = instance

    def __reduce__(self) -> NoReturn:
        raise TypeError("it is an actor")


def make(_: bytes, kind: Callable[..., object], /, *args: Any, **kwargs: Any) -> Home:
    """The first argument is random, so that no other task is ever taken for this one."""
    return Home(kind(*args, **kwargs))


def handle(home: Home, key: Hashable, id: int) -> Call:
    """It is loaded as a client's `Actor`."""
    kind = type(home.instance)
    methods = [name for name in dir(kind) if callable(getattr(kind, name, None))]
    proxy: Any = Call(pkgutil.resolve_name, ("slackwater.client.actors:restored",))
    return Call(_apply, (proxy, key, id, kind.__name__, methods))


def _apply(function: Callable[..., Any], *args: Any) -> Any:
    return function(*args)


def call(home: Home, _: object, name: str, is_method: bool, /, *args: Any, **kwargs: Any) -> Any:
    """Takes the outcome of the call before it, and so runs after that, even if that raised."""
    for each in staying.kept.values():
        if each.value is home:
            each.takers.clear()  # no call is run twice, and there may be millions
    try:
        found = getattr(home.instance, name)
        return awaited(found(*args, **kwargs)) if is_method else found, None
    except BaseException as error:  # such as CancelledError, which must not fail the later calls
        return None, (pack_exception(error), repr(error))
