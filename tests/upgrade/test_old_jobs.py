"""Release 0.4 was stopped with output half written, plugins set up and a task on a last lease."""

import contextlib
import os
import shutil
import sqlite3
import tarfile
from pathlib import Path

import pandas as pd
import pytest
import zarr

from slackwater import DataLost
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


@pytest.mark.parametrize("keeps_spill_folders", [True, False])
def test_its_jobs_end_with_each_row_written_once(fleet, keeps_spill_folders):
    with tarfile.open(Path(__file__).with_name("jobs-4.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    fleet.environment["SLACKWATER_TOKEN"] = TOKEN
    for folder in () if keeps_spill_folders else fleet.folder.glob("spill-*"):
        shutil.rmtree(folder)
    fleet.scheduler("--recovery-wait=60")
    for name in ("w0", "w1"):
        fleet.worker(name, cap="768MiB", flags=["--resources=LATER=1"])
    client, out = fleet.client(token=TOKEN), fleet.folder / "out"

    assert client.get_dataset("cleared").result(120) == len(TABLE)
    sums = [int((out / "cleared" / str(at)).read_text()) for at in range(old_jobs.PARTS)]
    assert sum(sums) == TABLE.v.sum()
    runs = sorted((out / "runs").read_text().splitlines())
    expected = ["clear", *(f"write {at}" for at in range(old_jobs.PARTS))]
    if not keeps_spill_folders:  # nothing says that those wrote, and their results are gone
        expected = sorted([*expected, "write 0", "write 1"])
    assert runs == expected

    for name in ("parquet", "shuffled", "csv", "single", "zarr"):
        client.gather(client.get_dataset(name))
    rows = in_table = TABLE.v.tolist()
    if keeps_spill_folders:
        client.gather(client.get_dataset("sql"))
    else:
        with pytest.raises(DataLost, match="marked once, and has finished"):
            client.gather(client.get_dataset("sql"))
        in_table = rows[: len(rows) // 2]
    found = rows_in(out)
    assert found == dict.fromkeys(found, rows) | {"sql": in_table}
    assert client.get_dataset("leased").result(120) == "ended"

    bob = fleet.client(token=user_token(TOKEN, 11))
    assert bob.get_dataset("bobs").result(120) == "set up"
    assert bob.submit(os.getenv, "OF_THE_OPERATOR").result(120) == "set up"
    assert client.submit(os.getenv, "OF_THE_OPERATOR").result(120) == "set up"
