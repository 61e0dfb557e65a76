"""Times small jobs while many connected clients take turns.

python -m benchmarks.many_clients [--clients 600] [--slots 2] [--cap 1GiB]
"""

from __future__ import annotations

import argparse
import importlib
import statistics
import time
from contextlib import ExitStack

from slackwater import Client, LocalCluster

MODULES = "json", "numpy", "pandas"  # that each job's tasks import


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=600)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--cap", default="1GiB")
    parser.add_argument("--seconds", type=float, default=20, help="for each module, at most")
    options = parser.parse_args()

    def work(number: int, module: str) -> int:
        importlib.import_module(module)
        return number

    with ExitStack() as stack:
        cluster = LocalCluster(2, threads_per_worker=options.slots, memory_limit=options.cap)
        stack.enter_context(cluster)
        clients = [Client(cluster, set_as_default=False) for _ in range(options.clients)]
        for client in clients:
            stack.enter_context(client)
        for module in MODULES:
            seconds: list[float] = []
            for client in clients:
                began = time.perf_counter()
                assert client.gather(client.map(work, range(4), module=module)) == [0, 1, 2, 3]
                seconds.append(time.perf_counter() - began)
                if sum(seconds) > options.seconds:
                    break
            cuts = statistics.quantiles(seconds, n=20)
            print(f"{module}: median {cuts[9] * 1e3:.1f} ms, 95% {cuts[18] * 1e3:.1f} ms")


if __name__ == "__main__":
    main()
