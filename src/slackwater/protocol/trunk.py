"""The trunk: one connection from the scheduler to a link process, for all that process's links."""

from __future__ import annotations

from collections.abc import Sequence

from slackwater.protocol.base import Message, Record
from slackwater.protocol.workers import FromWorker


class Setup(Record):
    """The first frame down. Each further one is a Beat or Mail."""

    tokens: Sequence[str]  # that a worker may prove
    certificate: bytes
    port: int  # on which the links were accepted
    name: str  # what this scheduler calls itself, if it has standbys
    first_link: int  # the number to give the first; no two links ever have the same


class Beat(Message):
    """Shows that the scheduler's loop is turning."""

    gather: float  # seconds between frames of reports, or 0 if none is to wait
    first: Sequence[int] = ()  # links whose reports pass those that queue
    tokens: Sequence[str] = ()  # as in Setup
    patience: float = 0.0  # seconds for which routine reports may wait


class Mail(Message):
    """All that one turn of the scheduler has for a link process's workers."""

    links: Sequence[int]
    letters: Sequence[bytes]  # for each of those: an encoded list of ToWorker
    closing: Sequence[int] = ()  # after their letters


class Reports(Record):
    """A frame up: what has happened on some links, in the order of its fields."""

    sent: float  # on the machine's monotonic clock
    opened: list[int] = []
    spoke: list[tuple[int, list[FromWorker]]] = []
    heard: list[int] | None = None  # once a beat: those that have sent bytes, but no news
    closed: list[int] = []
    queued: float = 0.0  # seconds for which the oldest news that is left has waited
