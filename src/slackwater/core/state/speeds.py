"""Finds the workers whose tasks, disk or link are much slower than most, from the work they do.

Every measure is against the median, so a cluster that is slow everywhere has no slow worker. A slow
one is given little work and so is seldom measured: its verdict lapses, and it is tried again.
journal/sick-machines.md has the reasons for these numbers.
"""

from __future__ import annotations

from collections import defaultdict
from itertools import islice
from statistics import median, median_high, median_low
from typing import Protocol

from slackwater.core.state.records import Group, Job, Slowness, Worker
from slackwater.protocol.views import Totals

SLOW_TASKS, SLOW_RATE = 2.5, 4.0  # times; healthy machines' rates differ more than their tasks do
NOISE_SECONDS = 0.01  # of any task's time
LEAST_SIBLINGS = 8  # that have finished, before a task is compared with them
UNHEARD_OF = 10  # times the longest of its siblings, at which one task is evidence enough
MOST_SURPRISE = 16  # that any other task counts for, so that one straggler condemns no worker
LAPSE_SECONDS_A_TIME, MOST_LAPSE_SECONDS = 4.0, 120.0  # the slower a rate, the later it is retried
REVIEW_SECONDS = 0.5
MOST_NAMED = 8  # machines, in a job's report


class _Cluster(Protocol):
    now: float
    workers: dict[str, Worker]
    jobs: dict[str, Job]
    totals: Totals


class _Rates:
    """One kind of rate, which the workers of a machine share."""

    def __init__(self) -> None:
        self._changed: dict[str, tuple[float, float]] = {}  # by machine: to what, and when

    def slow_machines(self, rates: list[tuple[str, float]], now: float) -> dict[str, float]:
        by_machine = defaultdict(list)
        for host, rate in rates:
            by_machine[host].append(rate)
        earlier, self._changed = self._changed, {}
        for host, rate in zip(by_machine, map(median, by_machine.values()), strict=True):
            is_same = host in earlier and earlier[host][0] == rate
            self._changed[host] = earlier[host] if is_same else (rate, now)
        typical = median_high([rate for rate, _ in self._changed.values()] or [0.0])
        return {
            host: times
            for host, (rate, when) in self._changed.items()
            if (times := typical / rate) >= SLOW_RATE
            and now - when < min(LAPSE_SECONDS_A_TIME * times, MOST_LAPSE_SECONDS)
        }


class Speeds:
    """Keeps `Worker.slow`."""

    def __init__(self, cluster: _Cluster) -> None:
        self.slow: dict[Worker, None] = {}
        self._cluster = cluster
        self._disks, self._links = _Rates(), _Rates()
        self._typical = 1.0  # of workers' paces
        self._reviewed = 0.0, 0  # when, and after how many tasks

    def timed(self, worker: Worker, group: Group, seconds: float) -> float:
        """Learns from a finished task. Returns how long it would have taken on most workers."""
        longest = group.longest
        if seconds > longest:
            group.longest = seconds
        if group.report.tasks >= LEAST_SIBLINGS and seconds + group.seconds > 2 * NOISE_SECONDS:
            times = pace = (seconds + NOISE_SECONDS) / (group.seconds + NOISE_SECONDS)
            if seconds < UNHEARD_OF * (longest + NOISE_SECONDS):
                # A geometric mean, which one ordinary task brings most of the way back.
                pace = min(worker.pace * min(times / worker.pace, MOST_SURPRISE) ** 0.25, 2 * times)
            worker.pace, worker.pace_lapses = pace, self._cluster.now + 2 * seconds
            if (slow := worker.slow) or pace >= SLOW_TASKS * self._typical:
                self._judge(worker, slow.disk if slow else 1.0, slow.link if slow else 1.0)
        return seconds if worker.slow is None else seconds / worker.slow.tasks

    def review(self) -> None:
        """Called once a policy cycle. It looks at no worker of an idle, healthy cluster."""
        cluster, now = self._cluster, self._cluster.now
        when, finished = self._reviewed
        is_idle = finished == cluster.totals.tasks_finished and not self.slow
        if is_idle or now - when < REVIEW_SECONDS:
            return
        self._reviewed, workers = (now, cluster.totals.tasks_finished), cluster.workers.values()
        self._typical = max(median_low([worker.pace for worker in workers] or [1.0]), 1.0)
        written = [(w.host, w.health.disk_rate) for w in workers if w.health.disk_rate]
        fetched = [(w.host, r) for w in workers if w.fetched_far and (r := w.health.network_rate)]
        disks = self._disks.slow_machines(written, now)
        links = self._links.slow_machines(fetched, now)
        self.slow = {}
        for worker in workers:
            if worker.slow is not None and worker.pace_lapses < now:
                worker.pace = min(worker.pace, self._typical)
            if worker.slow is not None or worker.host in disks or worker.host in links:
                self._judge(worker, disks.get(worker.host, 1.0), links.get(worker.host, 1.0))
        if self.slow:
            self._tell_jobs()

    def _tell_jobs(self) -> None:
        slow = {w.host: f"{w.name} on {w.host}: {w.slow}" for w in self.slow}
        for job in (job for job in self._cluster.jobs.values() if job.runnable):
            job.slowed_by = dict(islice((job.slowed_by | slow).items(), MOST_NAMED))

    def _judge(self, worker: Worker, disk: float, link: float) -> None:
        tasks = worker.pace / self._typical
        slow = Slowness(tasks if tasks >= SLOW_TASKS else 1.0, disk, link)
        if max(slow) == 1.0:
            worker.slow = None
            self.slow.pop(worker, None)
        else:
            worker.slow, self.slow[worker] = slow, None
