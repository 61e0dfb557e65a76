"""Scenarios in which a backup of the state folder is restored, with or without the workers.

What has run since the backup is never repeated unasked or unfenced, and no revoked token works.
"""

from __future__ import annotations

from copy import deepcopy
from functools import partial
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.work import Habits, Task
from simulator.world import World
from slackwater.protocol.base import session_of
from slackwater.protocol.clients import Detach, Options, Publish

REVOKED_TICKET, GOOD_TICKET = 5, 6
WATCHED_SECONDS = 45  # after the restore, before the operator does anything


class RestoredWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.ran_before: set[Task] = set()  # the restore
        self.may_go_on: set[int] = set()  # sessions, whose work is resumed

    def began(self, task: Task) -> None:
        if task not in self.ran_before:
            return
        if task.is_once:
            raise Violation(f"restore: {task} is marked once, and began again")
        if session_of(task.key) not in self.may_go_on:
            raise Violation(f"restore: {task} began again, though nobody asked")
        if not task.was_fenced:
            raise Violation(f"restore: {task} began again with no fence")

    def check_at_end(self) -> None:
        """The history is the backup's."""


def build(seed: int) -> World:
    world, random = RestoredWorld(seed), Random(f"restores {seed}")
    for index in range(random.randint(1, 3)):
        world.add_worker(f"w{index}", slots=random.randint(1, 3))
    for kind in random.choices(["held", "fired", "published"], k=3):
        world.add_client(partial(_user, world, kind, Random(random.getrandbits(62))))
    world.add_client(partial(_operator, world, random))
    return world


def _user(world: RestoredWorld, kind: str, random: Random, client: Client) -> Wait[None]:
    tasks = list[Task]()
    for _ in range(random.randint(3, 12)):
        deps, options = random.sample(tasks, len(tasks) // 4), Options(once=random.random() < 0.2)
        seconds, habits = between(random, 0.05, 0.5), Habits(marked=True)
        tasks.append(client.task(kind, deps, seconds=seconds, habits=habits, options=options))
    client.submit(tasks, tasks)
    keys = [task.key for task in tasks]
    if kind == "fired":
        client.change(Detach(0, keys))
    elif kind == "published":
        client.change(Publish(0, client.name, keys, b""))
    yield from client.wait(tasks)


def _operator(world: RestoredWorld, random: Random, client: Client) -> Wait[None]:
    yield from client.ask("set_user", name="ann", ticket=REVOKED_TICKET)
    yield from client.ask("set_user", name="bob", ticket=GOOD_TICKET)
    yield from client.sleep(random.uniform(0, 2))
    backup, faults = deepcopy(world.journal), Faults(world)
    yield from client.ask("set_user", name="ann", ticket=0)
    while any(each.alive for each in world.clients if each is not client):
        yield from client.sleep(1)
    yield from client.sleep(1)
    world.ran_before = {task for task in world.work.tasks.values() if task.runs}
    for name in random.sample(list(world.workers), random.randint(0, len(world.workers))):
        faults.crash(name, between(random, 0.1, 5))
    faults.restore(backup, 0.5)
    if random.random() < 0.5:  # the next scheduler is not told of the restore
        faults.later(random.uniform(1, 20), faults.crash, "scheduler", 0.5)
    for _ in range(10 * WATCHED_SECONDS):
        yield from client.sleep(0.1)
        if world.scheduler.machine.accepts(REVOKED_TICKET):
            raise Violation("restore: a revoked token works again")
    yield from client.ask("set_user", name="ann", ticket=0)
    yield from client.ask("trust_tokens")
    if not world.scheduler.machine.accepts(GOOD_TICKET):
        raise Violation("restore: a trusted token is still refused")
    world.may_go_on.update(each.session for each in world.clients)
    for job in (yield from client.ask("status")).value["jobs"]:
        yield from client.ask("resume_job", job=job["id"])
    yield from client.ask("delete_unclaimed")
