"""Scenarios in which users retry and cancel, while schedulers die and links break.

No worker is lost, so a task begins again only if its user asks, and never once it is cancelled.
"""

from __future__ import annotations

from functools import partial
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.graphs import between
from simulator.work import Habits, Task
from simulator.world import World
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options

RANKS = 2


class HesitantWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.allowed: dict[Task, int] = {}  # runs, where that is not one

    def began(self, task: Task) -> None:
        if task.runs > (allowed := self.allowed.get(task, 1)):
            raise Violation(f"{task} began {'again unasked' if allowed else 'though cancelled'}")

    def check_at_end(self) -> None:
        """Each program has checked its own outcomes."""


def build(seed: int) -> World:
    world, random = HesitantWorld(seed), Random(f"second thoughts {seed}")
    for index in range(random.randint(RANKS, 3)):
        world.add_worker(f"w{index}", slots=random.randint(1, 3))
    world.add_client(partial(_program, world, random))
    return world


def _program(world: HesitantWorld, random: Random, client: Client) -> Wait[None]:
    """A task raises once. Of those that fail with it, one is cancelled and the rest are retried."""
    for gang in range(1, random.randint(2, 5)):
        habits = Habits(raises=1, marked=random.random() < 0.5)
        flaky = client.task("flaky", seconds=between(random, 0.01, 1), habits=habits)
        options = random.choice([None, Options(gang=(gang, RANKS))])
        wanted = [client.task("wanted", [flaky], options=options) for _ in range(RANKS)]
        dropped = client.task("dropped", [flaky])
        world.allowed[dropped] = 0
        client.submit(tasks := [flaky, *wanted, dropped], tasks)
        if random.random() < 0.5:
            yield from _expect(client, [dropped], Cause.RAISED)
        client.cancel([dropped])
        yield from _disturb(random, client)
        yield from _expect(client, wanted, Cause.RAISED)
        yield from _disturb(random, client)
        world.allowed[flaky] = 2
        yield from client.retry(wanted)
        yield from _disturb(random, client)
        yield from _expect(client, wanted, None)
        yield from _expect(client, [dropped], Cause.CANCELLED)
        client.release(tasks)


def _disturb(random: Random, client: Client) -> Wait[None]:
    faults, pause = Faults(client.world), between(random, 0.001, 2)
    match random.randrange(4):
        case 0:
            faults.later(random.uniform(0, pause), faults.crash, "scheduler", 0.5)
        case 1:
            faults.reset(random.choice([client.name, *client.world.workers]))
    yield from client.sleep(pause)


def _expect(client: Client, tasks: list[Task], cause: Cause | None) -> Wait[None]:
    failure = yield from client.collect(tasks)
    if (failure.cause if failure else None) is not cause:
        due = "its value, after a retry" if cause is None else cause.name
        raise Violation(f"{tasks[0]} gave {failure or 'a value'}, and not {due}")
