"""Times nights that read and write a stand-in for S3: 40 ms a request, and 80 MB/s a connection.

python -m benchmarks.remote_reads slackwater distributed [--nights csv zarr] [--busy 0.2]

Each night has a new cluster. `--busy` is the share of requests that are answered with 503.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import importlib
import multiprocessing
import os
import random
import socket
import tempfile
import time
from bisect import insort
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
from aiohttp import web

from benchmarks.lake import bucket

WORKERS, SLOTS, CAP = 1, 4, "2GiB"
SCALE = 1.0  # of the number of files


class Folder(bucket.Bucket):
    """Serves a folder's files as any bucket, and whatever is written to it."""

    busy = 0.0

    async def _answer(self, request: web.Request) -> web.StreamResponse:
        await asyncio.sleep(bucket.SECONDS_A_REQUEST)
        key = request.match_info["key"].lstrip("/")
        if random.random() < self.busy:
            await request.read()
            return bucket._xml("Error", "<Code>SlowDown</Code>", status=503)
        if not key:
            return self._listing(request, self._names)
        if request.method in ("PUT", "POST"):
            answer = await self._write(request, path := self._outputs / key.replace("/", "-"))
            if path.exists() and key not in self._inputs:
                self._inputs[key], self._sizes[path] = path, path.stat().st_size
                insort(self._names, key)
            return answer
        if key not in self._inputs:
            return bucket._xml("Error", "<Code>NoSuchKey</Code>", status=404)
        with contextlib.suppress(AttributeError, ConnectionError):  # its client wants no more
            return await self._read(request, self._inputs[key])
        return web.Response()


@contextlib.contextmanager
def serving(root: Path, latency: float, busy: float = 0.0) -> Iterator[dict[str, Any]]:
    """Gives its storage options."""

    def serve() -> None:
        bucket.SECONDS_A_REQUEST, Folder.busy = latency, busy
        files = {str(each.relative_to(root)): each for each in root.rglob("*") if each.is_file()}
        app = web.Application(client_max_size=1 << 40)
        app.router.add_route("*", "/{bucket}{key:.*}", Folder(files, Path(outputs))._answer)
        web.run_app(app, sock=listener, print=None, loop=asyncio.new_event_loop())

    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    with listener, tempfile.TemporaryDirectory() as outputs:
        (process := multiprocessing.get_context("fork").Process(target=serve)).start()
        try:
            url, region = f"http://127.0.0.1:{listener.getsockname()[1]}", "us-east-1"
            keys = {"key": "dummy", "secret": "dummy", "client_kwargs": {"region_name": region}}
            yield {**keys, "endpoint_url": url}
        finally:
            process.kill()
            process.join()


def _table(folder: Path, kind: str, files: int, rows: int, columns: int, **options: Any) -> int:
    """The files are links to one. Returns the sum of the column c1."""
    numbers = np.random.default_rng(0).integers(0, 2**32, (rows, columns))
    frame = pd.DataFrame(numbers).add_prefix("c")
    getattr(frame, f"to_{kind}")(first := folder / f"0.{kind}", index=False, **options)
    for number in range(1, count := max(int(files * SCALE), 2)):
        os.link(first, folder / f"{number}.{kind}")
    return int(frame.c1.sum()) * count


def _array(folder: Path, chunks: int, length: int) -> int:
    import zarr

    numbers, count = np.random.default_rng(0).integers(0, 2**32, length), int(chunks * SCALE)
    zarr.create_array(folder, shape=length * count, chunks=(length,), dtype=int)[:length] = numbers
    for number in range(1, count):
        os.link(folder / "c" / "0", folder / "c" / str(number))
    return int(numbers.sum()) * count


def _all_columns(**given: Any) -> Any:
    return dd.read_parquet("s3://data/in", **given).sum().compute().c1


def _five_columns(**given: Any) -> Any:
    columns = ["c1", "c40", "c80", "c81", "c150"]
    return dd.read_parquet("s3://data/in", **given)[columns].sum().compute().c1


def _filtered(**given: Any) -> Any:
    return dd.read_parquet("s3://data/in", filters=[("c0", ">=", 0)], **given).c1.sum().compute()


def _copied(**given: Any) -> Any:
    dd.read_parquet("s3://data/in", **given).to_parquet("s3://data/out", **given)
    return dd.read_parquet("s3://data/out", **given).c1.sum().compute()


def _by_day(**given: Any) -> Any:
    rows = dd.read_parquet("s3://data/in", **given)
    rows.assign(day=rows.c0 % 20).to_parquet("s3://data/out", partition_on="day", **given)
    return dd.read_parquet("s3://data/out", **given).c1.sum().compute()


def _csv(**given: Any) -> Any:
    return dd.read_csv("s3://data/in/*.csv", blocksize="32MB", **given).c1.sum().compute()


def _zarr(**given: Any) -> Any:
    (da.from_zarr("s3://data/in", **given) * 2).to_zarr("s3://data/out", **given)
    return da.from_zarr("s3://data/out", **given).sum().compute() // 2


NIGHTS: dict[str, Any] = {  # how to make the input, and the job
    "small-files": (lambda to: _table(to, "parquet", 1200, 10_000, 4), _all_columns),
    "large-files": (lambda to: _table(to, "parquet", 48, 1_000_000, 8), _all_columns),
    "wide-files": (
        lambda to: _table(to, "parquet", 200, 40_000, 200, row_group_size=10_000),
        _five_columns,
    ),
    "filters": (lambda to: _table(to, "parquet", 400, 100_000, 8), _filtered),
    "copy": (lambda to: _table(to, "parquet", 48, 500_000, 8), _copied),
    "partition-on": (lambda to: _table(to, "parquet", 24, 200_000, 4), _by_day),
    "csv": (lambda to: _table(to, "csv", 12, 2_500_000, 4), _csv),
    "small-csv": (lambda to: _table(to, "csv", 800, 5_000, 4), _csv),
    "zarr": (lambda to: _array(to, 48, 4_000_000), _zarr),
    "small-zarr": (lambda to: _array(to, 600, 100_000), _zarr),
}


def main(arguments: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+")
    parser.add_argument("--nights", nargs="+", choices=NIGHTS, default=list(NIGHTS))
    parser.add_argument("--busy", type=float, default=0.0)
    options = parser.parse_args(arguments)
    size = {"n_workers": WORKERS, "threads_per_worker": SLOTS, "memory_limit": CAP}
    for name in options.nights:
        with tempfile.TemporaryDirectory() as root:
            (folder := Path(root) / "in").mkdir()
            make, job = NIGHTS[name]
            total = make(folder)
            for system in options.systems:
                with (
                    serving(Path(root), bucket.SECONDS_A_REQUEST, options.busy) as given,
                    importlib.import_module(system).Client(**size, dashboard_address=None),
                ):
                    began = time.perf_counter()
                    assert job(storage_options=given) == total
                    print(f"{name} on {system}: {time.perf_counter() - began:.1f} s", flush=True)


if __name__ == "__main__":
    main()
