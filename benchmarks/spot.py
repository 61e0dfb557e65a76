"""python -m benchmarks.spot: shuffles on machines that vanish in silence, in the simulator.

journal/outliving-machines.md has the record.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import NamedTuple

from benchmarks.placement import PACE
from simulator import Faults, World
from simulator.client import Client, Wait
from simulator.exchanges import block, exchange
from simulator.spot import SpotFleet
from simulator.store import URL
from simulator.work import Task
from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings

STORE_RATE_A_MACHINE = 100e6
TAKEOVER_SECONDS = 5.0


class Figures(NamedTuple):
    seconds: float
    losses: int
    redone: float  # runs, for each task
    copied: float  # MiB
    crossed: float  # between zones
    spilled: float
    paused: float  # seconds, of all workers


def shuffles(client: Client, parts: int, size: int, seconds: float, rounds: int = 2) -> Wait[None]:
    """Each takes what the last one made."""
    row: list[list[Task]] = [[] for _ in range(parts)]
    tasks = []
    for number in range(rounds):
        blocks = [block(client, each, size, parts, seconds, group=f"cut{number}") for each in row]
        tasks += [*blocks, gathered := exchange(client, blocks, range(parts))]
        row = [[each] for each in gathered.parts]
    sums = [client.task("sum", each, seconds=seconds) for each in row]
    client.submit(tasks + sums, sums)
    if failure := (yield from client.collect(sums)):
        raise AssertionError(f"the night failed: {failure}")
    client.release(sums)


def oldest_every(seconds: float, world: World, fleet: SpotFleet) -> None:
    def turn() -> None:
        fleet.replace(fleet.machines[0])
        world.after(seconds, turn)

    world.after(seconds, turn)


def lives_of(least: float, most: float, world: World, fleet: SpotFleet) -> None:
    """The first machines have had some of theirs."""
    life = partial(world.random.uniform, least, most)
    for machine in fleet.machines:
        world.after(life() * world.random.random(), fleet.replace, machine, life)


def at_once(share: float, seconds: float, world: World, fleet: SpotFleet) -> None:
    for machine in world.random.sample(fleet.machines, round(share * len(fleet.machines))):
        world.after(seconds, fleet.replace, machine)


def one_zone(seconds: float, world: World, fleet: SpotFleet) -> None:
    world.after(seconds, fleet.lose_zone, "z0")


def with_the_scheduler(share: float, seconds: float, world: World, fleet: SpotFleet) -> None:
    """It is away for about as long as a standby takes."""
    at_once(share, seconds, world, fleet)
    world.after(seconds, Faults(world).crash, "scheduler", TAKEOVER_SECONDS)


def all_with_notice(seconds: float, world: World, fleet: SpotFleet) -> None:
    world.after(seconds, fleet.give_notice, 30.0)


def disks_crawl(count: int, seconds: float, world: World, fleet: SpotFleet) -> None:
    """To 3 MB/s. No machine is lost."""
    for machine in fleet.machines[:count]:
        world.after(seconds, Faults(world).slow_disk, f"{machine}w0", 167.0)


@dataclass(frozen=True)
class Night:
    program: Callable[[Client], Wait[None]]
    losses: Callable[[World, SpotFleet], None]
    machines: int = 16
    disk: int = 0  # bytes that each may spill, if that is limited
    store: str = ""
    zones: int = 0

    def run(self, losing: bool = True, seed: int = 0, limit: float = 400.0) -> Figures:
        world = World(seed, SchedulerSettings(store=self.store), PACE, link_rate=500e6)
        world.store.pipe.rate = STORE_RATE_A_MACHINE * self.machines
        fleet = SpotFleet(world, zones=self.zones, spill_limit=self.disk)
        for _ in range(self.machines):
            fleet.add()
        world.run_for(1.1)
        started, client = world.clock.now, world.add_client(self.program)
        if losing:
            self.losses(world, fleet)
        has_ended = world.run_until(lambda: not client.alive, limit)
        if any(client.ended.values()):
            raise AssertionError(f"the night failed: {next(filter(None, client.ended.values()))}")
        totals = world.scheduler.machine.cluster.totals
        return Figures(
            world.clock.now - started if has_ended else inf,
            fleet.losses,
            totals.tasks_recomputed / (totals.tasks_finished - totals.tasks_recomputed),
            totals.bytes_copied / MIB,
            totals.bytes_between_zones / MIB,
            totals.bytes_spilled / MIB,
            totals.paused_seconds,
        )


SMALL = partial(shuffles, parts=256, size=8 * MIB, seconds=0.4)  # half of the cluster's memory
LARGE = partial(shuffles, parts=512, size=16 * MIB, seconds=0.6)  # twice its memory
SCENARIOS = {
    "small-every-5": Night(SMALL, partial(oldest_every, 5.0)),
    "small-every-2": Night(SMALL, partial(oldest_every, 2.0)),
    "large-lives": Night(LARGE, partial(lives_of, 20.0, 120.0)),
    "small-disks": Night(LARGE, partial(lives_of, 20.0, 120.0), disk=2 * GIB),
    "tiny-and-store": Night(LARGE, partial(lives_of, 20.0, 120.0), disk=5 * GIB // 4, store=URL),
    "past-the-disks": Night(LARGE, partial(at_once, 1 / 5, 45.0), disk=GIB // 8, store=URL),
    "all-with-notice": Night(LARGE, partial(all_with_notice, 45.0), store=URL),
    "large-every-30": Night(LARGE, partial(oldest_every, 30.0)),
    "four-lives": Night(partial(SMALL, rounds=4), partial(lives_of, 20.0, 120.0)),
    "one-crawls": Night(LARGE, partial(disks_crawl, 1, 16.0)),
    "half-crawl": Night(LARGE, partial(disks_crawl, 8, 16.0)),
    "half-crawl-late": Night(LARGE, partial(disks_crawl, 8, 45.0)),
    "one-early": Night(LARGE, partial(at_once, 1 / 16, 8.0)),
    "fifth-late": Night(LARGE, partial(at_once, 1 / 5, 48.0)),
    "fifth-leader": Night(LARGE, partial(with_the_scheduler, 1 / 5, 48.0)),
    "zone-early": Night(LARGE, partial(one_zone, 15.0), zones=3),
    "zone-midway": Night(LARGE, partial(one_zone, 35.0), zones=3),
    "zone-late": Night(LARGE, partial(one_zone, 52.0), zones=3),
    "zones-lives": Night(LARGE, partial(lives_of, 20.0, 120.0), zones=3),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.spot", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--seeds", type=int, default=1, help="runs with losses, of each")
    options = parser.parse_args()
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"there is no scenario named {min(unknown)}")
    print(f"{'':<22}" + "".join(f"{field:>11}" for field in Figures._fields))
    for name in options.names or SCENARIOS:
        for losing, seed in [(False, 0), *((True, each) for each in range(options.seeds))]:
            row = "".join(f"{each:11,.2f}" for each in SCENARIOS[name].run(losing, seed))
            print(f"{name:<15}{'losing' if losing else 'calm':<7}{row}", flush=True)


if __name__ == "__main__":
    main()
