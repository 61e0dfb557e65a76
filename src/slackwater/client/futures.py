"""A user's handle on one result."""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable, Hashable, Iterator, Mapping, ValuesView
from concurrent.futures import CancelledError
from types import TracebackType
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar

from dask.base import is_dask_collection
from dask.task_spec import DataNode, Task

from slackwater.client.arguments import Timeout, refuse, seconds
from slackwater.client.errors import as_exception
from slackwater.client.holds import Hold, Lease
from slackwater.client.results import collect
from slackwater.client.session import Session
from slackwater.graph import Handle

if TYPE_CHECKING:
    from slackwater.client.connection import Connection

T = TypeVar("T")
log = logging.getLogger(__name__)


class Future(Handle, Generic[T]):
    """A result on the cluster, which is kept for as long as a future refers to it."""

    __slots__ = ("__weakref__", "_lease", "client", "session")

    def __init__(self, key: Hashable, lease: Lease, session: Session, client: Connection) -> None:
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
        return "cancelled" if lease is None else lease.hold.status

    def done(self) -> bool:
        return self.status != "pending"

    def cancelled(self) -> bool:
        return self.status == "cancelled"

    def result(self, timeout: Timeout = None) -> T:
        """Waits for the result and fetches it, or raises what the task raised."""
        lease = self.lease
        lease.hold.check()
        values = collect(self.client.link, self.session, [self.id], seconds(timeout))
        return values[self.id]  # type: ignore[no-any-return]

    def exception(self, timeout: Timeout = None) -> BaseException | None:
        lease = self.lease
        self._await_end(lease.hold, seconds(timeout))
        return None if lease.hold.failure is None else as_exception(lease.hold.failure)

    def traceback(self, timeout: Timeout = None) -> TracebackType | None:
        error = self.exception(timeout)
        return None if error is None else error.__traceback__

    def cancel(self, reason: str | None = None, msg: str | None = None, **unsupported: Any) -> None:
        """Stops this task, even while it runs, and the tasks that wait for it."""
        refuse("Future.cancel", unsupported)
        self.client.cancel([self], reason=reason, msg=msg)

    def release(self) -> None:
        """Lets go of the result, as dropping this future would."""
        self._lease = None

    def add_done_callback(self, fn: Callable[[Self], object]) -> None:
        """Calls `fn(future)` on the client's callback thread, once the future is done."""
        self.watch(lambda: self.client.call_back(_logging_errors, fn, self))

    def watch(self, watcher: Callable[[], object]) -> None:
        """Calls `watcher` once this is done, perhaps on the link's thread: it must not wait."""
        if (lease := self._lease) is None:
            watcher()
        else:
            self.session.holds.watch(lease.hold, watcher)

    def unwatch(self, watcher: Callable[[], object]) -> None:
        if (lease := self._lease) is not None:
            self.session.holds.unwatch(lease.hold, watcher)

    def _await_end(self, hold: Hold, timeout: float | None) -> None:
        ended = threading.Event()
        self.session.holds.watch(hold, ended.set)
        try:
            if not ended.wait(timeout):
                raise TimeoutError(f"{self.key!r} was not done after {timeout} s")
        finally:
            self.session.holds.unwatch(hold, ended.set)

    def __dask_tokenize__(self) -> tuple[str, int]:
        return f"slackwater-{self.session.number}", self.id

    def __copy__(self) -> Future[T]:
        return Future(self.key, self.lease, self.session, self.client)

    def __deepcopy__(self, memo: dict[int, Any]) -> Future[T]:
        return self.__copy__()

    def __str__(self) -> str:
        return repr(self)

    def __repr__(self) -> str:
        return f"<Future: {self.status}, key: {self.key}>"


def _logging_errors(callback: Callable[[Any], object], future: Future[Any]) -> None:
    try:
        callback(future)
    except Exception:
        log.exception("a callback of %r failed", future)


def usable(future: Future[Any], session: Session) -> Lease:
    """A lease under `session`, which must hold a key to ask anything about it."""
    if future.session is session:
        return future.lease
    future.session.check()
    return session.borrow(future.lease.hold.id)


def futures_of(o: Any) -> list[Future[Any]]:
    """The distinct futures in nested lists, tuples, sets, dicts and persisted collections."""
    return list({future.id: future for future in _walk(o)}.values())


def _walk(value: Any) -> Iterator[Future[Any]]:
    stack = [value]
    while stack:
        item = stack.pop()
        if isinstance(item, Future):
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
