"""Scenarios in which a whole zone vanishes, after a user has had two copies confirmed."""

from __future__ import annotations

from functools import partial
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.work import Task
from simulator.world import Pace, World
from slackwater.config.limits import KIB, MIB

REPAIR_SECONDS = 20.0
PACE = Pace(scheduler_tick=0.125, worker_tick=0.2)


def build(seed: int) -> World:
    random, world = Random(f"zones {seed}"), World(seed, pace=PACE)
    world.rehire_after = 2.0
    for zone in "abcd"[: random.randint(2, 4)]:
        for machine in range(random.choice([1, 2, 2, 3, 9])):
            for at in range(random.choice([1, 1, 2])):
                world.add_worker(f"{zone}{machine}w{at}", f"{zone}{machine}", zone=zone)
    world.run_for(1.1)
    world.add_client(partial(_program, random))
    return world


def _program(random: Random, client: Client) -> Wait[None]:
    world, faults = client.world, Faults(client.world)
    sizes = [int(between(random, 64 * KIB, 8 * MIB)) for _ in range(random.randint(1, 20))]
    client.submit(tasks := [client.task("part", size=size) for size in sizes], tasks)
    yield from client.wait(tasks)
    if (yield from client.replicate(tasks, random.randint(2, 3))).error:
        raise Violation("zones: `replicate` failed, though there is room")
    _check_spread(world, tasks, "when `replicate` returned")
    for _ in range(2):
        match random.randrange(3):
            case 0:
                yield from client.ask("rebalance")
            case 1:
                faults.terminate(random.choice(list(world.workers)))
            case 2:
                faults.crash(random.choice(["scheduler", *world.workers]), between(random, 1, 10))
        yield from client.sleep(REPAIR_SECONDS)
        _check_spread(world, tasks, "long after a change")
    zone, runs = random.choice(list(world.workers.values())).settings.zone, _runs(tasks)
    for worker in [each for each in world.workers.values() if each.settings.zone == zone]:
        faults.crash(worker.name, silently=True)
    sums = [client.task("sum", [each]) for each in tasks]
    client.submit(sums, sums)
    yield from client.collect(sums)
    if _runs(tasks) != runs:
        raise Violation(f"zones: a result with two copies was lost with {zone}")


def _runs(tasks: list[Task]) -> int:
    return sum(each.runs for each in tasks)


def _check_spread(world: World, tasks: list[Task], when: str) -> None:
    workers = [each for each in world.workers.values() if each.alive]
    for task in tasks:
        holders = (each for each in workers if each.has_bytes(task.key, task.expected))
        if len({each.settings.zone for each in holders}) < 2:
            raise Violation(f"zones: {task} was in one zone only {when}")
