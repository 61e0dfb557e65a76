"""What it costs to page a task that outgrows its worker, and how near its cap the worker comes.

    python benchmarks/paging.py [--cap MIB] [--times N] [JOB ...]

Each job takes about N times the cap. It runs on a worker that has ample memory, and then on one
that has the cap. The peak counts what the kernel has cached of the files that tasks are paged to.
"""

from __future__ import annotations

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from slackwater import Client, LocalCluster, TaskMemoryError
from slackwater.bench.audit import Audit
from slackwater.config.limits import MIB


def noise(size: int, seed: int = 1) -> Any:
    return np.random.SFC64(seed).random_raw(size // 8)


def passes(size: int) -> Any:
    a = noise(size // 3)
    b = a >> np.uint64(7)
    c = np.cumsum(b)
    return a.sum(), b.sum(), c.sum()


def in_place(size: int) -> Any:
    a = noise(size)
    for _ in range(3):
        a *= np.uint64(3)
    return a.sum()


def sort(size: int) -> Any:
    a = noise(size)
    a.sort()
    return a[:: len(a) // 100].tolist()


def objects(size: int) -> Any:
    rows = [f"customer {n:>40}" for n in range(size // 120)]
    return sum(map(len, rows)), rows[len(rows) // 2]


def appends(size: int) -> Any:
    piece, whole = noise(MIB).tobytes(), bytearray()
    for _ in range(size // MIB):
        whole += piece
    return np.frombuffer(whole, np.uint64).sum()


def threads(size: int) -> Any:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(passes, [size // 8] * 8))


def files(size: int) -> Any:
    with tempfile.TemporaryFile() as file:
        noise(size).tofile(file)
        file.seek(0)
        return np.frombuffer(file.read(), np.uint64).sum()


def forks(size: int) -> Any:
    a, context = noise(size), multiprocessing.get_context("fork")
    sums = context.SimpleQueue()
    children = [context.Process(target=lambda n=n: sums.put(int(a[n::2].sum()))) for n in range(2)]
    for each in children:
        each.start()
    a += np.uint64(1)
    return sorted(sums.get() for _ in children), a.sum()


def arrow(size: int) -> Any:
    import pyarrow as pa
    import pyarrow.compute as pc

    text = pc.cast(pa.array(noise(size // 8)), pa.large_string())
    return pc.sum(pc.utf8_length(pc.utf8_reverse(text))).as_py()


def polars(size: int) -> Any:
    import polars as pl

    numbers = pl.int_range(size // 24, eager=True)
    return ((numbers * 3).cum_sum() % 1001).sum()


def groups(size: int) -> Any:
    import pandas as pd

    values = noise(size // 6)
    frame = pd.DataFrame({"key": values % np.uint64(100_000), "value": values >> np.uint64(40)})
    return frame.groupby("key").value.sum().max()


def columns(size: int) -> Any:
    a = noise(size).reshape(2048, -1)
    return sum(int(np.sort(a[:, n])[100]) for n in range(a.shape[1]))


def scattered(size: int) -> Any:
    a = noise(size)
    return a[a[: len(a) // 16] % np.uint64(len(a))].sum()


JOBS: dict[str, Callable[[int], Any]] = {
    job.__name__: job
    for job in (
        *(passes, in_place, sort, objects, appends, threads, files, forks),
        *(arrow, polars, groups, columns, scattered),
    )
}


def run(job: Callable[[int], Any], size: int, cap: int) -> tuple[Any, float, int]:
    """Its answer, its seconds and the worker's peak."""
    with (
        LocalCluster(n_workers=1, threads_per_worker=1, memory_limit=cap) as cluster,
        Client(cluster) as client,
        Audit([each.pid for each in cluster.workers.values()], cap) as audit,
    ):
        client.submit(noise, 8).result()
        began = time.perf_counter()
        try:
            answer = client.submit(job, size).result()
        except TaskMemoryError as error:
            answer = error
        return answer, time.perf_counter() - began, audit.usage().peak


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--cap", type=int, default=512)
    parser.add_argument("--times", type=float, default=4)
    parser.add_argument("jobs", nargs="*", default=list(JOBS))
    options = parser.parse_args()
    cap, size = options.cap * MIB, int(options.cap * options.times) * MIB
    print(f"{'job':10} {'ample':>7} {'paged':>7} {'times':>6} {'peak':>5}")
    for name in options.jobs:
        expected, ample, _ = run(JOBS[name], size, 3 * size + cap)
        answer, paged, peak = run(JOBS[name], size, cap)
        verdict = answer if isinstance(answer, Exception) else "" if answer == expected else "WRONG"
        figures = f"{ample:6.1f}s {paged:6.1f}s {paged / ample:6.1f} {peak / cap:5.0%}"
        print(f"{name:10} {figures}  {verdict}", flush=True)


if __name__ == "__main__":
    main()
