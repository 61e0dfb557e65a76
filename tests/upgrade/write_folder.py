"""Writes a state folder for `test_old_folders`. Run it with a release's Python:

    python tests/upgrade/write_folder.py tests/upgrade/format-1.tar.xz

No function is defined here: it would be stored as bytecode, which only one Python can read.
"""

import operator
import os
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd

from slackwater import Client, LocalCluster, fire_and_forget, wait

MODULE = """
import os, pathlib

def triple(x):
    return 3 * x

def last_digit(x):
    return x % 10

def leave_mark():
    pathlib.Path(os.environ["MARK"]).write_text("ran")
"""

with tempfile.TemporaryDirectory() as folder:
    state, module = Path(folder, "state"), Path(folder, "old_helpers.py")
    module.write_text(MODULE)
    settings = {"memory_limit": "512MiB", "state_dir": str(state), "restart": False}
    with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster, name="ann") as client:
        client.upload_file(module)
        sys.path.append(folder)
        import old_helpers

        table = pd.DataFrame({"key": np.arange(600) % 7, "value": np.arange(600.0)})
        large = client.scatter(np.arange(20_000))
        seen = client.submit(np.multiply, large, 2)
        seen_frame = client.submit(pd.DataFrame.cumsum, table)
        client.gather([seen, seen_frame])
        failed = client.submit(operator.truediv, 1, 0)
        halfway = da.arange(100, chunks=25).persist()
        wait([failed, halfway])
        client.publish_dataset(prices=client.scatter("monday"), gone=large)
        client.publish_dataset(prices=client.scatter("tuesday"), override=True)
        client.unpublish_dataset("gone")
        client.publish_dataset(large=large, seen=seen, seen_frame=seen_frame, failed=failed)

        for worker in cluster.workers.values():  # so that all that follows stays unfinished
            os.killpg(worker.pid, signal.SIGKILL)
        frame = dd.from_pandas(table, npartitions=5)
        square = da.arange(3600, chunks=600).reshape(60, 60)
        triple = dask.delayed(old_helpers.triple)
        client.publish_dataset(
            shuffled=frame.shuffle("key", npartitions=4).persist(),
            staged=frame.shuffle("key", max_branch=2).persist(),
            sums=frame.assign(twice=frame.value * 2).groupby("key").twice.sum().persist(),
            joined=frame.merge(frame, on="value").persist(),
            rechunked=square.rechunk((60, 7)).persist(),
            grouped=db.range(100, npartitions=4)
            .groupby(old_helpers.last_digit, shuffle="tasks")
            .persist(),
            total=client.compute((halfway + 1).sum()),
            chain=client.compute(triple(triple(5))),
            mapped=client.map(old_helpers.triple, range(5)),
        )
        fire_and_forget(client.submit(old_helpers.leave_mark))
        client.list_datasets()
        time.sleep(0.5)
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        time.sleep(0.5)
        (state / "token").unlink(missing_ok=True)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(state, "state")
