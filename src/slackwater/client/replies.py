"""How a user's thread waits for the link's. Ctrl-C can leave nothing here locked.

The standard library's futures and conditions are not so, nor on Python 3.14 is `with lock`.
"""

from __future__ import annotations

import functools
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from math import inf
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar, cast

LONGEST_WAIT = 0.2 if os.name == "nt" else 86_400.0  # on Windows, Ctrl-C ends no wait for a lock

T = TypeVar("T")
Method = TypeVar("Method", bound=Callable[..., Any])


def locked(method: Method) -> Method:
    """Runs it with its object's `_lock` held."""

    @functools.wraps(method)
    def call(self: Any, *args: Any, **kwargs: Any) -> Any:
        taken: list[bool] = []
        try:
            taken.extend(map(self._lock.acquire, [True]))  # no signal is handled between the two
            return method(self, *args, **kwargs)
        finally:
            if taken:
                self._lock.release()

    return cast("Method", call)


class Bell:
    """Wakes the threads that wait for something to become true."""

    def __init__(self) -> None:
        self.listeners: set[SimpleQueue[None]] = set()

    def ring(self) -> None:
        for each in self.listeners.copy():
            each.put(None)


def wait_until(is_so: Callable[[], object], bells: Sequence[Bell], timeout: float | None) -> bool:
    """False if the time ran out."""
    if is_so():
        return True
    rung, start = SimpleQueue[None](), time.monotonic()
    try:
        for bell in bells:
            bell.listeners.add(rung)
        while not is_so():
            left = inf if timeout is None else max(start + timeout - time.monotonic(), 0)
            try:
                rung.get(True, min(left, LONGEST_WAIT))
            except Empty:
                if left <= LONGEST_WAIT:
                    return False
    finally:
        for bell in bells:
            bell.listeners.discard(rung)
    return True


class Reply(Bell, Generic[T]):
    """Like a `concurrent.futures.Future`. Its first outcome stands."""

    def __init__(self) -> None:
        super().__init__()
        self._outcomes: list[tuple[Any, BaseException | None]] = []
        self._callbacks: deque[Callable[[Any], object]] = deque()

    def done(self) -> bool:
        return bool(self._outcomes)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not wait_until(self.done, [self], timeout):
            raise TimeoutError
        return self._outcomes[0][1]

    def result(self, timeout: float | None = None) -> T:
        if (error := self.exception(timeout)) is None:
            return cast("T", self._outcomes[0][0])
        try:
            raise error
        finally:
            del self, error  # a cycle would keep the callers' futures alive

    def set_result(self, value: T) -> None:
        self._end(value, None)

    def set_exception(self, error: BaseException) -> None:
        self._end(None, error)

    def add_done_callback(self, callback: Callable[[Any], object]) -> None:
        self._callbacks.append(callback)
        if self.done():
            self._call_back()

    def _end(self, value: Any, error: BaseException | None) -> None:
        if not self.done():
            self._outcomes.append((value, error))
        self.ring()
        self._call_back()

    def _call_back(self) -> None:
        while self._callbacks:
            with suppress(IndexError):  # another thread may be taking them too
                self._callbacks.popleft()(self)


def wait_for_either(one: Reply[Any], other: Reply[Any], timeout: float | None) -> None:
    wait_until(lambda: one.done() or other.done(), [one, other], timeout)
