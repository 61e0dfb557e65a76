"""Writes absent-3.tar.xz: a job that needs a result which only the spill folder can give.

Run it with the Python of release 0.3: `python tests/upgrade/write_absent.py absent-3.tar.xz`.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from slackwater import Client, LocalCluster

os.environ["SLACKWATER_TOKEN"] = "the token of the absent worker"
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    state, spill = Path(folder, "state"), Path(folder, "spill")
    with LocalCluster(n_workers=0, state_dir=str(state)) as cluster, Client(cluster) as client:
        flags = "--name=late", "--memory-limit=256MiB", f"--spill-dir={spill}", "--drain-timeout=2"
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        worker = subprocess.Popen([*words, *flags])
        (drawn := client.submit(os.urandom, 8)).result()
        client.publish_dataset(size=client.submit(len, drawn, resources={"LATER": 1}))
        time.sleep(1)
    worker.terminate()
    worker.wait()
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        archive.add(state, "state")
        archive.add(spill, "spill-late")
