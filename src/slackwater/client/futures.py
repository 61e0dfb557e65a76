"""A user's handle on one result."""

from __future__ import annotations

import asyncio
import builtins
import itertools
import logging
from collections.abc import Callable, Generator, Hashable, Iterator, Mapping, Sequence, ValuesView
from concurrent.futures import CancelledError
from contextlib import contextmanager
from functools import partial
from types import TracebackType, UnionType
from typing import Any, Generic, Self, TypeVar

from dask.base import is_dask_collection
from dask.task_spec import DataNode, Task

from slackwater.client import defaults
from slackwater.client.arguments import Timeout, seconds
from slackwater.client.asynchronous import in_turn, outcome
from slackwater.client.awaited import Awaited
from slackwater.client.errors import as_exception
from slackwater.client.kits import in_open_blocks
from slackwater.client.replies import Reply
from slackwater.client.results import Deadline, collect
from slackwater.client.session.holds import Lease
from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.session.state import Session
from slackwater.dask_compat.diverting import StandIn
from slackwater.dask_compat.names import Remote, mark_for
from slackwater.dask_compat.seeds import normal_form
from slackwater.graph import Handle
from slackwater.graph.batch import REDUCE_HANDLE
from slackwater.protocol.clients import Contain, Release, Want
from slackwater.task import worker
from slackwater.task.worker import seceded

T = TypeVar("T")
log = logging.getLogger(__name__)


class Future(Handle, StandIn, Remote, Generic[T]):
    """A result on the cluster, which is kept for as long as a future refers to it."""

    # Libraries such as Prefect put attributes of their own on futures.
    __slots__ = ("__dict__", "__weakref__", "_lease", "client", "session")
    is_alias = False  # another name for an earlier future's result, which it can't cancel

    def __init__(
        self,
        key: Hashable,
        lease: Lease | None = None,
        session: Session | None = None,
        client: Any = None,
    ) -> None:
        if lease is None or session is None or client is None:
            raise TypeError(
                f"a future can't be made from the key {key!r}, since each client has keys of its "
                "own: use client.futures[key], or publish_dataset to share one"
            )
        self.key = key
        self.id = lease.hold.id
        self.session = session
        self.client = client
        self._lease: Lease | None = lease

    @property
    def lease(self) -> Lease:
        if (lease := self._lease) is None:
            raise CancelledError(f"the future {self.key!r} has been released")
        return lease

    @property
    def status(self) -> str:
        """One of "pending", "finished", "error" and "cancelled"."""
        lease = self._lease
        return "cancelled" if lease is None else self.session.holds.look(lease.hold)

    def done(self) -> bool:
        return self.status != "pending"

    def cancelled(self) -> bool:
        return self.status == "cancelled"

    @property
    def type(self) -> builtins.type | None:
        """The result's class, which a task finds out. None unless it has finished."""
        finished = self.status == "finished"
        return self.client.submit(builtins.type, self)._result() if finished else None

    def result(self, timeout: Timeout = None) -> T:
        """Waits for the result and fetches it, or raises what the task raised."""
        if self.client.asynchronous:
            return self._awaited_result(timeout)  # type: ignore[return-value]
        return self._result(timeout)

    def exception(self, timeout: Timeout = None) -> Any:
        return self._once_done(self._exception, timeout)

    def traceback(self, timeout: Timeout = None) -> Any:
        return self._once_done(self._traceback, timeout)

    def cancel(self, reason: str | None = None, msg: str | None = None, **options: Any) -> Any:
        """Stops this task, even while it runs, and the tasks that wait for it."""
        return self.client.cancel([self], reason=reason, msg=msg, **options)

    def retry(self, **options: Any) -> Any:
        """Runs a failed task again, with the failed tasks before and after it."""
        return self.client.retry([self], **options)

    def release(self) -> None:
        """Lets go of the result, as dropping this future would."""
        lease, self._lease = self._lease, None
        if lease is not None:
            self.session.holds.end_watches(lease.hold, self)

    def add_done_callback(self, fn: Callable[[Self], object]) -> None:
        """Calls `fn(future)` on the client's callback thread, once the future is done."""
        fn = in_open_blocks(fn)
        self.watch(lambda: self.client.call_back(_logging_errors, fn, self))

    def watch(self, watcher: Callable[[], object], tells: bool = True) -> None:
        """Calls `watcher` once this is done, perhaps on the link's thread: it must not wait."""
        if (lease := self._lease) is None:
            watcher()
        else:
            self.session.holds.watch(lease.hold, self, watcher, tells)
            if self._lease is None:  # another thread has just released it
                self.session.holds.end_watches(lease.hold, self)

    def unwatch(self, watcher: Callable[[], object]) -> None:
        if (lease := self._lease) is not None:
            self.session.holds.unwatch(lease.hold, watcher)

    def _result(self, timeout: Timeout = None) -> T:
        lease = self.lease
        with defaults.fetched_through(self.client.link):
            lease.hold.check()
        with seceded(lease.hold.status == "pending"):
            values = collect(self.client.link, self.session, [self.id], seconds(timeout))
        return values[self.id]  # type: ignore[no-any-return]

    async def _awaited_result(self, timeout: Timeout = None) -> T:
        await ends([self], seconds(timeout))
        return await in_turn(partial(self._result, timeout))

    @staticmethod
    def await_success(futures: Sequence[Future[Any]]) -> None:
        """Blocks until all have ended, and raises the first one's error. For code below clients."""
        await_ends(futures)
        for each in futures:
            if each.status != "finished":
                each._result()

    def _exception(self) -> BaseException | None:
        failure = self.lease.hold.failure
        with defaults.fetched_through(self.client.link):
            return None if failure is None else as_exception(failure)

    def _traceback(self) -> TracebackType | None:
        error = self._exception()
        return None if error is None else error.__traceback__

    def _once_done(self, look: Callable[[], Any], timeout: Timeout) -> Any:
        return once_ended(self.client.asynchronous, look, [self], seconds(timeout))

    def __await__(self) -> Generator[Any, None, T]:
        return self._awaited_result().__await__()

    def __dask_tokenize__(self) -> Any:
        return repr(self.key), mark_for(f"{self.session.number}-{self.id}")

    def normal_forms(self, values: list[Any]) -> list[str]:
        client: Any = self.client
        asked = client._map_incidental(normal_form, [(each,) for each in values])
        await_ends(asked)
        forms = collect(client.link, client.session, [*{each.id for each in asked}], None)
        return [forms[each.id] for each in asked]

    def from_normal_forms(self, function: Callable[..., str], values: list[Any]) -> Awaited:
        client: Any = self.client
        rows = [(each,) for each in values if isinstance(each, Future)]
        asked = iter(client._map_incidental(normal_form, rows))
        forms = (
            next(asked) if isinstance(each, Future) else each if type(each) is str else each.held
            for each in values
        )
        return Awaited(client._map_incidental(function, [tuple(forms)], "seed", pure=False)[0])

    def as_reference(self) -> Any:
        if worker.task is not None and REDUCE_HANDLE.get() is None:  # it may be in the result
            self.session.commit(Release(UNNUMBERED, []))  # so that its Submit has arrived
            worker.task.at_result.append(partial(self._outlive_task, self._lease))
        return _from_reference, (self.key, self.id)

    def _outlive_task(self, lease: Lease | None, result: int) -> Reply[None]:
        """The lease keeps it until the scheduler has heard that it is in that task's result."""
        heard: Reply[None] = Reply()
        if self.session.error is None:
            self.session.send(Contain(UNNUMBERED, result, [self.id]), reply=heard)
        else:  # its client has been closed, so there is nothing left to keep
            heard.set_result(None)
        return heard

    def __copy__(self) -> Future[T]:
        copy: Future[T] = Future(self.key, self.lease, self.session, self.client)
        copy.is_alias = self.is_alias
        return copy

    def __deepcopy__(self, memo: dict[int, Any]) -> Future[T]:
        return self.__copy__()

    def __str__(self) -> str:
        return repr(self)

    def __repr__(self) -> str:
        return f"<Future: {self.status}, key: {self.key}>"


def _from_reference(key: Hashable, id: int) -> Future[Any]:
    """Its result is there only if some client has held it all along."""
    client = defaults.for_key(id)
    session = client.session
    if (lease := session.holds.with_id(id)) is None:
        (lease,) = session.holds.lease([id])
        session.send(Want(UNNUMBERED, [id]))
        session.holds.name([key], [lease])
    return Future(key, lease, session, client)


def _logging_errors(callback: Callable[[Any], object], future: Future[Any]) -> None:
    try:
        callback(future)
    except Exception:
        log.exception("a callback of %r failed", future)


@contextmanager
def _watching(
    futures: Sequence[Future[Any]], timeout: float | None, until: str
) -> Iterator[Reply[None]]:
    """Gives a reply that is set once enough of the futures have ended."""
    enough: Reply[None] = Reply()
    count = itertools.count(1)

    def ended(future: Future[Any]) -> None:
        failed = until == "FIRST_EXCEPTION" and future.status != "finished"
        if next(count) == len(futures) or until == "FIRST_COMPLETED" or failed:
            enough.set_result(None)

    watchers = [(future, partial(ended, future)) for future in futures]
    try:
        for future, watcher in watchers:
            future.watch(watcher, tells=until != "ALL_COMPLETED")
        if not futures:
            enough.set_result(None)
        yield enough
    except TimeoutError:
        what = f"{futures[0].key!r} was" if len(futures) == 1 else "the futures were"
        raise TimeoutError(f"{what} not done after {timeout} s") from None
    finally:
        for future, watcher in watchers:
            future.unwatch(watcher)


def _rounds(
    futures: Sequence[Future[Any]], timeout: float | None, until: str
) -> Iterator[float | None]:
    """The time left for each wait. A result that is lost during one may be pending after it."""
    deadline = Deadline(timeout)
    yield timeout
    while until == "ALL_COMPLETED" and not all(future.done() for future in futures):
        yield deadline.left()


def await_ends(
    futures: Sequence[Future[Any]], timeout: float | None = None, until: str = "ALL_COMPLETED"
) -> None:
    for left in _rounds(futures, timeout, until):
        with _watching(futures, timeout, until) as enough, seceded(not enough.done()):
            enough.result(left)


async def ends(
    futures: Sequence[Future[Any]], timeout: float | None = None, until: str = "ALL_COMPLETED"
) -> None:
    """`await_ends` for coroutines. It takes no thread, so any number can wait at once."""
    for left in _rounds(futures, timeout, until):
        with _watching(futures, timeout, until) as enough, seceded(not enough.done()):
            if not enough.done():
                await asyncio.wait_for(outcome(enough), left)


def once_ended(asynchronous: bool, look: Callable[[], Any], *waiting: Any) -> Any:
    """What `look` gives after `await_ends(*waiting)`, or an awaitable for that."""

    async def later() -> Any:
        await ends(*waiting)
        return look()

    if asynchronous:
        return later()
    await_ends(*waiting)
    return look()


def usable(future: Future[Any], session: Session) -> Lease:
    """A lease under `session`, which must hold a key to ask anything about it."""
    if future.session is session:
        return future.lease
    future.session.check()
    return session.borrow(future.lease.hold.id)


def futures_of(o: Any) -> list[Future[Any]]:
    """The distinct futures in nested lists, tuples, sets, dicts and persisted collections."""
    return distinct_in(o, Future)


def distinct_in(o: Any, kinds: type | UnionType) -> list[Any]:
    return list(dict.fromkeys(_walk(o, kinds)))


def _walk(value: Any, kinds: type | UnionType) -> Iterator[Any]:
    stack = [value]
    while stack:
        item = stack.pop()
        if isinstance(item, kinds):
            yield item
        elif isinstance(item, list | tuple | set | frozenset | ValuesView):
            stack += reversed(list(item))
        elif isinstance(item, Task):
            stack += [item.kwargs, item.args]
        elif isinstance(item, DataNode):
            stack.append(item.value)
        elif is_dask_collection(item):
            stack.append(item.__dask_graph__())
        elif isinstance(item, Mapping):
            stack.append(list(item.values()))
