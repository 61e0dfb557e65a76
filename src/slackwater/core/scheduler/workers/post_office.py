"""Passes workers' tiny fetches on, within a bound. See journal/fewer-links.md."""

from __future__ import annotations

from collections import Counter

from slackwater.config.limits import KIB, MIB
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.post import GetByPost, Posted

BYTES_A_SECOND = 64 * MIB
HOLDERS_BYTES_A_SECOND = MIB  # which its heartbeats may have to wait behind
POSTAGE = 4 * KIB  # that a request counts as besides its answer, for the scheduler's time


class PostOffice:
    """Keeps nothing of a message, so it has nothing to mend when a worker leaves."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._since = 0.0
        self._taken = 0  # bytes since then
        self._taken_from = Counter[str]()

    def asked(self, reader: Worker, request: GetByPost) -> None:
        cluster, address = self._cluster, request.peer
        holder = cluster.addresses.get(address)
        if holder is None or holder.silent:
            cluster.tell(reader, Posted(address, request.number, None))
        elif self._admits(address, request.size + POSTAGE):
            request.peer = reader.address
            cluster.tell(holder, request)
        else:
            cluster.tell(reader, Posted(address, request.number, None, is_refused=True))

    def answered(self, holder: Worker, answer: Posted) -> None:
        if reader := self._cluster.addresses.get(answer.peer):
            answer.peer = holder.address
            self._cluster.tell(reader, answer)

    def _admits(self, address: str, size: int) -> bool:
        if self._cluster.now - self._since >= 1:
            self._since, self._taken, self._taken_from = self._cluster.now, 0, Counter()
        if self._taken >= BYTES_A_SECOND or self._taken_from[address] >= HOLDERS_BYTES_A_SECOND:
            return False
        self._taken += size
        self._taken_from[address] += size
        return True
