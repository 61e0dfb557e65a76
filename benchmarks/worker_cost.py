"""What a task costs a worker and its task processes, in microseconds of processor time.

python -m benchmarks.worker_cost [WORKLOAD ...] [--tasks N] [--slots N]
"""

from __future__ import annotations

import argparse
import json
import os
import random
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array as da

from slackwater import Client, LocalCluster
from slackwater.runtime.measures import process_tree


def _spin(seconds: float, *inputs: int) -> int:
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass
    return 1 + max(inputs, default=0)


def empty(client: Any, tasks: int) -> dict[str, float]:
    assert client.gather(client.map(abs, range(0, -tasks, -1), pure=False)) == list(range(tasks))
    return {"tasks": tasks}


def ones(client: Any, tasks: int) -> dict[str, float]:
    assert client.compute(da.ones(tasks * 75, chunks=100).sum()).result() == tasks * 75
    return {"tasks": tasks}


def irregular(client: Any, tasks: int) -> dict[str, float]:
    """Tasks of 1 to 20 ms, each of which takes up to three of the 200 before it."""
    draw, graph, depths, work = random.Random(0), {}, [], 0.0
    for at in range(tasks := max(tasks // 20, 2)):
        inputs = {draw.randrange(max(at - 200, 0), at) for _ in range(draw.randrange(4) * bool(at))}
        work += (seconds := min(0.001 * draw.paretovariate(1.5), 0.02))
        graph[f"spin-{at}"] = _spin, seconds, *(f"spin-{each}" for each in inputs)
        depths.append(1 + max((depths[each] for each in inputs), default=0))
    assert list(client.get(graph, list(graph))) == depths
    return {"tasks": tasks, "work": round(work / tasks * 1e6)}


def lone(client: Any, tasks: int) -> dict[str, float]:
    trips = []
    for at in range(tasks := max(tasks // 40, 2)):
        began = time.perf_counter()
        assert client.submit(abs, -at, pure=False).result() == at
        trips.append(time.perf_counter() - began)
    return {"tasks": tasks, "median": round(statistics.median(trips) * 1e6)}


WORKLOADS: dict[str, Callable[[Any, int], dict[str, float]]] = {
    each.__name__: each for each in (empty, ones, irregular, lone)
}


def _used(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[0]) for each in threads) / 1e9


def _clocks(worker: int) -> dict[str, float]:
    slots = sum(map(_used, list(process_tree(worker))[1:]))
    return {"wall": time.perf_counter(), "worker": _used(worker), "slots": slots}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    parser.add_argument("--tasks", type=int, default=40_000)
    parser.add_argument("--slots", type=int, default=3)
    options = parser.parse_args()
    with (
        LocalCluster(n_workers=1, threads_per_worker=options.slots, memory_limit="4GiB") as cluster,
        Client(cluster) as client,
    ):
        worker = client.submit(os.getppid).result()
        for name in options.workloads:
            WORKLOADS[name](client, options.tasks // 10)
            before = _clocks(worker)
            found = WORKLOADS[name](client, options.tasks)
            for clock, seconds in _clocks(worker).items():
                found[clock] = round((seconds - before[clock]) / found["tasks"] * 1e6, 1)
            print(json.dumps({"workload": name, **found}), flush=True)


if __name__ == "__main__":
    main()
