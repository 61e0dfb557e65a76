"""What naming tasks costs: a script with and without `--restarts`, and a cached read of many files.

python -m benchmarks.reuse [--workers 8] [--scale 1] [--files 300000]
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd

from slackwater import Client, LocalCluster, wait

NIGHT = """
import sys, time, dask.array as da, dask.dataframe as dd, numpy as np, pandas as pd
from slackwater import Client

def part(number):
    rng, rows = np.random.default_rng(number), scaled(10**6)
    return pd.DataFrame({"k": rng.integers(0, 10**5, rows), "v": rng.random(rows)})

def scaled(count, scale=float(sys.argv[1])):
    return max(int(count * scale), 2)

with Client() as client:
    client.gather(client.map(part, range(scaled(32))))
    frame = dd.from_map(part, range(scaled(400)), meta={"k": "i8", "v": "f8"})
    for name, work in {
        "shuffle": lambda: frame.shuffle("k").map_partitions(len).sum().compute(),
        "tiny blocks": lambda: (da.ones((scaled(10_000), 1_000), chunks=10) + 1).sum().compute(),
        "empty map": lambda: client.gather(client.map(abs, range(scaled(100_000)))),
        "round trips": lambda: [client.submit(abs, n).result() for n in range(scaled(500))],
    }.items():
        began = time.perf_counter()
        work()
        print(f"{name} {time.perf_counter() - began:.2f} s", end="; ")
"""


def time_scripts(cluster: LocalCluster, folder: Path, scale: float) -> None:
    (script := folder / "night.py").write_text(NIGHT)
    command = [sys.executable, "-m", "slackwater", "submit", "--follow"]
    command.append(f"--address={cluster.scheduler_address}")
    environment = os.environ | {"SLACKWATER_TOKEN": cluster.token}
    for restarts in (0, 0, 1):  # the first warms the workers up
        words = [*command, f"--restarts={restarts}", str(script), str(scale)]
        ended = subprocess.run(words, env=environment, capture_output=True, text=True, check=True)
        print(f"--restarts {restarts}: {ended.stdout}")


def time_cache(client: Client, folder: Path, files: int) -> None:
    def write(number: int, data: bytes) -> None:
        (folder / f"{number:07}.parquet").write_bytes(data)

    def load(label: str, cache: bool) -> dd.DataFrame:
        began = time.perf_counter()
        with dask.annotate(cache=cache):
            frame = dd.read_parquet(folder).map_partitions(abs, meta={"v": "i8"}).persist()
        sent = time.perf_counter() - began
        wait(frame)
        took = time.perf_counter() - began
        print(f"{label}: sent in {sent:.1f} s, done in {took:.1f} s", client.report()["cache"])
        return frame

    data = pd.DataFrame({"v": [1]}).to_parquet()
    for number in range(files):
        write(number, data)
    load("no cache", False)
    held = [load("first", True)]
    write(files - 1, pd.DataFrame({"v": [2]}).to_parquet())
    held.append(load("one file changed", True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--scale", type=float, default=1.0, help="of the scripts; 0 skips them")
    parser.add_argument("--files", type=int, default=300_000, help="0 skips the cache")
    options = parser.parse_args()
    size = {"n_workers": options.workers, "threads_per_worker": 3, "memory_limit": "4GiB"}
    with LocalCluster(**size) as cluster, Client(cluster) as client:
        if options.scale:
            with tempfile.TemporaryDirectory() as folder:
                time_scripts(cluster, Path(folder), options.scale)
        if options.files:
            with tempfile.TemporaryDirectory() as folder:
                time_cache(client, Path(folder), options.files)


if __name__ == "__main__":
    main()
