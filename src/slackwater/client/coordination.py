"""Locks, semaphores, events, variables and queues, shared by name among clients and tasks.

The scheduler stores them, so they outlive its restart. Each can be pickled and sent to a task.
"""

from __future__ import annotations

import asyncio
import threading
import uuid
from collections import deque
from collections.abc import Generator, Hashable, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, ClassVar, Self

import msgspec

from slackwater.client import defaults
from slackwater.client.arguments import Timeout, seconds
from slackwater.client.asynchronous import (
    after_abandoned,
    in_thread,
    make_awaitable,
    unless_abandoned,
    when_returned,
)
from slackwater.client.datasets import describe, revive
from slackwater.client.errors import ClusterError, SessionLost
from slackwater.client.labels import label_of
from slackwater.client.outgoing import UNNUMBERED
from slackwater.client.replies import Reply
from slackwater.client.results import Deadline
from slackwater.protocol import coordination as steps
from slackwater.protocol.clients import Settle
from slackwater.protocol.coordination import Item, Outcome
from slackwater.system import writes
from slackwater.system.liveness import this_process
from slackwater.task import worker
from slackwater.task.worker import blocked

BRIEF_SECONDS = 0.5  # a task tells its worker of a longer wait
ANSWER_SECONDS = 10.0  # past a timeout, for which the scheduler's word on it is awaited
_UNSENT = -1  # as a receipt's number


class HolderSilent(ClusterError):
    """A lock's holder can't be reached, and is not known to have ended."""


def _with_grace(limit: float | None) -> float | None:
    return None if limit is None else max(limit, 0) + ANSWER_SECONDS


class _Shared:
    _kind: ClassVar[str]
    _takes_back = True  # what a call did, if its caller does not get the result

    def __init__(self, name: Hashable, client: Any) -> None:
        self.name = f"{self._kind}-{uuid.uuid4().hex}" if name is None else name
        self._client = client
        if client is None:
            defaults.bind(self)

    @property
    def client(self) -> Any:
        return self._client or defaults.bound_to(self) or defaults.bind(self, defaults.require())

    @property
    def _label(self) -> str:
        return label_of(self._kind, self.name)

    def _arguments(self) -> tuple[Any, ...]:
        return (self.name,)

    def __await__(self) -> Generator[Any, None, Self]:
        return asyncio.sleep(0, self).__await__()

    def __reduce__(self) -> Any:
        return type(self), self._arguments()

    def __dask_tokenize__(self) -> Any:
        return self._kind, self._arguments()

    def __repr__(self) -> str:
        return f"<{type(self).__name__}: {self.name!r}>"

    def _do(
        self,
        step: steps.Step,
        timeout: Timeout = None,
        *,
        waits: bool = True,
        result: _Result | None = None,
    ) -> _Result:
        """If this raises, as at Ctrl-C, whatever the step leased, took or added is put back.

        Only a `timeout` limits the wait for a scheduler that is away, whether or not the step
        `waits` for its turn. A caller that gives the `result` can settle it at any moment.
        """
        client, limit = self.client, seconds(timeout)
        session = client.session
        result = result or _Result(client)
        try:
            note = partial(setattr, result, "receipt")
            _, reply = session.coordinate(step, limit if waits else 0, note)
            outcome = msgspec.convert(self._answer(reply, limit), Outcome)
            result.done, result.count = outcome.done, outcome.count
            result.values = [revive(item.data, client) for item in outcome.items if item.data]
            result.went_back = outcome.tentative and not self._keep(result.receipt)
        except BaseException:
            result.settle(undo=self._takes_back)
            raise
        if result.went_back or not outcome.has_receipt:
            session.unsettled.discard(result.receipt)
        elif isinstance(step, steps.Acquire):
            session.leases[result.receipt] = steps.HeldLease(
                outcome.leased,
                step.limit,
                step.process,
                client.link.welcome.instance,
                outcome.stamp,
            )
        if outcome.silent_holder:
            raise HolderSilent(
                f"{outcome.silent_holder}. It may still be running, so it keeps its lease. "
                f"If you know that it has ended, call reset() on this {type(self).__name__}"
            )
        if outcome.has_receipt and not isinstance(step, steps.Acquire):
            when_returned(lambda claimed: result.settle(undo=self._takes_back and not claimed))
        return result

    def _keep(self, receipt: int, outlasts_task: bool = False) -> bool:
        """Has no time limit, as only the scheduler knows whose the values are."""
        while True:
            try:
                return self._do(steps.Keep(receipt, outlasts_task)).done
            except SessionLost:
                self.client.link.session.check()  # the next session can ask, unless there is none

    def _answer(self, reply: Reply[Any], limit: float | None) -> Any:
        with suppress(TimeoutError):
            return unless_abandoned(reply, BRIEF_SECONDS)
        try:
            with blocked():
                return unless_abandoned(reply, _with_grace(limit))
        except TimeoutError:
            raise TimeoutError(
                f"the scheduler gave no answer on the {self._label}. The call will not be sent "
                "again, but it is not known whether it had taken effect"
            ) from None

    def _do_until_kept(
        self, step: steps.Step, timeout: Timeout, waits: bool = True, result: _Result | None = None
    ) -> _Result:
        deadline = Deadline(seconds(timeout))
        while (result := self._do(step, deadline.left(), waits=waits, result=result)).went_back:
            pass
        return result

    def _count(self) -> int:
        return self._do(steps.Count(self._label)).count


class _Result:
    def __init__(self, client: Any) -> None:
        self.client, self.receipt = client, _UNSENT
        self.done, self.count = False, 0
        self.values: list[Any] = []
        self.went_back = False  # its values or lease, since this client fell silent meanwhile
        self.in_task = False  # so its lease passes on once that task has been fenced

    def settle(self, undo: bool, wait: bool = False) -> None:
        """If the session is lost first, the next one's greeting leaves the receipt out."""
        if self.receipt == _UNSENT:
            return
        link = self.client.link
        link.session.unsettled.discard(self.receipt)
        link.session.leases.pop(self.receipt, None)
        if not wait:
            link.session.settle(self.receipt, undo)
        elif self.client.status != "closed":
            with suppress(SessionLost):
                self.client.session.commit(Settle(UNNUMBERED, self.receipt, undo))


_held: dict[_Result, threading.Thread] = {}  # this process's leases, with those that took them


def release_abandoned() -> None:
    """Ends the leases of this thread, and of those that have ended. Called as each task ends."""
    for lease, thread in list(_held.items()):
        if thread is threading.current_thread() or not thread.is_alive():
            _abandon(lease)


def _abandon(lease: _Result) -> None:
    _held.pop(lease, None)
    lease.settle(undo=True)


def _outlast_task(lease: _Result) -> bool:
    """Nothing stops a thread whose task has ended. False if the lease has passed on already."""
    if held := lease.client.link.session.leases.get(lease.receipt):
        held.process = msgspec.structs.replace(held.process, worker="")
    lease.in_task = False
    return Lock("", lease.client)._keep(lease.receipt, outlasts_task=True)


def _task_ends() -> None:
    for lease in [each for each in list(_held) if each.in_task and each.client.status != "closed"]:
        _outlast_task(lease)


class _Leased(_Shared):
    """Is held until it is released, its client is closed, or its process is seen to have ended."""

    def __init__(self, name: Hashable, client: Any) -> None:
        super().__init__(name, client)
        self._leases: deque[_Result] = deque()

    @property
    def _labels(self) -> list[str]:
        return [self._label]

    def _acquire(self, needed: int, limit: int, blocking: bool, timeout: Timeout) -> bool:
        if not blocking and timeout is not None:
            raise ValueError("can't specify a timeout for a non-blocking call")
        name = worker.current.name if (task := worker.task) and worker.current else ""
        step = steps.Acquire(self._labels, needed, limit, this_process(self.client.link.host, name))
        lease = _Result(self.client)
        try:
            if not self._do_until_kept(step, timeout, blocking, lease).done:
                return False
            lease.in_task = bool(name)
            _held[lease] = threading.current_thread()  # before another thread can release it
            if task and _task_ends not in task.at_end:
                task.at_end.insert(0, _task_ends)  # so it is called last
            if task and task.is_ending and not _outlast_task(lease):
                _abandon(lease)
                return self._acquire(needed, limit, blocking, timeout)
            self._leases.append(lease)
            when_returned(lambda claimed: None if claimed else self._give_up(lease))
        except BaseException:  # Ctrl-C may come between any two of these
            self._give_up(lease)
            raise
        return True

    def _give_up(self, lease: _Result) -> None:
        with suppress(ValueError):
            self._leases.remove(lease)
        _abandon(lease)

    def acquire(self) -> bool:
        raise NotImplementedError

    def release(self) -> bool:
        found = False
        with suppress(IndexError):
            while True:
                lease = self._leases[0]  # Ctrl-C could lose the value of a `popleft`
                try:
                    self._leases.remove(lease)
                    found = True
                    if _held.pop(lease, None):  # or else it ended with its task
                        lease.settle(undo=True, wait=True)
                        break
                except ValueError:
                    continue  # another thread is releasing that one
                except BaseException:
                    self._give_up(lease)
                    raise
        if not found:
            raise _NotHeld(f"released too often: {self!r} is not held through this object")
        return True

    def reset(self) -> None:
        """Ends every lease. Only for holders that are known to be gone, such as a lost machine."""
        for label in self._labels:
            self._do(steps.Clear(label))
        while self._leases:
            self.release()

    def __enter__(self) -> Self:
        if _is_asynchronous(self):
            raise TypeError(f"with an asynchronous client, use 'async with' on {self!r}")
        self.acquire()
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    async def __aenter__(self) -> Self:
        await in_thread(self.acquire)
        return self

    async def __aexit__(self, *_: object) -> None:
        await in_thread(self.release)


class _NotHeld(RuntimeError, ValueError):
    """Dask's locks raise the one, and its MultiLock the other."""


class Semaphore(_Leased):
    """Lets at most `max_leases` holders in at once, in the order in which they came."""

    _kind = "lock"  # a Lock is a Semaphore of one, as in Dask

    def __init__(self, max_leases: int = 1, name: Hashable = None, client: Any = None) -> None:
        if int(max_leases) != max_leases or max_leases < 1:
            raise ValueError(f"max_leases must be a whole number above 0, not {max_leases!r}")
        super().__init__(name, client)
        self.max_leases = int(max_leases)

    def _arguments(self) -> tuple[Any, ...]:
        return self.max_leases, self.name

    def __setstate__(self, state: tuple[Hashable, int]) -> None:
        """Loads one of dask.distributed's own, which was made before any client."""
        self.name, self.max_leases = state

    def acquire(self, timeout: Timeout = None) -> bool:
        """False if the time runs out. Raises HolderSilent if no holder has been heard from."""
        return self._acquire(1, self.max_leases, True, timeout)

    def get_value(self) -> int:
        """How many leases are held."""
        return self._count()

    def close(self) -> None:
        """Releases the leases that were acquired through this object."""
        while self._leases:
            self.release()


class Lock(_Leased):
    """Has one holder at a time, in the whole cluster."""

    _kind = "lock"

    def __init__(self, name: Hashable = None, client: Any = None) -> None:
        super().__init__(name, client)

    def acquire(self, blocking: bool = True, timeout: Timeout = None) -> bool:
        """False if the time runs out. Raises HolderSilent if the holder is not heard from."""
        return self._acquire(1, 1, blocking, timeout)

    def __setstate__(self, name: Hashable) -> None:
        """Loads one of dask.distributed's own, which was made before any client."""
        self.name = name

    def locked(self) -> bool:
        """Whether anyone holds it."""
        return bool(self._count())


class MultiLock(_Leased):
    """Takes several locks together, or none. They are not the Locks of the same names."""

    _kind = "multi-lock"

    def __init__(self, names: Iterable[Hashable] | None = None, client: Any = None) -> None:
        self.lock_names = list(dict.fromkeys(names or ()))
        super().__init__(tuple(self.lock_names), client)

    @property
    def _labels(self) -> list[str]:
        return [label_of(self._kind, name) for name in self.lock_names]

    def acquire(
        self, blocking: bool = True, timeout: Timeout = None, num_locks: int | None = None
    ) -> bool:
        """Takes all the locks, or any `num_locks` of them."""
        needed = len(self.lock_names) if num_locks is None else num_locks
        if not 0 < needed <= len(self.lock_names):
            raise ValueError(f"can't take {needed} of the locks {self.lock_names}")
        return self._acquire(needed, 1, blocking, timeout)

    def locked(self) -> bool:
        """Whether this object holds them."""
        return any(lease in _held for lease in list(self._leases))


class Event(_Shared):
    """A flag that can be waited for."""

    _kind = "event"

    def __init__(self, name: Hashable = None, client: Any = None) -> None:
        super().__init__(name, client)

    def set(self) -> None:
        self._do(steps.Set(self._label, Item(b"")))

    def clear(self) -> None:
        self._do(steps.Clear(self._label))

    def is_set(self) -> bool:
        return bool(self._count())

    def wait(self, timeout: Timeout = None) -> bool:
        """False if the time runs out."""
        return self._do(steps.Read(self._label), timeout).done


class Variable(_Shared):
    """Keeps a small value, or a future, until it is deleted."""

    _kind = "variable"

    def __init__(self, name: Hashable = None, client: Any = None) -> None:
        super().__init__(name, client)

    def set(self, value: Any, timeout: Timeout = None) -> None:
        data, leases = describe(value, self.client)
        writes.changing_name((Variable, self._label), partial(self._described, timeout), data)
        step = steps.Set(self._label, Item(data, list(leases)), owned=True)
        if not self._do(step, timeout).done:
            raise TimeoutError(f"the {self._label} could not be set within {timeout}")

    def get(self, timeout: Timeout = None) -> Any:
        """Waits until it has been set."""
        result = self._do(steps.Read(self._label), timeout)
        if not result.done:
            raise TimeoutError(f"the {self._label} was not set within {timeout}")
        return result.values[0]

    def delete(self) -> None:
        writes.changing_name((Variable, self._label), self._described, None)
        self._do(steps.Clear(self._label))

    def _described(self, timeout: Timeout = None) -> bytes | None:
        values = self._do(steps.Read(self._label), timeout, waits=False).values
        return describe(values[0], self.client)[0] if values else None


class Queue(_Shared):
    """Hands each small value or future that is put to one getter, in order."""

    _kind = "queue"

    def __init__(self, name: Hashable = None, client: Any = None, maxsize: int = 0) -> None:
        super().__init__(name, client)
        self._is_private = name is None
        self._maxsize = max(int(maxsize), 0) or None  # None until it has been looked up
        if self._maxsize:
            self._do(steps.Set(self._size_label, Item(describe(self._maxsize, self.client)[0])))

    @property
    def _size_label(self) -> str:
        return f"size of the {self._label}"

    @property
    def maxsize(self) -> int:
        """As given when this name was last opened with one, or 0 for no limit."""
        return self._look_up_size(None)

    def _look_up_size(self, timeout: Timeout) -> int:
        if self._maxsize is None:
            step = steps.Read(self._size_label, allow_older=True)
            self._maxsize = sum(self._do(step, timeout, waits=False).values)
        return self._maxsize

    def put(self, value: Any, timeout: Timeout = None) -> None:
        """Waits while the queue is full."""
        data, leases = describe(value, self.client)
        step = steps.Append(self._label, Item(data, list(leases)), self._look_up_size(timeout))
        if not self._do(step, timeout).done:
            raise TimeoutError(f"the {self._label} was still full after {timeout}")

    def get(self, timeout: Timeout = None, batch: bool | int = False) -> Any:
        """One value. With `batch`, a list: of that many, or if it is True, of all there are."""
        count = 0 if batch is True else int(batch) or 1
        if count < 0:
            raise ValueError(f"can't get {count} values")
        deadline = Deadline(limit := seconds(timeout))
        with after_abandoned((id(self.client), self._label), _with_grace(limit)):
            result = self._do_until_kept(steps.Take(self._label, count), deadline.left())
        if not result.done:
            raise TimeoutError(f"the {self._label} had too few values after {timeout}")
        return result.values if batch else result.values[0]

    def qsize(self) -> int:
        return self._count()

    def close(self) -> None:
        """Empties a queue that this object made without a name. Others may be using any other."""
        if self._is_private:
            for label in (self._label, self._size_label):
                self._do(steps.Clear(label))


def _is_asynchronous(shared: _Shared) -> bool:
    client = shared._client or defaults.bound_to(shared) or defaults.current()
    return client is not None and bool(client.asynchronous)


make_awaitable(MultiLock, ["acquire"], _is_asynchronous)
make_awaitable(_Leased, ["release", "reset"], _is_asynchronous)
make_awaitable(Lock, ["acquire", "locked"], _is_asynchronous)
make_awaitable(Semaphore, ["acquire", "get_value", "close"], _is_asynchronous)
make_awaitable(Event, ["set", "clear", "is_set", "wait"], _is_asynchronous)
make_awaitable(Variable, ["set", "get"], _is_asynchronous)
make_awaitable(Queue, ["put", "get", "qsize"], _is_asynchronous)
