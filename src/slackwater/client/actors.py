"""Objects that live on a worker and keep their state, with dask.distributed's names."""

from __future__ import annotations

import os
from collections.abc import Callable, Generator, Hashable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, Generic, TypeVar

from dask.utils import funcname
from msgspec.structs import replace

from slackwater.client import work
from slackwater.client.actor_calls import LOSSES, Call
from slackwater.client.arguments import Timeout
from slackwater.client.connection import Connection
from slackwater.client.errors import DataLost
from slackwater.client.futures import Future, _from_reference
from slackwater.client.naming import unique_token
from slackwater.client.remote import Remote
from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.protocol.clients import Contain, Options
from slackwater.serialization import unpack_exception

T = TypeVar("T")

_MAKE, _HANDLE, _CALL = (Remote(f"slackwater.task.actors:{e}") for e in ("make", "handle", "call"))
_ONCE, _AS_CALL = Options(once=True), Options(once=True, is_call=True)


def start(
    client: Connection,
    kind: Callable[..., Any],
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
    key: Hashable,
    options: Options | None,
) -> Future[Any]:
    """Gives the future of its `Actor`."""
    if options and options.retries:
        raise ValueError("an actor is made only once, so it takes no retries")
    if key is not None and key in (known := work.KnownKeys(client, client.session)):
        return known[key]
    options = replace(options or Options(), once=True, alone=True)
    name = f"{funcname(kind)}-{unique_token()}"
    making = f"{name}-actor", (os.urandom(16), kind, *args), kwargs
    (home,) = work.submit_calls(client, _MAKE, [making], options)
    asking = name if key is None else key, (home, home.key, home.id), dict[str, Any]()
    (handle,) = work.submit_calls(client, _HANDLE, [asking], _ONCE)
    handle.session.send(Contain(UNNUMBERED, handle.id, [home.id]))
    return handle


def restored(key: Hashable, id: int, kind: str, methods: list[str]) -> Actor:
    """Stored results name this function."""
    return Actor(_from_reference(key, id), kind, methods)


class Actor:
    """Its methods give an `ActorFuture`, and its attributes their values.

    One client's calls run one at a time, once each, in the order in which they were made.
    """

    def __init__(self, home: Future[Any], kind: str, methods: list[str]) -> None:
        vars(self).update(_home=home, _kind=kind, _methods=methods)

    @property
    def key(self) -> Hashable:
        return self._home.key  # type: ignore[no-any-return]

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):  # libraries probe for such names
            raise AttributeError(name)
        if name in self._methods:
            return partial(self._call, name, True)
        return self._call(name, False).result()

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError(f"an actor's {name} can be set only by one of its methods")

    def _call(self, name: str, is_method: bool, /, *args: Any, **kwargs: Any) -> ActorFuture[Any]:
        home = self._home

        def submit(before: Future[Any] | None) -> Future[Any]:
            call = f"{name}-{unique_token()}", (home, before, name, is_method, *args), kwargs
            return work.submit_calls(home.client, _CALL, [call], _AS_CALL)[0]

        return home.client.actor_calls.make(home, submit, ActorFuture)  # type: ignore[no-any-return]

    def __reduce__(self) -> Any:
        return Actor, (self._home, self._kind, self._methods)

    def __dir__(self) -> list[str]:
        return [name for name in self._methods if not name.startswith("_")]

    def __repr__(self) -> str:
        return f"<Actor: {self._kind}, key={self.key}>"


class ActorFuture(Generic[T]):
    def __init__(self, call: Call) -> None:
        self._call, self._future, self._actor = call, call.future, call.line.actor

    def done(self) -> bool:
        return self._future.done()

    def result(self, timeout: Timeout = None) -> T:
        """What the method returned, or raises what it raised."""
        if self._future.client.asynchronous:
            return self._awaited(timeout)  # type: ignore[return-value]
        return self._result(timeout)

    def _result(self, timeout: Timeout = None) -> T:
        with self._naming_loss():
            outcome = self._future._result(timeout)
        return opened(*outcome)  # type: ignore[no-any-return]

    async def _awaited(self, timeout: Timeout = None) -> T:
        with self._naming_loss():
            outcome = await self._future._awaited_result(timeout)
        return opened(*outcome)  # type: ignore[no-any-return]

    @contextmanager
    def _naming_loss(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._call.hear(error)
            if not isinstance(error, LOSSES):
                raise
            text = f"a call of the actor {self._actor} failed: it is lost, or an argument is"
            raise DataLost(f"{text}. A lost actor is never made again, so start another") from error

    def __await__(self) -> Generator[Any, None, T]:
        return self._awaited().__await__()

    def __reduce__(self) -> Any:
        raise TypeError("an ActorFuture can't be sent anywhere: pass its result")

    def __repr__(self) -> str:
        return f"<ActorFuture: {self._future.status}>"


BaseActorFuture = ActorFuture


def task_of(future: Future[Any] | ActorFuture[Any]) -> Future[Any]:
    """A call's task finishes even if the method raised. Its result is for `opened`."""
    return future._future if isinstance(future, ActorFuture) else future


def opened(value: Any, raised: tuple[bytes, str] | None) -> Any:
    if raised:
        raise unpack_exception(*raised)
    return value
