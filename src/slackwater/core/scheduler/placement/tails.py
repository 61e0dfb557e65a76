"""Has idle workers make again the inputs that a late machine's link can't pass on in time.

A task stays in its backlog until the new copy is there, so it runs wherever it can start first,
and a wrong forecast costs only idle time. journal/spare-runs.md has the figures.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from heapq import heapify, heappop, heappush
from itertools import chain, islice, takewhile
from operator import attrgetter
from statistics import median_low
from typing import Protocol

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import may_move
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.shares import Shares
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.teams import has_team
from slackwater.core.scheduler.placement.tuning import LINK_SHARE, NEGLIGIBLE_INPUT, SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, Group, Result, Task, Worker

# Help begins for a machine that would end so much later than the usual one, even after what its
# link can carry by then, and has looked like it for so long.
LATE_TIMES, LATE_SECONDS, STEADY_SECONDS = 1.15, 2.0, 1.5
SLOWER = 1.25  # times as long as on the usual one, that its tasks must take too
LEAD_SECONDS = 15.0  # of slack, in getting ready for the first idle worker
REST_SECONDS_A_WORKER = 4e-4  # between forecasts, which look at each; half while helping
MOST_LATE, MOST_TRIED = 128, 512  # machines and helpers, in one cycle
RUNS_A_SLOT = 2  # so that a helper has work between two cycles
LEAST_TIMED = 8  # tasks of a group, before its end is foretold


class Maker(Protocol):
    """See `SpareRuns`."""

    def delay(self, result: Result) -> float | None: ...

    def prepare(self, result: Result, worker: Worker) -> bool: ...

    def call_off(self, result: Result) -> None: ...

    def is_proven(self, group: Group) -> bool: ...

    def start(self, result: Result, worker: Worker) -> bool: ...


@dataclass(slots=True, eq=False)
class _Machine:
    host: str
    workers: list[Worker] = field(default_factory=list)  # that have tasks waiting
    length: int = 0  # of their backlogs and windows, as if the helped tasks had moved
    slots: int = 0
    seconds: float = 0.0  # that one task takes there, summed over the slots

    @property
    def end(self) -> float:
        return self.length * self.seconds / self.slots**2

    def has(self, part: Result) -> bool:
        return any(each.host == self.host for each in part.holders or ())

    def is_busy_with(self, group: Group) -> bool:
        """If not, its end was foretold from tasks of another length."""
        heads = [next(iter(each.assigned.values())).group for each in self.workers]
        return 2 * heads.count(group) >= len(heads)


class Tails:
    def __init__(
        self, cluster: Cluster, shares: Shares, backlogs: Backlogs, stealing: Stealing
    ) -> None:
        self._cluster = cluster
        self._shares = shares
        self._backlogs = backlogs
        self._stealing = stealing
        stealing.is_kept = self.keeps
        self._helped: set[Task] = set()
        self._unlinked: set[Group] = set()  # whose inputs take longer to copy than to make
        self._helpers: dict[Worker, None] = {}
        self._parts: dict[Result, tuple[Task, Worker]] = {}  # being made for that task, there
        self.groups: dict[Group, Group] = {}  # that are being made again, each for that one
        self._hosts: dict[Result, set[str]] = {}  # that have these inputs, in this cycle
        self._suspects: dict[str, tuple[float, int]] = {}  # since when, and its length then
        self._rests_until = self._proof_due = 0.0

    def cycle(self, maker: Maker) -> None:
        cluster, backlogs = self._cluster, self._backlogs
        for part, (task, helper) in list(self._parts.items()):
            if helper.alive and part.key in helper.strays:
                backlogs.idle.pop(helper, None)
                if not task.active:
                    maker.call_off(part)
            else:
                self.hand_over(part)
        if cluster.now < self._rests_until:
            return
        self._unlinked = set()
        may_help = len(cluster.hosts) > 1 and not self._shares.contested
        self.groups = {made: it for made, it in self.groups.items() if it.active and may_help}
        if may_help and (machines := self._foretell()):
            ends = [0.0] * (len(cluster.hosts) - len(machines)) + [each.end for each in machines]
            late = self._late(maker, machines, ends)
            usual = median_low(ends)
            self._help(maker, late, [each for each in machines if each.end <= usual])
            self._hosts = {}
        if not self.groups:
            self._helpers = {}
        rest = REST_SECONDS_A_WORKER * len(cluster.workers)
        self._rests_until = cluster.now + (rest / 2 if self._parts else rest) + cluster.round_trip

    def keeps(self, task: Task) -> bool:
        """Whether it is not to be moved over a link, as its input will be made again sooner."""
        return task in self._helped or task.group in self._unlinked

    def hand_over(self, part: Result) -> None:
        """Its run is over. If that has made a copy, its task moves there, unless it has begun."""
        if part not in self._parts:
            return
        (task, helper), backlogs = self._parts.pop(part), self._backlogs
        self._helped.discard(task)
        if not helper.open:
            return
        backlogs.changed[helper] = None
        if part.key not in helper.held or (victim := task.worker) is None or victim is helper:
            return
        if not may_move(self._cluster, task, victim, helper):
            return
        if task.key in victim.assigned:  # it comes back only if it has not begun
            self._stealing.recalled[task.key] = victim, helper
            self._cluster.recall(victim, [task.key])
        elif task.state == QUEUED:
            backlogs.add(task, self._shares.of(task), helper, hurried=True)

    def _foretell(self) -> list[_Machine]:
        """The machines that have tasks, earliest first. A worker's pace follows its last few
        tasks, and its present one counts once it is overdue."""
        now, backlogs, machines = self._cluster.now, self._backlogs, dict[str, _Machine]()
        for worker in backlogs.pool.workers if self.groups else backlogs.long:
            task = next(iter(worker.assigned.values()), None)
            if task is None or task.group.report.runs < LEAST_TIMED:
                continue
            if (machine := machines.get(worker.host)) is None:
                machine = machines[worker.host] = _Machine(worker.host)
            machine.workers.append(worker)
            machine.length += backlogs[worker].queued_and_sent
            machine.slots += worker.slots
            taken = 0.0 if worker.strays else now - worker.busy_since
            machine.seconds += max(task.group.seconds * worker.pace, taken) * worker.slots
        for task, helper in self._parts.values():
            if task.worker and (machine := machines.get(task.worker.host)):
                machine.length -= 1
            if machine := machines.get(helper.host):
                machine.length += 1
        return sorted(machines.values(), key=attrgetter("end"))

    def _late(self, maker: Maker, machines: list[_Machine], ends: list[float]) -> list[_Machine]:
        """Those that can be helped now. Has the hot inputs made that this will take."""
        now, rate, late = self._cluster.now, self._cluster.network_rate, list[_Machine]()
        earlier, self._suspects, has_tried = self._suspects, {}, False
        usual, earliest = median_low(ends), next(iter(self._backlogs.idle), machines[0].workers[0])
        for machine in takewhile(lambda it: it.end > usual, machines[: -MOST_LATE - 1 : -1]):
            task = self._last_task(machine)
            part = None if task is None else _only_large_input(task)
            if part is not None and not machine.has(part):
                task, part = next(self._far_end(machine), (None, None))
            if task is None or part is None or not machine.is_busy_with(task.group):
                continue
            if (delay := maker.delay(part)) is None:
                continue
            if part.group not in self.groups:
                # The hot inputs are made, one run is tried, and the inputs are copied for the rest.
                ready = delay + 2 * part.group.seconds + self._supplying(part, None)
                is_due = ends[0] < ready + LEAD_SECONDS
                most = LATE_TIMES * max(usual, ready) + LATE_SECONDS
                is_late = is_due and self._stays_late(machine, part, most, earlier)
                if not (is_late and _is_slower(machine, task, machines, ends)):
                    continue
                self.groups[part.group] = task.group
                self._proof_due = now + 2 * ready
            is_coming = maker.is_proven(part.group) or now < self._proof_due
            if is_coming and part.group.seconds * LINK_SHARE * rate < part.size:
                self._unlinked.add(task.group)
            if not maker.prepare(part, earliest):
                continue
            if maker.is_proven(part.group):
                late.append(machine)
            elif not (has_tried or self._parts):
                has_tried = True
                self._try_one(maker, task, part)
        return late

    def _stays_late(
        self, machine: _Machine, part: Result, most: float, earlier: dict[str, tuple[float, int]]
    ) -> bool:
        """Whether it would take over `most` seconds even with what its link can carry: as foretold,
        and then at the rate at which its backlog is seen to shrink."""
        now, length = self._cluster.now, machine.length
        carried = LINK_SHARE * self._cluster.network_rate / part.size  # tasks a second
        if length / (length / machine.end + carried) < most:
            return False
        since, then = self._suspects[machine.host] = earlier.get(machine.host, (now, length))
        return now - since >= STEADY_SECONDS and (then - length) * most < length * (now - since)

    def _last_task(self, machine: _Machine) -> Task | None:
        """One that stands for those that it would run last."""
        for worker in machine.workers:
            queues = self._backlogs[worker].queues.values()
            some = [task for each in queues for task in each.last(1)] or _unbegun(worker, 1)
            if some and some[-1] not in self._helped:
                return some[-1]
        return next((task for task, _ in self._far_end(machine)), None) if self._parts else None

    def _far_end(self, machine: _Machine) -> Iterator[tuple[Task, Result]]:
        """The tasks that it would run last and nobody helps yet, each with its one large input.
        One that has been moved to another machine is not made again."""
        backlogs, most = self._backlogs, 4 * SAMPLE
        rows = [
            [task for queue in backlogs[worker].queues.values() for task in queue.last(most)]
            + _unbegun(worker, most)[::-1]
            for worker in machine.workers
        ]
        for depth in range(max(map(len, rows), default=0), 0, -1):
            for task in (row[-depth] for row in rows if len(row) >= depth):
                if task not in self._helped:
                    if (part := _only_large_input(task)) is None:
                        return
                    if machine.has(part):
                        yield task, part

    def _try_one(self, maker: Maker, task: Task, part: Result) -> None:
        """A group's first run goes where its inputs are, busy or not, so as to be judged soon."""
        holders = (w for dep in part.task.deps for w in islice(dep.holders or (), SAMPLE))
        others = chain(holders, islice(self._backlogs.idle, SAMPLE), self._backlogs.sample())
        able = (each for each in others if self._may_help(each, task, part))
        if helper := min(able, key=lambda w: missing_bytes(part.task.deps, w), default=None):
            self._begin(maker, task, part, helper)

    def _help(self, maker: Maker, late: list[_Machine], early: list[_Machine]) -> None:
        """Each helper in turn takes the last task of the machine that would end last."""
        backlogs, rate = self._backlogs, self._cluster.network_rate
        queue = [(-each.end, at, each, self._far_end(each)) for at, each in enumerate(late)]
        heapify(queue)
        begun = Counter(helper for _, helper in self._parts.values())
        for helper, floor in islice(self._free(early, begun), MOST_TRIED) if late else ():
            while queue and (found := next(queue[0][3], None)) is None:
                heappop(queue)
            if not (queue and found):
                return
            (_, at, machine, tasks), (task, part) = heappop(queue), found
            both = (part.group.seconds + task.group.seconds) * helper.pace
            own = backlogs[helper].queued_and_sent * task.group.seconds * helper.pace
            copying = (missing_bytes(task.deps, helper) - part.size) / rate
            copying += self._supplying(part, helper.host)
            free = max((own + begun[helper] * both) / helper.slots, copying, floor)
            if not (free + both < machine.end and self._may_help(helper, task, part)):
                tasks = chain([found], tasks)
            elif self._begin(maker, task, part, helper):
                machine.length -= 1
                begun[helper] += 1
            heappush(queue, (-machine.end, at, machine, tasks))

    def _free(
        self, early: list[_Machine], begun: Counter[Worker]
    ) -> Iterator[tuple[Worker, float]]:
        """First those that are running out of work, each as often as it takes a run. Then the early
        machines' workers, which take one only for a task that is sure to be later than they are."""
        backlogs = self._backlogs
        self._helpers = {each: None for each in self._helpers if each.open}
        workers = list(self._helpers | backlogs.idle)  # the former have the hot inputs
        while workers := [
            w for w in workers if backlogs[w].queued_and_sent + begun[w] < RUNS_A_SLOT * w.slots
        ]:
            before = begun.copy()
            yield from ((each, 0.0) for each in workers)
            workers = [each for each in workers if begun[each] > before[each]]
        floor = LATE_TIMES * early[-1].end if early else 0.0
        for machine in early:
            yield from ((w, floor) for w in machine.workers if begun[w] < w.slots)

    def _supplying(self, part: Result, host: str | None) -> float:
        """Seconds to copy its inputs to this machine, or to one that has none of them."""
        for dep in part.task.deps:
            if dep not in self._hosts:
                self._hosts[dep] = {each.host for each in dep.holders or ()}
        absent = (each for each in part.task.deps if host not in self._hosts[each])
        return sum(each.size for each in absent) / self._cluster.network_rate

    def _may_help(self, helper: Worker, task: Task, part: Result) -> bool:
        cluster, backlogs, victim = self._cluster, self._backlogs, task.worker
        is_fit = helper.open and not helper.spared and helper in backlogs.pool.workers
        if victim is None or not is_fit or helper in backlogs.express:
            return False
        is_far = all(each.host != helper.host for each in part.holders or ())
        return is_far and all(may_move(cluster, e, victim, helper) for e in (task, part.task))

    def _begin(self, maker: Maker, task: Task, part: Result, helper: Worker) -> bool:
        if has_begun := maker.start(part, helper):
            self._parts[part], self._helpers[helper] = (task, helper), None
            self._helped.add(task)
            self._backlogs.idle.pop(helper, None)
        return has_begun


def _unbegun(worker: Worker, most: int) -> list[Task]:
    """Of its window: those that are queued, or whose input is on a disk or on its way."""
    sent = list(islice(worker.assigned.values(), worker.slots + most))
    parts = ((task, _only_large_input(task)) for task in sent[: worker.slots])
    absent = (
        t for t, it in parts if it and (it.key in worker.on_disk or it.key in worker.incoming)
    )
    return [*absent, *sent[worker.slots :]]


def _is_slower(machine: _Machine, task: Task, machines: list[_Machine], ends: list[float]) -> bool:
    """A machine that has no backlog counts as one on which the task takes its group's mean."""
    report = task.group.report
    times = [report.seconds / max(report.runs, 1)] * (len(ends) - len(machines))
    times += [each.seconds / each.slots for each in machines]
    return machine.seconds >= SLOWER * machine.slots * median_low(times)


def _only_large_input(task: Task) -> Result | None:
    if has_team(task) or task.degree > SAMPLE:
        return None
    large = [dep for dep in task.deps if not dep.hot and dep.size > NEGLIGIBLE_INPUT]
    return large[0] if len(large) == 1 else None
