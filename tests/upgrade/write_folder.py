"""Writes a state folder, a spill folder and a scheduler file for `test_old_folders`.

Run it with a release's Python, under a host name of its own, so that the holder of its locks
is on another machine for every reader:

    unshare -ru sh -c 'hostname elsewhere; python tests/upgrade/write_folder.py format-2.tar.xz'

No function is defined here: it would be stored as bytecode, which only one Python can read.
Format 1 came from an earlier form of this script, which had nothing that `since_format_2` reads.
"""

import operator
import os
import signal
import sys
import tarfile
import tempfile
import time
import zlib
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd

from slackwater import (
    Client,
    Event,
    LocalCluster,
    Lock,
    Queue,
    Semaphore,
    Variable,
    fire_and_forget,
    wait,
)

MODULE = """
import os, pathlib

def triple(x):
    return 3 * x

def last_digit(x):
    return x % 10

def leave_mark():
    pathlib.Path(os.environ["MARK"]).write_text("ran")

def draw(repeats):
    return os.urandom(16) * repeats
"""

os.environ["SLACKWATER_TOKEN"] = "the token of the old folders"
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    state, spill, file = (Path(folder, name) for name in ("state", "spill", "scheduler.json"))
    (module := Path(folder, "old_helpers.py")).write_text(MODULE)
    settings = {"memory_limit": "512MiB", "state_dir": str(state), "restart": False}
    settings |= {"local_directory": spill, "scheduler_file": str(file), "drain_timeout": 1}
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

        # Only the spill folder can give these again.
        drawn = client.map(old_helpers.draw, [4, 200, 20_000], pure=False)
        client.publish_dataset(drawn=(drawn, [zlib.crc32(each) for each in client.gather(drawn)]))
        # Its first blocks are cut and spilled. The last must wait for a later version to cut it.
        parts = client.map(table.iloc.__getitem__, [slice(0, 200), slice(200, 400)])
        parts.append(client.submit(table.tail, 200, resources={"LATER": 1}))
        half_cut = dd.from_delayed(parts, meta=table, verify_meta=False).shuffle("key")
        client.publish_dataset(half_cut=half_cut.persist())

        Variable("plain").set("monday")
        Variable("plain").set({"day": "tuesday"})
        Variable("future").set(client.submit(np.add, large, 1))
        Variable("deleted").set(1)
        Variable("deleted").delete()
        queue = Queue("orders", maxsize=5)
        for value in ("taken", "first", client.submit(old_helpers.triple, 4), b"x" * 100_000):
            queue.put(value)
        queue.get()
        Event("started").set()
        held = [Lock("held"), Semaphore(3, "seats")]
        for each in held:
            each.acquire()
        with Lock("released"):
            pass
        client.ask("set_user", name="bob", ticket=11, weight=4, kept_quota=10**9, state_quota=10**8)
        client.ask("set_user", name="eve", ticket=12)
        client.ask("set_user", name="eve", ticket=0)

        time.sleep(3)
        (worker,) = cluster.workers.values()
        worker.terminate()  # so that all that follows stays unfinished
        worker.wait()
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
        graph = {"a": 2, "b": (old_helpers.triple, "a"), "c": (operator.neg, "b")}
        graph |= {"d": (abs, "c"), "e": (sum, ["a", "d", (old_helpers.triple, "d")])}
        client.publish_dataset(plain_graph=client.get(graph, "e", sync=False))
        fire_and_forget(client.submit(old_helpers.leave_mark))
        client.list_datasets()
        time.sleep(0.5)
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        time.sleep(0.5)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(state, "state")
            archive.add(next(spill.glob("*/spill-0")), "spill")
            archive.add(file, file.name)
