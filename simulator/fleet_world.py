"""A world that is cheap enough to run with 2,000 workers, and that measures what a night costs.

Only periodic events are coarsened. Every message, task, copy and disk write is simulated, and
every promise is checked as in any other world.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice
from typing import Any

from simulator.clock import Action, Violation
from simulator.space import Content, Space
from simulator.worker import Worker
from simulator.world import Host, Pace, World
from slackwater.config.settings import SchedulerSettings, WorkerSettings
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.state import records
from slackwater.core.worker import events
from slackwater.core.worker.effects import Copy
from slackwater.policy import Drop, Policy, Suggestion, View
from slackwater.protocol import workers as link

PACE = Pace(scheduler_tick=0.25, turn=0.02, worker_tick=0.25, heartbeat=15.0, silence=60.0)
SETTINGS = SchedulerSettings(policy_interval=1.0, worker_timeout=30.0, recovery_wait=60.0)
CALM_TICK_SECONDS = 5.0


@dataclass(slots=True)
class Costs:
    """Counted where they happen, so that no restart forgets any."""

    copied: int = 0
    refetched: int = 0  # by a worker that was once told to delete the same result
    spilled: int = 0
    read_back: int = 0
    # Slot-seconds.
    working: float = 0.0
    paused: float = 0.0
    waiting_for_memory: float = 0.0
    waiting_for_input: float = 0.0  # from a disk or a peer

    @property
    def waiting(self) -> float:
        return self.paused + self.waiting_for_memory + self.waiting_for_input


class MeasuredWorker(Worker):
    """Has a timer only while it is paused or short of memory. Otherwise other events tick it."""

    def __init__(self, world: MeasuredWorld, settings: WorkerSettings, host: Host) -> None:
        super().__init__(world, settings, host)
        self._costs = world.costs
        self._freed: set[int] = set()
        self._ticked = self._since = self.clock.now
        self._timed = True
        self._slots_by_state = (0, 0, 0, 0)

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        machine, costs, now = self.machine, self._costs, self.clock.now
        elapsed, self._since = now - self._since, now
        working, paused, for_memory, for_input = self._slots_by_state
        costs.working += working * elapsed
        if paused or for_memory or for_input:
            costs.paused += paused * elapsed
            costs.waiting_for_memory += for_memory * elapsed
            costs.waiting_for_input += for_input * elapsed
        if now - self._ticked > CALM_TICK_SECONDS and not machine.health.paused:
            self._ticked = now
            # A whole step of its own, as it may end the process that now speaks.
            super().perform(self.report, (events.Signal.TICK,))
            if not self.alive:  # it has retired
                return
        super().perform(action, arguments)
        self._slots_by_state = self._classify_slots()
        if not self._timed and (machine.admission.blocked or machine.health.paused):
            self._timed = True
            self.after(self.world.pace.worker_tick, self._tick)

    def receive(self, messages: list[link.ToWorker]) -> None:
        if isinstance(messages[0], link.Free):
            self._freed.update(key for key, _ in messages[0].copies)
        super().receive(messages)

    def _classify_slots(self) -> tuple[int, int, int, int]:
        machine, working, stalled, free = self.machine, 0, 0, 0
        for slot in machine.slots.all:
            if slot.task is None:
                free += 1
            elif slot.need is not None or (slot.output is not None and slot.output.disk >= 0):
                stalled += 1
            else:
                working += 1
        if machine.health.paused:
            return working, free + stalled, 0, 0
        wanted = free and min(free, len(machine.slots.queue))
        if machine.admission.blocked:
            return working, 0, stalled + wanted, 0
        return working, 0, stalled, wanted

    def _tick(self) -> None:
        self._timed, self._ticked = False, self.clock.now
        self.report(events.Signal.TICK)

    def _written(self, copy: Copy, offset: int, disk: int, content: Content) -> None:
        self._costs.spilled += copy.size
        super()._written(copy, offset, disk, content)

    def _loaded(self, copy: Copy, offset: int, at: tuple[Space, int], content: Content) -> None:
        self._costs.read_back += copy.size
        super()._loaded(copy, offset, at, content)

    def _fetched(
        self, copy: Copy, offset: int, address: str, content: Content, intact: bool
    ) -> None:
        self._costs.copied += copy.size * intact
        self._costs.refetched += copy.size * (intact and copy.key in self._freed)
        super()._fetched(copy, offset, address, content, intact)


class TrimToOne(Policy):
    """The baseline: every 2 s, cuts each hot result to one copy and those that tasks are using."""

    def __init__(self) -> None:
        self._due = 0.0

    def suggest(self, view: View) -> Iterator[Suggestion]:
        if view.now < self._due:
            return
        self._due = view.now + 2.0
        for result in view.hot():
            unused = (node for node in result.holders() if not node.needs(result))
            for node in islice(unused, max(result.copies - 1, 0)):
                yield Drop(result, node, "there are other copies")


def trust_counts(arbiter: Arbiter) -> None:
    """Breaks an arbiter: it drops a copy whenever the record shows another."""

    def drop(result: records.Result, worker: records.Worker, reason: str) -> bool:
        allowed = worker in (result.holders or ()) and len(result.holders or ()) > 1
        if allowed:
            arbiter.commit(result, worker, reason)
        return allowed

    arbiter.drop = drop  # type: ignore[method-assign]


class MeasuredWorld(World):
    worker_class = MeasuredWorker

    def __init__(
        self, seed: int, policies: Callable[[], list[Policy]], trusting: bool = False
    ) -> None:
        """If it is `trusting`, dropping a last real copy is counted instead of ending the run."""
        super().__init__(seed, SETTINGS, PACE, policies)
        self.costs = Costs()
        self.last_copies_dropped = 0
        self._trusting = trusting
        self._prepare_scheduler()

    def start_worker(self, settings: WorkerSettings) -> Worker:
        worker = self.worker_class(self, settings, self.host(settings.host))
        self.workers[worker.name] = self.addresses[worker.address] = worker
        return worker

    def restart(self, name: str) -> None:
        former = self.scheduler
        super().restart(name)
        if self.scheduler is not former:
            self._prepare_scheduler()

    def _prepare_scheduler(self) -> None:
        if not self._trusting:
            return
        trust_counts(self.scheduler.machine.engine.arbiter)
        watch = self.scheduler.watch
        check = watch.check_drops

        def count_instead() -> None:
            try:
                check()
            except Violation:
                self.last_copies_dropped += 1
                watch._orphaned.clear()

        watch.check_drops = count_instead  # type: ignore[method-assign]
