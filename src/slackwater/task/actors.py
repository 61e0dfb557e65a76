"""The tasks that make an actor and call it. Stored tasks name these functions.

An actor is a result that stays in its process: see `staying`. To that process its whole life is
one task, so what a call leaves is there for the next: see `worker.has_actor`.
"""

from __future__ import annotations

import pkgutil
from collections.abc import Callable, Hashable
from typing import Any, NoReturn

from slackwater.serialization import pack_exception
from slackwater.serialization.canonical import Call
from slackwater.task import staying, worker
from slackwater.task.process.loops import Loop

_TIED = (
    "an actor needs a process of its own, but a plugin with a teardown, a thread or a connection "
    "has all tasks share one. Declare that plugin's `scope`"
)


class Home:
    def __init__(self, instance: object) -> None:
        self.instance, self.loop = instance, Loop()

    def __reduce__(self) -> NoReturn:
        raise TypeError("it is an actor")


def make(_: bytes, kind: Callable[..., object], /, *args: Any, **kwargs: Any) -> Home:
    """The first argument is random, so that no other task is ever taken for this one."""
    if (task := worker.task) is not None and task.is_tied:
        raise RuntimeError(_TIED)
    home = Home(kind(*args, **kwargs))
    worker.has_actor, worker.actors_access = True, task.ask_for_access() if task else None
    return home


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
    if worker.renew_client:  # for the collections that it has persisted
        worker.renew_client()
    try:
        found = getattr(home.instance, name)
        return home.loop.run(found(*args, **kwargs)) if is_method else found, None
    except BaseException as error:  # such as CancelledError, which must not fail the later calls
        return None, (pack_exception(error), repr(error))
