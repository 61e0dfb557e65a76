"""One machine's part: its copy of the bucket, its workers, and the check of what they wrote."""

from __future__ import annotations

import contextlib
import mmap
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from functools import cache, partial
from multiprocessing.connection import Connection
from pathlib import Path

import pandas as pd

from benchmarks.lake import night
from benchmarks.lake.bucket import Bucket
from benchmarks.lake.meters import Meter
from slackwater.bench.audit import Audit

CORES = len(os.sched_getaffinity(0))
CORES_A_SERVER = 4


def pool() -> multiprocessing.pool.Pool:
    return multiprocessing.get_context("spawn").Pool(CORES)


def input_paths(options: Namespace) -> list[Path]:
    kind = f"{options.rows}-{options.articles}"
    return [options.folder / f"visits-{kind}-{each}.parquet" for each in range(options.distinct)]


def articles_path(options: Namespace) -> Path:
    return options.folder / f"articles-{options.articles}.parquet"


@cache
def indexed(path: Path) -> pd.DataFrame:
    articles = pd.read_parquet(path, columns=["article", "cents", "profit"]).set_index("article")
    articles.index.get_indexer(articles.index[:1])  # which builds its hash table
    return articles


def _make(options: Namespace, number: int) -> None:
    if (path := [*input_paths(options), articles_path(options)][number]).exists():
        return
    if number == options.distinct:
        frame = night.articles(options.articles)
    else:
        frame = night.visits(number, options.rows, options.articles)
    frame.to_parquet(draft := path.with_suffix(".draft"), index=False)
    draft.rename(path)


def make_input(options: Namespace) -> None:
    with pool() as processes:
        processes.map(partial(_make, options), range(options.distinct, -1, -1), 1)


@contextlib.contextmanager
def serving(options: Namespace) -> Iterator[tuple[list[int], Path]]:
    """Gives the servers' ids, and the folder of what is written. That is in memory, since a real
    bucket would not take the disk's time."""
    make_input(options)
    paths = input_paths(options)
    inputs = {f"visits/{n:07}.parquet": paths[n % len(paths)] for n in range(options.files)}
    inputs["articles/0.parquet"] = articles_path(options)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as outputs:
        start = partial(multiprocessing.get_context("fork").Process, args=[options.port + 2])
        serve = Bucket(inputs, Path(outputs)).serve
        servers = [start(target=serve) for _ in range(-(-CORES // CORES_A_SERVER))]
        try:
            for each in servers:
                each.start()
            yield [each.pid for each in servers], Path(outputs)
        finally:
            for each in servers:
                each.kill()


def _least_seconds(options: Namespace, path: Path) -> float:
    return night.least_seconds(str(path), indexed(articles_path(options)))


def _disk_rate(folder: Path, size: int) -> float:
    """Bytes a second that can be written and then read back."""
    with mmap.mmap(-1, size) as data, tempfile.NamedTemporaryFile(dir=folder) as file:
        data.write(os.urandom(4096) * (size // 4096))
        descriptor, began = os.open(file.name, os.O_RDWR | os.O_DIRECT), time.monotonic()
        os.pwrite(descriptor, data, 0)
        os.fdatasync(descriptor)
        os.preadv(descriptor, [data], 0)
        os.close(descriptor)
        return size / (time.monotonic() - began)


def _written_checksum(path: Path) -> int:
    return night.checksum(pd.read_parquet(path, use_threads=False))


def take_part(options: Namespace, head: Connection, outputs: Path, servers: list[int]) -> None:
    with pool() as processes:
        seconds = processes.map(partial(_least_seconds, options), input_paths(options), 1)
    facts = {
        "cores": CORES,
        "files_a_second": CORES * len(seconds) / sum(seconds),
        "disk_rate": _disk_rate(options.folder, min(options.cap_mib << 19, 1 << 29)),
    }
    name, spill = options.host, tempfile.mkdtemp(dir=options.folder)
    command = [sys.executable, "-m", "slackwater", "worker", f"tcp://{options.head}:{options.port}"]
    command += ["--host", options.host, "--slots", str(options.slots)]
    command += ["--memory-limit", f"{options.cap_mib}MiB"]
    workers = [
        subprocess.Popen([*command, "--name", f"{name}/{n}", "--spill-dir", f"{spill}/{n}"])
        for n in range(options.workers)
    ]
    try:
        pids = [each.pid for each in workers]
        with Audit(pids, options.cap_mib << 20) as audit:
            meter = Meter(options.folder, pids, servers)
            head.send(name)
            head.recv()  # the night is over
            facts |= {"peak": audit.usage().peak, "readings": list(meter.readings)}
    finally:
        for each in workers:
            each.kill()
            each.wait()
        shutil.rmtree(spill)
    with pool() as processes:
        facts["checksum"] = sum(processes.map(_written_checksum, outputs.glob("[!.]*"), 1))
    head.send(facts)
