"""What the compiler hands to the client."""

from __future__ import annotations

from collections.abc import Callable, Hashable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NoReturn

from slackwater.config.limits import MAX_BATCH_TASKS, MIB
from slackwater.protocol.clients import TaskSpec

if TYPE_CHECKING:
    from slackwater.serialization import Serialized

BATCH_BYTES = 2 * MIB

Reserve = Callable[[int], int]  # returns the first of n fresh consecutive cluster keys
# Gives the key of an equal literal that an earlier call has sent, or else calls for a new one.
Share = Callable[["Serialized", Callable[[], int]], int]
# How to pickle a handle, if not as a reference to its result.
REDUCE_HANDLE: ContextVar[Callable[[Handle], Any] | None] = ContextVar("reduce", default=None)
# Is shown each value that is pickled, after its pickle or its literal's key.
NOTE_VALUE: ContextVar[Callable[[bytes | int, Any], None] | None] = ContextVar("note", default=None)


class GraphError(ValueError):
    """The work can't be run as given: a cycle, a missing key, or something unsafe here."""


class MissingKey(GraphError, KeyError):
    """Also a KeyError, which is what Dask's own schedulers raise for an absent output."""

    __str__ = GraphError.__str__


class BuriedHandle(TypeError):
    """Raised by pickling a handle, which is how handles deep in an argument are noticed."""


class Handle:
    """A result that the cluster already knows: `key` is the user's name for it, `id` ours.

    To Dask it is plain data, which it leaves as it is. Dask would reduce a `TaskRef` to its key,
    and two results may have the same key. As in Dask, a handle is equal only to itself, so that
    sets and dicts keep the futures of equal calls apart.
    """

    __slots__ = ("id", "key")

    def __init__(self, key: Any, id: int) -> None:
        self.key = key
        self.id = id

    def __dask_tokenize__(self) -> tuple[str, int]:
        return "slackwater", self.id

    def __reduce__(self) -> Any:
        reduce = REDUCE_HANDLE.get()
        return self.as_reference() if reduce is None else reduce(self)

    def as_reference(self) -> Any:
        """What pickle needs to make a handle that works in another process."""
        return notice(self)


def notice(handle: Handle) -> NoReturn:
    raise BuriedHandle(
        f"the future {handle.key!r} is inside another object, where it can't be replaced by "
        "its result; pass it as an argument, or inside lists, tuples, sets or dicts"
    )


@dataclass(slots=True)
class Batch:
    """The makings of one Submit. `uploads` must be Put before it is sent."""

    groups: list[str] = field(default_factory=list)
    tasks: list[TaskSpec] = field(default_factory=list)
    hold: list[int] = field(default_factory=list)
    release: list[int] = field(default_factory=list)
    # Requested keys defined here, for the client to want or hold. Aliases may share a value.
    outputs: dict[Hashable, int] = field(default_factory=dict)
    uploads: list[tuple[int, Serialized]] = field(default_factory=list)
    contents: dict[int, list[int]] = field(default_factory=dict)  # the futures in its literals
    owners: list[Any] = field(default_factory=list)  # of files that its arguments name
    names: bytes = b""  # see Submit


def note_value(sent_as: bytes | int, value: Any) -> None:
    if note := NOTE_VALUE.get():
        note(sent_as, value)


def split(batch: Batch) -> list[Batch]:
    """Cuts up a batch whose last task brought a great many literals with it."""
    pieces = [Batch(batch.groups)]
    uploads = dict(batch.uploads)
    outputs: dict[int, list[Hashable]] = {}
    for name, key in batch.outputs.items():
        outputs.setdefault(key, []).append(name)
    size = 0
    for task in batch.tasks:
        if len(pieces[-1].tasks) >= MAX_BATCH_TASKS or size >= BATCH_BYTES:
            pieces.append(Batch(batch.groups))
            size = 0
        size += len(task.payload)
        pieces[-1].tasks.append(task)
        pieces[-1].outputs.update(dict.fromkeys(outputs.get(task.key, ()), task.key))
        if task.key in uploads:
            pieces[-1].uploads.append((task.key, uploads[task.key]))
    held, last = set(batch.hold), pieces[-1]
    for piece in pieces[:-1]:
        piece.hold = [key for key in _result_keys(piece) if key not in outputs]
        last.release += [key for key in piece.hold if key not in held]
    last.hold = [key for key in _result_keys(last) if key in held]
    last.release += batch.release
    last.contents, pieces[0].owners = batch.contents, batch.owners
    return pieces


def _result_keys(batch: Batch) -> list[int]:
    return [key for task in batch.tasks for key in result_keys(task)]


def result_keys(task: TaskSpec) -> range:
    return range(task.key, task.key + (len(task.sections) or 1))
