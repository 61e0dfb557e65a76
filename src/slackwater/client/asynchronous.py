"""Makes blocking methods awaitable, so that each is written once.

A call from a coroutine runs the blocking code on a thread. That thread has no event loop, so
whatever the code calls in turn is blocking too.
"""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import threading
from collections.abc import Callable, Hashable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar, copy_context
from functools import cache, partial, wraps
from typing import Any, TypeVar

from slackwater.client.arguments import Timeout, seconds
from slackwater.client.replies import Reply, wait_for_either
from slackwater.program import in_coroutine
from slackwater.system.portable import after_fork

T = TypeVar("T")

_syncing: ContextVar[object] = ContextVar("syncing", default=None)
_claimed: ContextVar[Reply[bool] | None] = ContextVar("claimed", default=None)
_under_way: dict[Reply[None], tuple[Hashable, Reply[bool]]] = {}  # subjects and claims, by ends


@cache
def _brief_calls() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(16, "slackwater-fetch")


after_fork(_brief_calls.cache_clear)  # its threads are not in the child
after_fork(_under_way.clear)


class MaybeAsynchronous:
    _for_coroutines = False

    @property
    def asynchronous(self) -> bool:
        """Whether methods that wait give awaitables, when called from here."""
        if not (self._for_coroutines or _syncing.get() is self or in_coroutine.get()):
            return False
        try:
            return bool(asyncio.get_running_loop())
        except RuntimeError:
            return False

    def sync(
        self,
        func: Callable[..., Any],
        *args: Any,
        asynchronous: bool | None = None,
        callback_timeout: Timeout = None,
        **kwargs: Any,
    ) -> Any:
        """Runs a coroutine function, within which this client is asynchronous."""

        async def call() -> Any:
            async with asyncio.timeout(seconds(callback_timeout)):
                result = func(*args, **kwargs)
                return await result if inspect.isawaitable(result) else result

        if self.asynchronous if asynchronous is None else asynchronous:
            return call()
        context = copy_context()
        context.run(_syncing.set, self)
        loop = asyncio.new_event_loop()  # on a thread, as this one may be running a loop already
        task = loop.create_task(call(), context=context)

        def run() -> Any:
            with asyncio.Runner(loop_factory=lambda: loop):
                return loop.run_until_complete(task)

        try:
            return start_thread(run).result()
        finally:
            soon(loop, task.cancel)  # after Ctrl-C


def start_thread(call: Callable[[], T]) -> Reply[T]:
    """Not a pool's: calls may wait for each other, and must not keep the program from ending."""
    reply: Reply[T] = Reply()

    def run() -> None:
        try:
            reply.set_result(call())
        except BaseException as error:
            reply.set_exception(error)

    _Call(target=copy_context().run, args=[run], name="slackwater-call", daemon=True).start()
    return reply


def is_for_a_coroutine() -> bool:
    """Whether this thread came from `start_thread`."""
    return isinstance(threading.current_thread(), _Call)


class _Call(threading.Thread):
    pass


def soon(loop: asyncio.AbstractEventLoop, callback: Callable[..., object], *args: Any) -> None:
    with contextlib.suppress(RuntimeError):  # the loop has closed
        loop.call_soon_threadsafe(callback, *args)


async def outcome(reply: Reply[T] | Future[T]) -> T:
    """Unlike asyncio's wrapping, this keeps a cancelled task's error from cancelling the caller."""
    ended = asyncio.Event()
    loop = asyncio.get_running_loop()
    reply.add_done_callback(lambda _: soon(loop, ended.set))
    await ended.wait()
    return reply.result()


async def in_thread(call: Callable[[], T]) -> T:
    claimed: Reply[bool] = Reply()

    def run() -> T:
        _claimed.set(claimed)
        return call()

    try:
        result = await outcome(start_thread(run))
    except BaseException:
        claimed.set_result(False)
        raise
    claimed.set_result(True)
    return result


async def in_turn(call: Callable[[], T]) -> T:
    """For calls that wait only for the network, of which there may be thousands at once."""
    return await outcome(_brief_calls().submit(call))


def unless_abandoned(reply: Reply[T], timeout: float | None) -> T:
    """`reply.result(timeout)`, cut short if the coroutine that made this call is cancelled."""
    if (claimed := _claimed.get()) is None:
        return reply.result(timeout)
    wait_for_either(reply, claimed, timeout)
    return reply.result(0)


def when_returned(settle: Callable[[bool], object]) -> None:
    """Says whether this call's result reached its caller, which a cancelled coroutine misses."""
    if (claimed := _claimed.get()) is None:
        settle(True)
    else:
        claimed.add_done_callback(lambda _: settle(claimed.result()))


@contextlib.contextmanager
def after_abandoned(subject: Hashable, timeout: float | None) -> Iterator[None]:
    """Lets the threads of cancelled calls on this subject put back what they took."""
    for other, (its_subject, claim) in _under_way.copy().items():
        if its_subject == subject and claim.done():
            other.result(timeout)
    ended: Reply[None] = Reply()
    try:
        if (claimed := _claimed.get()) is not None:
            _under_way[ended] = subject, claimed
            if claimed.done():  # so a later call may have missed this one
                raise TimeoutError
        yield
    finally:
        _under_way.pop(ended, None)
        ended.set_result(None)


def make_awaitable(
    kind: type, names: Iterable[str], is_asynchronous: Callable[[Any], bool]
) -> None:
    """Gives these methods Dask's `asynchronous` argument, which defaults to the function given."""

    def either(method: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(method)
        def call(self: Any, /, *args: Any, asynchronous: bool | None = None, **kwargs: Any) -> Any:
            if is_asynchronous(self) if asynchronous is None else asynchronous:
                return in_thread(partial(method, self, *args, **kwargs))
            return method(self, *args, **kwargs)

        return call

    for name in names:
        setattr(kind, name, either(getattr(kind, name)))
