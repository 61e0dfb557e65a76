"""Opens format-3-tiles.tar.xz as release 0.4 does, and keeps what that leaves: tiles that are cut,
a spill folder with no bundles, and the same jobs unfinished.

Run it with that release's Python: `python tests/upgrade/write_upgraded.py format-4-tiles.tar.xz`.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from slackwater import Client, LocalCluster

os.environ["SLACKWATER_TOKEN"] = "the token of the old folders"
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    with tarfile.open(Path(__file__).with_name("format-3-tiles.tar.xz")) as archive:
        archive.extractall(folder, filter="data")
    os.environ["RUNS"] = f"{folder}/runs"
    settings = {"state_dir": f"{folder}/state", "restart": False}
    with LocalCluster(n_workers=0, **settings) as cluster, Client(cluster) as client:
        flags = "--name=0", "--memory-limit=512MiB", f"--spill-dir={folder}/spill"
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        with subprocess.Popen([*words, *flags, "--drain-timeout=3"]) as worker:
            client.submit(abs, -1).result()
            time.sleep(5)
            worker.terminate()
        cluster.scheduler_process.kill()
        time.sleep(0.5)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for name in ("state", "spill", "runs"):
                archive.add(Path(folder, name), name)
