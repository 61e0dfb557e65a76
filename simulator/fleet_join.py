"""python -m simulator.fleet_join: a join at the fleet's real size, planned as a client plans it."""

from __future__ import annotations

import argparse
import gc
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from random import Random
from typing import Any

from dask.task_spec import Task as Node
from dask.task_spec import TaskRef

from simulator.client import Client, Wait
from simulator.clock import Violation
from simulator.fleet import MEMORY, SLOTS, WORKERS
from simulator.fleet_graph import SUMMARY_BYTES
from simulator.fleet_world import Costs, MeasuredWorker, MeasuredWorld
from simulator.gathering import Gathering
from simulator.work import Habits, Task
from simulator.world import default_policies
from slackwater.bench.options import number
from slackwater.exchange.blocks import GATHERED_HEAD
from slackwater.exchange.declaring import declare
from slackwater.graph.compiler import compile_graph
from slackwater.protocol import workers as link
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.clients import TaskSpec
from slackwater.protocol.exchanges import Assemble, Directory, Holders

PARTS_A_WORKER = 150
PART_BYTES = int(40e12 / (WORKERS * PARTS_A_WORKER))
SMALLER_SIDE = 1 / 9  # of the partitions
FAN_IN = 32
TASK_RATE = 600e6  # bytes a second that a slot cuts, regroups or joins
SAMPLED_HOLDERS = 4
BLOCK_NAME_BYTES = 19  # a key and a checksum, encoded
BATCH_TASKS = 2_000

Specs = list[tuple[str, TaskSpec]]  # each with its group


class SampledGathering(Gathering):
    """Reads the blocks of a few holders in turn, which stand in for hundreds."""

    _sample: set[tuple[int, int]] | None = None

    def _to_read(self, holders: Holders) -> Holders:
        if self._sample is not None:
            return [(at, [each for each in held if each in self._sample]) for at, held in holders]
        first = self._section * SAMPLED_HOLDERS
        places = dict.fromkeys((first + n) % len(holders) for n in range(SAMPLED_HOLDERS))
        self._sample = {each for place in places for each in holders[place][1]}
        return [holders[place] for place in places]


class JoinWorker(MeasuredWorker):
    gathering_class = SampledGathering
    told = 0  # bytes of directories

    def receive(self, messages: list[link.ToWorker]) -> None:
        for message in messages:
            if isinstance(message, Directory):
                self.told += BLOCK_NAME_BYTES * sum(len(blocks) for _, blocks in message.after([]))
            if isinstance(message, Directory | Assemble):
                self.report(message)  # the answer is checked, but not every block of every section
            else:
                super().receive([message])


class JoinWorld(MeasuredWorld):
    worker_class = JoinWorker


@dataclass(frozen=True)
class Join:
    size: int
    seconds: float
    link_floor: float  # every byte crosses a link once
    disk_floor: float  # what no memory holds is written, and then read
    slot_floor: float
    read_back: int
    directories: int  # bytes, from the scheduler
    remade: float  # the share of sources that were made twice
    costs: Costs  # where only what crosses a link counts as copied

    @property
    def floor(self) -> float:
        return max(self.link_floor, self.disk_floor)

    def describe(self) -> str:
        rows = {
            "join": f"{self.seconds:,.1f} s, {self.seconds / self.floor:.2f} times the floor",
            "floors": f"disks {self.disk_floor:,.1f} s, links {self.link_floor:,.1f} s, "
            f"slots {self.slot_floor:,.1f} s",
            "input": f"{self.size / 1e9:,.0f} GB",
            "sent": f"{self.costs.copied / 1e9:,.0f} GB, between machines",
            "spilled": f"{self.costs.spilled / 1e9:,.0f} GB",
            "read back": f"{self.read_back / 1e9:,.0f} GB",
            "directories": f"{self.directories / 1e6:,.0f} MB",
        }
        return "\n".join(f"{name:<12}{value}" for name, value in rows.items())


def _declared(parts: int) -> dict[Any, Any]:
    """Only the graph's shape matters, so `max` stands for every function."""
    smaller = max(round(parts * SMALLER_SIDE), 2)
    outputs, graph = parts - smaller, dict[Any, Any]()
    for side, sources in ("left", outputs), ("right", smaller):
        cuts = [Node(None, max, source) for source in range(sources)]
        graph |= declare(side, cuts, {n: ((side, n), max) for n in range(outputs)}, outputs)
    keys: list[Any] = [("merge", n) for n in range(outputs)]
    for key in keys:
        graph[key] = Node(key, max, TaskRef(("left", key[1])), TaskRef(("right", key[1])))
    while len(level := keys) > 1:
        keys = [("total", len(graph) + at) for at in range(-(-len(level) // FAN_IN))]
        for at, key in enumerate(keys):
            graph[key] = Node(key, max, *map(TaskRef, level[at * FAN_IN :][:FAN_IN]))
    graph["answer"] = Node("answer", max, TaskRef(keys[0]))
    return graph


def specs_of(graph: dict[Any, Any], first: int, cluster: tuple[int, int]) -> Specs:
    """Those of its "answer", with keys from `first`, for so many workers and machines."""
    keys = count(first, 1 << COUNTER_BITS - 4)
    compiled = compile_graph(graph, ["answer"], lambda _: next(keys), survey=lambda: cluster)
    return [(batch.groups[t.group], t) for batch in compiled.batches() for t in batch.tasks]


def add_exchange(client: Client, group: str, spec: TaskSpec, blocks: tuple[Task, ...]) -> Task:
    size = GATHERED_HEAD + sum(each.size for each in blocks) // len(spec.sections)
    keys = range(spec.key, spec.key + len(spec.sections))
    parts = [Task(key, group, blocks, size, 0.0, Habits(), spec.options, False) for key in keys]
    client.world.work.add_exchange(parts, spec.sections)
    return parts[0]


def _simulated(client: Client, specs: Specs, random: Random) -> list[Task]:
    work, tasks = client.world.work, []
    sections = {key: len(spec.sections) for _, spec in specs if spec.sections for key in spec.deps}
    for group, spec in specs:
        deps = tuple([work.tasks[key] for key in spec.deps])
        taken = sum(dep.size for dep in deps) or PART_BYTES
        if spec.sections:
            tasks.append(add_exchange(client, group, spec, deps))
            continue
        size = taken if spec.key in sections else SUMMARY_BYTES
        seconds = random.uniform(0.8, 1.2) * taken / TASK_RATE
        habits = Habits(scratch=taken, sections=sections.get(spec.key, 1))
        tasks.append(
            work.add(Task(spec.key, group, deps, size, seconds, habits, spec.options, False))
        )
    return tasks


def run_join(
    workers: int,
    parts: int,
    seed: int = 1,
    progress: Callable[[str], None] = lambda line: None,
    machines: int = 0,
    prepare: Callable[[JoinWorld], None] = lambda world: None,
) -> Join:
    """Raises Violation if a promise is broken or the join never ends.

    By default each worker has a machine. `prepare` may change their rates, or plan faults.
    """
    world, machines = JoinWorld(seed, default_policies), machines or workers
    for index in range(workers):
        world.add_worker(f"w{index}", f"m{index % machines}", memory_limit=MEMORY, slots=SLOTS)
    prepare(world)
    world.run_for(2.0)
    graph: list[Task] = []

    def program(client: Client) -> Wait[None]:
        specs = specs_of(_declared(parts), client.session << COUNTER_BITS, (workers, machines))
        graph.extend(_simulated(client, specs, Random(seed)))
        client.submit(graph, graph[-1:], BATCH_TASKS)
        if failure := (yield from client.collect(graph[-1:])):
            raise Violation(f"the join failed: {failure}")

    client, started = world.add_client(program), world.clock.now
    while not world.run_until(lambda: not client.alive, within=5.0):
        spilled = f"{world.costs.spilled / 1e9:,.0f} GB spilled"
        progress(f"{world.clock.now:4.0f} s: {world.work.finishes / len(graph):.1%} run, {spilled}")
        if world.clock.now > 20 * parts / workers + 100:
            raise Violation("hang: the join does not end")
    share, host = parts * PART_BYTES / machines, world.host("m0")
    sources = [task for task in graph if not task.deps]
    world.costs.copied = sum(each.inward.carried for each in world.hosts.values())
    return Join(
        size=parts * PART_BYTES,
        seconds=world.clock.now - started,
        link_floor=share / host.inward.rate,
        disk_floor=2 * max(share - MEMORY * workers / machines, 0) / host.disk.rate,
        slot_floor=sum(task.seconds for task in graph) / (workers * SLOTS),
        remade=sum(task.finishes > 1 for task in sources) / len(sources),
        read_back=sum(worker.machine.store.read_back for worker in world.workers.values()),
        directories=sum(w.told for w in world.workers.values() if isinstance(w, JoinWorker)),
        costs=world.costs,
    )


def main(arguments: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser("python -m simulator.fleet_join", description=__doc__)
    add = parser.add_argument
    add("--workers", type=number(int, 2, 10_000), default=WORKERS, help="(default: %(default)s)")
    add("--parts", type=number(int, 9, 10**6), help=f"(default: {PARTS_A_WORKER} a worker)")
    add("--seed", type=int, default=1)
    options = parser.parse_args(arguments)

    def progress(line: str) -> None:
        print(f"{line} ({time.process_time():.0f} s of CPU)", file=sys.stderr, flush=True)

    parts = options.parts or options.workers * PARTS_A_WORKER
    print(run_join(options.workers, parts, options.seed, progress).describe())
    return 0


if __name__ == "__main__":
    gc.disable()  # a collection walks millions of objects, and frees next to nothing
    sys.exit(main())
