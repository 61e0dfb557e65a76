"""Machines that are sick but not dead, for a while, as exchanges run. No other may be given up."""

from __future__ import annotations

from random import Random
from typing import Any

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.spot import Shuffler, SpotFleet
from simulator.world import Pace, World
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.workers.verdicts import SICK

LONGEST_SECONDS = 60.0  # of a sickness


def on_machine(world: World, *machines: str) -> list[str]:
    return [name for name, each in world.workers.items() if each.settings.host in machines]


def slow_link(world: World, machine: str, factor: float, seconds: float | None = None) -> None:
    Faults(world).slow_link(on_machine(world, machine)[0], factor, seconds)


def half_cut(world: World, machine: str, spared: str, seconds: float | None = None) -> None:
    """It then reaches only the scheduler, and that one machine."""
    faults, near = Faults(world), on_machine(world, machine, spared)
    for name in on_machine(world, machine):
        for other in (each for each in world.workers if each not in near):
            faults.cut(name, other, seconds)
            faults.cut(other, name, seconds)


def crash_loop(world: World, machine: str, every: float, seconds: float) -> None:
    for name in on_machine(world, machine):
        for turn in range(int(seconds / every) + 1):
            world.after(turn * every, Faults(world).crash, name, every / 4)


def crawl(world: World, machine: str, every: float, seconds: float) -> None:
    """It runs for a twentieth of each such time."""
    for name in on_machine(world, machine):
        for turn in range(int(seconds / every)):
            world.after(turn * every, Faults(world).freeze, name, 0.95 * every)


def suspended(world: World) -> set[str]:
    """The machines that are, as sick."""
    workers = world.scheduler.machine.cluster.workers.values()
    return {each.host for each in workers if each.shunned and each.shunned_for.startswith(SICK)}


def build(seed: int) -> World:
    random = Random(f"sick {seed}")
    world = World(
        seed,
        SchedulerSettings(worker_timeout=random.choice([1.0, 4.0])),
        Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2),
        link_rate=(rate := between(random, 20e6, 1e9)),
    )
    settings: dict[str, Any] = {"slots": random.randint(1, 3), "resources": "GPU=1"}
    fleet, faults = SpotFleet(world, random.choice([1, 2, 2]), **settings), Faults(world)
    for _ in range(random.randint(5, 10)):
        fleet.add()
    for machine in random.sample(fleet.machines, random.randint(0, 4)):  # as healthy ones differ
        for name in on_machine(world, machine):
            host = world.workers[name].host
            host.inward.rate = host.outward.rate = rate / 2
            faults.slow_tasks(name, 2.0)
    sick, over = random.sample(fleet.machines, random.choice([0, 1, 1, 1, 2, 2])), 0.0
    for machine in sick:
        at, seconds = random.uniform(0, 4), between(random, 5, LONGEST_SECONDS)
        over = max(over, at + seconds + 15)  # by when any truce has ended too
        match random.randrange(5):
            case 0 | 1:
                world.after(at, slow_link, world, machine, between(random, 30, 10_000), seconds)
            case 2:
                world.after(at, half_cut, world, machine, random.choice(fleet.machines), seconds)
            case 3:
                world.after(at, crash_loop, world, machine, between(random, 3, 10), seconds)
            case 4:
                world.after(at, crawl, world, machine, between(random, 0.5, 3), seconds)
        for _ in range(random.choice([0, 0, 6])):  # as its link to the scheduler is sick too
            name = random.choice(on_machine(world, machine))
            world.after(at + random.uniform(0, seconds), faults.reset, name)
    workers = [worker.settings for worker in world.workers.values()]
    seeds = [random.getrandbits(62) for _ in range(random.choice([1, 2, 3]))]
    users = [world.add_client(Shuffler(each, workers)) for each in seeds]

    def watch(client: Client) -> Wait[None]:
        while world.clock.now < over or not all(each.completed for each in users):
            if healthy := suspended(world).difference(sick):
                raise Violation(f"sick machines: {min(healthy)} is healthy, and was given up")
            yield from client.sleep(1.0)

    world.add_client(watch)
    return world
