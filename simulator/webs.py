"""One seed's scenario with wide graphs, of which a few tasks raise or are unseeded.

Failures are judged result by result: none may reach a task that does not follow from it.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from random import Random

from msgspec.structs import replace

from simulator import chaos
from simulator.client import Client
from simulator.clock import Violation
from simulator.graphs import RandomUser, between
from simulator.work import Task
from simulator.world import Pace, World
from slackwater.config.limits import MAX_BATCH_TASKS
from slackwater.protocol import clients
from slackwater.protocol.base import Cause

# From here on, a few unseeded tasks lie among seeded ones, and odd seeds lose results often.
FIRST_GALE_SEED = 2_000


class WebUser(RandomUser):
    """Wants few results. It makes no exchange, and often has a bug."""

    def _graph(self, client: Client) -> tuple[list[Task], list[Task]]:
        random, (tasks, _) = self._random, super()._graph(client)
        picks = [random.choices(tasks, k=random.randint(1, 6)) for _ in range(len(tasks) // 3 + 1)]
        middle = self._layer(client, picks)
        last = self._layer(client, [middle[at : at + 3] for at in range(0, len(middle), 3)])
        for task in random.choices(tasks + middle, k=random.choice([0, 0, 1, 3])):
            task.habits = replace(task.habits, raises=99)
            task.excuse(Cause.RAISED)
        tasks = tasks + middle + last
        if client.world.seed >= FIRST_GALE_SEED:
            for task in (each for each in tasks if not each.literal):
                task.habits, task.expected = (
                    replace(task.habits, unstable=random.random() < 0.04),
                    0,
                )
                client.world.work.add(task)
        return tasks, last

    def _exchange(
        self, client: Client, layer: list[Task], width: int, tasks: list[Task]
    ) -> list[list[Task]]:
        return [[task] for task in layer]


class WebClient(Client):
    def receive(self, messages: list[clients.ToClient]) -> None:
        """Each failure is judged alone."""
        work = self.world.work
        for failed in (each for each in messages if isinstance(each, clients.Failed)):
            cause = failed.failure.cause
            keys = failed.keys if cause in (Cause.RAISED, Cause.DIVERGED) else []
            for task in map(work.tasks.__getitem__, keys):
                if not self.world.may_fail([task], cause):
                    raise Violation(f"promise 2: {task} failed with another's {failed.failure}")
        super().receive(messages)

    def submit(
        self, tasks: Sequence[Task], want: Iterable[Task], batch: int = MAX_BATCH_TASKS
    ) -> None:
        wanted = set(want)
        if any(t.literal or t.parts or (t.options and t.options.gang) for t in tasks):
            return super().submit(tasks, wanted, batch)
        needed = set(wanted)
        for task in reversed(tasks):
            needed.update(task.deps if task in needed else ())
        tasks = [task for task in tasks if task in needed]
        super().submit(tasks, wanted, batch)


def build(seed: int) -> World:
    random = Random(f"tiles {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    world = World(seed, pace=pace)
    world.client_class = WebClient
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.journal.sync_seconds = between(random, 0.001, 1.0)
    world.rehire_after = between(random, 0.1, 5)
    chaos._add_workers(world, random)
    settings = [worker.settings for worker in world.workers.values()]
    for _ in range(random.choice([1, 1, 2, 3])):
        world.add_client(WebUser(random.getrandbits(62), settings))
    span = between(random, 0.5, 30)
    kinds = random.sample(range(chaos.FAULT_KINDS), random.choice([1, 2, 4, chaos.FAULT_KINDS]))
    for _ in range(random.choice([0, 2, 6, 12, 24])):
        kind, seconds = random.choice(kinds), between(random, 0.05, random.choice([2, 20, 100]))
        world.after(random.uniform(0, span), chaos._strike, world, random, kind, seconds)
    kinds = random.sample(chaos.RECOMPUTING_KINDS, random.randint(2, 4))
    for _ in range(30 if seed >= FIRST_GALE_SEED and seed % 2 else 0):
        kind, seconds = random.choice(kinds), between(random, 0.3, 6)
        world.after(random.uniform(0, 20), chaos._strike, world, random, kind, seconds)
    return world
