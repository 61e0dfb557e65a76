"""Finds the workers whose tasks, disk or link are much slower than most, from the work they do.

Every measure is against the median, so a cluster that is slow everywhere has no slow worker. A slow
one is given little work and so is seldom measured: its verdict lapses, and it is tried again.
journal/sick-machines.md has the reasons for these numbers.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterable
from heapq import nlargest
from itertools import islice
from math import inf, sqrt
from statistics import median, median_high, median_low
from typing import Protocol

from slackwater.core.state.fullness import far_fuller
from slackwater.core.state.records import Group, Job, Slowness, Worker
from slackwater.protocol.views import Totals
from slackwater.protocol.workers import Health

# Times the median. Healthy machines that are short of CPU were seen to differ 3, 9 and 5 times.
SLOW_TASKS, SLOW_DISK, SLOW_LINK = 3.5, 12.0, 8.0
LAGGING = 1.5  # too little for a verdict, but enough to go last among free workers
LAGGING_DISK = 4.0  # likewise, but enough to pass on the tasks that would outrun that disk
LAGGING_LINK = 5.5  # and for a link. A mistake costs its share of exchanges, so needs 8 machines
ONE_SICK_IN = 8  # machines, at most
# A disk that moves this share of what most have managed is only busy, however long a write takes.
DELIVERING, DELIVERY_SECONDS = 1 / 4, 1.0
RECENT_SECONDS = 5.0  # before a machine's latest disk rate, in which its others are as good
NOISE_SECONDS = 0.01  # of any task's time
LEAST_SIBLINGS = 8  # that have finished, before a task is compared with them
UNHEARD_OF = 10  # times the longest of its siblings, at which one task keeps others from its worker
MOST_SURPRISE = 8  # that any other task counts for, so that two stragglers condemn no worker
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

    def __init__(self, slow: float) -> None:
        self.typical = 0.0
        self._slow = slow
        self._measured: dict[str, tuple[float, float]] = {}  # by machine: as what, and when

    def slow_machines(self, rates: list[tuple[str, float]], now: float) -> dict[str, float]:
        """A machine is judged by one of its better workers: a sick one leaves none of them fast."""
        by_machine = defaultdict(list)
        for host, rate in sorted(rates):
            by_machine[host].append(rate)
        self.typical = median_high([median(each) for each in by_machine.values()] or [0.0])
        measured, self._measured, slow = self._measured, {}, {}
        for host, each in by_machine.items():
            rate = each[len(each) * 3 // 4]
            earlier, when = measured.get(host, (0.0, now))
            self._measured[host] = rate, (when := when if rate == earlier else now)
            times = self.typical / rate
            if times >= self._slow and _stands(times, when, now):
                slow[host] = times
        return slow


def _stands(times: float, when: float, now: float) -> bool:
    return now - when < min(LAPSE_SECONDS_A_TIME * times, MOST_LAPSE_SECONDS)


class _DiskRates:
    """Workers' disk rates, of which an old one counts as no better than its machine's recent ones.

    A worker that no longer uses its disk goes on reporting the rate from before that fell sick.
    """

    def __init__(self) -> None:
        self._measured: dict[Worker, tuple[float, float]] = {}  # as what, and when

    def rates(self, workers: Iterable[Worker], now: float) -> list[tuple[str, float]]:
        measured, self._measured = self._measured, {}
        latest, best = defaultdict[str, float](float), defaultdict[str, float](float)
        for worker in workers:
            if rate := worker.health.disk_rate:
                earlier, when = measured.get(worker, (0.0, now))
                self._measured[worker] = rate, (when := when if rate == earlier else now)
                latest[worker.host] = max(latest[worker.host], when)
        for worker, (rate, when) in self._measured.items():
            if latest[worker.host] - when < RECENT_SECONDS:
                best[worker.host] = max(best[worker.host], rate)
        return [(w.host, min(rate, best[w.host])) for w, (rate, _) in self._measured.items()]


class _Deliveries:
    """The bytes a second that each machine has lately moved, and that most have at best."""

    def __init__(self, moved: Callable[[Health], float]) -> None:
        self.lately: dict[str, float] = {}
        self.typical = 0.0
        self._of = moved
        self._counted_at, self._moved = 0.0, defaultdict[str, float](float)
        self._best: dict[str, float] = {}

    def count(self, workers: Iterable[Worker], now: float) -> bool:
        """False if it is too soon."""
        if (seconds := now - self._counted_at) < DELIVERY_SECONDS:
            return False
        earlier, self._counted_at, self._moved = self._moved, now, defaultdict(float)
        for worker in workers:
            self._moved[worker.host] += self._of(worker.health)
        self.lately = {h: (n - earlier.get(h, n)) / seconds for h, n in self._moved.items()}
        self._best = {host: max(n, self._best.get(host, 0.0)) for host, n in self.lately.items()}
        self.typical = median_high([n for n in self._best.values() if n] or [0.0])
        return True


class Speeds:
    """Keeps `Worker.slow` and `Worker.spared`."""

    def __init__(self, cluster: _Cluster) -> None:
        self.slow: dict[Worker, None] = {}
        self.spared: dict[Worker, None] = {}  # those, and the ones whose disks or links lag
        self._lagging_disks: dict[str, float] = {}
        self._lagging_links: dict[str, float] = {}
        self._full_disks: dict[str, float] = {}
        self.timed_disks: dict[str, float] = {}  # times as slow, by their own writes and reads
        self.timed_links: dict[str, float] = {}  # and by their own fetches
        self._cluster = cluster
        self._disks, self._links = _Rates(LAGGING_DISK), _Rates(LAGGING_LINK)
        self._disk_rates = _DiskRates()
        self._deliveries = _Deliveries(lambda health: health.spilled + health.read_back)
        self._poor_disks: set[str] = set()
        self._senders: dict[str, tuple[float, float, bool]] = {}  # see `sends_slowly`, with when
        self._suspects: dict[Worker, Group] = {}  # by one task of that group, and nothing else
        self._typical = 1.0  # of workers' paces
        self._reviewed = 0.0, 0  # when, and after how many tasks

    def timed(self, worker: Worker, group: Group, seconds: float) -> float:
        """Learns from a finished task. Returns how long it would have taken on most workers."""
        if seconds + group.seconds > 2 * NOISE_SECONDS and group.report.tasks >= LEAST_SIBLINGS:
            self._compare(worker, group, seconds)
        if seconds > group.longest:
            group.longest = seconds
        return seconds if worker.slow is None else seconds / worker.slow.tasks

    def _compare(self, worker: Worker, group: Group, seconds: float) -> None:
        """Sets a worker's pace by how its task's time compares with its siblings'."""
        times = (seconds + NOISE_SECONDS) / (group.seconds + NOISE_SECONDS)
        slow = SLOW_TASKS * self._typical
        is_unheard_of = seconds >= UNHEARD_OF * (group.longest + NOISE_SECONDS)
        is_second = worker.one_slow_task and times >= slow
        worker.one_slow_task = is_unheard_of and not is_second and worker.pace < slow
        if worker.one_slow_task:
            self._name_slow_task(worker, group, times)
        if is_unheard_of or is_second:
            worker.pace = times
        else:  # a geometric mean, which one ordinary task brings most of the way back
            surprise = times / worker.pace
            pace = worker.pace * sqrt(sqrt(surprise if surprise < MOST_SURPRISE else MOST_SURPRISE))
            worker.pace = pace if pace < 2 * times else 2 * times
        worker.pace_lapses = self._cluster.now + 2 * seconds
        if worker.slow is not None or worker.pace >= slow:
            self._judge_pace(worker)

    def _name_slow_task(self, worker: Worker, group: Group, times: float) -> None:
        self._suspects[worker] = group
        if len(named := group.job.slowed_by) < MOST_NAMED:
            took = f"took {times:.0f} times as long as those like it"
            named.setdefault(worker.host, f"one task on {worker.name}, which {took}")

    def _acquit(self) -> None:
        """One slow task may itself be to blame, so it keeps only its siblings from its worker."""
        for worker in [each for each, group in self._suspects.items() if not group.active]:
            del self._suspects[worker]
            if worker.one_slow_task and worker.alive:
                worker.pace = min(worker.pace, 2 * self._typical)
                self._judge_pace(worker)

    def _judge_pace(self, worker: Worker) -> None:
        slow = worker.slow
        self._judge(worker, slow.disk if slow else 1.0, slow.link if slow else 1.0)

    def crawls(self, worker: Worker, times: float, seconds: float) -> None:
        """It has measured that itself, before any task has ended. It counts for so long."""
        worker.pace, worker.one_slow_task = max(worker.pace, times * self._typical), False
        worker.pace_lapses = self._cluster.now + seconds
        self._judge_pace(worker)

    def lags(self, worker: Worker) -> bool:
        """This never lapses, since it costs a worker only the tasks that others are free for."""
        return worker.pace >= LAGGING * self._typical

    def sends_slowly(self, host: str, times: float, by_disk: bool) -> None:
        """Everyone waits for the slowest link, so no reader's own rate shows whose it is."""
        senders = self._senders
        if host in senders or len(senders) * ONE_SICK_IN < len(self._deliveries.lately):
            senders[host] = times, self._cluster.now, by_disk or senders.get(host, (0, 0, False))[2]

    def has_sent_slowly(self, host: str) -> bool:
        """So that it is given little to send, and seldom waited for."""
        return host in self._senders

    @property
    def usual_link(self) -> float:
        """Bytes a second of one fetch from another machine, or 0."""
        return self._links.typical

    def review(self) -> None:
        """Called once a policy cycle. It looks at no worker of an idle, healthy cluster."""
        cluster, now = self._cluster, self._cluster.now
        self._acquit()
        when, finished = self._reviewed
        is_idle = finished == cluster.totals.tasks_finished and not self._senders
        if now - when < REVIEW_SECONDS:
            return
        # At a barrier nothing finishes, as the last tasks may be waiting for this verdict.
        if is_idle and not (self.spared or any(job.active for job in cluster.jobs.values())):
            return
        self._reviewed, workers = (now, cluster.totals.tasks_finished), cluster.workers.values()
        self._typical = max(median_low([worker.pace for worker in workers] or [1.0]), 1.0)
        fetched = [(w.host, r) for w in workers if w.fetched_far and (r := w.health.network_rate)]
        disks = self._disks.slow_machines(self._disk_rates.rates(workers, now), now)
        if (deliveries := self._deliveries).count(workers, now):
            # The second is poor in any case, even if the others have had little to write.
            least = max(DELIVERING * deliveries.typical, self._disks.typical / SLOW_DISK)
            self._poor_disks = {host for host, n in deliveries.lately.items() if n < least}
        self._lagging_disks = self._find_lagging(disks)
        self.timed_disks = {
            h: n for h, n in disks.items() if n >= SLOW_DISK and h in self._poor_disks
        }
        self._senders = {h: each for h, each in self._senders.items() if _stands(*each[:2], now)}
        senders = {host: times for host, (times, *_) in self._senders.items()}
        disks = {h: senders[h] for h in senders if self._senders[h][2]} | self.timed_disks
        links = self.timed_links = self._links.slow_machines(fetched, now)
        worst = nlargest(len(deliveries.lately) // ONE_SICK_IN, links, key=links.__getitem__)
        self._lagging_links = {host: links[host] for host in worst}
        links = senders | {host: times for host, times in links.items() if times >= SLOW_LINK}
        self.slow, self.spared = {}, {}
        self._full_disks = far_fuller(workers)
        suspects = {*disks, *links, *self._lagging_disks, *self._lagging_links, *self._full_disks}
        for worker in workers:
            if worker.slow is not None and worker.pace_lapses < now:
                worker.pace = min(worker.pace, 2 * self._typical)
            if worker.spared is not None or worker.host in suspects:
                self._judge(worker, disks.get(worker.host, 1.0), links.get(worker.host, 1.0))
        if self.slow:
            self._tell_jobs()

    def _find_lagging(self, disks: dict[str, float]) -> dict[str, float]:
        """Only the worst few, as healthy disks differ as much at times.

        None that could get a verdict, or its having little to write would count against it.
        """
        lately, least = self._deliveries.lately, self._disks.typical / LAGGING_DISK
        hosts = [
            h for h, times in disks.items() if times < SLOW_DISK and lately.get(h, inf) < least
        ]
        few = -(-len(lately) // ONE_SICK_IN)
        return {host: disks[host] for host in nlargest(few, hosts, key=disks.__getitem__)}

    def _tell_jobs(self) -> None:
        slow = {
            w.host: f"{w.name} on {w.host}: {w.slowness_text}" for w in self.slow if w.slowness_text
        }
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
        spared = slow._replace(disk=max(disk, self._lagging_disks.get(worker.host, 1.0)))
        spared = spared._replace(link=max(link, self._lagging_links.get(worker.host, 1.0)))
        spared = spared._replace(fullness=self._full_disks.get(worker.host, 1.0))
        if max(spared) == 1.0:
            worker.spared = None
            self.spared.pop(worker, None)
        else:
            worker.spared, self.spared[worker] = spared, None
