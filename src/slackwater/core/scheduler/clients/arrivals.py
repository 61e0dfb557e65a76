"""Holds to their user's state quota the literals that arrive ahead of their Submit."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session
from slackwater.protocol.base import session_of
from slackwater.protocol.transfers import Put


@dataclass(slots=True)
class _Batch:
    keys: set[int] = field(default_factory=set)
    size: int = 0
    refused: set[int] = field(default_factory=set)  # so its Submit has not been sent


class Arrivals:
    """They may take one quota's worth of the disk, beside what the user has stored.

    Only those ahead of a literal count against it: its client's earlier batches, and those of the
    connected ones that began sooner. So none can take the room from one that it waits behind.
    """

    def __init__(self, cluster: Cluster, quota: Quota) -> None:
        self._cluster = cluster
        self._quota = quota
        self._waiting: dict[Session, dict[int, _Batch]] = {}  # by the seq of their Submit

    def admit(self, put: Put) -> str:
        """Why it must not be written yet, or "" if it may."""
        session = self._cluster.sessions.get(session_of(put.key))
        if session is None:
            return ""  # it ended while earlier ones were written, so a sweep deletes them all
        if not (user := session.principal).state_quota or 0 < put.seq <= session.seq:
            return ""  # the second is sent again, since its acknowledgement was lost
        self.settle()
        own = self._waiting.setdefault(session, {})
        if put.key in (batch := own.setdefault(put.seq, _Batch())).keys:
            return ""
        size = put.size + sum(each.size for seq, each in own.items() if seq <= put.seq)
        for other, batches in self._waiting.items():
            if other is session:
                break
            if other.principal is user and other.connected:
                size += sum(each.size for each in batches.values())
        if size > user.state_quota:
            batch.refused.add(put.key)
            return self._quota.objection(user, 0, size)
        batch.refused.discard(put.key)
        batch.keys.add(put.key)
        batch.size += put.size
        return ""

    def settle(self) -> None:
        """Forgets the batches whose turn has passed, and deletes those that were given up."""
        cluster = self._cluster
        for session, batches in list(self._waiting.items()):
            for seq in [each for each in batches if each <= session.seq]:
                if (batch := batches.pop(seq)).refused:
                    unused = (key for key in batch.keys if not cluster.result(key))
                    cluster.history.dead_literals += unused
            if not batches or session.number not in cluster.sessions:
                del self._waiting[session]
