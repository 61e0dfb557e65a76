"""Release 0.4 was stopped with output half written, plugins set up and a task on a last lease."""

import contextlib
import os
import sqlite3
import tarfile
from pathlib import Path

import pandas as pd
import zarr

from slackwater.net.tokens import user_token
from tests.upgrade import old_jobs

TOKEN = "the token of the old folders"
TABLE = pd.concat(map(old_jobs.part, range(old_jobs.PARTS)))


def rows_in(out):
    """Each of Dask's writers' column `v`."""
    with contextlib.closing(sqlite3.connect(out / "rows.db")) as database:
        in_table = [v for (v,) in database.execute("SELECT v FROM rows")]
    return {
        "parquet": pd.read_parquet(out / "parquet").v.tolist(),
        "shuffled": sorted(pd.read_parquet(out / "shuffled").v),
        "csv": pd.concat(map(pd.read_csv, sorted((out / "csv").iterdir()))).v.tolist(),
        "single": pd.read_csv(out / "single.csv").v.tolist(),
        "sql": in_table,
        "zarr": zarr.open_array(out / "zarr")[:].tolist(),
    }


def test_its_jobs_end_with_each_row_written_once(fleet):
    with tarfile.open(Path(__file__).with_name("jobs-4.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    fleet.environment["SLACKWATER_TOKEN"] = TOKEN
    fleet.scheduler("--recovery-wait=60")
    for name in ("w0", "w1"):
        fleet.worker(name, cap="768MiB", flags=["--resources=LATER=1"])
    client, out = fleet.client(token=TOKEN), fleet.folder / "out"

    assert client.get_dataset("cleared").result(120) == len(TABLE)
    sums = [int((out / "cleared" / str(at)).read_text()) for at in range(old_jobs.PARTS)]
    assert sum(sums) == TABLE.v.sum()
    runs = sorted((out / "runs").read_text().splitlines())
    assert runs == ["clear", *(f"write {at}" for at in range(old_jobs.PARTS))]

    for name in ("parquet", "shuffled", "csv", "single", "sql", "zarr"):
        client.gather(client.get_dataset(name))
    found = rows_in(out)
    assert found == dict.fromkeys(found, TABLE.v.tolist())
    assert client.get_dataset("leased").result(120) == "ended"

    bob = fleet.client(token=user_token(TOKEN, 11))
    assert bob.get_dataset("bobs").result(120) == "set up"
    assert bob.submit(os.getenv, "OF_THE_OPERATOR").result(120) == "set up"
    assert client.submit(os.getenv, "OF_THE_OPERATOR").result(120) == "set up"
