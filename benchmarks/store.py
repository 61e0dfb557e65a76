"""Times a dataset's way into a store and back: `python -m benchmarks.store URL COUNT KIB`."""

import os
import sys
import time
import zlib
from contextlib import contextmanager

from slackwater import Client, LocalCluster


def main(url: str, count: int, size: int, workers: int = 2) -> None:
    @contextmanager
    def timed(what: str):
        began = time.monotonic()
        yield
        seconds = time.monotonic() - began
        print(f"{what}: {seconds:.1f} s, {count * size / seconds / 2**20:.0f} MiB/s", flush=True)

    def until_stored(results: int) -> None:
        while client.ask("status")["store"]["results"] != results:
            time.sleep(0.05)

    settings = {"n_workers": workers, "threads_per_worker": 1, "memory_limit": "2GiB"}
    with LocalCluster(store=url, **settings) as cluster, Client(cluster) as client:
        parts = client.map(os.urandom, [size] * count, pure=False)
        expected = client.gather(client.map(zlib.crc32, parts, pure=False))
        print("overhead in MiB:", client.ask("workers")[0]["overhead"] >> 20)
        with timed("write and read back"):
            client.publish_dataset(parts=parts)
            until_stored(count)
        with timed("shrink to nothing"):
            cluster.scale(0)
        cluster.scale(workers)
        with timed("use on new workers"):
            assert client.gather(client.map(zlib.crc32, parts, pure=False)) == expected


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]) << 10)
