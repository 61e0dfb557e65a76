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
from collections.abc import Iterator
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
    has_output: bool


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
    kept[key] = _Kept(mark, value, [(f, {}) for f in files], _has_output(value))
    return mark


def keep_referents(key: int) -> None:
    """Has the scheduler keep the futures in a result, before this process lets go of them."""
    kept.pop(key, None)  # of an earlier run
    if worker.task is not None:
        for reply in [tell(key) for tell in worker.task.at_result]:
            reply.result()


def is_used_up(value: Any) -> bool:
    """Whether reading it changes it, so that it must be made again for a task's second run."""
    needs = set(map(_second_run_needs, _iterators(value)))
    return "remaking" in needs and not _has_output(value)


def closed_by(task: worker.Task) -> list[int]:
    """Its inputs that have a file to read which it has closed, and so can't be rewound."""
    inputs = {key: kept[key] for key in task.taken if key in kept and not kept[key].has_output}
    return [
        key
        for key, each in inputs.items()
        if any(f.closed and spans.get(task.key, (None,))[0] is not None for f, spans in each.files)
    ]


def _iterators(value: Any) -> Iterator[Any]:
    """It, or those in its plain containers."""
    stack, met = [value], set[int]()
    while stack:
        if issubclass(kind := type(each := stack.pop()), Iterator):
            yield each
        elif issubclass(kind, dict | list | tuple | deque) and id(each) not in met:
            met.add(id(each))
            stack += gc.get_referents(each)


def _can(file: Any, ability: str) -> bool:
    """Some wrappers raise, as what they wrap lacks the method."""
    with contextlib.suppress(Exception):
        return bool(getattr(file, ability)())
    return False


def _has_output(value: Any) -> bool:
    """Such a value is never made again for a second run, which might empty that file."""
    return any(isinstance(each, io.IOBase) and _can(each, "writable") for each in _iterators(value))


def _second_run_needs(iterator: Any) -> Literal["remaking", "rewinding", "nothing"]:
    with contextlib.suppress(Exception):
        if hasattr(type(iterator), "fetchone") and getattr(iterator, "description", ()) is None:
            return "nothing"  # a database's cursor, with no rows in it
    if not issubclass(type(iterator), io.IOBase):
        return "remaking"
    if not _can(iterator, "readable"):
        return "nothing"
    is_text = isinstance(iterator, io.TextIOBase)  # whose place `next` hides
    source = getattr(iterator, "fileobj", None) or iterator  # gzip always claims to seek
    may_rewind = _can(source, "seekable") and (_can(iterator, "writable") or not is_text)
    return "rewinding" if may_rewind else "remaking"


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
