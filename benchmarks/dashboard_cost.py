"""Times the nightly job with and without an open dashboard, in turn, on one cluster.

    python benchmarks/dashboard_cost.py --nodes 64 --keep-mib 96 --pairs 6

A process of its own asks what the page asks, as often. Drawing is the viewer's cost, not timed.
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import time
from multiprocessing.sharedctypes import Synchronized
from statistics import median
from urllib.parse import urldefrag, urljoin
from urllib.request import ProxyHandler, Request, build_opener

import slackwater
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.observe.access import dashboard_key

POLL_SECONDS = 1.0  # as in page.js


def watch(link: str, key: str, watching: Synchronized[int], polls: Synchronized[int]) -> None:
    opener, since = build_opener(ProxyHandler({})), 0.0
    while True:
        if watching.value:
            url = urljoin(urldefrag(link).url, f"api/overview?since={since}")
            with opener.open(Request(url, headers={"Authorization": f"Bearer {key}"})) as reply:
                since = max([since, *(sample["time"] for sample in json.load(reply)["history"])])
            polls.value += 1
        time.sleep(POLL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--keep-mib", type=int, default=96)
    parser.add_argument("--pairs", type=int, default=6)
    options = parser.parse_args()
    job = Nightly(Size(nodes=options.nodes, keep_mib=options.keep_mib))
    expected = job.reference()
    context = multiprocessing.get_context("spawn")
    watching, polls = context.Value("i", 0), context.Value("i", 0)
    seconds: list[list[float]] = [[], []]
    with (
        slackwater.LocalCluster(
            n_workers=options.nodes, threads_per_worker=1, memory_limit=job.memory_limit
        ) as cluster,
        slackwater.Client(cluster) as client,
    ):
        arguments = cluster.dashboard_link, dashboard_key(cluster.token), watching, polls
        watcher = context.Process(target=watch, args=arguments, daemon=True)
        watcher.start()
        job.run(client)  # a warm-up
        for turn in range(2 * options.pairs):
            while client.ask("status")["tasks"]:
                time.sleep(0.1)
            watching.value = (turn + 1) // 2 % 2  # closed, open, open, closed: drift cancels
            began = time.perf_counter()
            answer = job.run(client)
            seconds[watching.value].append(round(time.perf_counter() - began, 2))
            assert answer == expected
        assert watcher.is_alive()
        watcher.terminate()
    closed, opened = seconds
    cost = f"{median(opened) / median(closed) - 1:+.1%}"
    print(json.dumps({"closed": closed, "open": opened, "polls": polls.value, "cost": cost}))


if __name__ == "__main__":
    main()
