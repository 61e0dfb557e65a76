"""The standard library's executor interface, on a cluster."""

from __future__ import annotations

import concurrent.futures
import contextlib
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater.client.futures import Future

Standard = concurrent.futures.Future
Submit = Callable[[Any, tuple[Any, ...], dict[str, Any]], Future[Any]]


class ClientExecutor(concurrent.futures.Executor):
    def __init__(self, submit: Submit) -> None:
        self._submit = submit
        self._lock = threading.Lock()
        # Not the client's thread for callbacks, since one of those may be waiting for a result.
        self._deliveries = concurrent.futures.ThreadPoolExecutor(1, "slackwater-executor")
        self._unfinished: set[Standard[Any]] = set()
        self._shut_down = False

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Standard[Any]:
        standard: Standard[Any] = Standard()
        with self._lock:
            if self._shut_down:
                raise RuntimeError("cannot schedule new futures after shutdown")
            remote = self._submit(fn, args, kwargs)
            self._unfinished.add(standard)
        deliver = partial(remote.client.call_back, _deliver, standard, remote, on=self._deliveries)
        remote.watch(deliver, tells=False)
        standard.add_done_callback(partial(self._ended, remote))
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

    def _ended(self, remote: Future[Any], standard: Standard[Any]) -> None:
        with self._lock:
            self._unfinished.discard(standard)
        remote.release()  # which stops the task, unless an equal call shares it
        if standard.cancelled():
            standard.set_running_or_notify_cancel()


def _deliver(standard: Standard[Any], future: Future[Any]) -> None:
    with contextlib.suppress(concurrent.futures.InvalidStateError):  # it has been cancelled
        try:
            result = future.result()
        except BaseException as error:
            standard.set_exception(error)
        else:
            standard.set_result(result)
