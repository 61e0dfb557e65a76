"""python -m simulator.fleet: a whole night at the fleet's real size, with faults."""

from __future__ import annotations

import argparse
import gc
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.fleet_graph import SECONDS, nightly
from simulator.fleet_world import Costs, MeasuredWorld, TrimToOne
from simulator.graphs import between
from simulator.work import Task
from simulator.world import default_policies
from slackwater.bench.options import number
from slackwater.policy import Policy

WORKERS = 2_000
TASKS_A_WORKER = 1_500
MEMORY = 16 * 10**9
SLOTS = 4
WORKERS_A_FAULT = 20
WORKERS_A_SICK_ONE = 50
WORKERS_A_RACK = 100  # one in this many go down together
POLICIES: dict[str, Callable[[], list[Policy]]] = {
    "default": default_policies,
    "trim-to-one": lambda: [TrimToOne()],
    "none": list,
}


@dataclass(frozen=True)
class Night:
    tasks: int
    seconds: float
    floor: float  # every slot busy from start to end, and nothing done twice
    serial: float  # the longest path, which no number of slots shortens
    faults: int
    recomputed: int
    last_copies_dropped: int
    peak: int  # of any worker's memory
    costs: Costs

    @property
    def refetched_share(self) -> float:
        return self.costs.refetched / max(self.costs.copied, 1)

    @property
    def waiting_share(self) -> float:
        return self.costs.waiting / (self.costs.working + self.costs.waiting)

    def describe(self) -> str:
        costs = self.costs
        with_work = costs.working + costs.waiting
        rows = {
            "tasks": f"{self.tasks:,}, and {self.recomputed:,} again after {self.faults} faults",
            "night": f"{self.seconds:,.0f} s, {self.seconds / self.floor:.3f} times the floor",
            "floor": f"{self.floor:,.0f} s; the longest path takes {self.serial:,.0f} s",
            "copied": f"{costs.copied / 1e9:,.1f} GB",
            "refetched": f"{costs.refetched / 1e9:,.1f} GB, {self.refetched_share:.2%} of that",
            "spilled": f"{costs.spilled / 1e9:,.1f} GB",
            "read back": f"{costs.read_back / 1e9:,.1f} GB",
            "slots held up": f"{self.waiting_share:.2%} of their time with work to do",
            "  paused": f"{costs.paused / with_work:.2%}",
            "  for memory": f"{costs.waiting_for_memory / with_work:.2%}",
            "  for an input": f"{costs.waiting_for_input / with_work:.2%}",
            "peak memory": f"{self.peak / 1e9:.2f} GB of {MEMORY / 1e9:g}",
            "last copies dropped": f"{self.last_copies_dropped}",
        }
        return "\n".join(f"{name:<21}{value}" for name, value in rows.items())


def run_night(
    workers: int,
    tasks: int,
    policy: str = "default",
    seed: int = 1,
    faulty: bool = True,
    progress: Callable[[str], None] = lambda line: None,
    sick: bool = False,
) -> Night:
    """Raises Violation if a promise is broken or the night never ends."""
    world = MeasuredWorld(seed, POLICIES[policy], trusting=policy == "trim-to-one")
    world.rehire_after = 120.0
    for index in range(workers):
        world.add_worker(f"w{index}", memory_limit=MEMORY, slots=SLOTS)
    world.run_for(1.0)
    graph: list[Task] = []

    def program(client: Client) -> Wait[None]:
        graph.extend(nightly(client, tasks, Random(seed)))
        client.submit(graph, graph[-1:])
        if failure := (yield from client.collect(graph[-1:])):
            raise Violation(f"the night failed: {failure}")

    client, started = world.add_client(program), world.clock.now
    expected = tasks * sum(SECONDS) / 2 / (workers * SLOTS)
    if faulty:
        _plan_faults(world, Random(seed), expected)
    if sick:
        _plan_sickness(world, Random(seed), expected)
    while not world.run_until(lambda: not client.alive, within=300.0):
        progress(f"{world.clock.now:6.0f} s: {world.work.finishes / len(graph):.1%} of the tasks")
        if world.clock.now > 5 * expected + 3_000:
            raise Violation("hang: the night does not end")
    return Night(
        tasks=sum(task.habits.steps for task in graph),
        seconds=world.clock.now - started,
        floor=sum(task.seconds for task in graph) / (workers * SLOTS),
        serial=_longest_path(graph),
        faults=world.faults,
        recomputed=sum((task.finishes - 1) * task.habits.steps for task in graph),
        last_copies_dropped=world.last_copies_dropped,
        peak=max(worker.watch.peak for worker in world.workers.values()),
        costs=world.costs,
    )


def _plan_faults(world: MeasuredWorld, random: Random, span: float) -> None:
    """The same for every policy: single workers, one rack, and the scheduler."""
    faults, names = Faults(world), list(world.workers)
    kinds: list[Callable[[str, float], None]] = [
        faults.crash,
        faults.freeze,
        lambda name, seconds: faults.crash(name, seconds, silently=True),
        faults.isolate,
        lambda name, seconds: faults.slow_disk(name, 10, seconds),
        lambda name, seconds: faults.corrupt_disk(name, 0.1),
        lambda name, seconds: faults.reset(name),
        lambda name, seconds: faults.kill_task_process(name),
        lambda name, seconds: faults.terminate(name),
    ]
    for index in range(max(len(names) // WORKERS_A_FAULT, 2)):
        kind, seconds = kinds[index % len(kinds)], between(random, 10, 600)
        world.after(random.uniform(0, span), kind, random.choice(names), seconds)
    outage = random.uniform(0.1, 0.9) * span
    for name in names[: len(names) // WORKERS_A_RACK]:
        world.after(outage, faults.crash, name, 600.0, True)
    world.after(random.uniform(0.1, 0.9) * span, faults.crash, world.scheduler.name, 30.0)


def _plan_sickness(world: MeasuredWorld, random: Random, span: float) -> None:
    """A slow CPU, disk or link each, for good: from the start or, for every other one, halfway."""
    faults, names = Faults(world), list(world.workers)
    kinds = (faults.slow_disk, 17), (faults.slow_tasks, 5), (faults.slow_link, 50)
    for index, name in enumerate(random.sample(names, max(len(names) // WORKERS_A_SICK_ONE, 1))):
        kind, factor = kinds[index % len(kinds)]
        world.after(index % 2 * span / 2, kind, name, factor)


def _longest_path(graph: list[Task]) -> float:
    ends: dict[int, float] = {}
    for task in graph:
        ends[task.key] = task.seconds + max([ends[dep.key] for dep in task.deps], default=0.0)
    return ends[graph[-1].key]


def main(arguments: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser("python -m simulator.fleet", description=__doc__)
    add = parser.add_argument
    add("--workers", type=number(int, 2, 10_000), default=WORKERS, help="(default: %(default)s)")
    add("--tasks", type=number(int, 1, 10**7), help=f"(default: {TASKS_A_WORKER} a worker)")
    add("--policy", choices=POLICIES, default="default")
    add("--seed", type=int, default=1)
    add("--no-faults", action="store_true")
    add("--sick", action="store_true", help="make one machine in 50 slow")
    options = parser.parse_args(arguments)
    tasks = options.tasks or options.workers * TASKS_A_WORKER

    def progress(line: str) -> None:
        print(f"{line} ({time.process_time():.0f} s of CPU)", file=sys.stderr, flush=True)

    faulty, sick = not options.no_faults, options.sick
    night = run_night(options.workers, tasks, options.policy, options.seed, faulty, progress, sick)
    print(night.describe())
    return 0


if __name__ == "__main__":
    gc.disable()  # a collection walks millions of objects, and frees next to nothing
    sys.exit(main())
