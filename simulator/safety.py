"""Scenarios in which a user takes `status` and `replicate` at their word, which is then checked
against what the store and the workers really have. Every scenario checks workers' exits."""

from __future__ import annotations

from functools import partial
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.store import URL
from simulator.work import Task
from simulator.world import World
from slackwater.config.limits import KIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.protocol.clients import Publish

COPIES, REPAIR_SECONDS = 3, 30.0


def build(seed: int) -> World:
    random = Random(f"safety {seed}")
    world = World(seed, SchedulerSettings(store=random.choice([URL, URL, ""])))
    world.rehire_after = random.choice([2.0, 200.0])  # so the last may have no heir
    for index in range(COPIES + 1):
        world.add_worker(f"w{index}")
    world.add_client(partial(_program, random))
    return world


def _program(random: Random, client: Client) -> Wait[None]:
    world, faults = client.world, Faults(client.world)
    sizes = [int(between(random, 64 * KIB, 8 * MIB)) for _ in range(random.randint(1, 8))]
    client.submit(tasks := [client.task("part", size=size) for size in sizes], tasks)
    yield from client.wait(tasks)
    if not (yield from client.replicate(tasks, COPIES)).error:
        _check_copies(world, tasks, "when `replicate` returned")
        faults.crash(random.choice(list(world.workers)), between(random, 1, 20))
        yield from client.sleep(REPAIR_SECONDS)
        _check_copies(world, tasks, "long after a loss")
    if world.settings.store:
        yield from _publish(random, client, tasks)
    client.submit(late := [client.task("late", size=size) for size in sizes], late)
    yield from client.wait(late)  # so that these are only in memory
    for worker in (leaving := list(world.workers.values())):
        faults.terminate(worker.name)
    while any(worker.alive for worker in leaving):
        yield from client.sleep(1)
    yield from client.collect(tasks + late)


def _check_copies(world: World, tasks: list[Task], when: str) -> None:
    workers = [each for each in world.workers.values() if each.alive]
    for task in tasks:
        if (count := sum(each.has_bytes(task.key, task.expected) for each in workers)) < COPIES:
            raise Violation(f"safety: {task} had {count} copies {when}")


def _publish(random: Random, client: Client, tasks: list[Task]) -> Wait[None]:
    world = client.world
    if random.random() < 0.7:
        world.store.fail(between(random, 0.5, 20))
    if random.random() < 0.5:
        world.after(between(random, 0.01, 3), Faults(world).crash, "scheduler", 0.5)
    client.change(Publish(0, "parts", [task.key for task in tasks], b""))
    while (yield from client.ask("status")).value["store"]["unstored"]:
        yield from client.sleep(0.02)
    for task in tasks:
        if not world.store.has_bytes(task.key, task.expected):
            raise Violation(f"safety: `status` says that all is stored, but {task} is not")
