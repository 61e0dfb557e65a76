"""Encodes, and frees, an answer that lists very many results a slice at a time."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, consume
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.history import encode
from slackwater.core.state.records import Session
from slackwater.protocol.clients import Answer
from slackwater.protocol.parts import PART_BYTES, Part

_LIST, _MAP = b"\xdd", b"\xdf"  # MessagePack's tags for those whose length follows in four bytes
_GAP = "the value goes here"


def is_long(answer: Answer) -> bool:
    """Its value is a list, a dict of them, or None."""
    lists = answer.value.values() if isinstance(answer.value, dict) else [answer.value or ()]
    return sum(map(len, lists)) > chores.INPUTS_AT_ONCE


def send(cluster: Cluster, session: Session, answer: Answer) -> Chore:
    """Its parts go together at the end, as no others may come between them."""
    before, _, after = encode([Answer(answer.request, _GAP)]).partition(encode(_GAP))
    parts, joined = [Part(before, False)], session.joined
    for piece in _encoded(answer.value):
        parts += [
            Part(piece[at : at + PART_BYTES], False) for at in range(0, len(piece), PART_BYTES)
        ]
        yield
    if session.joined == joined:  # or else it has asked again
        for part in (*parts, Part(after, True)):
            cluster.reply(session, part)


def _encoded(value: dict[str, list[Any]] | list[Any]) -> Iterator[bytes]:
    if isinstance(value, dict):
        yield _MAP + len(value).to_bytes(4)
        for name, items in value.items():
            yield encode(name)
            yield from _encoded(items)
    else:
        yield _LIST + len(value).to_bytes(4)
        for piece in consume(value):
            yield b"".join(map(encode, piece))
