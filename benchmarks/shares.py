"""python -m benchmarks.shares: the slots that users are due and get, in the simulator.

journal/fair-slots.md has the record.
"""

from __future__ import annotations

import argparse
from collections import Counter
from dataclasses import dataclass
from functools import partial
from random import Random

from benchmarks.placement import GPU, PACE
from simulator import World, workloads
from simulator.client import Client, Wait
from slackwater.config.limits import MIB
from slackwater.protocol.base import session_of
from slackwater.protocol.clients import Options

LOOK_SECONDS = 0.013


@dataclass(frozen=True)
class User:
    due: float  # slots
    seconds: float  # of a task, give or take a half
    weight: float = 1.0
    min_slots: int = 0
    max_slots: int = 0
    options: Options | None = None
    delay: float = 0.0
    table: int = 0  # MiB that every task takes
    parts: int = 0  # of which each task takes one
    chains: int = 0  # if given, only so many tasks are ready at once

    def program(self, client: Client, span: float, seed: int = 0) -> Wait[None]:
        """It has work for twice its due, throughout `span` seconds."""
        bounds = {"min_slots": self.min_slots, "max_slots": self.max_slots}
        bounds = {name: count for name, count in bounds.items() if count}
        yield from client.ask("set_user", name=client.name, weight=self.weight, **bounds)
        tables = [client.task("table", size=self.table * MIB)] if self.table else []
        parts = [client.task("part", size=MIB) for _ in range(self.parts)]
        if tables or parts:
            yield from workloads.persist(client, tables + parts)
        yield from client.sleep(self.delay)
        draw, tasks = Random(seed + client.session), tables[:0]
        for at in range(round(2 * span * self.due / self.seconds) + 50):
            inputs = tables + draw.sample(parts, bool(parts))
            inputs += [tasks[-self.chains]] if 0 < self.chains <= at else []
            seconds = self.seconds * draw.uniform(0.5, 1.5)
            tasks.append(client.task("work", inputs, seconds=seconds, options=self.options))
        yield from workloads.compute(client, tasks)


def running(world: World) -> Counter[int]:
    """How many task processes are at work for each client, by its place among them."""
    slots = (slot for each in world.workers.values() if each.alive for slot in each.slots.values())
    return Counter(session_of(slot.task.key) - 1 for slot in slots if slot.task)


@dataclass(frozen=True)
class Contest:
    users: list[User]
    workers: int = 4
    slots: int = 1
    gpus: int = 0  # workers that have one
    settle: float = 5.0  # seconds before the count begins
    span: float = 20.0
    memory: int = 256 * MIB

    def start(self, seed: int = 0) -> World:
        world = World(seed, None, PACE, link_rate=500e6)
        for at in range(self.workers):
            gpu = "GPU=1" * (at < self.gpus)
            world.add_worker(f"w{at}", f"m{at // 4}", self.memory, slots=self.slots, resources=gpu)
        world.run_for(1.1)
        for user in self.users:
            world.add_client(partial(user.program, span=self.settle + self.span, seed=seed))
        return world

    def run(self, seed: int = 0) -> tuple[list[float], float]:
        """The mean slots of each user, and the MiB that were copied again or read back."""
        world, had, looks = self.start(seed), Counter[int](), round(self.span / LOOK_SECONDS)
        world.run_for(self.settle)
        for _ in range(looks):
            world.run_for(LOOK_SECONDS)
            had += running(world)
        totals = world.scheduler.machine.cluster.totals
        wasted = (totals.bytes_refetched + totals.bytes_read_back) / MIB
        return [had[at] / looks for at in range(len(self.users))], wasted


_NIGHT = partial(User, seconds=0.2, weight=1_000)
SCENARIOS = {
    "night-comes": Contest([User(0, 8), _NIGHT(4, delay=1)], settle=13),
    "night-runs": Contest([User(0, 8, delay=1), _NIGHT(4)], settle=14),
    "crowd": Contest([_NIGHT(7.84), *[User(0.008, 0.3, delay=1)] * 20], 8),
    "chains": Contest([User(0, 2, chains=8), _NIGHT(4)]),
    "resources": Contest([User(2, 1), _NIGHT(2, options=GPU)], gpus=2),
    "resources-brief": Contest([User(6, 0.02), _NIGHT(2, options=GPU)], 2, 4, gpus=2),
    "one-gpu": Contest([User(0.25, 0.2, options=GPU), User(0.75, 0.2, 3, options=GPU)], 2, 2, 1),
    "equal-gpu": Contest([User(0.5, 0.2, options=GPU)] * 2, 2, 2, 1),
    "lengths": Contest([User(2, 2), User(2, 0.2), User(2, 0.01)], 6),
    "lengths-wide": Contest([User(4, 2), User(4, 0.2), User(4, 0.01)], 2, 6),
    "one-slot": Contest([User(0.25, 0.02), User(0.75, 0.02, 3)], 1),
    "one-worker": Contest([User(1, 0.02), User(3, 0.02, 3)], 1, 4),
    "turns": Contest([User(0.4, 1 + at / 2) for at in range(5)], 2, span=120),
    "partitions": Contest([User(2, 1, parts=16), User(6, 0.05, 3, parts=16)], 8),
    "tables": Contest([User(16 / 6, 1, table=24)] * 6, 16, span=60, memory=128 * MIB),
    "least": Contest([User(5, 1, 1_000), User(3, 0.2, min_slots=3)], 8),
    "kept": Contest([User(5, 1), User(1, 0.2, min_slots=3, chains=1)], 8),
    "most": Contest([User(5, 1), _NIGHT(3, max_slots=3)], 2, 4),
    "few-of-many": Contest([User(38, 1), User(2, 1, max_slots=2, delay=2)], 40, span=8),
    "light-of-many": Contest([User(39.5, 1, 79), User(0.5, 1, delay=2)], 40),
    "short-turns": Contest([User(1 / 3, 0.25)] * 6, 2),
    "one-chain": Contest([User(47, 1, 46), User(1, 1, 60, chains=1)], 48, span=6),
    "beside-kept": Contest(
        [User(5, 1, 5), User(1, 0.25, delay=2), User(1, 1, min_slots=10, chains=1)], 2, 8
    ),
    "leasts-too-many": Contest([User(2 / 3, 1, min_slots=1, delay=at) for at in range(3)], 2),
    "gpu-and-cpu": Contest(
        [User(7, 1), User(0.2, 0.3, 0.1, options=GPU), User(0.8, 1, 0.4, options=GPU)], 8, gpus=1
    ),
    "gpu-taken": Contest(
        [
            User(1, 0.04, max_slots=1),
            User(2, 1, 2, delay=1),
            User(1, 0.25, 5, options=GPU, delay=1),
        ],
        gpus=1,
    ),
    "short-chains": Contest([User(2, 0.25, chains=4), User(2, 1, delay=1)], settle=10),
    "most-alone": Contest([User(3, 0.02, max_slots=3, parts=16)], 8),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.shares", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    names = parser.parse_args().names
    if unknown := set(names) - set(SCENARIOS):
        parser.error(f"there is no scenario named {min(unknown)}")
    print(f"{'':<16}{'MiB wasted':>10}  slots had/due, of each user")
    for name in names or SCENARIOS:
        had, wasted = SCENARIOS[name].run()
        pairs = zip(had[:6], SCENARIOS[name].users, strict=False)
        cells = "  ".join(f"{slots:.2f}/{user.due:.2f}" for slots, user in pairs)
        print(f"{name:<16}{wasted:10,.0f}  {cells}", flush=True)


if __name__ == "__main__":
    main()
