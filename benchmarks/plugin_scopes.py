"""Times tasks that read a large model in a plugin, under each scope."""

from __future__ import annotations

import argparse
import time
from typing import Any

import numpy as np

from slackwater import Client, LocalCluster, WorkerPlugin, get_worker


class Plain(WorkerPlugin):
    def __init__(self, mib: int, scope: str | None) -> None:
        self.mib, self.scope = mib, scope

    def setup(self, worker: Any) -> None:
        worker.model = np.ones(self.mib << 17)


class WithTeardown(Plain):
    def teardown(self, worker: Any) -> None:
        del worker.model


def predict(index: int, seconds: float) -> float:
    time.sleep(seconds)
    return float(vars(get_worker())["model"][index])


def timed(client: Client, count: int, seconds: float) -> float:
    began = time.perf_counter()
    assert sum(client.gather(client.map(predict, range(count), seconds=seconds))) == count
    return time.perf_counter() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=400)
    parser.add_argument("--tasks", type=int, default=100)
    options = parser.parse_args()
    for kind, scope in (Plain, None), (WithTeardown, "worker"), (WithTeardown, None):
        with (
            LocalCluster(n_workers=1, threads_per_worker=4, memory_limit="1GiB") as cluster,
            Client(cluster) as client,
        ):
            client.register_plugin(kind(options.mib, scope))
            slow, quick = timed(client, options.tasks, 0.1), timed(client, 50 * options.tasks, 0)
        print(f"{kind.__name__}, scope {scope}: slow tasks {slow:.2f} s, empty ones {quick:.2f} s")


if __name__ == "__main__":
    main()
