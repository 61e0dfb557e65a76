"""Waiting on many futures."""

from __future__ import annotations

import asyncio
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import CancelledError
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, NamedTuple, Self

from slackwater.client import defaults
from slackwater.client.actors import ActorFuture, opened, task_of
from slackwater.client.arguments import Timeout, seconds
from slackwater.client.asynchronous import in_thread, in_turn
from slackwater.client.futures import Future, distinct_in, futures_of, once_ended
from slackwater.client.recall import replay
from slackwater.client.recall.turns import Turns
from slackwater.client.replies import Bell, locked, wait_until
from slackwater.client.results import Ahead, Deadline, collect
from slackwater.client.session.outgoing import UNNUMBERED, pieces
from slackwater.client.session.state import Session
from slackwater.config.limits import MIB
from slackwater.protocol.clients import Detach
from slackwater.task.worker import end_if_stopped, seceded

RETURN_WHEN = ("ALL_COMPLETED", "FIRST_COMPLETED", "FIRST_EXCEPTION")
AHEAD_RESULTS, AHEAD_BYTES = 256, 16 * MIB  # that as_completed may fetch before they are asked for
EARLY_BYTES = 256 * MIB  # the most that is on its way meanwhile

_NOT_FETCHED = object()

AnyFuture = Future[Any] | ActorFuture[Any]


class DoneAndNotDoneFutures(NamedTuple):
    done: set[AnyFuture]
    not_done: set[AnyFuture]


def awaitable_in(value: Any) -> list[AnyFuture]:
    return distinct_in(value, Future | ActorFuture)


def wait(fs: Any, timeout: Timeout = None, return_when: str = "ALL_COMPLETED") -> Any:
    """Waits for futures or persisted collections, and gives those done and those not done.

    Raises if one was cancelled, or on timeout.
    """
    if return_when not in RETURN_WHEN:
        raise ValueError(f"return_when must be one of {RETURN_WHEN}, not {return_when!r}")
    futures = awaitable_in(list(fs) if isinstance(fs, Iterator) else fs)
    tasks = list(map(task_of, futures))

    def sort() -> DoneAndNotDoneFutures:
        done = {future for future in futures if future.done()}
        if cancelled := [task.key for task in map(task_of, done) if task.cancelled()]:
            end_if_stopped()
            raise CancelledError(cancelled)
        return DoneAndNotDoneFutures(done, set(futures) - done)

    def until_failure() -> DoneAndNotDoneFutures:
        any(map(_has_failed, as_completed(futures, timeout=timeout)))
        return sort()

    client = tasks[0].client if tasks else defaults.current()
    asynchronous = client is not None and client.asynchronous
    if return_when == "FIRST_EXCEPTION" and any(isinstance(f, ActorFuture) for f in futures):
        return in_thread(until_failure) if asynchronous else until_failure()
    return once_ended(asynchronous, sort, tasks, seconds(timeout), return_when)


def _has_failed(future: AnyFuture) -> bool:
    """Only its result says whether an actor's method raised."""
    if isinstance(future, Future):
        return future.status != "finished"
    try:
        future._result()
    except Exception:
        return True
    return False


def _is_outcome(error: BaseException, future: AnyFuture) -> bool:
    """Or else it interrupted the fetch."""
    return isinstance(error, Exception) or task_of(future).status == "error"


def fire_and_forget(obj: Any) -> None:
    """Runs these futures' tasks to their end, even if they are dropped or the client exits."""
    by_session: dict[Session, list[int]] = {}
    futures = futures_of(obj)
    for future in futures:
        by_session.setdefault(future.session, []).append(future.lease.hold.id)
    for session, ids in by_session.items():
        for piece in pieces(ids):
            session.commit(Detach(UNNUMBERED, piece))


class as_completed:
    """Yields futures, or (future, result) pairs, as they end. More can be added meanwhile."""

    def __init__(
        self,
        futures: Iterable[AnyFuture] | None = None,
        loop: object = None,
        with_results: bool = False,
        raise_errors: bool = True,
        *,
        timeout: Timeout = None,
    ) -> None:
        self.with_results = with_results
        self.raise_errors = raise_errors
        self._deadline = Deadline(seconds(timeout))
        self._lock, self._changed = threading.RLock(), Bell()
        self._ready: deque[AnyFuture] = deque()
        self._pending, self._turns = 0, Turns[AnyFuture](replay.ranks())
        self._fetched: dict[int, Any] = {}  # results that came along with an earlier one
        self._ahead = Ahead(AHEAD_BYTES, EARLY_BYTES)
        self.update(() if futures is None else futures)

    def add(self, future: AnyFuture) -> None:
        self.update([future])

    def update(self, futures: Iterable[AnyFuture]) -> None:
        futures = list(futures)
        for future in futures:
            if not isinstance(future, Future | ActorFuture):
                raise TypeError(f"as_completed takes futures, not {future!r}")
        ready = self._expect(futures)
        for future in futures:
            task_of(future).watch(partial(self._ended, ready, future), tells=False)

    @locked
    def _expect(self, futures: list[AnyFuture]) -> deque[AnyFuture]:
        self._pending += len(futures)
        for future in futures:
            self._turns.expect(task_of(future).id)
        return self._ready

    def is_empty(self) -> bool:
        return not self.count()

    @locked
    def has_ready(self) -> bool:
        return self._has_next()

    @locked
    def count(self) -> int:
        """How many futures are still to be yielded."""
        return self._pending + len(self._ready)

    @locked
    def clear(self) -> None:
        self._ready, self._pending, self._turns = deque(), 0, Turns(replay.ranks())
        self._fetched.clear()
        self._ahead = Ahead(AHEAD_BYTES, EARLY_BYTES)
        self._changed.ring()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        if not (futures := self._take(block=True, most=1)):
            raise StopIteration
        ready = self._ready
        try:
            return self._present(futures[0], ready)
        except BaseException as error:
            if not _is_outcome(error, futures[0]):  # as at Ctrl-C: it is still to come
                self._put_back(ready, futures)
            raise

    next = __next__

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        while not (futures := self._take(block=False, most=1)):
            if not await in_thread(self._await_ready):
                raise StopAsyncIteration
        if not self.with_results:
            return futures[0]
        ready, caller = self._ready, asyncio.current_task()
        try:
            return await in_turn(partial(self._present, futures[0], ready))
        except asyncio.CancelledError:
            if caller is not None and caller.cancelling():  # as at a timeout: it is still to come
                self._put_back(ready, futures)
            raise

    def next_batch(self, block: bool = True) -> list[Any]:
        """All that are ready. With `block`, waits for one, and raises StopIteration at the end."""
        futures = self._take(block)
        if block and not futures:
            raise StopIteration
        return self._present_all(futures)

    def batches(self) -> Iterator[list[Any]]:
        while futures := self._take(block=True):
            yield self._present_all(futures)

    def __repr__(self) -> str:
        return f"<as_completed: waiting={self._pending} done={len(self._ready)}>"

    @locked
    def _ended(self, ready: deque[AnyFuture], future: AnyFuture) -> None:
        if ready is self._ready:  # or else it has been cleared since
            if not self._turns.holds_back(task_of(future).id, future):
                ready.append(future)
                self._pending -= 1
            self._changed.ring()

    def _has_ended(self) -> bool:
        if not self._ready and (future := self._turns.next()) is not None:
            self._ready.append(future)
            self._pending -= 1
        return bool(self._ready)

    def _await_ready(self) -> bool:
        """False if there is nothing left to wait for."""
        with seceded(not self._is_settled()):
            if not wait_until(self._is_settled, [self._changed], self._deadline.left()):
                raise TimeoutError(f"the futures were not done after {self._deadline.seconds} s")
        return not self.is_empty()

    @locked
    def _is_settled(self) -> bool:
        return self._has_ended() or not self._pending

    def _has_next(self) -> bool:
        """One that is pending again, having been lost unseen or retried, is waited for again."""
        while self._has_ended() and not self._ready[0].done():
            self.add(self._ready.popleft())
        return bool(self._ready)

    def _take(self, block: bool, most: int | None = None) -> list[AnyFuture]:
        while True:
            taken = self._take_ready(most)
            if taken or not (block and self._await_ready()):
                return taken

    @locked
    def _take_ready(self, most: int | None) -> list[AnyFuture]:
        taken: list[AnyFuture] = []
        while len(taken) != most and self._has_next():
            taken.append(self._ready.popleft())
        replay.note_turns(task_of(each).id for each in taken)
        return taken

    def _present_all(self, futures: list[AnyFuture]) -> list[Any]:
        """A batch ends before a future that raises. Those after it are still to come."""
        left, ready, batch = deque(futures), self._ready, []
        try:
            while left:
                batch.append(self._present(left.popleft(), left))
        except BaseException as error:
            is_own = _is_outcome(error, futures[len(batch)])
            self._put_back(ready, futures[len(batch) or 1 :] if is_own else futures)
            if not (batch and is_own):
                raise
        return batch

    @locked
    def _put_back(self, ready: deque[AnyFuture], futures: list[AnyFuture]) -> None:
        ready.extendleft(reversed(futures))
        self._changed.ring()

    @locked
    def _first_of(self, following: deque[AnyFuture]) -> list[AnyFuture]:
        return list(islice(following, AHEAD_RESULTS))

    def _fetch_ahead(self, first: Future[Any], following: deque[AnyFuture]) -> None:
        """Each result alone would cost a round trip."""
        futures = [first, *map(task_of, self._first_of(following))]
        ids = {f.id: f for f in futures if f.session is first.session and f.status == "finished"}
        if len(ids) > 1 or self._ahead.has_begun:
            with suppress(Exception):  # whichever one fails says so in its turn
                link = first.client.link
                self._fetched |= collect(link, first.session, list(ids), ahead=self._ahead)

    def _present(self, future: AnyFuture, following: deque[AnyFuture]) -> Any:
        if not self.with_results:
            return future
        task = task_of(future)
        if task.id not in self._fetched and task.status == "finished":
            self._fetch_ahead(task, following)
        found = self._fetched.pop(task.id, _NOT_FETCHED)
        try:
            if found is not _NOT_FETCHED and task.status == "finished":
                return future, found if task is future else opened(*found)
            return future, future._result()
        except BaseException as error:
            if task.cancelled():
                return future, error
            if _is_outcome(error, future) and not self.raise_errors:
                return future, (type(error), error, error.__traceback__)
            if isinstance(error, StopIteration | StopAsyncIteration):  # which would end the loop
                raise RuntimeError(f"the task {task.key!r} raised {error!r}") from error
            raise
