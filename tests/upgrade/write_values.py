"""Writes a state folder and a spill folder for `test_old_values`. Run it with a release's Python:

    python tests/upgrade/write_values.py values-3.tar.xz

No function is defined here: it would be stored as bytecode, which only one Python can read.
"""

import os
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import dask
import dask.dataframe as dd

from slackwater import Client, LocalCluster

dask.config.set({"dataframe.convert-string": False})
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    state, spill = Path(folder, "state"), Path(folder, "spill")
    settings = {"memory_limit": "512MiB", "state_dir": str(state), "restart": False}
    settings |= {"local_directory": spill, "drain_timeout": 1}
    with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster) as client:
        client.upload_file(Path(__file__).with_name("old_values.py"))
        import old_values

        # A user has seen all these, so they must be made again the same.
        seen = {name: build().persist() for name, build in old_values.COLLECTIONS.items()}
        for each in seen.values():
            each.compute()
        view = client.submit(old_values.view)
        futures = {"view": view, "total": client.submit(old_values.total, view)}
        futures["masked"] = client.submit(old_values.masked)
        futures["drawn"] = client.submit(old_values.drawn, pure=False)
        client.gather(futures)
        client.publish_dataset(**seen, **futures)

        # Their first blocks are cut and spilled. The last must wait for a later version to cut it.
        for kind in old_values.INDEXES:
            parts = [client.submit(old_values.indexed, kind, at) for at in range(2)]
            parts.append(client.submit(old_values.indexed, kind, 2, resources={"LATER": 1}))
            frame = dd.from_delayed(parts, meta=old_values.indexed(kind, 0), verify_meta=False)
            client.publish_dataset(frame.shuffle("k").persist(), name=kind)
        time.sleep(3)
        (worker,) = cluster.workers.values()
        worker.terminate()
        worker.wait()
        time.sleep(0.5)
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        time.sleep(0.5)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(state, "state")
            archive.add(next(spill.glob("*/spill-0")), "spill")
