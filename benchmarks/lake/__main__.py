"""Runs the night on a data lake, checks every row, and says where the time went.

    python -m benchmarks.lake --folder DIR

On several machines, give all the same options and SLACKWATER_TOKEN, with --head and --machines,
and each its own --host. The head runs the scheduler and the script, and the others the workers.
"""

from __future__ import annotations

import argparse
import gzip
import json
import multiprocessing
import os
import secrets
import sys
import time
from multiprocessing.connection import Client, Connection, Listener
from pathlib import Path

from benchmarks.lake import head, machine, tables

HERE = "127.0.0.1"
NUMBERS = {
    "files": (128, "in the bucket"),
    "distinct": (16, "of those that differ; the others repeat them"),
    "rows": (1_500_000, "in the usual file"),
    "articles": (6_000_000, "rows in the lookup table"),
    "machines": (1, "that run workers"),
    "workers": (4, "on each"),
    "slots": (4, "of each worker"),
    "cap-mib": (2048, "of each worker"),
    "port": (8786, "the first of three"),
    "limit": (600, "seconds for the night"),
}


def _join(options: argparse.Namespace, key: bytes) -> Connection:
    deadline = time.monotonic() + options.limit
    while True:
        try:
            return Client((options.head, options.port + 1), authkey=key)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    for name, (default, meaning) in NUMBERS.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} ({default})")
    parser.add_argument("--folder", type=Path, required=True, help="on a disk; keeps the input")
    parser.add_argument("--record", type=Path, help="file for all figures, which tables.py reads")
    parser.add_argument("--head", default=HERE, help="the scheduler's machine")
    parser.add_argument("--host", default=HERE, help="this machine")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1")
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    key = os.environ.setdefault("SLACKWATER_TOKEN", secrets.token_hex(16)).encode()

    with machine.serving(options) as (servers, outputs):

        def take_part() -> None:
            machine.take_part(options, _join(options, key), outputs, servers)

        if options.host != options.head:
            take_part()
            return 0
        if options.head == HERE:
            multiprocessing.get_context("fork").Process(target=take_part).start()
        with Listener((options.head, options.port + 1), backlog=1024, authkey=key) as listener:
            record = head.lead(options, listener)
    if options.record:
        options.record.write_bytes(gzip.compress(json.dumps(record).encode(), 3))
    print(tables.describe(record))
    return 0 if record["is_right"] else 1


if __name__ == "__main__":
    sys.exit(main())
