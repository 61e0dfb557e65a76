"""Moves work from a machine that will end late, long before any worker is idle.

A link carries far fewer inputs than a machine works through, so stealing at the end gains little.
journal/levelling.md has the figures.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from heapq import nlargest, nsmallest
from operator import attrgetter
from statistics import median_low

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import may_move
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.lanes import Lanes, hot_inputs
from slackwater.core.scheduler.placement.shares import Shares
from slackwater.core.scheduler.placement.teams import has_team
from slackwater.core.scheduler.placement.tuning import SAME_MACHINE_RATE, SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, RUNNING, Task, Worker

# Tasks, or so many for each slot if that is more, and time, from which an end is foretold.
LEAST_DRAINED, DRAINED_A_SLOT, LEAST_SECONDS = 32, 4, 0.45
LATE_TIMES, LATE_SECONDS = 1.15, 0.5  # beyond the usual end
RUN = 16  # neighbours for one thief in a cycle; so few that it runs others meanwhile
# Of a machine's link, or so many tasks' inputs if that is more, for those that are on their way.
LINK_SECONDS, LINK_TASKS = 0.3, 1.5
MOST_LATE = 4 * SAMPLE  # machines that give in one cycle

_END = attrgetter("end")


@dataclass(slots=True, eq=False)
class _Drain:
    """A machine's backlogs. Its workers share a speed and a link, and steal from each other."""

    workers: list[Worker]
    length: int = 0
    most: int = 0  # its greatest length, with what has been moved since
    since: float = 0.0
    end: float = 0.0  # in seconds from now, at the rate at which it has shrunk


class Levelling:
    def __init__(
        self,
        cluster: Cluster,
        shares: Shares,
        lanes: Lanes,
        backlogs: Backlogs,
        is_kept: Callable[[Task], bool],
    ) -> None:
        self._is_kept = is_kept
        self._cluster = cluster
        self._shares = shares
        self._lanes = lanes
        self._backlogs = backlogs
        self._drains: dict[str, _Drain] = {}
        self._moved: list[tuple[Task, str, str, int]] = []  # from and to which machine, and bytes
        self._leaving, self._arriving = Counter[str](), Counter[str]()  # of those, by machine

    def tick(self) -> None:
        self._moved = [each for each in self._moved if _is_being_copied(each[0])]
        in_lanes = sum(len(lane) for own in self._lanes.values() for lane in own.values())
        # Long lanes even the workers out by themselves, and contested slots are not ours to give.
        if self._shares.contested or in_lanes > RUN * self._backlogs.pool.slots:
            self._drains = {}
        elif known := self._foretell():
            idle = (w for w in self._backlogs.idle if self._place(w) not in self._drains)
            known += {self._place(worker): _Drain([worker]) for worker in idle}.values()
            usual = median_low(map(_END, known))
            if late := [each for each in known if each.end > LATE_TIMES * usual + LATE_SECONDS]:
                early = nsmallest(2 * MOST_LATE, (e for e in known if e.end <= usual), _END)
                self._level(nlargest(MOST_LATE, late, _END), early, usual)

    def sources(self) -> set[str]:
        return {host for _, host, _, size in self._moved if size}

    def _place(self, worker: Worker) -> str:
        """On a single machine, each worker stands for one."""
        return worker.host if len(self._cluster.hosts) > 1 else worker.name

    def _foretell(self) -> list[_Drain]:
        """Returns those whose end is known."""
        now, earlier, known = self._cluster.now, self._drains, []
        self._drains = drains = dict[str, _Drain]()
        for worker in self._backlogs.long:
            if worker.alive and len((backlog := self._backlogs[worker]).queues) == 1:
                if (drain := drains.get(place := self._place(worker))) is None:
                    drain = drains[place] = _Drain([])
                drain.workers.append(worker)
                drain.length += backlog.queued_and_sent
        for place, drain in drains.items():
            drain.most, drain.since = drain.length, now
            if (former := earlier.get(place)) is None or former.most <= drain.length:
                continue
            drain.most, drain.since = former.most, former.since
            least = max(LEAST_DRAINED, DRAINED_A_SLOT * sum(each.slots for each in drain.workers))
            if drain.most - drain.length >= least and now - drain.since >= LEAST_SECONDS:
                drain.end = drain.length * (now - drain.since) / (drain.most - drain.length)
                known.append(drain)
        return known

    def _level(self, late: list[_Drain], early: list[_Drain], usual: float) -> None:
        def load(worker: Worker) -> float:
            return self._backlogs[worker].queued_and_sent / worker.slots

        self._leaving, self._arriving = Counter[str](), Counter[str]()
        for _, source_host, target_host, size in self._moved:
            self._leaving[source_host] += size
            self._arriving[target_host] += size
        budget = LINK_SECONDS * self._cluster.network_rate
        early = [each for each in early if self._arriving[each.workers[0].host] <= budget]
        for source in late:
            slots = sum(each.slots for each in source.workers)
            saved = slots * source.end / source.length  # for each task, with what follows it
            excess = int(source.length * (1 - usual / source.end) / 2)
            for _ in range(slots):
                if not early or excess <= 0:
                    break
                able = (each for each in early[0].workers if each.open and not each.spared)
                if thief := min(able, key=load, default=None):
                    if (victim := max(source.workers, key=load)).spared:
                        break  # it passes tasks on by itself, and its disk or link may be slow
                    if not (moved := self._move(victim, thief, excess, saved)):
                        break
                    excess, source.most = excess - moved, source.most - moved
                    early[0].most += moved
                early.pop(0)

    def _move(self, victim: Worker, thief: Worker, most: int, saved: float) -> int:
        """From the far end to the front, so that the link is used now and not at the end."""
        cluster, backlogs, moved = self._cluster, self._backlogs, 0
        ((share, queue),) = backlogs[victim].queues.items()
        count = min(RUN, most, len(queue) // 2)
        last = queue.last(count + RUN)
        for task in [each for each in last if not self._is_kept(each)][:count]:
            size = missing_bytes(task.deps, thief)
            budget = LINK_SECONDS * cluster.network_rate * (2 if moved else 1)  # for whole runs
            copying = max(self._leaving[victim.host], self._arriving[thief.host])
            if (
                copying > max(budget, LINK_TASKS * size)
                or size > saved * SAME_MACHINE_RATE  # serving it would cost more than running it
                or has_team(task)
                or missing_bytes(hot_inputs(task), thief)
                or not may_move(cluster, task, victim, thief)
            ):
                break
            backlogs.add(task, share, thief, hurried=True)
            self._moved.append((task, victim.host, thief.host, size))
            self._leaving[victim.host] += size
            self._arriving[thief.host] += size
            moved += 1
        queue.trim()
        return moved


def _is_being_copied(task: Task) -> bool:
    worker = task.worker if QUEUED <= task.state <= RUNNING else None
    return worker is not None and missing_bytes(task.deps, worker) > 0
