"""Writes a state folder for `test_old_values`. Run it with the Python of 0.1:

    python tests/upgrade/write_columns.py columns-1.tar.xz

Later releases store missing numbers, slices of text and broadcast arrays with other bytes.
"""

import sys
import tarfile
import tempfile
import time

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd

from slackwater import Client, LocalCluster


def collections():
    n = np.arange(1, 1201)
    maybe = pd.arrays.IntegerArray(n, n % 5 == 0)
    frame = dd.from_pandas(pd.DataFrame({"v": n, "text": n.astype(str), "maybe": maybe}), 3)
    square = da.arange(40_000, chunks=10_000).reshape(200, 200)
    return {"frame": frame.assign(more=frame.maybe + 1).shuffle("v"), "means": square.mean(0)}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as state:
        settings = {"memory_limit": "512MiB", "state_dir": state, "drain_timeout": 1}
        with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster, name="a") as client:
            for name, lazy in collections().items():
                (seen := lazy.persist()).compute()
                client.publish_dataset(**{name: seen})
            time.sleep(3)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(state, "state")
