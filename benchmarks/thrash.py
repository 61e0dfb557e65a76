"""python -m benchmarks.thrash: hot tables that don't fit a worker together, in the simulator.

journal/settling.md has the record.
"""

from __future__ import annotations

import argparse
from dataclasses import dataclass, replace
from functools import partial
from random import Random
from typing import NamedTuple

from benchmarks.placement import PACE
from simulator import World, workloads
from simulator.client import Client, Wait
from simulator.work import Task
from slackwater.config.limits import MIB

TASK_SECONDS = 0.2
FAIR_SECONDS = 5.0  # over which users' shares are compared


class Figures(NamedTuple):
    seconds: float
    copied: float  # MiB
    refetched: float
    read_back: float
    least_share: float  # that a busy user got in any span after the first, over the mean
    unfairness: float  # the mean distance of a share from the mean, over the mean


@dataclass(frozen=True)
class Tables:
    mibs: tuple[float, ...]
    workers: int
    seconds: float = 30.0  # of work for each worker
    zipf: bool = False  # in the number of tasks that take each
    one_client: bool = False
    mixed: bool = False  # as one job, whose tasks take them in no order
    pairs: bool = False  # each task takes two
    parts: bool = False  # each task also takes a partition, which ties it to a worker

    def run(self, seed: int = 0) -> Figures:
        world, draw = World(seed, None, PACE, link_rate=500e6), Random(seed)
        for index in range(self.workers):
            world.add_worker(f"w{index}", f"m{index // 4}", 128 * MIB)
        world.run_for(1.1)
        weights = [1 / rank if self.zipf else 1 for rank in range(1, len(self.mibs) + 1)]
        draw.shuffle(weights)
        each = self.seconds * self.workers / TASK_SECONDS / sum(weights)
        queries: list[list[Task]] = []

        def program(client: Client, indexes: list[int]) -> Wait[None]:
            tables = [client.task("table", size=int(self.mibs[at] * MIB)) for at in indexes]
            parts = [client.task("part", size=MIB // 4) for _ in range(2 * self.workers)]
            parts = parts if self.parts else []
            yield from workloads.persist(client, tables + parts)
            counts = (round(each * weights[at]) for at in indexes)
            taken = [table for table, n in zip(tables, counts, strict=True) for _ in range(n)]
            if self.mixed:
                draw.shuffle(taken)
            queries.append(own := [])
            for table in taken:
                inputs = [table, *draw.sample(parts, self.parts), *draw.sample(tables, self.pairs)]
                seconds = draw.uniform(0.5, 1.5) * TASK_SECONDS
                own.append(client.task("query", inputs, seconds=seconds))
            yield from workloads.compute(client, own)

        every = list(range(len(self.mibs)))
        for indexes in [every] if self.one_client or self.mixed else [[at] for at in every]:
            world.add_client(partial(program, indexes=indexes))
        started, shares, before = world.clock.now, list[float](), list[int]()
        while not world.run_until(lambda: not any(c.alive for c in world.clients), FAIR_SECONDS):
            done = [sum(task.finishes for task in own) for own in queries]
            spans = zip(queries, before, done, strict=False)
            got = [now - then for own, then, now in spans if now < 0.8 * len(own)]
            shares += [count * len(got) / max(sum(got), 1) for count in got]
            before = done
        seconds, totals = world.clock.now - started, world.scheduler.machine.cluster.totals
        world.run_for(2 * PACE.heartbeat)
        return Figures(
            seconds,
            totals.bytes_copied / MIB,
            totals.bytes_refetched / MIB,
            totals.bytes_read_back / MIB,
            min(shares, default=1.0),
            sum(abs(share - 1) for share in shares) / max(len(shares), 1),
        )


_ZIPF = tuple(max(48 / rank, 1.0) for rank in range(1, 101))
SCENARIOS = {
    "four": Tables((24,) * 4, 16),
    "six": Tables((24,) * 6, 64),
    "zipf-sizes": Tables(_ZIPF, 64),
    "zipf-work": Tables((12,) * 100, 64, zipf=True),
    "zipf-both": Tables(_ZIPF, 64, zipf=True),
    "partitions": Tables((24,) * 6, 16, parts=True),
    "overfull": Tables((24,) * 40, 8, 60.0),
    "one-job": Tables((16,) * 64, 16, 90.0, mixed=True),
    "one-ordered-job": Tables((16,) * 64, 16, 90.0, one_client=True),
    "one-job-of-pairs": Tables((16,) * 16, 16, 90.0, mixed=True, pairs=True),
    "one-zipf-job": Tables((16,) * 64, 16, 90.0, zipf=True, mixed=True),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.thrash", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--one-client", action="store_true", help="that sends all the work")
    options = parser.parse_args()
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"there is no scenario named {min(unknown)}")
    print(f"{'':<17}" + "".join(f"{field:>12}" for field in Figures._fields))
    for name in options.names or SCENARIOS:
        figures = replace(SCENARIOS[name], one_client=options.one_client).run()
        print(f"{name:<17}" + "".join(f"{each:12,.2f}" for each in figures), flush=True)


if __name__ == "__main__":
    main()
