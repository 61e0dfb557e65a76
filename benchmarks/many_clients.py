"""Times small jobs while many connected clients take turns, and a large job beside them.

    python -m benchmarks.many_clients --clients 600 --workers 4 --slots 1 --cap 256MiB

Each client needs a few descriptors, so raise `ulimit -n` first.
"""

from __future__ import annotations

import argparse
import importlib
import itertools
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack

from slackwater import Client, LocalCluster, WorkerPlugin, wait

SECONDS = 5.0  # for each kind of small job
LARGE_JOB_SECONDS, TASK_SECONDS = 8.0, 0.01
PAUSE_SECONDS = 0.1  # between small jobs beside the large one


class Connecting(WorkerPlugin):
    scope = "worker"

    def setup(self, worker: object) -> None:
        time.sleep(0.5)

    def teardown(self, worker: object) -> None:
        pass


def small_jobs(clients: Iterator[Client], module: str, goes_on: Callable[[], bool]) -> str:
    def work(number: int) -> int:
        importlib.import_module(module)
        return number

    seconds: list[float] = []
    while goes_on() or len(seconds) < 2:
        began, client = time.perf_counter(), next(clients)
        assert client.gather(client.map(work, range(4))) == [0, 1, 2, 3]
        seconds.append(time.perf_counter() - began)
    cuts = statistics.quantiles(seconds, n=20, method="inclusive")
    return f"{module} {cuts[9] * 1e3:.0f} ms, 95% {cuts[18] * 1e3:.0f}"


def for_a_while() -> Callable[[], bool]:
    end = time.monotonic() + SECONDS
    return lambda: time.monotonic() < end


def beside_a_large_job(owner: Client, clients: Iterator[Client], slots: int) -> str:
    def work(number: int) -> None:
        importlib.import_module("pandas")
        end = time.process_time() + TASK_SECONDS
        while time.process_time() < end:
            pass

    def is_running() -> bool:
        time.sleep(PAUSE_SECONDS)
        return not last.done()

    began = time.perf_counter()
    last = owner.submit(len, owner.map(work, range(int(slots * LARGE_JOB_SECONDS / TASK_SECONDS))))
    small = small_jobs(clients, "pandas", is_running)
    wait(last)
    return f"{small}, beside a job that took {time.perf_counter() - began:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=600)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--cap", default="256MiB")
    options = parser.parse_args()
    shape = {"threads_per_worker": options.slots, "memory_limit": options.cap}
    with LocalCluster(n_workers=options.workers, **shape) as cluster, ExitStack() as stack:
        owner, *others = (
            stack.enter_context(Client(cluster, set_as_default=False))
            for _ in range(options.clients + 1)
        )
        clients = itertools.cycle(others)
        for module in ("json", "pandas", "sqlalchemy"):  # each process imports the last
            print(small_jobs(clients, module, for_a_while()))
        print(beside_a_large_job(owner, clients, options.workers * options.slots))
        owner.register_plugin(Connecting())
        print(small_jobs(clients, "json", for_a_while()), "with a set-up of 0.5 s")


if __name__ == "__main__":
    main()
