"""Cuts the scheduler's mail for one peer into frames."""

from __future__ import annotations

from collections.abc import Iterator, Sequence

from slackwater.protocol import clients, tasks, workers
from slackwater.protocol.base import Message
from slackwater.protocol.parts import Part

MOST_MESSAGES = 512
FEW_VALUES = 16
MANY_FREES = 1_000
# Each of these ends its frame, which has a limit, and which a worker holds outside its ledger.
_LARGE = frozenset({tasks.File, clients.Failed, clients.Refused, clients.Answer, Part})


def frames_of(mail: Sequence[Message]) -> Iterator[Sequence[Message]]:
    start = 0
    for end, message in enumerate(mail, 1):
        if (
            type(message) in _LARGE
            or (type(message) is clients.Collected and len(message.values) > FEW_VALUES)
            or (type(message) is workers.Free and len(message.copies) > MANY_FREES)
            or end - start == MOST_MESSAGES
        ):
            yield mail[start:end]
            start = end
    if start < len(mail):
        yield mail[start:]
