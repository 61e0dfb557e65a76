"""Times Dask's readers on a stand-in for S3 that answers each request after 100 ms.

python -m benchmarks.remote_reads slackwater distributed
"""

from __future__ import annotations

import contextlib
import http.server
import importlib
import multiprocessing
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

LATENCY, FILES, ROWS = 0.1, 400, 50_000
WORKERS, SLOTS, CAP = 2, 2, "4GiB"


class Bucket(http.server.SimpleHTTPRequestHandler):
    """Serves a folder's folders as buckets, to be read and listed."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    root: Path
    latency: float

    def do_GET(self) -> None:
        time.sleep(self.latency)
        url, status = urlsplit(self.path), 200
        path = self.root / url.path.lstrip("/")
        if "list-type" in url.query:
            body = _listing(path, parse_qs(url.query).get("prefix", [""])[0])
        elif not path.is_file():
            status, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        elif span := self.headers.get("Range"):
            start, end = map(int, span.removeprefix("bytes=").split("-"))
            status, body = 206, path.read_bytes()[start : end + 1]
        else:
            body = path.read_bytes()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def log_message(self, *_: Any) -> None:
        pass


def _listing(bucket: Path, prefix: str) -> bytes:
    rows = [
        f"<Contents><Key>{each.relative_to(bucket)}</Key><Size>{each.stat().st_size}</Size>"
        '<ETag>"0"</ETag></Contents>'
        if each.is_file()
        else f"<CommonPrefixes><Prefix>{each.relative_to(bucket)}/</Prefix></CommonPrefixes>"
        for each in sorted(bucket.glob(f"{prefix}*"))
    ]
    count = f"<KeyCount>{len(rows)}</KeyCount>"
    return f"<ListBucketResult>{count}{''.join(rows)}</ListBucketResult>".encode()


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_: Any) -> None:
        pass


@contextlib.contextmanager
def serving(root: Path, latency: float) -> Iterator[dict[str, Any]]:
    """Gives its storage options."""
    Bucket.root, Bucket.latency = root, latency
    with _Server(("127.0.0.1", 0), Bucket) as server:
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
        process.start()
        try:
            url, region = f"http://127.0.0.1:{server.server_port}", {"region_name": "us-east-1"}
            yield {"key": "dummy", "secret": "dummy", "endpoint_url": url, "client_kwargs": region}
        finally:
            process.kill()
            process.join()


def write(bucket: Path) -> int:
    """The same numbers in each format. Returns their sum."""
    import numpy as np
    import pandas as pd
    import zarr

    numbers = np.random.default_rng(0).integers(0, 1000, (FILES, ROWS))
    zarr.create_array(bucket / "zarr", data=numbers, chunks=(1, ROWS))
    for kind in "parquet", "csv":
        (bucket / kind).mkdir()
        for number, row in enumerate(numbers):
            save = getattr(pd.DataFrame({"n": row}), f"to_{kind}")
            save(bucket / kind / f"{number}.{kind}", index=False)
    return int(numbers.sum())


def jobs(options: dict[str, Any]) -> dict[str, Callable[[], Any]]:
    import dask.array as da
    import dask.dataframe as dd

    return {
        "parquet": lambda: dd.read_parquet("s3://data/parquet", storage_options=options).n,
        "csv": lambda: dd.read_csv("s3://data/csv/*.csv", storage_options=options).n,
        "zarr": lambda: da.from_zarr("s3://data/zarr", storage_options=options),
    }


def main(systems: list[str]) -> None:
    size = {"n_workers": WORKERS, "threads_per_worker": SLOTS, "memory_limit": CAP}
    with tempfile.TemporaryDirectory() as root, serving(Path(root), LATENCY) as options:
        total = write(Path(root) / "data")
        for system in systems:
            with importlib.import_module(system).Client(**size, dashboard_address=None):
                for name, job in jobs(options).items():
                    numbers, began = job(), time.perf_counter()
                    assert numbers.sum().compute() == total
                    print(f"{name} on {system}: {time.perf_counter() - began:.1f} s", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
