"""Finds other machines for the tasks of a worker that crawls: see `core.worker.crawling`."""

from __future__ import annotations

from itertools import islice

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import candidates, may_flee
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.tuning import SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.protocol.tasks import Crawling, MayLeave

SUSPECT_SECONDS = 10.0  # after its latest report, for which a machine still counts as crawling


class Crawlers:
    def __init__(self, cluster: Cluster, backlogs: Backlogs, stealing: Stealing) -> None:
        self._cluster = cluster
        self._backlogs = backlogs
        self._stealing = stealing
        self._heard: dict[str, float] = {}  # when each machine last said that it crawls
        self._allowed: dict[Worker, None] = {}  # may have been told that tasks may leave

    def reported(self, worker: Worker, news: Crawling) -> None:
        """If most machines crawl, the cause is likely to be the work, and to follow it."""
        cluster = self._cluster
        since = cluster.now - SUSPECT_SECONDS
        self._heard = {host: when for host, when in self._heard.items() if when > since}
        self._heard[worker.host] = cluster.now
        keys, thieves = [], self._thieves()
        if 2 * len(self._heard) > len(cluster.hosts):
            while self._allowed:
                cluster.tell(self._allowed.popitem()[0], MayLeave([]))
        elif thieves:
            self._allowed = {each: None for each in self._allowed if each.alive}
            self._allowed[worker] = None
            if news.lost:
                worker.overdue += news.lost if worker.assigned or worker.held else 0.0
                cluster.speeds.crawls(worker, news.times, SUSPECT_SECONDS)
                self._backlogs.changed[worker] = None  # so that it passes its backlog on
            for task in filter(None, map(worker.assigned.get, news.keys)):
                if thief := self._thief_for(task, worker, thieves, news.times):
                    self._stealing.recalled[task.key] = worker, thief
                    keys.append(task.key)
                elif task.reserves and worker.shunned and self._has_other_place(task):
                    keys.append(task.key)  # it reserves again, and this worker is closed to it
        cluster.tell(worker, MayLeave(keys))

    def _has_other_place(self, task: Task) -> bool:
        others = (w for w in candidates(self._cluster, task) if w.host not in self._heard)
        return any(each.open for each in others)

    def _thieves(self) -> list[Worker]:
        some = [*islice(self._backlogs.idle, 4 * SAMPLE), *self._backlogs.sample()]
        return [w for w in dict.fromkeys(some) if w.host not in self._heard and not w.spared]

    def _thief_for(
        self, task: Task, victim: Worker, thieves: list[Worker], times: float
    ) -> Worker | None:
        """The least busy, unless the victim would be as long in sending it the inputs."""
        cluster, recalled = self._cluster, self._stealing.recalled
        promised = [thief for key, (_, thief) in recalled.items() if key != task.key]

        def load(worker: Worker) -> float:
            return (self._backlogs[worker].queued_and_sent + promised.count(worker)) / worker.slots

        able = (each for each in thieves if may_flee(cluster, task, each))
        if (thief := min(able, key=load, default=None)) is None:
            return None
        only_there = (each for each in task.deps if each.only_holder is victim)
        copying = missing_bytes(only_there, thief) / cluster.network_rate
        seconds = max(task.group.seconds, (cluster.now - victim.busy_since) / times)
        return thief if copying < seconds else None
