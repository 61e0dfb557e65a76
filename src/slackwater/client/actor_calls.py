"""A client's calls of actors: each runs in order, or the client hears that it did not.

A call that fails tells through its future. If that was dropped, the actor's next call raises
instead, or else closing the client does. The scheduler warns of those that an ended task has left.
"""

from __future__ import annotations

import atexit
import os
import threading
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from slackwater.client.errors import ClusterError, DataLost, KilledWorker, as_exception
from slackwater.client.futures import Future
from slackwater.client.replies import Bell, Reply, locked, wait_until
from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.protocol.base import Failure
from slackwater.protocol.clients import Detach, Release
from slackwater.task import worker

ENDING_SECONDS = 3.0  # that a closing client waits to hear how its last calls end
LOSSES = DataLost, KilledWorker


@dataclass(eq=False)
class Line:
    """One session's calls of one actor."""

    actor: Hashable
    unfinished: dict[int, Call] = field(default_factory=dict)  # in order, by their tasks' ids
    # Those that failed, and whose users' futures are gone. Their own would keep their tasks.
    dropped: deque[tuple[Hashable, Failure | Exception]] = field(default_factory=deque)
    has_failures: bool = False
    is_lost: bool = False  # and the user has heard so, which says enough of the other calls


@dataclass(eq=False)
class Call:
    line: Line
    future: Future[Any]
    detach: Detach
    holder: Callable[[], object] = lambda: True  # the user's future, or None once that is dropped
    is_heard: bool = False

    def hear(self, error: BaseException) -> None:
        """Notes that the user has been given this error by its future."""
        if (failure := self.future.lease.hold.failure) is not None:
            self.is_heard = True
            first = getattr(failure, "task", None)  # which may be an argument
            is_own = first in (None, str(self.line.actor), str(self.future.key))
            self.line.is_lost |= is_own and isinstance(error, LOSSES)


class ActorCalls:
    def __init__(self) -> None:
        self._calling = threading.RLock()  # which the link's thread never waits for
        self._lock, self._changed = threading.RLock(), Bell()
        self._lines: dict[int, Line] = {}  # by their actors' ids
        self._pid = 0  # once it has made a call

    def make(
        self,
        home: Future[Any],
        submit: Callable[[Future[Any] | None], Future[Any]],
        wrap: Callable[[Call], Any],
    ) -> Any:
        """`submit` takes the call to run after. What `wrap` gives is the user's future."""
        with self._calling:
            line, before = self._next_in(home)
            future = submit(before)
            call = Call(line, future, Detach(UNNUMBERED, [future.id]))
            call.holder = weakref.ref(holder := wrap(call))
            self._add(home.id, call)
            future.watch(partial(self._end, home.id, call), tells=False)
            future.session.send(call.detach)  # it runs though it is dropped
        return holder

    def close(self, seconds: float | None = None) -> None:
        """Waits for the scheduler to have every call, and raises for those that nobody heard."""
        if self._pid != os.getpid():
            return
        atexit.unregister(self.close)
        try:
            self._hand_over(seconds)
            most = ENDING_SECONDS if seconds is None else min(seconds, ENDING_SECONDS)
            wait_until(lambda: not self._unfinished(), [self._changed], most)
            self._raise_unheard()
            if (left := self._unfinished()) and left[0].future.client.cluster is not None:
                calls = _counted([each.line for each in left])
                text = f"{calls} had not finished, and will not if the cluster stops"
                warnings.warn(f"{text}: wait for the last one's result", stacklevel=3)
        finally:
            self._pid, self._lines = 0, {}

    @locked
    def _next_in(self, home: Future[Any]) -> tuple[Line, Future[Any] | None]:
        """A call can fail, as if its argument has, while those before it still wait."""
        line = self._lines.get(home.id) or Line(home.key)
        while line.unfinished:
            if not (latest := next(reversed(line.unfinished.values()))).future.done():
                break
            self._end(home.id, latest)
        _raise_unheard(line)
        return line, latest.future if line.unfinished else None

    @locked
    def _add(self, actor: int, call: Call) -> None:
        self._lines[actor] = call.line
        call.line.unfinished[call.future.id] = call
        if not self._pid:
            self._pid = os.getpid()
            atexit.register(self.close)  # and so before its cluster's, which is older
        if (task := worker.task) and self._end_task not in task.at_end:
            task.at_end.append(self._end_task)

    @locked
    def _end(self, actor: int, call: Call) -> None:
        if (line := call.line).unfinished.pop(call.future.id, None) is None:
            return
        if call.future.lease.hold.failure is None:
            line.is_lost = False
        else:
            line.has_failures = True
            if (holder := call.holder()) is None:
                _note_dropped(call)
            else:
                weakref.finalize(holder, _note_dropped, call).atexit = False
        if not (line.unfinished or line.has_failures):
            self._lines.pop(actor, None)
        self._changed.ring()

    @locked
    def _unfinished(self) -> list[Call]:
        return [call for line in self._lines.values() for call in line.unfinished.values()]

    @locked
    def _raise_unheard(self) -> None:
        for line in self._lines.values():
            _raise_unheard(line)

    def _end_task(self) -> None:
        """Its process may end at any moment afterwards, and nothing can be raised in it now."""
        try:
            for call in self._unfinished():
                if not call.detach.is_left:
                    call.detach = Detach(UNNUMBERED, [call.future.id], is_left=True)
                    call.future.session.send(call.detach)
            self._hand_over(None)
            for call in () if worker.has_actor else self._unfinished():
                call.is_heard = True  # or else some other task would raise for it
            self._raise_unheard()
        except ClusterError as error:
            warnings.warn(str(error), stacklevel=1)

    def _hand_over(self, seconds: float | None) -> None:
        """Uploads may take any time. A scheduler that is away gets the client's `timeout`."""
        calls = self._unfinished()
        if not (unsent := [e for e in calls if not e.future.session.has_acknowledged(e.detach)]):
            return
        future, reply = unsent[-1].future, Reply[None]()
        try:
            future.session.send(Release(UNNUMBERED, []), reply=reply)
            while not wait_until(reply.done, [reply], seconds or future.client.timeout):
                if seconds or not future.client.link.connected:
                    raise TimeoutError("the scheduler did not confirm them in time")
            reply.result()
        except Exception as error:
            calls_text = _counted([each.line for each in unsent])
            raise ClusterError(f"{calls_text} may never run: {error}") from error


def _note_dropped(call: Call) -> None:
    """The collector may call this, so it takes no lock."""
    if not call.is_heard and (failure := call.future.lease.hold.failure):
        call.line.dropped.append((call.future.key, failure))


def _raise_unheard(line: Line) -> None:
    """Once, for the failed calls whose futures have been dropped."""
    if line.dropped and not line.is_lost:
        dropped = [line.dropped.popleft() for _ in range(len(line.dropped))]
        key, cause = dropped[0][0], as_exception(dropped[0][1])
        raise (DataLost if isinstance(cause, LOSSES) else ClusterError)(
            f"{_counted([line] * len(dropped))} failed to run, with no future left to say so. "
            f"The first was {key}: {type(cause).__name__}: {cause}"
        ) from cause


def _counted(calls: list[Line]) -> str:
    """Takes each call's line."""
    actors = ", ".join(dict.fromkeys(str(each.actor) for each in calls))
    return f"{len(calls):,} call{'s' * (len(calls) > 1)} of the actor {actors}"
