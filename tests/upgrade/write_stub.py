"""Writes stub-3.tar.xz: a job whose first result stayed in a process, and was spilled as a stub.

Run it with the Python of release 0.3: `python tests/upgrade/write_stub.py stub-3.tar.xz`.
"""

import os
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
from operator import attrgetter
from pathlib import Path

from slackwater import Client, LocalCluster, wait

os.environ["SLACKWATER_TOKEN"] = "the token of the old stub"
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    state, spill = Path(folder, "state"), Path(folder, "spill")
    with LocalCluster(n_workers=0, state_dir=str(state)) as cluster, Client(cluster) as client:
        flags = "--name=w0", "--memory-limit=256MiB", f"--spill-dir={spill}", "--drain-timeout=2"
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        with subprocess.Popen([*words, *flags]) as worker:
            wait(database := client.submit(sqlite3.connect, ":memory:"))
            worker.terminate()
        client.publish_dataset(changes=client.submit(attrgetter("total_changes"), database))
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        archive.add(state, "state")
        archive.add(spill, "spill-w0")
