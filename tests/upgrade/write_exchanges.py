"""Writes exchanges-2.tar.xz: a state folder with exchanges of each kind, which a user has read.

Run it with the Python of release 0.2: `python tests/upgrade/write_exchanges.py exchanges-2.tar.xz`.
"""

import sys
import tarfile
import tempfile
import time

import old_exchanges

from slackwater import Client, LocalCluster

with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    settings = {"memory_limit": "512MiB", "state_dir": f"{folder}/state", "restart": False}
    with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster) as client:
        client.upload_file(old_exchanges.__file__)
        for name, build in (old_exchanges.SEEDED | old_exchanges.UNSEEDED).items():
            (collection := build().persist()).compute()
            client.publish_dataset(collection, name=name)
        time.sleep(3)
        (worker,) = cluster.workers.values()
        worker.terminate()
        worker.wait()
        cluster.scheduler_process.kill()
        time.sleep(0.5)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(f"{folder}/state", "state")
