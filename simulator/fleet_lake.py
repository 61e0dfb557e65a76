"""python -m simulator.fleet_lake: the night of `benchmarks.lake`, on machines of uneven speeds.

Sizes, times and rates are those that 250 real machines had: journal/where-the-time-goes.md.
"""

from __future__ import annotations

import argparse
import gc
from collections import Counter, defaultdict
from random import Random
from typing import Any, NamedTuple

from dask.task_spec import Task as Node
from dask.task_spec import TaskRef

from simulator.client import Client, Wait
from simulator.faults import Faults
from simulator.fleet_join import BATCH_TASKS, JoinWorld, add_exchange, specs_of
from simulator.work import Habits, Task
from simulator.world import Host, default_policies
from slackwater.bench.options import number
from slackwater.config.limits import KIB, MIB
from slackwater.exchange.declaring import declare
from slackwater.protocol.base import COUNTER_BITS

WORKERS_A_MACHINE, FILES_A_WORKER, FILES_AN_OUTPUT = 8, 24, 12
MEMORY, LINK_RATE, DISK_RATE = 1536 * MIB, 100e6, 1.5e9
PART_BYTES, TOTALS_BYTES, TABLE_BYTES = 90 * MIB, 2 * MIB, 240 * MIB
READ_SECONDS, TOTAL_SECONDS, SCORE_SECONDS, SHORT_SECONDS = 0.9, 0.17, 0.8, 0.03
SLOWDOWNS = 0.75, 1.5  # of a machine, drawn for the night
DRIFT = 0.15  # by which each then differs in the last phase
TABLE_SECONDS = 3.0
# This share of the machines slow down further, each at some time in the last phase's first seconds.
STRUCK_SHARE, STRUCK_SLOWDOWNS, STRUCK_WITHIN = 1 / 16, (1.5, 2.5), 12.0
KEYS_A_JOB = 1 << COUNTER_BITS - 3


class Night(NamedTuple):
    """Seconds to the model and from there on, each beside what evenly busy slots would take at
    their first speeds. A tail is from when nine machines in ten had ended to when the last had."""

    fitted: float
    least_to_fit: float
    scored: float
    least_to_score: float
    crossed_mib: float
    first_tail: float
    second_tail: float
    made_again: int


class LakeWorld(JoinWorld):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, default_policies)
        self.ends: dict[str, dict[str, float]] = defaultdict(dict)  # by group and machine
        self._spare_runs = Counter[int]()

    def began(self, task: Task) -> None:
        """With no fault but slowness, only a spare run repeats a task, or remakes its table."""
        if task.finishes:
            run = self.workers[task.worker].machine.assigned[task.key].run
            held = (each.machine.store.copies.get(task.key) for each in self.workers.values())
            is_gone = task.group == "table" and not any(each and each.number for each in held)
            self._spare_runs[task.key] += bool(run.fence) and (run.is_optional or is_gone)

    def may_finish_again(self, task: Task) -> bool:
        return task.finishes <= 1 + self._spare_runs[task.key]

    def finished(self, key: int) -> None:
        super().finished(key)
        task = self.scheduler.machine.cluster.tasks.get(key)
        if task and task.worker:
            self.ends[self.work.tasks[key].group][task.worker.host] = self.clock.now

    def tail(self, group: str) -> float:
        ends = sorted(self.ends[group].values())
        return ends[-1] - ends[max(9 * len(ends) // 10 - 1, 0)]


def _totals(client: Client, parts: list[Task], cluster: tuple[int, int]) -> list[Task]:
    """A group-by's tasks, planned as a client plans them."""
    outputs, work, unused = len(parts) // FILES_AN_OUTPUT, client.world.work, parts[::-1]
    cuts = [Node(None, max, source) for source in range(len(parts))]
    graph: dict[Any, Any] = declare(
        "by", cuts, {n: (("by", n), max) for n in range(outputs)}, outputs
    )
    graph["answer"] = Node("answer", max, *(TaskRef(("by", n)) for n in range(outputs)))
    specs = specs_of(graph, (client.session << COUNTER_BITS) + KEYS_A_JOB, cluster)
    sections = {key: len(spec.sections) for _, spec in specs if spec.sections for key in spec.deps}
    tasks = []
    for group, spec in specs:
        deps = tuple([work.tasks[key] for key in spec.deps])
        if spec.sections:
            tasks.append(add_exchange(client, group, spec, deps))
            continue
        size = sum(each.size for each in deps) if spec.key in sections else 3 * KIB
        seconds = SHORT_SECONDS
        if not deps:
            deps, size = (unused.pop(),), TOTALS_BYTES
            seconds = TOTAL_SECONDS * deps[0].size / PART_BYTES
        habits = Habits(sections=sections.get(spec.key, 1))
        tasks.append(
            work.add(Task(spec.key, group, deps, size, seconds, habits, spec.options, False))
        )
    return tasks


def run_night(machines: int, seed: int = 1, files_a_worker: int = FILES_A_WORKER) -> Night:
    world, random = LakeWorld(seed), Random(seed)
    workers = machines * WORKERS_A_MACHINE
    for index in range(workers):
        world.add_worker(f"w{index}", f"m{index // WORKERS_A_MACHINE}", MEMORY, slots=1)
    hosts = [world.host(f"m{index}") for index in range(machines)]
    for host in hosts:
        host.inward.rate = host.outward.rate = LINK_RATE
        host.disk.rate = DISK_RATE
    slowdowns = {host: random.uniform(*SLOWDOWNS) for host in hosts}
    faults, figures = Faults(world), list[float]()

    def phase(client: Client, tasks: list[Task], wanted: list[Task], drift: float) -> Wait[None]:
        times = {host: n * random.lognormvariate(0, drift) for host, n in slowdowns.items()}
        for worker in world.workers.values():
            worker.slowdowns = [times[worker.host]]
        began, speed = world.clock.now, sum(WORKERS_A_MACHINE / n for n in times.values())
        yield from client.wait(wanted)
        figures.extend([world.clock.now - began, sum(each.seconds for each in tasks) / speed])

    def strike(host: Host, times: float) -> None:
        for worker in (each for each in world.workers.values() if each.host is host):
            faults.slow_tasks(worker.name, times * max(worker.slowdowns))

    def program(client: Client) -> Wait[None]:
        table = client.task("table", size=TABLE_BYTES, seconds=TABLE_SECONDS)
        lengths = [random.uniform(0.5, 1.5) for _ in range(workers * files_a_worker)]
        parts = [
            client.task("read", [table], int(n * PART_BYTES), n * READ_SECONDS) for n in lengths
        ]
        totals = _totals(client, parts, (workers, machines))
        client.submit([table, *parts], parts, BATCH_TASKS)
        client.submit(totals, totals[-1:], BATCH_TASKS)
        yield from phase(client, parts + totals, totals[-1:], 0.0)
        pairs = zip(parts, lengths, strict=True)
        scores = [client.task("score", [part], seconds=n * SCORE_SECONDS) for part, n in pairs]
        client.submit(scores, scores, BATCH_TASKS)
        for host in random.sample(hosts, int(STRUCK_SHARE * machines)):
            at, times = random.uniform(0, STRUCK_WITHIN), random.uniform(*STRUCK_SLOWDOWNS)
            world.after(at, strike, host, times)
        yield from phase(client, scores, scores, DRIFT)

    world.run_for(2.0)
    world.add_client(program)
    world.run()
    fitted, least_to_fit, scored, least_to_score = figures
    crossed = sum(each.inward.carried for each in hosts) / MIB
    again = sum(task.finishes - 1 for task in world.work.tasks.values() if task.finishes)
    tails = world.tail("read"), world.tail("score")
    return Night(fitted, least_to_fit, scored, least_to_score, crossed, *tails, again)


def main() -> None:
    parser = argparse.ArgumentParser("python -m simulator.fleet_lake", description=__doc__)
    parser.add_argument("--machines", type=number(int, 1, 1000), default=32)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    night = run_night(options.machines, options.seed)
    print(", ".join(f"{name} {value:,.1f}" for name, value in night._asdict().items()))


if __name__ == "__main__":
    gc.disable()
    main()
