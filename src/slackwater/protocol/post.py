"""Tiny fetches that travel on two workers' links to the scheduler, and so need none of their own.

The scheduler passes each message on with `peer` changed to the address of the worker that sent it.
Nothing depends on their arrival: a reader that has no answer opens a link.
"""

from __future__ import annotations

from slackwater.config.limits import KIB
from slackwater.protocol.base import Message

MOST_POSTED = 32 * KIB  # in one answer


class GetByPost(Message):
    peer: str
    number: int  # as the reader counts
    wanted: list[tuple[int, int]]  # keys and checksums
    size: int  # the most that the answer may hold
    section: int | None = None  # that is wanted of each, if they are blocks


class Posted(Message):
    peer: str
    number: int
    data: bytes | None  # all that was wanted, end to end, or else None
    is_refused: bool = False  # by the scheduler, which has had its fill for now


Post = GetByPost | Posted
