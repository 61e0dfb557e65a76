"""The standard library's executor interface, on a cluster."""

from __future__ import annotations

import concurrent.futures
import contextlib
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from copy import copy
from functools import partial
from typing import Any

from dask.sizeof import sizeof

from slackwater.client.futures import Future
from slackwater.client.results import Deadline
from slackwater.config.limits import MIB
from slackwater.task.worker import seceded

AHEAD_BYTES = 64 * MIB

Standard = concurrent.futures.Future
Submit = Callable[[Any, tuple[Any, ...], dict[str, Any]], Future[Any]]
Fetch = Callable[[Future[Any]], Any]


class ClientExecutor(concurrent.futures.Executor):
    """A task has no slot while it has unfinished calls, since its waits for them can't be seen."""

    def __init__(self, submit: Submit) -> None:
        self._submit = submit
        self._lock = threading.RLock()  # a call of a closed client ends as it is watched
        # Not the client's thread for callbacks, since one of those may be waiting for a result.
        self._deliveries = concurrent.futures.ThreadPoolExecutor(1, "slackwater-executor")
        self._unfinished: set[Standard[Any]] = set()
        self._shut_down = False

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Standard[Any]:
        return self._start(fn, args, kwargs, Future.result)

    def map(
        self,
        fn: Callable[..., Any],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int = 1,
    ) -> Iterator[Any]:
        """Past the first AHEAD_BYTES, results stay on the cluster until the loop reaches them."""
        ahead, deadline = _Ahead(), Deadline(timeout)
        rows = zip(*iterables, strict=False)
        return ahead.results(deque(self._start(fn, row, {}, ahead.take) for row in rows), deadline)

    def _start(
        self, fn: Any, args: tuple[Any, ...], kwargs: dict[str, Any], fetch: Fetch
    ) -> Standard[Any]:
        standard: Standard[Any] = Standard()
        with self._lock:
            if self._shut_down:
                raise RuntimeError("cannot schedule new futures after shutdown")
            remote = self._submit(fn, args, kwargs)
            away = contextlib.ExitStack()
            standard.add_done_callback(partial(self._ended, remote, away))
            away.enter_context(seceded())
            deliver = partial(_deliver, standard, remote, fetch)
            hand_over = partial(remote.client.call_back, deliver, on=self._deliveries)
            remote.watch(hand_over, tells=False)
            self._unfinished.add(standard)  # last, as after Ctrl-C nothing else might finish it
        return standard

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._shut_down = True
            unfinished = list(self._unfinished)
        if cancel_futures:
            for standard in unfinished:
                standard.cancel()
        if wait:
            concurrent.futures.wait(unfinished)

    def _ended(
        self, remote: Future[Any], away: contextlib.ExitStack, standard: Standard[Any]
    ) -> None:
        with self._lock:
            self._unfinished.discard(standard)
        away.close()
        remote.release()  # which stops the task, unless an equal call shares it
        if standard.cancelled():
            standard.set_running_or_notify_cancel()


class _Ahead:
    """What one `map` has fetched before its loop asked. One thread takes, and another gives."""

    def __init__(self) -> None:
        self._taken = self._given = 0

    def take(self, remote: Future[Any]) -> tuple[Any, int | None]:
        """A result and its size, or else another future for it."""
        if self._taken - self._given > AHEAD_BYTES:
            return copy(remote), None
        self._taken += (size := sizeof(value := remote.result()))
        return value, size

    def results(self, standards: deque[Standard[Any]], deadline: Deadline) -> Iterator[Any]:
        try:
            while standards:
                standards[0].exception(deadline.left())  # at a timeout, it is cancelled too
                yield self._give(*standards.popleft().result())
        finally:
            for standard in standards:
                standard.cancel()

    def _give(self, value: Any, size: int | None) -> Any:
        if size is None:
            return value.result()
        self._given += size
        return value


def _deliver(standard: Standard[Any], future: Future[Any], fetch: Fetch) -> None:
    with contextlib.suppress(concurrent.futures.InvalidStateError):  # it has been cancelled
        try:
            result = fetch(future)
        except BaseException as error:
            standard.set_exception(error)
        else:
            standard.set_result(result)
