"""Results that can't be pickled, such as sockets, stay in the process that made them.

What is stored is a stub. The worker starts every task that takes one in that same process.
"""

from __future__ import annotations

import contextlib
import gc
import io
import os
import pickle
from collections import deque
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any, Literal, NamedTuple

from slackwater.serialization import Serialized, describe_exception, deserialize, serialize
from slackwater.serialization.canonical import Call
from slackwater.task import worker

REASON_CHARACTERS = 150  # so that a stub is tiny


_Spans = dict[int, tuple[int | None, int | None]]  # where each task began and ended in a file


class _Kept(NamedTuple):
    mark: bytes
    value: Any
    files: list[tuple[Any, _Spans]]  # to rewind
    only_read: list[Any]  # those of them that may be opened again, once they are closed


kept: dict[int, _Kept] = {}  # by key, until the worker says Forget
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
    files = [each for each in _iterators(value) if _second_run_needs(each) == "rewinding"]
    kept[key] = _Kept(mark, value, [(f, {}) for f in files], [f for f in files if not f.writable()])
    return mark


def keep_referents(key: int) -> None:
    """Has the scheduler keep the futures in a result, before this process lets go of them."""
    kept.pop(key, None)  # of an earlier run
    if worker.task is not None:
        for reply in [tell(key) for tell in worker.task.at_result]:
            reply.result()


def is_used_up(value: Any) -> bool:
    """Whether reading it changes it, so that it must be made again for a task's second run."""
    return any(_second_run_needs(each) == "remaking" for each in _iterators(value))


def closed(keys: Iterable[int]) -> list[int]:
    """Those of these results that have a file to read which can no longer be rewound."""
    return [key for key in keys if key in kept and any(f.closed for f in kept[key].only_read)]


def _iterators(value: Any) -> Iterator[Any]:
    """It, or those in its plain containers."""
    stack, met = [value], set[int]()
    while stack:
        if issubclass(kind := type(each := stack.pop()), Iterator):
            yield each
        elif issubclass(kind, dict | list | tuple | deque) and id(each) not in met:
            met.add(id(each))
            stack += gc.get_referents(each)


def _second_run_needs(iterator: Any) -> Literal["remaking", "rewinding", "nothing"]:
    """A file that is written too is never opened again, which might empty it."""
    with contextlib.suppress(Exception):  # it may be closed
        if hasattr(type(iterator), "fetchone") and getattr(iterator, "description", ()) is None:
            return "nothing"  # a database's cursor, with no rows in it
        if not issubclass(type(iterator), io.IOBase):
            return "remaking"
        if iterator.readable():
            is_text = isinstance(iterator, io.TextIOBase)  # whose place `next` hides
            source = getattr(iterator, "fileobj", None) or iterator  # gzip always claims to seek
            may_rewind = source.seekable() and (iterator.writable() or not is_text)
            return "rewinding" if may_rewind else "remaking"
    return "nothing"


def _place(file: Any) -> int | None:
    """None if it is closed, or is a text file whose place `next` has hidden."""
    with contextlib.suppress(OSError, ValueError):
        return int(file.tell())
    return None


def _rewind(file: Any, spans: _Spans, task: worker.Task) -> None:
    """A second run takes up what the first had, unless it might overwrite later tasks' rows."""
    start = found = _place(file)
    began, ended = spans.get(task.key, (None, None))
    if began not in (None, ended) and not file.closed and (ended == found or not file.writable()):
        file.seek(start := began)
        if ended != found:  # so the next task goes on from where the latest one stopped
            task.at_end.append(partial(file.seek, found))
    task.at_end.append(lambda: spans.update({task.key: (start, _place(file))}))


def _find_or_copy(key: int, mark: bytes, stored: bytes) -> Any:
    if key in kept and kept[key].mark == mark:
        return _find(key, mark, "")
    return deserialize(memoryview(stored), copy=True)


def _find(key: int, mark: bytes, reason: str) -> Any:
    global is_touched
    is_touched = True
    if (found := kept.get(key)) is None or found.mark != mark:
        raise pickle.PicklingError(
            f"the task's result can't be pickled ({reason}), so it stays in the process that "
            "made it. Only tasks can use it, and not together with one from another process"
        )
    if worker.task is not None and key not in worker.task.taken:
        worker.task.taken.add(key)
        for file, spans in found.files:
            _rewind(file, spans, worker.task)
    return found.value
