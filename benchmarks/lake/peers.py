"""Times the night on a data lake beside Spark and Daft, on one machine, and checks every row.

    python -m benchmarks.lake.peers slackwater spark daft --folder DIR --files 128 512

The bucket is in a real S3 server: SeaweedFS, whose `weed` must be on PATH, with its usual ports
free. Each system has the same slots and memory. Spark and Daft read the input twice, which is
quicker for them than keeping its rows. Spark's Python package has no S3 connector, so it reads and
writes the local disk, which flatters it. Times leave out a system's start.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import multiprocessing
import os
import socket
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import pandas as pd
import s3fs

from benchmarks.lake import head, machine, night
from benchmarks.lake.__main__ import NUMBERS
from slackwater import Client
from slackwater.bench.audit import Audit

PORT, START_SECONDS = 8333, 60
STORAGE = {"key": "dummy", "secret": "dummy", "endpoint_url": f"http://127.0.0.1:{PORT}"}
SERVER = (
    "weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -volume.max=200 "
    "-master.volumeSizeLimitMB=4000 -s3 -s3.config=users.json"
)
Night = Callable[[], list[float]]  # which writes the scores, and returns the model


def _slackwater(options: Namespace, _: Path) -> Night:
    size = {"threads_per_worker": options.slots, "memory_limit": options.cap_mib << 20}
    client = Client(n_workers=options.workers, dashboard_address=None, **size)

    def run() -> list[float]:
        with client.as_current():
            return night.night(STORAGE, lambda _: None)

    return run


def _daft(options: Namespace, _: Path) -> Night:
    os.environ["DAFT_MEMORY_LIMIT"] = str(options.workers * options.cap_mib << 20)
    import daft
    from daft import col

    daft.set_runner_native(num_threads=options.workers * options.slots)
    keys = {"key_id": "dummy", "access_key": "dummy", "region_name": "us-east-1"}
    s3 = daft.io.S3Config(endpoint_url=STORAGE["endpoint_url"], use_ssl=False, **keys)
    daft.set_planning_config(default_io_config=daft.io.IOConfig(s3=s3))

    def run() -> list[float]:
        visits, articles = (daft.read_parquet(f"s3://lake/{e}/*") for e in ("visits", "articles"))
        rows = visits.where(col("state") != "cancelled").join(articles, on="article", how="left")
        rows = rows.with_column("paid", (paid := col("cents") * col("count")))
        sums = paid.sum().alias("paid"), paid.count().alias("times"), col("minutes").sum()
        model = _model(rows.groupby("shopper").agg(*sums).to_pandas())
        worth = night.worth(col, model)
        score = (worth / (worth.abs() + 5000)).cast(daft.DataType.float32()).alias("score")
        rows.select(*night.KEPT[:3], score).write_parquet("s3://out/scores")
        return model

    return run


def _spark(options: Namespace, scores: Path) -> Night:
    from pyspark.sql import SparkSession, functions

    heap = int(options.workers * options.cap_mib / 1.1)  # Spark wants a tenth more, outside it
    builder = SparkSession.builder.master(f"local[{options.workers * options.slots}]")
    settings = {"spark.driver.memory": f"{heap}m", "spark.ui.enabled": "false"}
    session, col = builder.config(map=settings).getOrCreate(), functions.col
    session.range(10**7).groupBy(col("id") % 7).count().collect()  # warms the JVM up
    (folder := scores.with_name("visits")).mkdir()
    for name, path in _visits(options).items():
        os.link(path, folder / name)

    def run() -> list[float]:
        articles = functions.broadcast(session.read.parquet(str(machine.articles_path(options))))
        rows = session.read.parquet(str(folder)).where(col("state") != "cancelled")
        rows = rows.join(articles, "article", "left").withColumn(
            "paid", col("cents") * col("count")
        )
        sums = [functions.sum(each).alias(each) for each in ("paid", "minutes")]
        by_shopper = rows.groupBy("shopper").agg(*sums, functions.count("paid").alias("times"))
        model = _model(by_shopper.toPandas())
        worth = night.worth(col, model)
        score = (worth / (functions.abs(worth) + 5000)).cast("float").alias("score")
        rows.select(*night.KEPT[:3], score).write.parquet(str(scores))
        return model

    return run


SYSTEMS = {"slackwater": _slackwater, "daft": _daft, "spark": _spark}


def _model(shoppers: pd.DataFrame) -> list[float]:
    return night.solve([night.normal_equations(shoppers.astype("int64"))])


def _visits(options: Namespace) -> dict[str, Path]:
    paths = machine.input_paths(options)
    return {f"{n:07}.parquet": paths[n % len(paths)] for n in range(options.files)}


def _timed(system: str, options: Namespace, scores: Path) -> tuple[float, int, list[float]]:
    """In a process of its own. Gives its seconds, the peak of all its processes, and its model."""
    run = SYSTEMS[system](options, scores)
    with Audit([os.getpid()], 1 << 60) as audit:
        began, model = time.monotonic(), run()
        return time.monotonic() - began, audit.usage().peak, model


def _checksum(name: str) -> int:
    storage = STORAGE if name.startswith("s3:") else None
    return night.checksum(pd.read_parquet(name, storage_options=storage, use_threads=False))


@contextlib.contextmanager
def _serving(folder: Path) -> Iterator[Any]:
    """Gives a file system for the server."""
    user = {"name": "user", "credentials": [{"accessKey": "dummy", "secretKey": "dummy"}]}
    with tempfile.TemporaryDirectory(dir=folder) as home:
        users = {"identities": [user | {"actions": ["Admin"]}]}
        Path(home, "users.json").write_text(json.dumps(users))
        with subprocess.Popen(SERVER.split(), cwd=home, stderr=subprocess.DEVNULL) as server:
            try:
                _wait_for(server)
                yield s3fs.S3FileSystem(use_listings_cache=False, **STORAGE)
            finally:
                server.kill()


def _wait_for(server: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + START_SECONDS
    while server.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT)):
            return
        time.sleep(0.2)
    raise RuntimeError(f"the S3 server did not start: {SERVER}")


def _compare(options: Namespace, fs: Any) -> bool:
    """Returns whether every answer was right."""
    expected, are_right = head.expected(options), True
    inputs = {f"lake/visits/{name}": str(path) for name, path in _visits(options).items()}
    inputs["lake/articles/0.parquet"] = str(machine.articles_path(options))
    fs.mkdir("lake")
    fs.put([*inputs.values()], [*inputs], batch_size=8)
    for system in options.systems:
        fs.mkdir("out")
        fs.pipe("out/ready", bytes(1 << 16))  # the first write makes a bucket's volumes
        with tempfile.TemporaryDirectory(dir=options.folder) as local:
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as own:
                timing = own.submit(_timed, system, options, Path(local, "scores"))
                seconds, peak, model = timing.result()
            names = [f"s3://{each}" for each in fs.glob("out/scores/*.parquet")]
            names += map(str, Path(local).glob("scores/*.parquet"))
            with machine.pool() as processes:
                checksum = sum(processes.map(_checksum, names, 1))
        is_right = model == expected["model"] and (checksum - expected["checksum"]) % 2**64 == 0
        figures = f"{seconds:.1f} s, {'right' if is_right else 'WRONG'}, peak {peak >> 20} MiB"
        print(f"{system}, {options.files} files: {figures}", flush=True)
        are_right &= is_right
        fs.rm("out", recursive=True)
    fs.rm("lake", recursive=True)
    return are_right


def main() -> int:
    style = argparse.RawTextHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=style)
    parser.add_argument("systems", nargs="+", choices=SYSTEMS)
    parser.add_argument("--files", type=int, nargs="+", default=[128], help="one night for each")
    for name in "distinct", "rows", "articles", "workers", "slots", "cap-mib":
        default, meaning = NUMBERS[name]
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} ({default})")
    parser.add_argument("--folder", type=Path, required=True, help="on a disk; keeps the input")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1")
    os.environ.update(DO_NOT_TRACK="1", DAFT_PROGRESS_BAR="0", SPARK_LOCAL_IP="127.0.0.1")
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    machine.make_input(options)
    with _serving(options.folder) as fs:
        nights = (Namespace(**vars(options) | {"files": each}) for each in options.files)
        return int(not all([_compare(each, fs) for each in nights]))


if __name__ == "__main__":
    raise SystemExit(main())
