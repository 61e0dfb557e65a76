"""The trade-offs that `benchmarks.compare` has no workload for, on real processes.

python benchmarks/tradeoffs_processes.py WORKLOAD [POLICIES]
"""

import json
import os
import subprocess
import sys
import time

from slackwater import Client, LocalCluster, wait
from slackwater.bench import kernels
from slackwater.config.limits import MIB

NODES = 8
PACE = 0.05
PART = 4 * MIB


def paced(client, function, *columns, **options):
    count = len(columns[0])
    return client.map(
        kernels.at_pace, [PACE] * count, [function] * count, *columns, pure=False, **options
    )


def parts(client, mib, **options):
    count = mib * MIB // PART
    data = paced(client, kernels.noise, [PART] * count, range(count), **options)
    wait(data)
    return data


def scan(client, data, times=1):
    for _ in range(times):
        client.gather(paced(client, kernels.summary, data))


def scans(client):
    """Passes over persisted data that is larger than memory."""
    scan(client, parts(client, 260 * NODES), times=8)


def replaced(client):
    """An old persisted set fills memory and is left alone. Passes go over a new one that fits."""
    old = parts(client, 200 * NODES)
    scan(client, old)
    scan(client, parts(client, 120 * NODES), times=8)


def lopsided(client):
    """One node in four is made to produce more than it holds. Then any node may read it all."""
    producers = list(client.nthreads())[::4]
    scan(client, parts(client, 400 * len(producers), workers=producers), times=2)


def quiet_table(client):
    """A table on every node goes quiet, and other data then needs its memory."""
    table = client.submit(kernels.noise, 96 * MIB, 1)
    client.gather(client.map(kernels.query, range(64 * NODES), table=table, seed=1, pace=PACE))
    time.sleep(1.0)
    scan(client, parts(client, 120 * NODES), times=2)


WORKLOADS = {each.__name__: each for each in (scans, replaced, lopsided, quiet_table)}


def main(workload, policies="default"):
    paths = {"PYTHONPATH": os.pathsep.join(sys.path)}
    with (
        LocalCluster(
            None, NODES, 1, memory_limit="256MiB", policies=policies, env=paths
        ) as cluster,
        Client(cluster) as client,
    ):
        client.run(kernels.import_all, [kernels.__name__])
        started = time.perf_counter()
        WORKLOADS[workload](client)
        seconds = time.perf_counter() - started
        time.sleep(1.0)  # for the last heartbeats
        status = [sys.executable, "-m", "slackwater", "status", "--json"]
        environment = os.environ | {"SLACKWATER_ADDRESS": cluster.scheduler_address}
        totals = json.loads(subprocess.check_output(status, env=environment))["totals"]
    names = "copied", "spilled", "read_back", "dropped"
    sizes = ", ".join(f"{name} {totals[f'bytes_{name}'] / MIB:,.0f}" for name in names)
    print(f"{workload} with {policies}: {seconds:.1f} s; MiB {sizes}")


if __name__ == "__main__":
    main(*sys.argv[1:])
