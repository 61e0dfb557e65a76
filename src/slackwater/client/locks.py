"""Locks and semaphores, shared by name among clients and tasks."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Hashable, Iterable
from contextlib import suppress
from typing import Any, Self

import msgspec

from slackwater.client.arguments import Timeout
from slackwater.client.asynchronous import (
    in_thread,
    make_awaitable,
    when_returned,
)
from slackwater.client.labels import label_of
from slackwater.client.receipts import _is_asynchronous, _Result, _Shared
from slackwater.protocol import coordination as steps
from slackwater.system.liveness import this_process
from slackwater.task import worker

_held: dict[_Result, threading.Thread] = {}  # this process's leases, with those that took them


def release_abandoned() -> None:
    """Ends the leases of this thread, and of those that have ended. Called as each task ends.

    An actor's last until its process ends.
    """
    for lease, thread in () if worker.has_actor else list(_held.items()):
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


make_awaitable(MultiLock, ["acquire"], _is_asynchronous)
make_awaitable(_Leased, ["release", "reset"], _is_asynchronous)
make_awaitable(Lock, ["acquire", "locked"], _is_asynchronous)
make_awaitable(Semaphore, ["acquire", "get_value", "close"], _is_asynchronous)
