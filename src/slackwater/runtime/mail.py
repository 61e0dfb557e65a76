"""Cuts the scheduler's mail for one peer into frames."""

from __future__ import annotations

from collections.abc import Iterator

from slackwater.protocol import clients, workers
from slackwater.protocol.base import Message

MOST_MESSAGES = 512
FEW_VALUES = 16
# Each of these ends its frame, which has a limit, and which a worker holds outside its ledger.
_LARGE = frozenset({workers.File, clients.Failed, clients.Answer})


def frames_of(mail: list[Message]) -> Iterator[list[Message]]:
    start = 0
    for end, message in enumerate(mail, 1):
        if (
            type(message) in _LARGE
            or (type(message) is clients.Collected and len(message.values) > FEW_VALUES)
            or end - start == MOST_MESSAGES
        ):
            yield mail[start:end]
            start = end
    if start < len(mail):
        yield mail[start:]
