"""The record of one Submit."""

from __future__ import annotations

from array import array
from dataclasses import dataclass, field

from slackwater.core.state.users import User


@dataclass(slots=True, eq=False)
class Batch:
    """Its rows leave the journal when its last task is forgotten."""

    key: int
    live: int = 0
    files: int = 0  # the version of the uploaded files that its tasks run with
    at: float = 0.0  # when its client began on the call that it is part of
    user: User = field(default_factory=lambda: User(""))
    kept: int = 0  # bytes of its tasks' results in the journal
    failures: int = 0  # and of their failures
    stored_in: int = 0  # the number of the write that has it,
    made_in: int = 0  # and of the one that has its latest checksum, or saves a marked result
    is_new: bool = False  # no earlier scheduler can have had it
    fault: str | None = None  # why its records are not whole, so that none of its tasks may run
    keys: array[int] = field(default_factory=lambda: array("q"))  # of its tasks
