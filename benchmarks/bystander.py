"""Runs small jobs beside a large one on a cluster that is up, and times both through any faults.

    python benchmarks/bystander.py tcp://a:8786,tcp://b:8786

It waits for the large job to start, and ends with it. Small jobs start at a fixed rate however long
earlier ones take, so an outage counts in full. With no address it tries itself on a local cluster.
"""

from __future__ import annotations

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import dask

from slackwater import Client

LARGE = 100_000  # tasks
SMALL_JOBS_A_SECOND = 4
SAMPLE_SECONDS = 0.5


def small_job(client: Client, number: int, due: float) -> float:
    total = dask.delayed(sum)([dask.delayed(abs)(-number) for _ in range(10)])
    if (answer := client.compute(total).result()) != 10 * number:
        raise AssertionError(f"small job {number} gave {answer}")
    return time.monotonic() - due


def small_jobs(client: Client, ended: threading.Event) -> list[float]:
    runs, due = [], time.monotonic()
    with ThreadPoolExecutor(1000) as pool:
        while not (runs and ended.wait(max(due - time.monotonic(), 0))):
            runs.append(pool.submit(small_job, client, len(runs), due))
            due += 1 / SMALL_JOBS_A_SECOND
    return [run.result() for run in runs]


def large_job(status: dict[str, Any]) -> dict[str, Any] | None:
    return next((job for job in status["jobs"] if job["tasks"] >= LARGE), None)


def follow(client: Client) -> float:
    """Returns the longest time between two samples in which the large job's count had grown."""
    finished, longest, grown = 0, 0.0, time.monotonic()
    while True:
        status = client.ask("status")
        if job := large_job(status):
            if job["finished"] > finished:
                longest = max(longest, (time.monotonic() - grown) * bool(finished))
                grown = time.monotonic()
            finished = job["finished"] or min(finished, 1)
            workers, lost = len(status["workers"]), status["totals"]["workers_lost"]
            print(f"{time.time():.1f} {finished} tasks, {workers} workers, {lost} lost", flush=True)
            if job["state"] != "running":
                return longest
        time.sleep(SAMPLE_SECONDS)


def watch(client: Client) -> None:
    while not large_job(client.ask("status")):
        time.sleep(SAMPLE_SECONDS)
    ended = threading.Event()
    with ThreadPoolExecutor() as pool:
        small = pool.submit(small_jobs, client, ended)
        try:
            gap = follow(client)
        finally:
            ended.set()
    print("small jobs:", *(f"{each:.2f}" for each in small.result()))
    times, status = sorted(small.result()), client.ask("status")
    figures = {
        "longest gap": round(gap, 1),
        "small jobs": len(times),
        "median, p99, longest": [
            round(times[int(at * (len(times) - 1))], 2) for at in (0.5, 0.99, 1)
        ],
        "workers": len(status["workers"]),
        "recomputed": status["totals"]["tasks_recomputed"],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    with Client(sys.argv[1], timeout=600) if sys.argv[1:] else Client(n_workers=1) as own:
        large = [] if sys.argv[1:] else own.map(abs, range(LARGE))
        watch(own)
