"""Writes a state folder and a spill folder with tiles in them, for `test_old_tiles`.

Run it with version 0.3's Python: `python tests/upgrade/write_tiles.py format-3-tiles.tar.xz`.
"""

import os
import signal
import sys
import tarfile
import tempfile
import time
from importlib import import_module
from pathlib import Path

import old_webs

from slackwater import Client, LocalCluster

tiles = import_module("slackwater.graph.tiles")
tiles.FEWEST_CHAINS, tiles.pays = 1, lambda *_: True

os.environ["SLACKWATER_TOKEN"] = "the token of the old folders"
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    state, spill, runs = (Path(folder, name) for name in ("state", "spill", "runs"))
    os.environ["RUNS"] = str(runs)
    settings = {"memory_limit": "512MiB", "state_dir": str(state), "restart": False}
    settings |= {"local_directory": spill, "drain_timeout": 3}
    with LocalCluster(n_workers=1, **settings) as cluster, Client(cluster, name="ann") as client:
        client.upload_file(old_webs.__file__)
        later, webs = client.submit(int, resources={"LATER": 1}), {}
        for seed in old_webs.SEEDS:
            tiles.band_width = lambda *_, seed=seed: (2, 8, 32)[seed % 3]
            webs[seed] = client.get(*old_webs.graph(seed, later), sync=False)
        time.sleep(10)
        for seed, futures in webs.items():
            # Of those that are read, every other is then forgotten.
            read = [each.result() for each in futures if each.status == "finished"]
            draws = {at: drawn for each in read for at, drawn in each[1].items()}
            kept = {at: each for at, each in enumerate(futures) if at % 4 or not each.done()}
            client.publish_dataset({f"web-{seed}": (kept, draws)})
        del webs, futures
        time.sleep(2)
        (worker,) = cluster.workers.values()
        worker.terminate()
        worker.wait()
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        time.sleep(0.5)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(state, "state")
            archive.add(next(spill.glob("*/spill-0")), "spill")
            archive.add(runs, "runs")
