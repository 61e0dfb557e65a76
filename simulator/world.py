"""A whole cluster on a fake clock. A scenario adds workers, programs and faults, then runs it.

world = World(seed=1)
world.add_worker("a", memory_limit=256 * MIB)

def program(client):
    part = client.task("load", size=8 * MIB, seconds=0.1)
    total = client.task("sum", [part])
    client.submit([part, total], want=[total])
    yield from client.collect([total])

world.add_client(program)
world.after(0.05, Faults(world).crash, "a", 2.0)
world.run()
world.settle()
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from random import Random
from typing import Any

from simulator.client import Client, Program
from simulator.clock import Action, Clock, Pipe, Violation
from simulator.following import Arrival
from simulator.leaks import leaks
from simulator.network import Network
from simulator.originals import Blockades, Rewrites, may_be_lost
from simulator.scheduler import Journal, Scheduler
from simulator.store import Store
from simulator.work import Task, Work
from simulator.worker import Worker
from slackwater.config.limits import HEARTBEAT_SECONDS, INLINE_BYTES, MIB
from slackwater.config.settings import SchedulerSettings, WorkerSettings
from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.policies import BUILT_IN
from slackwater.core.scheduler.machine import TICK_SECONDS
from slackwater.core.worker.effects import Copy
from slackwater.protocol.base import Cause

FIRST_PORT = 9000
LOOPBACK_RATE = 5e9
VALIDATION_SECONDS = 0.2


@dataclass(frozen=True)
class Pace:
    """Seconds between periodic events. A fleet coarsens them, and its timeouts to match."""

    scheduler_tick: float = TICK_SECONDS
    turn: float = 0.0002  # of the scheduler's loop
    worker_tick: float = 0.1
    heartbeat: float = HEARTBEAT_SECONDS
    silence: float = 10.0  # after which a connection is given up


class Host:
    """A machine. Its workers share its disk and its link."""

    def __init__(self, clock: Clock, disk_rate: float, link_rate: float) -> None:
        self.disk = Pipe(clock, disk_rate)
        self.inward, self.outward = Pipe(clock, link_rate), Pipe(clock, link_rate)
        self.loopback = Pipe(clock, LOOPBACK_RATE)


def default_policies() -> list[Policy]:
    return [policy() for policy in BUILT_IN.values()]


def _is_too_large_to_keep(task: Task) -> bool:
    """Of one that has finished, and may not run again."""
    may_not_repeat = task.is_once or task.has_overreached
    return may_not_repeat and task.first_draw is not None and task.size > INLINE_BYTES


class World:
    worker_class: type[Worker] = Worker
    client_class: type[Client] = Client
    may_lose_runs = True  # by its faults, so that a task which is marked `once` may be in doubt

    def __init__(
        self,
        seed: int,
        settings: SchedulerSettings | None = None,
        pace: Pace | None = None,
        policies: Callable[[], list[Policy]] = default_policies,
        disk_rate: float = 500e6,
        link_rate: float = 1.25e9,
    ) -> None:
        self.seed = seed
        self.random = Random(seed)
        self.settings = settings or SchedulerSettings()
        self.pace = pace or Pace()
        self.policies = policies
        self.clock = Clock()
        self.network = Network(self.clock, self.random)
        self.journal = Journal()
        self.work = Work()
        self.store = Store(self)
        self.hosts: dict[str, Host] = {}
        self.workers: dict[str, Worker] = {}  # the latest life of each
        self.addresses: dict[str, Worker] = {}  # leaving out those that refuse connections
        self.arrivals: dict[Worker, dict[Copy, Arrival]] = {}
        self.clients: list[Client] = []
        self.faults = 0  # while there has been none, no finished task may run again
        self.blockades = Blockades(self)
        self.rewrites = Rewrites(self)
        self.retried = False  # by a user, which may need released inputs again
        self.short_of_room = False  # a disk was full or limited, so NO_ROOM is a fair failure
        self.rehire_after: float | None = None  # seconds until a retired worker is started again
        self.marks = 0.0  # the share of random layers that are marked once, writes or repeatable
        self.garbled = 0.0  # the chance that a stream of a broadcast has a bad byte
        self.shrinking = 0.0  # the share of large results that are packed as they are spilled
        self.behind = 0.0  # the share of its turns in which the scheduler has reports waiting
        self._rates = disk_rate, link_rate
        self.scheduler = Scheduler(self)
        self.after(0.0, self._validate)

    def host(self, name: str) -> Host:
        if name not in self.hosts:
            self.hosts[name] = Host(self.clock, *self._rates)
        return self.hosts[name]

    def add_worker(
        self, name: str, host: str = "", memory_limit: int = 256 * MIB, **settings: Any
    ) -> Worker:
        """Takes any of WorkerSettings. Without a `host`, it has a machine to itself."""
        port = FIRST_PORT + len(self.workers)
        return self.start_worker(
            WorkerSettings(host or name, port, name=name, memory_limit=memory_limit, **settings)
        )

    def start_worker(self, settings: WorkerSettings) -> Worker:
        worker = self.worker_class(self, settings, self.host(settings.host))
        self.workers[worker.name] = self.addresses[worker.address] = worker
        self.short_of_room |= bool(settings.spill_limit)
        return worker

    def add_client(self, program: Program) -> Client:
        self.clients.append(self.client_class(self, len(self.clients) + 1, program))
        return self.clients[-1]

    def restart(self, name: str) -> None:
        """Starts the scheduler or a worker again, unless it is running."""
        if name == self.scheduler.name:
            if not self.scheduler.alive:
                self.scheduler = Scheduler(self)
        elif not self.workers[name].alive:
            self.start_worker(self.workers[name].settings)

    def after(self, seconds: float, action: Action, *arguments: Any) -> None:
        self.clock.at(self.clock.now + seconds, None, action, *arguments)

    def run_until(self, condition: Callable[[], object], within: float) -> bool:
        """False if the time ran out first."""
        clock, expired = self.clock, list[None]()
        self.after(within, expired.append, None)
        while not condition():
            if expired:
                return False
            clock.step()
        return True

    def run_for(self, seconds: float) -> None:
        self.run_until(lambda: False, seconds)

    def run(self, within: float = 600.0) -> None:
        """Runs until every client's program has ended."""
        deadline = self.clock.now + within
        for client in self.clients:
            if not self.run_until(lambda c=client: not c.alive, deadline - self.clock.now):  # type: ignore[misc]
                raise Violation(f"hang: {client.name} is still waiting, with\n  {self._remains()}")

    def settle(self, within: float = 120.0) -> None:
        """Runs until nothing is left of the departed clients' work."""
        deadline = self.clock.now + within
        while next(leaks(self), None):
            if self.clock.now > deadline:
                raise Violation(f"leak: {self._remains()}")
            self.run_for(self.pace.heartbeat)

    def check_at_end(self) -> None:
        for client in self.clients:
            client.check_history()

    def may_fail(self, tasks: Sequence[Task], cause: Cause) -> bool:
        if cause is Cause.DIVERGED:
            is_rewritten = self.rewrites.excuse(tasks)
            return is_rewritten or may_be_lost(self, tasks, lambda task: task.has_differed)
        if cause is Cause.LOST and may_be_lost(self, tasks, _is_too_large_to_keep):
            return True
        if cause is Cause.LOST and self.blockades.excuse(tasks):
            return True
        return (cause is Cause.NO_ROOM and self.short_of_room) or self.work.may_fail(tasks, cause)

    def began(self, task: Task) -> None:
        """A run of it has."""

    def raised(self, task: Task) -> None:
        """A run of it has."""

    def held(self, task: Task) -> None:
        """A run of it is held still, as its worker's lease has lapsed."""

    def reported(self, keys: list[int]) -> None:
        """A user has been told that these have finished."""

    def may_finish_again(self, task: Task) -> bool:
        return bool(self.faults or self.retried)

    def finished(self, key: int) -> None:
        task = self.work.tasks[key]
        task.finishes += 1
        self.work.finishes += 1
        if task.finishes > 1 and not self.may_finish_again(task):
            raise Violation(f"{task} finished twice without any fault")

    def retired(self, worker: Worker) -> None:
        worker.alive = False
        del self.addresses[worker.address]
        if worker.socket is not None:
            worker.socket.close()
        if self.rehire_after is not None:
            self.after(self.rehire_after, self.restart, worker.name)

    def _validate(self) -> None:
        """Less often for large graphs, so that it stays a small part of a run's time."""
        machine = self.scheduler.machine
        if self.scheduler.alive:
            machine.engine.validate()
        size = len(machine.cluster.tasks) + len(machine.cluster.workers)
        self.after(VALIDATION_SECONDS * (1 + size / 100), self._validate)

    def _remains(self) -> str:
        return "\n  ".join(islice(leaks(self), 40))
