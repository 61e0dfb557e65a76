"""python -m benchmarks.churn: deep jobs on machines that keep being lost, in the simulator.

journal/checkpoints.md has the record.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import NamedTuple

from benchmarks.placement import PACE
from simulator import Faults, World, shapes
from simulator.client import Client, Wait
from simulator.exchanges import block, exchange
from simulator.work import Task
from slackwater.config.limits import MIB


class Figures(NamedTuple):
    seconds: float
    redone: float  # runs, for each task
    copied: float  # MiB
    spilled: float


def stencil(client: Client, width: int = 40, steps: int = 110, beside: int = 0) -> Wait[None]:
    """`beside` is the size of a partition that each step takes too."""
    data = [client.task("data", size=beside) for _ in range(width * bool(beside))]
    row = [client.task("first", data[at : at + 1], MIB // 4) for at in range(width)]
    for _ in range(steps):
        around = ([row[at - 2], row[at - 1], row[at], *data[at : at + 1]] for at in range(width))
        row = [client.task("step", each, MIB // 4, 0.05) for each in list(around)]
    yield from shapes.finish(client, [client.task("total", row)])


def shuffles(client: Client, parts: int = 100, rounds: int = 4, size: int = 8 * MIB) -> Wait[None]:
    """Each takes what the last one made."""
    row: list[list[Task]] = [[] for _ in range(parts)]
    tasks = []
    for number in range(rounds):
        blocks = [block(client, each, size, parts, 0.75, group=f"cut{number}") for each in row]
        tasks += [*blocks, gathered := exchange(client, blocks, range(parts))]
        row = [[each] for each in gathered.parts]
    sums = [client.task("sum", each, seconds=0.75) for each in row]
    client.submit(tasks + sums, sums)
    yield from client.collect(sums)
    client.release(sums)


def kept_shuffle(client: Client, parts: int = 320, size: int = 24 * MIB) -> Wait[None]:
    """A shuffle's outputs are kept until a model has been fitted to all, and then scored."""
    blocks = [block(client, [], size, parts, 0.3) for _ in range(parts)]
    gathered = exchange(client, blocks, range(parts))
    kept = [client.task("keep", [each], size, 0.3) for each in gathered.parts]
    model = client.task("fit", [client.task("sum", [each], seconds=0.05) for each in kept])
    scores = [client.task("score", [each, model], seconds=0.2) for each in kept]
    client.submit([*blocks, gathered, *kept, *model.deps, model, *scores], scores)
    yield from client.collect(scores)
    client.release(scores)


@dataclass(frozen=True)
class Churn:
    program: Callable[[Client], Wait[None]]
    every: float  # seconds between losses. Each machine is replaced
    workers: int = 10
    at_once: int = 1
    times: float = inf

    def run(self, losing: bool = True, seed: int = 0, limit: float = 200.0) -> Figures:
        world = World(seed, None, PACE, link_rate=500e6)
        names = [world.add_worker(f"w{at}", "", 512 * MIB).name for at in range(self.workers)]
        world.run_for(1.1)
        started, client = world.clock.now, world.add_client(self.program)
        while not world.run_until(lambda: not client.alive, self.every):
            if world.clock.now > limit:
                break
            for _ in range(self.at_once * (losing and world.faults < self.times * self.at_once)):
                Faults(world).crash(names.pop(world.random.randrange(len(names))))
                names.append(world.add_worker(f"w{len(world.workers)}", "", 512 * MIB).name)
        totals = world.scheduler.machine.cluster.totals
        return Figures(
            inf if client.alive else world.clock.now - started,
            totals.tasks_recomputed / (totals.tasks_finished - totals.tasks_recomputed),
            totals.bytes_copied / MIB,
            totals.bytes_spilled / MIB,
        )


SCENARIOS = {
    "stencil": Churn(stencil, 8.0),
    "fit": Churn(partial(stencil, beside=48 * MIB), 8.0),
    "shuffles": Churn(shuffles, 15.0),
    "large-shuffles": Churn(partial(shuffles, size=48 * MIB), 15.0),
    "quarter-midway": Churn(kept_shuffle, 17.0, 8, 2, 1),
    "quarter-late": Churn(kept_shuffle, 30.0, 8, 2, 1),
    "nightly": Churn(partial(shapes.nightly, parts=600), 15.0),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.churn", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    options = parser.parse_args()
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"there is no scenario named {min(unknown)}")
    print(f"{'':<22}" + "".join(f"{field:>11}" for field in Figures._fields))
    for name in options.names or SCENARIOS:
        for losing in (False, True):
            row = "".join(f"{each:11,.2f}" for each in SCENARIOS[name].run(losing))
            print(f"{name:<15}{'losing' if losing else 'calm':<7}{row}", flush=True)


if __name__ == "__main__":
    main()
