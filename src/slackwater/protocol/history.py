"""The answer to the `history` question. Units are as in `views`.

JobRecord is also stored in state folders, so a field may only be added to it, with a default.
"""

from __future__ import annotations

from msgspec import Struct


class JobRecord(Struct, gc=False):
    id: str
    name: str
    user: str
    state: str  # as in JobView
    started: float
    ended: float  # or now, while it runs
    tasks: int
    finished: int
    slot_seconds: float  # for which slots had its tasks, running or waiting to
    peak_bytes: int
    bytes_copied: int
    bytes_exchanged: int
    bytes_spilled: int
    error: str  # the first task that failed, and why


class UserTotal(Struct):
    user: str
    jobs: int = 0
    failed: int = 0
    slot_seconds: float = 0.0
    unlisted: int = 0  # those of its jobs whose own records have made room for others


class FoundJobs(Struct):
    jobs: list[JobRecord]  # up to the limit, the latest to end first
    matched: int  # records, past the limit too
    users: list[UserTotal]  # over all that matched, those with the most slot time first
    only_user: str | None = None  # the asker, if its token shows no one else's jobs
