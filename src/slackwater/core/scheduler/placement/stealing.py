"""Gives idle workers tasks that would end sooner with them. [heavy-tail, few-long]"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import chain, islice
from math import inf

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import may_flee, may_move
from slackwater.core.scheduler.placement.estimate import ending, missing_bytes
from slackwater.core.scheduler.placement.lanes import hot_inputs
from slackwater.core.scheduler.placement.queues import rank
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.teams import (
    has_team,
    is_held_up,
    leaving_seconds,
    may_hold_up,
)
from slackwater.core.scheduler.placement.tuning import (
    LEAST_GAIN,
    LEAST_STUCK_SECONDS,
    LINK_SHARE,
    ROUND_SECONDS_A_WORKER,
    SAME_MACHINE_RATE,
    SAMPLE,
    SAMPLED_INPUTS,
    SECOND_CHANCE,
    STOLEN_AT_ONCE,
    STUCK_TIMES,
    THIEVES_AT_ONCE,
    VAIN_SECONDS,
    VICTIMS_TRIED,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Result, Task, Worker

_Victims = list[tuple[float, int, Worker]]  # a heap, with the most tasks for each slot first


class Stealing:
    """Moves tasks between backlogs, and recalls those that were sent but have not started."""

    def __init__(self, cluster: Cluster, backlogs: Backlogs) -> None:
        self.has_room: Callable[[Task], bool] = lambda _: True  # its user may take another slot
        self.is_kept: Callable[[Task], bool] = lambda _: False  # see Tails
        self._cluster = cluster
        self._backlogs = backlogs
        self.recalled: dict[int, tuple[Worker, Worker]] = {}  # victim and thief
        self.stuck: set[Worker] = set()
        self.jobs_with_teams: dict[Job, None] = {}
        self.levelled: set[str] = set()  # machines whose links `Levelling` is filling
        self._link_free: defaultdict[str, float] = defaultdict(float)  # when, by machine
        self._awaited: dict[tuple[Worker, int], float] = {}  # hot inputs, and since when
        self._next_round = 0.0

    def balance(self) -> None:
        cluster, backlogs = self._cluster, self._backlogs
        if not (backlogs.idle and backlogs.long) or cluster.now < self._next_round:
            return
        pause = LEAST_GAIN + ROUND_SECONDS_A_WORKER * len(cluster.workers) + 2 * cluster.lag
        self._next_round = cluster.now + pause
        self._forget_recalls()
        everywhere: _Victims = sorted(
            (-surplus / worker.slots, index, worker)
            for index, (worker, surplus) in enumerate(backlogs.surpluses())
        )
        nearby: defaultdict[str, _Victims] = defaultdict(list)  # tried first [uneven-night]
        for entry in everywhere if len(cluster.hosts) > 1 else ():
            nearby[entry[2].host].append(entry)
        has_stolen = False
        for thief in list(islice(backlogs.idle, THIEVES_AT_ONCE)) if everywhere else ():
            if self._try(nearby[thief.host], thief) or self._try(everywhere, thief):
                has_stolen = True
            else:
                backlogs.put_last(thief)
        if not has_stolen and len(everywhere) > THIEVES_AT_ONCE:  # a dear round, and in vain
            self._next_round += pause

    def _forget_recalls(self) -> None:
        self.recalled = {k: pair for k, pair in self.recalled.items() if k in pair[0].assigned}

    def relieve_stuck(self) -> None:
        """Recalls what is queued behind tasks that take far too long. [stuck-worker]"""
        self._forget_recalls()
        cluster, earlier, self.stuck = self._cluster, self.stuck, set()
        long_ago = cluster.now - LEAST_STUCK_SECONDS
        for worker in [each for each in self._backlogs.long if each.busy_since <= long_ago]:
            busy, running = cluster.now - worker.busy_since, worker.assigned.values()
            if not running:
                continue
            for task in islice(running, worker.slots):
                if not 0 < STUCK_TIMES * task.group.longest < busy:
                    break
            else:
                self.stuck.add(worker)
                keys = [t.key for t in _may_be_queued(worker) if not (t.reserves or _gathers(t))]
                if keys and worker not in earlier:
                    cluster.recall(worker, keys)

    def relieve_receivers(self) -> None:
        """Recalls tasks whose hot input is slow to come, for idle workers that have it.

        The copy goes on. One that has been awaited for a time is likely to take as long again.
        """
        cluster, idle = self._cluster, self._backlogs.idle
        earlier, self._awaited = self._awaited, {}
        taken = Counter(thief for _, thief in self.recalled.values())
        thieves: dict[Result, list[Worker]] = {}
        for victim in [each for each in self._backlogs.pool.workers if each.incoming]:
            head = next(iter(victim.assigned.values()), None)
            deps = head.deps[:SAMPLED_INPUTS] if head else ()
            if not (dep := next((d for d in deps if d.hot and d.key in victim.incoming), None)):
                continue
            since = self._awaited[victim, dep.key] = earlier.get((victim, dep.key), cluster.now)
            if (waited := cluster.now - since) < LEAST_STUCK_SECONDS:
                continue
            if dep not in thieves:
                holders = filter(idle.__contains__, dep.holders or ())
                thieves[dep] = list(islice(holders, THIEVES_AT_ONCE))
            for task in victim.assigned.values() if thieves[dep] else ():
                is_fixed = task.key in self.recalled or task.reserves or _gathers(task)
                if is_fixed or dep not in task.deps:
                    continue
                thief = min(thieves[dep], key=lambda w: (len(w.assigned) + taken[w]) / w.slots)
                there = ending(cluster, task, thief, len(thief.assigned) + taken[thief])
                if there >= waited + task.group.seconds:
                    thieves[dep] = []
                    break
                if may_move(cluster, task, victim, thief):
                    self.recalled[task.key] = victim, thief
                    taken[thief] += 1
                    cluster.recall(victim, [task.key])

    def relieve_teams(self) -> list[Task]:
        """Takes teams' tasks from members that other work holds up, even if no worker is idle.

        Returns those that had not been sent, to be placed again.
        """
        cluster, unsent = self._cluster, []
        self.jobs_with_teams = {job: None for job in self.jobs_with_teams if job.active}

        def must_leave(task: Task, worker: Worker) -> bool:
            return has_team(task) and not task.reserves and is_held_up(cluster, task, worker)

        for worker in self._backlogs.long if self.jobs_with_teams else ():
            if not may_hold_up(cluster, worker, self.jobs_with_teams):
                continue
            queued = islice(worker.assigned.values(), worker.slots, None)
            if keys := [task.key for task in queued if must_leave(task, worker)]:
                cluster.recall(worker, keys)
            heads = (queue.first() for queue in self._backlogs[worker].queues.values())
            if any(task and must_leave(task, worker) for task in heads):
                unsent += self._backlogs.empty(worker)
        return unsent

    def thief_of(self, task: Task) -> Worker | None:
        """The worker that a task was recalled for, if it can still take it."""
        victim, thief = self.recalled.pop(task.key, (None, None))
        if victim is None or thief is None or not thief.open:
            return None
        if victim.slow and may_flee(self._cluster, task, thief):
            return thief
        return thief if may_move(self._cluster, task, victim, thief) else None

    def _try(self, victims: _Victims, thief: Worker) -> bool:
        """A victim that gives nothing is left for this round, unless the thief lacks its hot input.

        The emptiest workers are tried first, and those are the ones that have dropped theirs.
        """
        spared, has_stolen = _Victims(), False
        for _ in range(min(VICTIMS_TRIED, len(victims))):
            surplus, index, victim = heappop(victims)
            if has_stolen := victim is not thief and self._steal(victim, thief):
                spared.append((surplus / 2, index, victim))
                break
            sent = islice(reversed(victim.assigned.values()), 1)
            if any(missing_bytes(hot_inputs(task), thief) for task in sent):
                spared.append((surplus * SECOND_CHANCE, index, victim))
        for entry in spared:
            heappush(victims, entry)
        return has_stolen

    def _steal(self, victim: Worker, thief: Worker) -> bool:
        if any(self.move(share, victim, thief) for share in self._backlogs[victim].queues):
            return True
        sent = list(victim.assigned.values())
        queued = range(len(sent) - 1, victim.slots - 1, -1)
        for ahead in chain(queued[:SAMPLE], queued[SAMPLE :: 1 + len(queued) // (2 * SAMPLE)]):
            if self.recall(sent[ahead], ahead, victim, thief):
                return True
        self._next_round += VAIN_SECONDS * min(len(queued) // SAMPLE, 3)
        return False

    def move(self, share: Share, victim: Worker, thief: Worker) -> bool:
        """From the far end of a client's queue, so that both workers keep a run of neighbours."""
        queue = self._backlogs[victim].queues[share]

        def take(count: int, last: Callable[[int], list[Task]]) -> bool:
            part = -(-count * thief.slots // (thief.slots + victim.slots))
            ahead, stolen = max(len(victim.assigned), victim.slots) + count - 1, 0
            for task in last(min(part, STOLEN_AT_ONCE)):
                if not self._book(task, victim, thief, ahead - stolen, stolen):
                    break
                self._backlogs.add(task, share, thief)
                stolen += 1
            if stolen:
                queue.trim()
            return stolen > 0

        if take(len(queue), queue.last):
            return True
        # Reads and gathers cost nothing to move, but what uses their results queues after them.
        head = queue.first()
        if head is None or len(head.deps) > SAMPLE:
            return False
        cold = (each for each in head.deps if not each.hot)
        if not _gathers(head) and (has_team(head) or missing_bytes(cold, thief)):
            return False
        alike = [task for task in queue.last(STOLEN_AT_ONCE) if task.group is head.group]
        return take(len(alike), lambda count: alike[:count])

    def recall(self, task: Task, ahead: int, victim: Worker, thief: Worker) -> bool:
        if victim.open and _gathers(task) and not is_held_up(self._cluster, task, victim):
            return False
        if task.key in self.recalled or not self._book(task, victim, thief, ahead, 0):
            return False
        self.recalled[task.key] = victim, thief
        self._cluster.recall(victim, [task.key])
        return True

    def _book(self, task: Task, victim: Worker, thief: Worker, ahead: int, stolen: int) -> bool:
        """Books the links for a move, unless the task would end no sooner on the thief."""
        cluster, links, is_far = self._cluster, self._link_free, victim.host != thief.host
        if not (may_move(cluster, task, victim, thief) and (stolen or self.has_room(task))):
            return False
        size = missing_bytes((dep for dep in task.deps if not (stolen and dep.hot)), thief)
        copying = (stolen + 1) * size / max(cluster.network_rate, SAME_MACHINE_RATE)
        if is_far and size:  # a machine's workers share its link, so moves queue [one-link]
            if victim.host in self.levelled or self.is_kept(task):
                return False
            queueing = max(links[victim.host], links[thief.host], cluster.now) - cluster.now
            copying = queueing + size / (cluster.network_rate * LINK_SHARE)
        moving = LEAST_GAIN + 2 * cluster.lag + leaving_seconds(cluster, task, victim, thief)
        there = ending(cluster, task, thief, len(thief.assigned) + stolen, copying + moving)
        if ending(cluster, task, victim, ahead, 0.0) <= there:
            return False
        if is_far and size:
            links[victim.host] = links[thief.host] = cluster.now + copying
        return True


def _may_be_queued(worker: Worker) -> list[Task]:
    """A task may have passed those sent before it. Recalling a running one is harmless."""
    sent = list(worker.assigned.values())
    first, later = sent[: worker.slots], sent[worker.slots :]
    soonest = min(map(rank, later), default=inf)
    sessions = {each.group.session for each in later}
    passed = (each for each in first if soonest < rank(each) or sessions - {each.group.session})
    return [*passed, *later]


def _gathers(task: Task) -> bool:
    """Whether its inputs are gathered as soon as it is sent, which a recall would waste."""
    return any(dep.task.exchange for dep in task.deps)
