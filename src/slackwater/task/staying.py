"""Results that can't be pickled, such as sockets, stay in the process that made them.

What is stored is a stub. The worker starts every task that takes one in that same process.
"""

from __future__ import annotations

import contextlib
import gc
import io
import os
import pickle
from collections.abc import Iterator
from typing import Any

from slackwater.serialization import Serialized, describe_exception, deserialize, serialize
from slackwater.serialization.canonical import Call
from slackwater.task import worker

REASON_CHARACTERS = 150  # so that a stub is tiny

kept: dict[int, tuple[bytes, Any]] = {}  # by key, until the worker says Forget
is_touched = False  # the running task has made or taken one, which may now refer to its inputs


def keep(key: int, value: Any, error: Exception) -> Serialized:
    """No two stubs are equal, as nothing can show that a value was made again the same."""
    reason = describe_exception(error)[:REASON_CHARACTERS]
    return serialize(Call(_find, (key, _hold(key, value), reason)))


def keep_original(key: int, value: Any, stored: Serialized) -> Serialized:
    """For a value that must stay alive. Clients, and other processes, get a copy."""
    return serialize(Call(_find_or_copy, (key, _hold(key, value), stored.tobytes())))


def _hold(key: int, value: Any) -> bytes:
    global is_touched
    is_touched, mark = True, os.urandom(8)
    kept[key] = mark, value
    return mark


def keep_referents(key: int) -> None:
    """Has the scheduler keep the futures in a result, before this process lets go of them."""
    kept.pop(key, None)  # of an earlier run
    if worker.task is not None:
        for reply in [tell(key) for tell in worker.task.at_result]:
            reply.result()


def is_used_up(value: Any) -> bool:
    """Whether it is an iterator, or has one in plain containers, so that reading it changes it."""
    stack, met = [value], set[int]()
    while stack:
        kind = type(each := stack.pop())
        if issubclass(kind, io.IOBase):
            with contextlib.suppress(Exception):  # it may be closed
                if each.readable():
                    return True
        elif issubclass(kind, Iterator):
            return True
        elif issubclass(kind, dict | list | tuple) and id(each) not in met:
            met.add(id(each))
            stack += gc.get_referents(each)
    return False


def _find_or_copy(key: int, mark: bytes, stored: bytes) -> Any:
    if kept.get(key, (b"",))[0] == mark:
        return _find(key, mark, "")
    return deserialize(memoryview(stored), copy=True)


def _find(key: int, mark: bytes, reason: str) -> Any:
    global is_touched
    is_touched = True
    found, value = kept.get(key, (b"", None))
    if found != mark:
        raise pickle.PicklingError(
            f"the task's result can't be pickled ({reason}), so it stays in the process that "
            "made it. Only tasks can use it, and not together with one from another process"
        )
    return value
