"""Moves a leaving worker's unclaimed copies, of which the scheduler has no record, to others."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.replicas.tuning import DECLINE_SECONDS, ORDER_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol import workers as link


@dataclass(slots=True)
class _Estate:
    """Of a worker that may have unclaimed copies."""

    is_asked: bool = False
    is_empty: bool = False
    heir: Worker | None = None
    moving: dict[int, int] = field(default_factory=dict)  # checksums by key
    deadline: float = 0.0  # for the next of those
    rests_until: float = 0.0
    moved: int = 0


class Bequests:
    """A worker lists them a page at a time, until it has been told of an heir for each."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._estates: dict[Worker, _Estate] = {}
        self._coming: dict[tuple[Worker, int], Worker] = {}  # the giver, by heir and key
        self._turn = 0

    def may_have(self, worker: Worker) -> None:
        self._estates.setdefault(worker, _Estate()).is_empty = False

    def left(self, worker: Worker) -> None:
        if estate := self._estates.pop(worker, None):
            self._call_off(estate)

    def moved(self, worker: Worker) -> int:
        return estate.moved if (estate := self._estates.get(worker)) else 0

    def is_asked(self, worker: Worker) -> bool:
        return worker in self._estates and self._estates[worker].is_asked

    def settle(self, worker: Worker) -> bool:
        """Goes on with a leaving worker's hand-over. True if it has none left.

        Any copy that is struck may become unclaimed, so only an answer after the last one counts.
        """
        if (estate := self._estates.get(worker)) is None:
            return True
        now = self._cluster.now
        if estate.heir and (estate.heir.retiring or not estate.heir.alive or now > estate.deadline):
            self._call_off(estate)
        if estate.is_empty and not (worker.held or worker.has_tasks):
            return True
        estate.is_empty = False
        if not (estate.is_asked or estate.moving or now < estate.rests_until):
            estate.is_asked = not (worker.held or worker.has_tasks)
            if estate.is_asked:
                self._cluster.tell(worker, link.ListUnclaimed())
        return False

    def listed(self, worker: Worker, page: link.Bequest) -> None:
        cluster, estate = self._cluster, self._estates[worker]
        estate.is_asked, estate.is_empty = False, not page.has_any and worker.retiring
        heirs = [each for each in cluster.workers.values() if each.open]
        if not (heirs and worker.retiring and page.copies):
            estate.rests_until = cluster.now + DECLINE_SECONDS
            return
        self._turn += 1
        estate.heir = heir = heirs[self._turn % len(heirs)]
        estate.deadline = cluster.now + ORDER_SECONDS / 2
        self.may_have(heir)
        for wanted in page.copies:
            if (heir, wanted.key) not in self._coming:
                self._coming[heir, wanted.key] = worker
                estate.moving[wanted.key] = wanted.checksum
                cluster.tell(heir, wanted)

    def locate(self, heir: Worker, locate: link.Locate) -> bool:
        """Answers it, unless it is not for a bequest or the giver has been tried."""
        giver = self._coming.get((heir, locate.key))
        if giver is None or self._estates[giver].moving[locate.key] != locate.checksum:
            return False
        if locate.failed is None:
            self._cluster.tell(heir, link.Source(locate.key, giver.address))
        return locate.failed is None

    def inherited(self, heir: Worker, news: link.Inherited) -> None:
        if giver := self._coming.pop((heir, news.key), None):
            estate = self._estates[giver]
            if estate.moving.pop(news.key) == news.checksum and not heir.retiring:
                estate.moved += 1
                estate.deadline = self._cluster.now + ORDER_SECONDS / 2
                self._cluster.tell(giver, news)

    def declined(self, heir: Worker, key: int) -> None:
        if giver := self._coming.pop((heir, key), None):
            estate = self._estates[giver]
            del estate.moving[key]
            estate.rests_until = self._cluster.now + DECLINE_SECONDS

    def _call_off(self, estate: _Estate) -> None:
        if estate.heir:
            for key in estate.moving:
                del self._coming[estate.heir, key]
        estate.heir, estate.moving = None, {}
