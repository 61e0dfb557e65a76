"""Writes night-7.tar.xz: a frame that has yet to be made, and a script that was stopped half way.

Run it with the Python of commit 5f49bce7: `python tests/upgrade/write_night.py night-7.tar.xz`.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import dask.dataframe as dd
import pandas as pd

sys.path.append(str(Path(__file__).parents[2]))

from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually

SCRIPT = """
import os, signal, slackwater

def append(path):
    with open(path, "a") as file:
        file.write("row ")

slackwater.Client().submit(append, "./ledger").result()
if os.environ["SLACKWATER_JOB_RUN"] == "1":
    print("half way")
    signal.pause()
"""

with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as fleet:
    client = fleet.start(1, cap="1GiB")
    (fleet.folder / "ledger").write_text("head ")
    (script := fleet.folder / "night.py").write_text(SCRIPT)
    words = f"--address={fleet.address}", "--id=night", "--restarts=1", str(script)
    assert fleet.command("submit", *words).returncode == 0
    eventually(lambda: "half way" in fleet.command("logs", "night").stdout)
    fleet.stop("w0")
    frame = dd.from_pandas(pd.DataFrame({"k": [0, 1] * 50, "x": range(100)}), 3)
    client.publish_dataset(sums=client.compute(frame.groupby("k").x.sum()))
    client.close()
    fleet.stop("scheduler")
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for name in ("state", "ledger"):
            archive.add(fleet.folder / name, name)
