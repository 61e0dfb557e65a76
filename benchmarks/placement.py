"""python -m benchmarks.placement: the scenarios that each rule of placement must earn its place in.

Each runs in the simulator, so a figure changes only with the code and the seed. To judge a rule,
take it out and run this again. journal/placement.md has the record.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from statistics import fmean
from typing import NamedTuple

from simulator import Faults, Pace, World, shapes, workloads
from simulator.client import Client, Program, Wait
from slackwater.config.limits import GIB, MIB
from slackwater.protocol.clients import Options

PACE = Pace(scheduler_tick=0.05, worker_tick=0.25)
GPU = Options(resources={"GPU": 1})


class Figures(NamedTuple):
    seconds: float  # until a program ended, as a mean over those that run at once
    copied: float  # MiB
    crossed: float  # of those, between machines
    spilled: float
    read_back: float
    wait: float  # of a small job beside them, at the 95th percentile


@dataclass(frozen=True)
class Scenario:
    program: Program
    workers: int = 8
    slots: int = 1
    memory: int = 256 * MIB
    machines: int = 1
    users: int = 1  # that each run the program
    small_jobs: bool = False
    latency: float = 0.0002
    disk_rate: float = 1e9
    resources: str = ""
    trouble: Callable[[Faults], None] = lambda faults: None

    def run(self, seed: int) -> Figures:
        world = World(seed, None, PACE, disk_rate=self.disk_rate, link_rate=250e6)
        world.network.latency = self.latency
        for index in range(self.workers):
            host = f"m{index % self.machines}"
            world.add_worker(
                f"w{index}", host, self.memory, slots=self.slots, resources=self.resources
            )
        world.run_for(1.1)  # for a policy cycle, which finds how much room there is
        self.trouble(Faults(world))
        started, ends, waits = world.clock.now, list[float](), [0.0]

        def timed(client: Client) -> Wait[None]:
            yield from self.program(client)
            ends.append(world.clock.now - started)

        def ask(client: Client) -> Wait[None]:
            while len(ends) < self.users:
                yield from client.sleep(0.1)
                asked = world.clock.now
                yield from shapes.flat(client, 4, 0.01)
                waits.append(world.clock.now - asked)

        for program in [timed] * self.users + [ask] * self.small_jobs:
            world.add_client(program)
        world.run()
        world.run_for(2 * PACE.heartbeat)
        totals = world.scheduler.machine.cluster.totals
        crossed = sum(world.host(f"m{index}").inward.carried for index in range(self.machines))
        sizes = totals.bytes_copied, crossed, totals.bytes_spilled, totals.bytes_read_back
        wait = sorted(waits)[len(waits) * 95 // 100]
        return Figures(fmean(ends), *(size / MIB for size in sizes), wait)  # type: ignore[call-arg]


def _of(program: Callable[..., Wait[None]], *arguments: object) -> Program:
    return lambda client: program(client, *arguments)


def _uneven(faults: Faults) -> None:
    """A third of every machine's workers are a little slow, as when they share cores."""
    for index in range(0, 96, 3):
        faults.slow_tasks(f"w{index}", 1.6)


_NIGHT = partial(Scenario, _of(shapes.nightly, 12 * 37), 12, machines=3)
_WIDE = partial(Scenario, workers=2, slots=8, memory=2 * GIB)
_GPUS = partial(Scenario, workers=4, slots=2, memory=GIB, machines=4, resources="GPU=1")
_FLEET = partial(Scenario, _of(shapes.nightly, 14 * 80, 16 * MIB, 0.05), 14, 4, GIB, 14)
_SHUFFLES = partial(Scenario, _of(shapes.shuffles, 96, 4), 8, 2, GIB, 8)
SCENARIOS = {
    "nightly": _NIGHT(),
    "wide-night": Scenario(_of(shapes.nightly, 64 * 10), 64, machines=4),
    "uneven-night": Scenario(_of(shapes.nightly, 96 * 10), 96, machines=4, trouble=_uneven),
    "large-parts": _WIDE(_of(shapes.nightly, 150, 128 * MIB, 0.1), slots=16, memory=8 * GIB),
    "small-job": _NIGHT(small_jobs=True),
    "many-users": Scenario(_of(shapes.pipeline, 20), 4, 4, GIB, 2, users=20, small_jobs=True),
    "waves": Scenario(workloads.waves, 6, machines=2),
    "hot-keys": Scenario(workloads.hot_keys, 12, machines=3),
    "models": Scenario(_of(shapes.models, 4, 600), machines=8),
    "streamed": Scenario(_of(shapes.streamed_lookups, 400, 32 * MIB), machines=4),
    "storm": Scenario(workloads.storm, 12, machines=3),
    "anomalies": Scenario(_of(shapes.anomalies, 14, 30)),
    "tall-anomalies": Scenario(_of(shapes.anomalies, 5, 90, 0.4)),
    "slow-anomalies": Scenario(_of(shapes.anomalies, 4, 90, 2.0, 0.3)),
    "families": _WIDE(_of(shapes.families, 40, 48 * MIB), slots=16),
    "prefix-scan": _WIDE(_of(shapes.prefix_scan, 250, 32 * MIB), memory=GIB),
    "distant-scan": Scenario(_of(shapes.prefix_scan, 600, 8 * MIB), latency=0.004, disk_rate=2e9),
    "product": Scenario(_of(shapes.product, 8, 8 * MIB), 4, memory=512 * MIB),
    "maps-of-maps": Scenario(_of(shapes.maps_of_maps, 200), 4),
    "persist-and-mean": Scenario(_of(shapes.persist_and_mean, 300), 4),
    "heavy-tail": Scenario(_of(shapes.heavy_tail, 400), 16, machines=4),
    "few-long": Scenario(_of(shapes.few_long, 16), 8, 2, machines=4),
    "dear-table": Scenario(_of(shapes.lookups, 60, GIB, 0.02), 16, 2, 4 * GIB, 16),
    "one-link": Scenario(_of(shapes.one_machine_has_all, 150), 32, machines=4),
    "short-tasks": Scenario(_of(shapes.flat, 2000, 0.002), 2, 2, latency=0.005),
    "tiny-tasks": Scenario(_of(shapes.flat, 2000, 0.00005), 2, latency=0.002),
    "resources": _GPUS(_of(shapes.pipeline, 200, GPU)),
    "dear-parts": _GPUS(_of(shapes.train, 32, 256 * MIB, GPU), memory=8 * GIB),
    "healthy": _FLEET(),
    "slow-tasks": _FLEET(trouble=lambda faults: faults.slow_tasks("w3", 5)),
    "slow-disk": _FLEET(trouble=lambda faults: faults.slow_disk("w3", 33)),
    "shared-disk": _NIGHT(machines=6, trouble=lambda faults: faults.slow_disk("w3", 300)),
    "disk-slows": _FLEET(trouble=lambda faults: faults.later(4.0, faults.slow_disk, "w3", 33)),
    "shared-disk-slows": _NIGHT(
        machines=6, trouble=lambda faults: faults.later(6.0, faults.slow_disk, "w3", 100)
    ),
    "shuffles": _SHUFFLES(),
    "slow-link": _SHUFFLES(trouble=lambda faults: faults.slow_link("w3", 10)),
    "stuck-worker": Scenario(
        _of(shapes.flat, 360, 0.1), 4, trouble=lambda faults: faults.slow_tasks("w3", 100)
    ),
}


def measure(name: str, seeds: int) -> Figures:
    runs = [SCENARIOS[name].run(seed) for seed in range(seeds)]
    return Figures(*map(fmean, zip(*runs, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.placement", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--seeds", type=int, default=2, help="to take the mean of")
    options = parser.parse_args()
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"there is no scenario named {min(unknown)}")
    print(f"{'':<18}" + "".join(f"{field:>11}" for field in Figures._fields))
    for name in options.names or SCENARIOS:
        seconds, *sizes, wait = measure(name, max(options.seeds, 1))
        row = f"{seconds:11.2f}" + "".join(f"{size:11,.0f}" for size in sizes) + f"{wait:11.2f}"
        print(f"{name:<18}{row}", flush=True)


if __name__ == "__main__":
    main()
