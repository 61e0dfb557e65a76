"""Writes effects-6.tar.xz: tasks that have written files, for `test_old_effects`.

Run it with the Python of release 0.5: `python tests/upgrade/write_effects.py effects-6.tar.xz`.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import old_effects
from old_effects import LARGE

from slackwater import Client, LocalCluster

target = Path(sys.argv[1]).absolute()

with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    os.chdir(folder)
    os.mkdir("out")
    settings = {"state_dir": f"{folder}/state", "restart": False}
    with LocalCluster(n_workers=0, **settings) as cluster, Client(cluster) as client:
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        flags = "--slots=2", "--memory-limit=1GiB", "--drain-timeout=2"
        worker = subprocess.Popen([*words, *flags, "--name=0", "--spill-dir=spill"])
        client.wait_for_workers(1)
        client.upload_file(old_effects.__file__)
        finished = {
            "large": client.submit(old_effects.export, "large", LARGE),
            "middle": client.submit(old_effects.export, "middle", LARGE // 10),
            "parent": client.submit(old_effects.parent, LARGE),
            "program": client.submit(old_effects.program, LARGE),
            "announce": client.submit(old_effects.announce),
        }
        client.gather(finished)
        follower = client.submit(old_effects.follow, finished["large"], resources={"LATER": 1})
        client.publish_dataset(follower=follower, **finished)
        for process in (worker, cluster.scheduler_process):
            process.terminate()
            process.wait()
        with tarfile.open(target, "w:xz") as archive:
            for name in ("state", "spill", "out"):
                archive.add(name)
