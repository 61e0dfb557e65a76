"""Writes unseen-6.tar.xz: tasks whose appends left no stamp, for `test_unseen_appends`.

Run it with the Python of release 0.5, under a host name of its own, as `write_folder.py` is:
`python tests/upgrade/write_unseen.py unseen-6.tar.xz`.
"""

import os
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

import dask
import old_unseen

from slackwater import Client, LocalCluster, wait

target = Path(sys.argv[1]).absolute()

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    settings = {"state_dir": f"{folder}/state", "restart": False, "threads_per_worker": 1}
    with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster) as client:
        client.upload_file(old_unseen.__file__)
        futures = {each.__name__: client.submit(each) for each in old_unseen.APPENDERS}
        with dask.annotate(repeatable=True):
            lock = client.submit(threading.Lock)
        futures["stays"] = client.submit(old_unseen.take, lock)
        wait(list(futures.values()))
        client.publish_dataset(**futures)
        cluster.scheduler_process.kill()  # so that its latest writes are not filed
        cluster.scheduler_process.wait()
        with tarfile.open(target, "w:xz") as archive:
            for name in ("state", "rows"):
                archive.add(name)
