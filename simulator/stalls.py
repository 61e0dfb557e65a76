"""Scenarios in which the journal stalls, links break and schedulers die, but no worker is lost.

So every outcome is still known to someone, and no task that has ended may begin again.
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

SETTLED_SECONDS, SPAN_SECONDS = 2.0, 4.0


class StallingWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._raised: set[Task] = set()

    def raised(self, task: Task) -> None:
        if task.options is None:
            self._raised.add(task)

    def began(self, task: Task) -> None:
        if task.finishes or task in self._raised:
            how = "finished" if task.finishes else "raised"
            raise Violation(f"on record: {task} had {how}, and that was forgotten")


def build(seed: int) -> World:
    world, random = StallingWorld(seed), Random(f"stalls {seed}")
    faults = Faults(world)
    for index in range(random.randint(1, 3)):
        world.add_worker(f"w{index}", slots=random.randint(1, 4))
    for _ in range(random.randint(1, 2)):
        world.add_client(partial(_program, Random(random.getrandbits(62))))
    for _ in range(random.randint(1, 4)):
        at, seconds = SETTLED_SECONDS + random.uniform(0.1, SPAN_SECONDS), between(random, 0.2, 15)
        if random.random() < 0.3:
            name = random.choice(list(world.workers))
            world.after(at, faults.cut, name, "scheduler", 0.5)
            world.after(at + 0.4, faults.reset, name)
            continue
        world.after(at, _stall, world, seconds, random.choice(["", "has a full disk"]))
        if random.random() < 0.7:
            world.after(at + random.uniform(0, seconds), faults.crash, "scheduler", 0.5)
    return world


def _stall(world: World, seconds: float, error: str) -> None:
    world.faults += 1
    world.journal.stalled_until, world.journal.error = world.clock.now + seconds, error


def _program(random: Random, client: Client) -> Wait[None]:
    """Small tasks in groups. Some fail, and some would if an error were counted twice."""
    tasks, ends = list[Task](), list[Task]()
    for _ in range(random.randint(10, 40)):
        rows = [client.task("row", seconds=between(random, 0.001, 0.1)) for _ in range(8)]
        options = random.choice([None, Options(retries=1)])
        flaky = client.task("flaky", habits=Habits(raises=1), options=options)
        ends += [client.task("count", rows), flaky]
        tasks += [*rows, flaky, ends[-2]]
    yield from client.sleep(SETTLED_SECONDS)
    client.submit(tasks, ends)
    for task in ends:
        if (failure := (yield from client.collect([task]))) and failure.cause is not Cause.RAISED:
            raise Violation(f"{client.name} got {failure}, though it had only to wait")
