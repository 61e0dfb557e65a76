"""What is remembered of a result across restarts, and the one function that applies it."""

from __future__ import annotations

from enum import IntEnum

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result
from slackwater.protocol.base import Failure


class Fact(IntEnum):
    """These numbers are stored in state folders, so none may change its meaning."""

    CHECKSUM = 0  # 0 when the result was made from a generation that is gone
    HELD = 1  # by that session
    WANTED = 2
    RELEASED = 3
    DETACHED = 4  # 1 until it ends, then 0
    DELIVERED = 5
    FAILED = 6
    COPIES = 7  # that a user asked for


def apply(cluster: Cluster, result: Result, fact: int, value: int | Failure) -> None:
    """Used as a fact is journalled and as it is read back. Holds are applied by their owner."""
    if isinstance(value, Failure):
        result.failure = value
    elif fact == Fact.CHECKSUM:
        result.group.job.finished += result.steps * (bool(value) - bool(result.checksum))
        result.checksum = value
    elif fact == Fact.DELIVERED:
        result.delivered = True
    elif fact == Fact.COPIES:
        cluster.requested_copies[result.key] = value
