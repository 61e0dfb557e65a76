"""python -m benchmarks.client_cost: what building and sending a graph costs the client.

Each job runs at one size and at ten times that, so a cost that grows faster than the work shows.
Batches are encoded and then dropped. With --dask, the figures are for what dask.distributed does
before its first task starts, on a cluster with no workers. journal/cost-of-the-client.md has the
record.
"""

from __future__ import annotations

import argparse
import gc
import random
import time
from collections.abc import Callable
from operator import add
from typing import Any

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import msgspec
import numpy as np
import pandas as pd
from dask.task_spec import Task, TaskRef

Start = Callable[[Any], Any]  # submits a built job through a client


def _night(size: int, task: Callable[..., Any], ref: Callable[[Any], Any]) -> Start:
    graph = {"table": task("table", np.ones, 32)}

    def step(key: tuple[str, int], function: Any, *inputs: Any) -> Any:
        graph[key] = task(key, function, *map(ref, inputs), key[1])
        return key

    def total(name: str, keys: list[Any]) -> Any:
        while len(keys) > 1:
            name, starts = name + "s", range(0, len(keys), 8)
            keys = [step((name, at), max, *keys[at : at + 8]) for at in starts]
        return keys[0]

    parts = range(size // 10)
    loaded = (step(("clean", i), add, step(("load", i), abs)) for i in parts)
    decoded = (step(("decode", i), max, each, "table") for i, each in enumerate(loaded))
    kept = [step(("enrich", i), max, each, "table") for i, each in enumerate(decoded)]
    model = total("sum", [step(("stats", i), min, kept[i], "table") for i in parts])
    scores = [step(("score", i), max, kept[i], model) for i in parts]
    blended = (step(("blend", i), max, scores[i], scores[max(i - 1, 0)]) for i in parts)
    ranked = (step(("rank", i), max, each, model) for i, each in enumerate(blended))
    labelled = (step(("label", i), max, each, "table") for i, each in enumerate(ranked))
    last = total("all", [step(("report", i), min, each, model) for i, each in enumerate(labelled)])
    return lambda client: client.get(graph, last, sync=False)


def tasks(size: int) -> Start:
    return _night(size, Task, TaskRef)


def tuples(size: int) -> Start:
    return _night(size, lambda _, *call: call, lambda key: key)


def irregular(size: int) -> Start:
    """Tasks of many shapes, written in no order, of which the outputs need only some."""
    rng, made = random.Random(0), [Task("root", abs, 1)]
    for at in range(1, size):
        back = (int(rng.paretovariate(0.5)) for _ in range(rng.choice([1, 1, 2, 3, 5])))
        inputs = [TaskRef(made[max(at - each, 0)].key) for each in back]
        made.append(Task(f"{rng.choice('abcde')}-{at}", rng.choice([min, max]), *inputs, at))
    outputs = [task.key for task in made[::50]]
    graph = {task.key: task for task in rng.sample(made, size)}
    return lambda client: client.get(graph, outputs, sync=False)


def delayed(size: int) -> Start:
    parts = [dask.delayed(abs)(dask.delayed(add)(i, 1)) for i in range(size // 2)]
    total = dask.delayed(sum)(parts)
    return lambda client: client.compute(total)


def delayed_outputs(size: int) -> Start:
    parts = [dask.delayed(abs)(i) for i in range(size)]
    return lambda client: client.compute(parts)


def delayed_persist(size: int) -> Start:
    parts = [dask.delayed(abs)(i) for i in range(size)]
    return lambda _: dask.persist(*parts)


def dict_persist(size: int) -> Start:
    parts = {i: dask.delayed(abs)(i) for i in range(size)}
    return lambda _: dask.persist(parts)


def arrays_persist(size: int) -> Start:
    arrays = [da.full(40, i, chunks=4) + 1 for i in range(size // 20)]
    return lambda _: dask.persist(*arrays)


def arrays_compute(size: int) -> Start:
    arrays = [(da.full(64, i, chunks=4) + 1).sum() for i in range(size // 20)]
    return lambda client: client.compute(arrays)


def bag(size: int) -> Start:
    total = db.range(size, npartitions=size // 3).map(abs).filter(bool).sum()
    return lambda client: client.compute(total)


def array(size: int) -> Start:
    total = (da.ones(75 * size, chunks=100) * 2).sum()
    return lambda client: client.compute(total)


def random_array(size: int) -> Start:
    total = da.random.default_rng(0).random(75 * size, chunks=100).sum()
    return lambda client: client.compute(total)


def overlap(size: int) -> Start:
    x = da.ones(25 * size, chunks=100).map_blocks(np.add, dask.delayed(abs)(1), dtype=float)
    model = dask.delayed(abs)(x.sum())
    total = da.overlap.overlap(x, 2, "none").map_blocks(np.add, model, dtype=float).sum()
    return lambda client: client.compute(total)


def _partition(index: int) -> Any:
    return pd.DataFrame({"a": [index], "b": [1.0]})


def frame(size: int) -> Start:
    rows = dd.from_map(_partition, range(size // 8), meta=_partition(0)[:0])
    rows = rows[rows.b > 0]
    total = rows.assign(c=rows.a * rows.b).groupby("a").c.sum()
    return lambda client: client.compute(total)


def join(size: int) -> Start:
    """A filter and a shuffled merge, with 15 steps for each partition of 50 columns."""
    meta = _partition(0)[:0].assign(**{f"field_{at}": 0 for at in range(48)})
    counts = size // 15, size // 45
    rows, other = (dd.from_map(_partition, range(count), meta=meta) for count in counts)
    merged = rows[rows.b > 0].merge(other, on="a", broadcast=False)
    return lambda client: client.persist(merged)


def climatology(size: int) -> Start:
    """The mean of each month over ten years, as xarray writes it."""
    days = da.ones((3650, max(size // 1500, 1)), chunks=(10, 1)).map_blocks(np.negative)
    months = pd.date_range("2001", periods=3650).month
    means = da.stack([days[np.flatnonzero(months == each)].mean(axis=0) for each in range(1, 13)])
    return lambda client: client.compute(means)


def mapped(size: int) -> Start:
    return lambda client: client.map(abs, range(size))


def mapped_twice(size: int) -> Start:
    return lambda client: client.map(round, client.map(abs, range(size // 2)), ndigits=1)


def submitted(size: int) -> Start:
    return lambda client: [client.submit(abs, i) for i in range(size)]


JOBS = {
    job.__name__: job
    for job in (
        *(tasks, tuples, delayed, delayed_outputs, delayed_persist, dict_persist, arrays_persist),
        *(arrays_compute, bag, array, random_array, overlap, frame, irregular),
        *(join, climatology, mapped, mapped_twice, submitted),
    )
}


def _ours(client: Any, start: Start) -> tuple[float, float]:
    """CPU seconds to the first batch, and to the last."""
    sent: list[float] = []

    def send(change: Any, uploads: Any = (), reply: Any = None, copied: int = 0) -> None:
        msgspec.msgpack.encode(change)
        sent.append(time.process_time())
        if reply is not None:
            reply.set_result(None)

    client.session.send = send
    began = time.process_time()
    _held = start(client)
    return sent[0] - began, time.process_time() - began


def _dasks(client: Any, start: Start) -> tuple[float, float]:
    """Its scheduler is in this process, and must order the graph before any task starts."""
    known = client.cluster.scheduler.tasks
    while known:
        time.sleep(0.05)
    began = time.process_time()
    _held = start(client)
    while not known:
        time.sleep(0.05)
    client.scheduler_info()
    return (time.process_time() - began,) * 2


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.client_cost", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(JOBS))
    parser.add_argument("--sizes", type=int, nargs="+", default=[10_000, 100_000], help="in tasks")
    parser.add_argument("--dask", action="store_true")
    options = parser.parse_args()
    if options.dask:
        from distributed import Client
    else:
        from slackwater import Client  # type: ignore[assignment]
    print(f"{'µs a task':16}{'size':>10}{'building':>10}{'to first':>10}{'sending':>10}")
    with Client(n_workers=0, dashboard_address=None) as client:
        for name in options.names or JOBS:
            for size in options.sizes:
                gc.collect()
                began = time.process_time()
                start = JOBS[name](size)
                seconds = [time.process_time() - began]
                seconds += (_dasks if options.dask else _ours)(client, start)
                del start
                figures = "".join(f"{each / size * 1e6:10.1f}" for each in seconds)
                print(f"{name:16}{size:10,}{figures}", flush=True)


if __name__ == "__main__":
    main()
