"""Events, variables and queues, shared by name among clients and tasks."""

from __future__ import annotations

from collections.abc import Hashable
from typing import Any

from slackwater.client.arguments import Timeout, seconds
from slackwater.client.asynchronous import (
    after_abandoned,
    make_awaitable,
)
from slackwater.client.datasets import describe
from slackwater.client.locks import Lock, MultiLock, Semaphore
from slackwater.client.receipts import HolderSilent, _is_asynchronous, _Shared, _with_grace
from slackwater.client.results import Deadline
from slackwater.protocol import coordination as steps
from slackwater.protocol.coordination import Item

__all__ = ["Event", "HolderSilent", "Lock", "MultiLock", "Queue", "Semaphore", "Variable"]

# Stored tasks and results name this module, and a result that is made again must be the same.
Lock.__module__ = MultiLock.__module__ = Semaphore.__module__ = __name__


class Event(_Shared):
    """A flag that can be waited for."""

    _kind, _changes = "event", (steps.Set, steps.Clear)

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

    _kind, _changes = "variable", (steps.Set, steps.Clear)

    def __init__(self, name: Hashable = None, client: Any = None) -> None:
        super().__init__(name, client)

    def set(self, value: Any, timeout: Timeout = None) -> None:
        data, leases = describe(value, self.client)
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
        self._do(steps.Clear(self._label))


class Queue(_Shared):
    """Hands each small value or future that is put to one getter, in order."""

    _kind, _changes = "queue", (steps.Append, steps.Take, steps.Clear)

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


make_awaitable(Event, ["set", "clear", "is_set", "wait"], _is_asynchronous)
make_awaitable(Variable, ["set", "get"], _is_asynchronous)
make_awaitable(Queue, ["put", "get", "qsize"], _is_asynchronous)
