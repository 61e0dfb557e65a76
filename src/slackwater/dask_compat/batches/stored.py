"""A result as a sink: a large partition is stored as its batches, for a task that joins parts.

Its bytes then depend on its worker's cap. But as nothing else takes it, it can count as a step of
that task, whose own result shows any change. So its meaning is always the same. A large lookup
table is stored so too, and means the versions of its files.
"""

from __future__ import annotations

from dataclasses import dataclass
from itertools import chain
from typing import Any

from slackwater.config.limits import INLINE_BYTES
from slackwater.dask_compat.batches.partitions import Spooled, whole_of
from slackwater.dask_compat.batches.spool import Spool
from slackwater.serialization import (
    Packed,
    Streamed,
    deserialize,
    meaning_of,
    serialize,
    streamed_bundle,
)
from slackwater.task import worker


@dataclass(slots=True)
class WholePart:
    """Is loaded as its value. `serialization.meanings` knows it by name."""

    value: Any

    def __reduce__(self) -> tuple[Any, ...]:
        return whole_of, (self.value,)


def as_part(rows: Any, versions: Any = None) -> Any:
    """`opened` takes it, or what it is loaded as. One that several take means its `versions`."""
    if worker.task is None:  # Dask's schedulers store nothing
        return rows
    return to_store(rows) if versions is None else _streamed(rows, versions) or rows.whole()


def to_store(rows: Any) -> Streamed | WholePart:
    is_large = type(rows) is Spooled and rows.is_on_disk
    return (is_large and _streamed(rows, WholePart(None))) or WholePart(whole_of(rows))


def opened(part: Any) -> Any:
    """A frame, or a `Spooled` whose batches are copied from the part as they are taken."""
    if type(part) in (WholePart, Streamed):  # from an earlier step of this task
        return part.value
    if type(part) is not list or not part or type(part[0]) is not Packed:
        return part
    state, *values = (each.parts[0] for each in part)
    rows = Spooled.__new__(Spooled)
    vars(rows).update(deserialize(state, copy=True), spool=Spool.of(values))
    return rows


def _streamed(rows: Spooled, meant: Any) -> Streamed | None:
    rows.keep()
    if sum(lengths := rows.spool.lengths) <= INLINE_BYTES:
        return None
    state = memoryview(serialize(vars(rows) | {"spool": None}).tobytes())
    members = chain([state], rows.spool.stored(range(len(lengths))))
    stored = streamed_bundle([len(state), *lengths], members, meaning_of(meant, 0))
    stored.value = rows
    return stored
