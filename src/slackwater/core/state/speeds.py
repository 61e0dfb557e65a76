"""Finds the workers whose tasks, disk or link are much slower than most, from the work they do.

Every measure is against the median, so a cluster that is slow everywhere has no slow worker. A slow
one is given little work and so is seldom measured: its verdict lapses, and it is tried again.
journal/sick-machines.md has the reasons for these numbers.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import islice
from statistics import median, median_high, median_low
from typing import Protocol

from slackwater.core.state.records import Group, Job, Slowness, Worker
from slackwater.protocol.views import Totals

# Times the median. Healthy machines that are short of CPU were seen to differ 3, 9 and 5 times.
SLOW_TASKS, SLOW_DISK, SLOW_LINK = 3.5, 12.0, 8.0
SLOW_SENDER = 5.0  # a reader also waits for others' disks, so it sees less than the whole ratio
# A disk that moves this share of what most have managed is only busy, however long a write takes.
DELIVERING, DELIVERY_SECONDS = 1 / 4, 1.0
NOISE_SECONDS = 0.01  # of any task's time
LEAST_SIBLINGS = 8  # that have finished, before a task is compared with them
UNHEARD_OF = 10  # times the longest of its siblings, at which one task is evidence enough
MOST_SURPRISE = 8  # that any other task counts for, so that two stragglers condemn no worker
LAPSE_SECONDS_A_TIME, MOST_LAPSE_SECONDS = 4.0, 120.0  # the slower a rate, the later it is retried
# A third of the workers must complain within these seconds, or so many. Few machines are sick.
COMPLAINT_SECONDS, MOST_WITNESSES, STANDING_OUT, ONE_SICK_IN = 10.0, 128, 4, 8
REVIEW_SECONDS = 0.5
MOST_NAMED = 8  # machines, in a job's report


class _Cluster(Protocol):
    now: float
    workers: dict[str, Worker]
    hosts: Counter[str]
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


class _Complaints:
    """The machines that most readers have lately found slow to send.

    On machines that are short of CPU some transfers are always slow. So a verdict takes many more
    complaints than a usual machine draws, and only a few machines have one at a time.
    """

    def __init__(self) -> None:
        self._made: dict[str, dict[Worker, tuple[float, float]]] = {}  # about, by: times and when
        self._verdicts: dict[str, tuple[float, float]] = {}

    def __bool__(self) -> bool:
        return bool(self._made)

    def add(self, about: str, by: Worker, times: float, now: float) -> None:
        self._made.setdefault(about, {})[by] = times, now

    def slow_machines(self, machines: int, workers: int, now: float) -> dict[str, float]:
        lately = {
            host: {by: each for by, each in made.items() if now - each[1] < COMPLAINT_SECONDS}
            for host, made in self._made.items()
        }
        self._made = {host: made for host, made in lately.items() if made}
        self._verdicts = {h: each for h, each in self._verdicts.items() if _stands(*each, now)}
        few = -(-machines // ONE_SICK_IN)
        ranked = sorted(self._made.items(), key=lambda each: -len(each[1]))
        usual = len(ranked[few][1]) if len(ranked) > few else 0
        least = max(min(workers // 3, MOST_WITNESSES), STANDING_OUT * usual)
        for host, made in ranked[:few]:
            has_place = host in self._verdicts or len(self._verdicts) < few
            if has_place and len(made) >= least and len({by.host for by in made}) > 1:
                self._verdicts[host] = median(times for times, _ in made.values()), now
                del self._made[host]
        return {host: times for host, (times, _) in self._verdicts.items()}


def _stands(times: float, when: float, now: float) -> bool:
    return now - when < min(LAPSE_SECONDS_A_TIME * times, MOST_LAPSE_SECONDS)


class _Deliveries:
    """The bytes a second that each machine's disk has lately written and read, and at best."""

    def __init__(self) -> None:
        self.poor: set[str] = set()
        self._counted_at, self._moved = 0.0, Counter[str]()
        self._best: dict[str, float] = {}

    def count(self, workers: Iterable[Worker], now: float, least: float) -> None:
        """`least` is poor in any case, even if the others have had little to write."""
        if (seconds := now - self._counted_at) < DELIVERY_SECONDS:
            return
        earlier, self._counted_at, self._moved = self._moved, now, Counter()
        for worker in workers:
            self._moved[worker.host] += worker.health.spilled + worker.health.read_back
        lately = {host: (n - earlier.get(host, n)) / seconds for host, n in self._moved.items()}
        self._best = {host: max(n, self._best.get(host, 0.0)) for host, n in lately.items()}
        typical = median_high([n for n in self._best.values() if n] or [0.0])
        self.poor = {host for host, n in lately.items() if n < max(DELIVERING * typical, least)}


class Speeds:
    """Keeps `Worker.slow`."""

    def __init__(self, cluster: _Cluster) -> None:
        self.slow: dict[Worker, None] = {}
        self._cluster = cluster
        self._disks, self._links = _Rates(SLOW_DISK), _Rates(SLOW_LINK)
        self._deliveries, self._complaints = _Deliveries(), _Complaints()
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

    def waited_for(self, sender: Worker, reader: Worker, times: float) -> None:
        if times >= SLOW_SENDER:
            self._complaints.add(sender.host, reader, times, self._cluster.now)

    def review(self) -> None:
        """Called once a policy cycle. It looks at no worker of an idle, healthy cluster."""
        cluster, now = self._cluster, self._cluster.now
        when, finished = self._reviewed
        is_idle = finished == cluster.totals.tasks_finished and not (self.slow or self._complaints)
        if is_idle or now - when < REVIEW_SECONDS:
            return
        self._reviewed, workers = (now, cluster.totals.tasks_finished), cluster.workers.values()
        self._typical = max(median_low([worker.pace for worker in workers] or [1.0]), 1.0)
        written = [(w.host, w.health.disk_rate) for w in workers if w.health.disk_rate]
        fetched = [(w.host, r) for w in workers if w.fetched_far and (r := w.health.network_rate)]
        disks = self._disks.slow_machines(written, now)
        self._deliveries.count(workers, now, self._disks.typical / SLOW_DISK)
        disks = {host: times for host, times in disks.items() if host in self._deliveries.poor}
        senders = self._complaints.slow_machines(len(cluster.hosts), len(workers), now)
        links = {host: times for host, times in senders.items() if host not in disks}
        links |= self._links.slow_machines(fetched, now)
        self.slow = {}
        for worker in workers:
            if worker.slow is not None and worker.pace_lapses < now:
                worker.pace = min(worker.pace, self._typical)
            if worker.slow is not None or worker.host in disks or worker.host in links:
                self._judge(worker, disks.get(worker.host, 1.0), links.get(worker.host, 1.0))
        if self.slow:
            self._tell_jobs()

    def _tell_jobs(self) -> None:
        slow = {w.host: f"{w.name} on {w.host}: {w.slowness_text}" for w in self.slow}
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
