"""Results that can't be pickled, such as sockets, stay in the process that made them.

What is stored is a stub. The worker starts every task that takes one in that same process.

Nothing shows whether a task has used such a value up: a socket may be a stream or a connection. So
no task is given one twice. For its second run the value is made again, if no other task has taken
it, and otherwise that run fails. See journal/live-objects.md.
"""

from __future__ import annotations

import gc
import os
import pickle
from collections.abc import Iterable
from typing import Any, NamedTuple

from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.slots import Execute, Raised
from slackwater.serialization import (
    FOLLOWS_FROM_INPUTS,
    Serialized,
    describe_exception,
    deserialize,
    fingerprint,
    loans,
    serialize,
)
from slackwater.serialization.canonical import Call
from slackwater.task import finalisers, worker

REASON_CHARACTERS = 150  # so that a stub is tiny


class _Kept(NamedTuple):
    mark: bytes
    parts: list[Any]  # whatever must live as long as the value, which is last and so goes first
    name: str  # of the task that made it
    is_repeatable: bool  # its user says that one such value is as good as another, used or not
    as_made: int | None  # its fingerprint, if it can be pickled
    takers: dict[int, str]  # the keys of the tasks that were given it, with how their runs failed

    @property
    def value(self) -> Any:
        return self.parts[-1]


kept: dict[int, _Kept] = {}  # by key, until the worker says Forget
_inherited: list[_Kept] = []  # never finalised, as they are the parent's
is_touched = False  # the running task has made or taken one, which may now refer to its inputs


def keep(order: Execute, name: str, value: Any, error: Exception) -> Serialized:
    reason = describe_exception(error)[:REASON_CHARACTERS]
    return _stub(order, Call(_find, (order.key, _hold(order, name, [value], None), reason)))


def store(order: Execute, name: str, holder: list[Any], stored: Serialized) -> Serialized:
    """Drops the result in `holder`, and gives `stored`, unless the result must stay alive.

    Then it gives a stub, from which clients and other processes get a copy.
    """
    taken = [kept[key].value for key in worker.task.taken if key in kept] if worker.task else []
    kept.pop(order.key, None)  # of an earlier run
    stored = loans.pass_on(holder[0], stored)
    if not (parts := finalisers.let_go(holder, stored, taken)):
        return stored
    mark = _hold(order, name, parts, fingerprint(parts[-1]))
    return _stub(order, Call(_find_or_copy, (order.key, mark, stored.tobytes())))


def _hold(order: Execute, name: str, parts: list[Any], as_made: int | None) -> bytes:
    global is_touched
    is_touched, mark = True, os.urandom(8)
    kept[order.key] = _Kept(mark, parts, name, order.repeatable, as_made, {})
    return mark


def _stub(order: Execute, call: Call) -> Serialized:
    """No two are equal, as nothing can show that a value was made again the same."""
    stub = serialize(call)
    if order.repeatable:
        stub.meaning = FOLLOWS_FROM_INPUTS
    return stub


def keep_referents(key: int) -> None:
    """Has the scheduler keep the futures in a result, before this process lets go of them."""
    kept.pop(key, None)  # of an earlier run
    keep_pickled_futures(key)


def keep_pickled_futures(key: int) -> None:
    if worker.task is not None and worker.task.at_result:
        for reply in [tell(key) for tell in worker.task.at_result]:
            reply.result()


def after_fork() -> None:
    _inherited.extend(kept.values())
    kept.clear()


def forget(keys: Iterable[int]) -> None:
    """Their files are closed or deleted at once, even if they are in cycles."""
    if sum(kept.pop(key, None) is not None for key in keys):
        gc.collect()


def note_failure(task: worker.Task, failure: Failure) -> None:
    """If its second run is refused, its user still needs to know what went wrong."""
    for key in task.taken & kept.keys():
        kept[key].takers[task.key] = failure.text[:REASON_CHARACTERS]


def refusal(task: int, name: str) -> Raised | None:
    """Why a task can't begin, if an earlier run of it may have used an input up."""
    used = [key for key, each in kept.items() if task in each.takers and _may_have_changed(each)]
    shared = [key for key in used if len(kept[key].takers) > 1]
    for key in shared:
        if not kept[key].is_repeatable:
            return Raised(Failure(Cause.DIVERGED, _why_not(kept[key], task), task=name))
    if not (spent := [key for key in used if key not in shared]):
        return None
    forget(spent)
    return Raised(Failure(Cause.LOST, "needs its inputs made again"), spent=spent)


def _may_have_changed(each: _Kept) -> bool:
    return each.as_made is None or fingerprint(each.value) != each.as_made


def _why_not(each: _Kept, task: int) -> str:
    failed = f", which raised {text}," if (text := each.takers[task]) else ""
    return (
        f"can't run again, as its earlier run{failed} may have used up the result of {each.name}. "
        "That can't be copied, nor made again, since other tasks have taken it too. If use does "
        "not change it, as with a model or a connection, make it under "
        "dask.annotate(repeatable=True). Otherwise give each task its own"
    )


def _find_or_copy(key: int, mark: bytes, stored: bytes) -> Any:
    """Stored values name this function."""
    if key in kept and kept[key].mark == mark:
        return _find(key, mark, "")
    finalisers.disarm(copy := deserialize(memoryview(stored), copy=True))
    return copy


def _find(key: int, mark: bytes, reason: str) -> Any:
    """Stored values name this function."""
    global is_touched
    is_touched = True
    if (found := kept.get(key)) is None or found.mark != mark:
        raise pickle.PicklingError(
            f"the task's result can't be pickled ({reason}), so it stays in the process that "
            "made it. Only tasks can use it, and not together with one from another process. "
            "To use several together, make them in one task"
        )
    if worker.task is not None:
        worker.task.taken.add(key)
        found.takers.setdefault(worker.task.key, "")
    return found.value
