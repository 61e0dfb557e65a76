"""Writes appends-4.tar.xz: a cluster stopped in the middle of appends, for `test_old_jobs`.

Run it with the Python of release 0.4: `python tests/upgrade/write_appends.py appends-4.tar.xz`.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import dask.dataframe as dd
import old_appends
from old_appends import OUT, PARTS

from slackwater import Client, LocalCluster

os.environ["IS_WRITING_THE_FOLDER"] = "1"
target = Path(sys.argv[1]).absolute()


def jobs():
    def frame(make):
        return dd.from_map(make, range(PARTS), meta=make(0), enforce_metadata=False)

    rows, uri = frame(old_appends.part), f"sqlite:///{OUT}/rows.db"
    single = {"single_file": True, "header": False, "chunksize": 1, "compute": False}
    return {
        "sql": rows.to_sql("rows", uri, method=old_appends.insert, compute=False),
        "csv": rows.to_csv(f"{OUT}/rows.csv", mode="a", float_format=old_appends.text, **single),
        # Its schema makes the function that writes it too large for a payload.
        "wide": frame(old_appends.wide).to_parquet(f"{OUT}/wide", compute=False),
    }


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    os.chdir(folder)
    os.mkdir("out")
    settings = {"state_dir": f"{folder}/state", "restart": False}
    with LocalCluster(n_workers=0, **settings) as cluster, Client(cluster) as client:
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        flags = "--slots=4", "--memory-limit=2GiB", "--drain-timeout=2"
        worker = subprocess.Popen([*words, *flags, "--name=w0", "--spill-dir=spill-w0"])
        client.wait_for_workers(1)
        client.upload_file(old_appends.__file__)
        client.publish_dataset(**{name: client.compute(job) for name, job in jobs().items()})
        client.gather(client.get_dataset("wide"))
        while len(list(Path("out").glob("stalled-*"))) < 2:
            time.sleep(0.1)
        time.sleep(3)
        for process in (cluster.scheduler_process, worker):
            process.terminate()
            process.wait()
        with tarfile.open(target, "w:xz") as archive:
            for name in ("state", "spill-w0", "out"):
                archive.add(name)
