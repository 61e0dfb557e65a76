"""Machines that keep vanishing with their disks, and with no notice, while exchanges run."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from itertools import count
from math import inf
from random import Random
from typing import Any

from msgspec.structs import replace

from simulator.chaos import FIRST_STORED_SEED, FIRST_ZONED_SEED
from simulator.client import Client, Wait
from simulator.faults import Faults
from simulator.graphs import RandomUser, between
from simulator.store import URL
from simulator.work import Habits
from simulator.world import Pace, World, default_policies
from slackwater.config.limits import MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.protocol.clients import Options

LOSING_SECONDS = 40.0  # after which a random scenario loses no more machines


class SpotFleet:
    """Replaces each machine, as it vanishes, by one with a new name and address."""

    def __init__(
        self, world: World, workers_each: int = 1, zones: int = 0, **settings: Any
    ) -> None:
        """Takes any of WorkerSettings. Each new machine is in the next of `zones`, if any."""
        self.zones = [f"z{at}" for at in range(zones)] or [""]  # that are up
        self.machines: list[str] = []  # the live ones, oldest first
        self.losses = 0
        self._world = world
        self._workers_each = workers_each
        self._settings = settings
        self._numbers = count()

    def add(self, life: Callable[[], float] | None = None, until: float = inf) -> None:
        """`life` draws the seconds that it has, and then those of each replacement."""
        self.machines.append(machine := f"m{(number := next(self._numbers))}")
        zone = self.zones[number % len(self.zones)]
        for at in range(self._workers_each):
            self._world.add_worker(f"{machine}w{at}", machine, zone=zone, **self._settings)
        if life and self._world.clock.now + (seconds := life()) < until:
            self._world.after(seconds, self.replace, machine, life, until)

    def replace(
        self, machine: str, life: Callable[[], float] | None = None, until: float = inf
    ) -> None:
        if machine not in self.machines:
            return
        self.machines.remove(machine)
        self.losses += 1
        for at in range(self._workers_each):
            Faults(self._world).crash(f"{machine}w{at}", silently=True)
        self.add(life, until)

    def lose_zone(self, zone: str) -> None:
        """For good. Its machines are replaced in the others."""
        self.zones.remove(zone)
        for machine in list(self.machines):
            if self._world.workers[f"{machine}w0"].settings.zone == zone:
                self.replace(machine)

    def give_notice(self, seconds: float) -> None:
        """To every machine. They vanish after so long, and are replaced only then."""
        for machine in self.machines:
            for at in range(self._workers_each):
                Faults(self._world).terminate(f"{machine}w{at}")
            self._world.after(seconds, self.replace, machine)


class Shuffler(RandomUser):
    """Makes a few exchanges in a row, and ties no task to a machine."""

    def __call__(self, client: Client) -> Wait[None]:
        random = self._random
        for _ in range(random.randint(1, 3)):
            tasks = self._layer(client, [[] for _ in range(random.randint(4, 24))])
            layer = tasks.copy()
            for _ in range(random.randint(1, 3)):
                inputs = self._exchange(client, layer, random.randint(4, 48), tasks)
                tasks += (layer := self._layer(client, inputs))
            client.submit(sorted(tasks, key=lambda task: task.key), layer)
            if random.random() < 0.3:  # after which nothing that it came from may be redone
                yield from client.collect(layer[:1])
            yield from client.collect(layer)
            client.release(layer)

    def _habits(self) -> Habits:
        return replace(super()._habits(), banded=self._random.random() < 0.4)

    def _options(self) -> Options | None:
        return Options(resources={"GPU": 1}) if self._random.random() < 0.1 else None


def build(seed: int) -> World:
    random, has_store = Random(f"spot {seed}"), seed >= FIRST_STORED_SEED
    has_store &= seed < FIRST_ZONED_SEED or seed % 2 == 0
    world = World(
        seed,
        SchedulerSettings(worker_timeout=random.choice([1.0, 4.0]), store=URL if has_store else ""),
        Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2),
        default_policies if random.random() < 0.7 else list,
        disk_rate=between(random, 100e6, 3e9),
        link_rate=between(random, 100e6, 3e9),
    )
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    settings = {"memory_limit": 256 * MIB, "slots": random.randint(1, 3), "resources": "GPU=1"}
    if has_store:
        settings["spill_limit"] = int(between(random, 200, 2_000) * MIB)
    zones = 2 + seed % 3 if seed >= FIRST_ZONED_SEED else 0
    fleet = SpotFleet(world, random.choice([1, 1, 2]), zones, **settings)
    machines = random.randint(3, 8)
    longest = machines * between(random, 1, 10)
    for _ in range(machines):
        fleet.add(partial(random.uniform, longest / 6, longest), until=LOSING_SECONDS)
    workers = [worker.settings for worker in world.workers.values()]
    for _ in range(random.choice([1, 1, 2])):
        world.add_client(Shuffler(random.getrandbits(62), workers))
    # What is left over is looked for only after the losses, each of which may leave a long truce.
    world.add_client(lambda client: client.sleep(LOSING_SECONDS + 15))
    faults = Faults(world)
    for _ in range(random.choice([0, 0, 3])):
        world.after(random.uniform(0, 20), faults.crash, "scheduler", between(random, 0.1, 5))
    for _ in range(random.randint(0, 2) if has_store else 0):
        world.after(random.uniform(0, 20), fleet.give_notice, between(random, 0.5, 10))
    if has_store and random.random() < 0.3:
        world.after(random.uniform(0, 20), world.store.harm, 0.3, random.random() < 0.5)
    if zones:
        world.after(random.uniform(0, 20), fleet.lose_zone, "z0")
    return world
