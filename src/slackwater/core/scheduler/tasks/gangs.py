"""Starts the ranks of a gang together, and ends them together if one of them can't finish.

Ranks talk to each other while they run, as in distributed training. One that started alone, or
started a second time, would wait for the others for ever.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from slackwater.core.scheduler.base.tuning import GANG_SECONDS, RETURN_SECONDS
from slackwater.core.scheduler.placement.constraints import (
    candidates,
    keepers,
    preferred,
    resources_of,
    tied_to,
    width_of,
)
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.attempts import NOTING
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import (
    FAILED,
    FORGOTTEN,
    IDLE,
    RESERVING,
    RUNNING,
    Task,
    Wait,
    Worker,
)
from slackwater.protocol.base import Cause, Failure


@dataclass(slots=True, eq=False)
class _Gang:
    size: int
    since: float  # when it last had something to wait for that was sure to come
    ranks: list[Task] = field(default_factory=list)
    started: bool = False
    booked: dict[Task, Worker] = field(default_factory=dict)
    returned: dict[Task, Worker] = field(default_factory=dict)  # by that worker, unstarted
    away: dict[Task, float] = field(default_factory=dict)  # since when each has been waiting again
    broken: str = ""  # why, if it is


def _is_over(task: Task) -> bool:
    return task.state >= FAILED or (task.made and not task.active)


class Gangs:
    """A gang starts once all its ranks are ready and each has a slot, on workers where no other
    gang is running. So two gangs never each hold a slot that the other waits for.

    It goes by the ranks' states and by `Cluster.begun`, so it carries on after a restart.
    """

    has_room: Callable[[list[Task]], bool]  # see Capacity
    ended: Callable[[list[Task]], None]  # see KeptQuota

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        reservations: Reservations,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._reservations = reservations
        self._gangs: dict[tuple[int, int], _Gang] = {}

    def add(self, task: Task) -> None:
        assert task.options and task.options.gang
        if self._cluster.recovering:  # a standby has no ticks in which to let old gangs go
            self._gangs = {k: g for k, g in self._gangs.items() if g.ranks[-1].state != FORGOTTEN}
        gang = self._gangs.setdefault(task.options.gang, _Gang(task.options.gang[1], 0.0))
        if task in gang.ranks:  # it is retried, as all the others are
            gang = self._gangs[task.options.gang] = _Gang(gang.size, 0.0)
        gang.since = self._cluster.now
        gang.ranks.append(task)

    def returned(self, task: Task, worker: Worker) -> None:
        if task.options and task.options.gang in self._gangs:
            self._gangs[task.options.gang].returned[task] = worker

    def slots_wanted(self, environment: str) -> int:
        """By the largest gang, all of whose ranks need one at once."""
        live = (each for each in self._gangs.values() if any(t.active for t in each.ranks))
        own = (each for each in live if each.ranks[0].group.session.environment == environment)
        return max((each.size for each in own), default=0)

    def tick(self) -> list[Task]:
        """Returns the ranks to send now, which have been booked their workers."""
        booked = []
        for name, gang in list(self._gangs.items()):
            gang.started |= any(map(self._has_begun, gang.ranks))
            gang.broken = gang.broken or self._fault(gang)
            if not gang.broken:
                for task, worker in self._places(gang).items():
                    self._reservations.book(task, worker)
                    gang.returned.pop(task, None)
                    gang.started, gang.booked[task] = True, worker
                    gang.since = self._cluster.now
                    booked.append(task)
            if gang.broken:
                self._end(gang)
            all_here = len(gang.ranks) >= gang.size or self._is_overdue(gang)
            if all_here and all(map(_is_over, gang.ranks)):
                self.ended(self._gangs.pop(name).ranks)
        return booked

    def _has_begun(self, task: Task) -> bool:
        return task.made or task.state == RUNNING or task.key in self._cluster.begun

    def _may_be_running(self, task: Task) -> bool:
        """On a worker that is away, and whose lease has not run out."""
        cluster = self._cluster
        return task.key in cluster.inherited or Wait.STRAY in cluster.waits.get(task.key, ())

    def _fault(self, gang: _Gang) -> str:
        now, user = self._cluster.now, gang.ranks[0].group.session.principal
        slots = gang.size * width_of(gang.ranks[0])
        if 0 < user.max_slots < slots and not gang.started:
            return f"the user {user.name!r} has a max_slots of {user.max_slots}"
        for task in gang.ranks:
            if (failure := task.failure) is not None:
                if failure.cause is Cause.CANCELLED:
                    return f"the rank {task.name} was cancelled"
                return f"the rank {task.name} failed ({failure.text})"
            unwanted = task.state in (IDLE, FORGOTTEN) and not (task.made or task.needed)
            if unwanted and not self._lifecycle.activating:
                return f"the rank {task.name} was released"
            if self._may_be_running(task):
                continue
            if task.worker and (run := task.worker.runs.get(task.key)) and run.stage == NOTING:
                gang.since = now
            if gang.started and not task.made and IDLE < task.state < RESERVING:
                # Its input may have left with it, and there may be no slot to make that again.
                if now < gang.away.setdefault(task, now) + RETURN_SECONDS:
                    continue
            elif task.state != RESERVING:
                gang.away.pop(task, None)
                continue
            if gang.started:
                if task in gang.booked:  # its link may have broken before it had a lease
                    its = self._cluster.incarnation(gang.booked[task])
                    if not self._has_begun(task):
                        gang.returned[task] = its
                    is_away = its.name not in self._cluster.workers
                    if is_away and now < gang.since + self._cluster.settings.worker_timeout:
                        continue
                worker = gang.returned.get(task)
                if worker is None or not worker.worth_waiting_for:
                    where = ", ".join(tied_to(task)) or "its worker"
                    return f"the rank {task.name} was lost with {where}"
            elif not tied_to(task) or self._cluster.find_workers(tied_to(task)):
                gang.away.pop(task, None)
            elif now >= gang.away.setdefault(task, now) + RETURN_SECONDS:
                return f"the rank {task.name} needs {', '.join(tied_to(task))}, which is not here"
        if len(gang.ranks) < gang.size and not gang.started and self._is_overdue(gang):
            return f"only {len(gang.ranks)} of its {gang.size} ranks were submitted"
        return ""

    def _places(self, gang: _Gang) -> dict[Task, Worker]:
        if gang.started:
            returned = gang.returned.items()
            return {t: w for t, w in returned if self._is_ready(t) and w.open}
        if len(gang.ranks) < gang.size:
            return {}
        for task in gang.ranks:
            if task.state == RESERVING and not all(dep.ready for dep in task.deps):
                self._states.wait_again(task)
        if not (all(map(self._is_ready, gang.ranks)) and self.has_room(gang.ranks)):
            gang.since = self._cluster.now
            return {}
        started = [each for each in self._gangs.values() if each.started]
        taken = {t.worker for each in started for t in each.ranks}
        taken.update(w for each in started for w in each.returned.values())
        places = self._fit(gang, {w for w in self._cluster.workers.values() if w.open} - taken)
        wanted = {name for task in gang.ranks for name in resources_of(task)}
        rivals = (t for t in self._reservations.booked if not wanted.isdisjoint(resources_of(t)))
        if not places and (any(rivals) or any(taken)):
            gang.since = self._cluster.now  # what it needs may be in use
        elif not places and self._is_overdue(gang):
            gang.broken = (
                f"the workers that may run its {gang.size} ranks can't run them all at once"
            )
        return places

    def _is_ready(self, task: Task) -> bool:
        return task.state == RESERVING and not self._may_be_running(task)

    def _fit(self, gang: _Gang, free: set[Worker]) -> dict[Task, Worker]:
        """A slot for each rank, spread over workers, or nothing."""
        cluster, places = self._cluster, {}
        placed = defaultdict[Worker, list[Task]](list)
        for task in sorted(gang.ranks, key=lambda each: not (tied_to(each) or keepers(each))):
            named = preferred(cluster, task)
            able = [
                worker
                for worker in candidates(cluster, task)
                if worker in free
                and len(placed[worker]) < worker.slots
                and self._reservations.fits(task, worker, placed[worker])
            ]
            if not able:
                return {}
            places[task] = min(
                able, key=lambda w: (w not in named, len(placed[w]), len(w.assigned))
            )
            placed[places[task]].append(task)
        return places

    def _end(self, gang: _Gang) -> None:
        text = f"is one of {gang.size} ranks that must run together, and {gang.broken}"
        for task in gang.ranks:
            if not _is_over(task):
                self._states.recall(task, stop=True)
                self._lifecycle.fail(task, Failure(Cause.CRASHED, text))

    def _is_overdue(self, gang: _Gang) -> bool:
        return self._cluster.now - max(gang.since, self._cluster.started) > GANG_SECONDS
