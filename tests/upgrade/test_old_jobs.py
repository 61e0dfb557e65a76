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
from msgspec import msgpack

from slackwater import DataLost, KilledWorker
from slackwater.core.state.stored import Shelf
from slackwater.net.tokens import user_token
from slackwater.protocol.clients import Submit
from slackwater.runtime.scheduler.state.journal import Journal
from tests.upgrade import old_appends, old_jobs

TOKEN = "the token of the old folders"
TABLE = pd.concat(map(old_jobs.part, range(old_jobs.PARTS)))


def unpack(name, folder):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extractall(folder, filter="data")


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
    unpack("jobs-4", fleet.folder)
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


def test_an_append_that_was_cut_short_waits_for_its_user(fleet):
    unpack("appends-4", fleet.folder)
    client = fleet.start(1, "--recovery-wait=60", cap="768MiB")
    path, rows = fleet.folder / "out" / "rows.csv", old_appends.ROWS
    before = path.read_text().splitlines(keepends=True)
    assert rows < len(before) < 2 * rows
    jobs = [client.get_dataset("sql"), *client.get_dataset("csv")]
    for job in jobs:
        with pytest.raises(KilledWorker, match="may have begun before the cluster was upgraded"):
            job.result(120)
    assert path.read_text() == "".join(before)

    path.write_text("".join(before[:rows]))
    with contextlib.closing(sqlite3.connect(fleet.folder / "out" / "rows.db")) as database:
        with database:
            assert database.execute("DELETE FROM rows WHERE v >= ?", [rows]).rowcount == rows
        client.retry(jobs)
        client.gather(jobs)
        in_table = [v for (v,) in database.execute("SELECT v FROM rows")]
    in_file = pd.read_csv(path, header=None)[1].tolist()
    assert in_file == in_table == list(range(old_appends.PARTS * rows))


def test_a_writer_is_marked_though_its_function_is_a_literal(tmp_path):
    unpack("appends-4", tmp_path)
    with contextlib.closing(Journal(tmp_path / "state")) as journal:
        batches = [msgpack.decode(row[2], type=Submit) for row in journal.load(Shelf.BATCH)]
    tasks = [task for batch in batches for task in batch.tasks]
    lifted = {task.key for task in tasks if task.name.startswith("ToParquetFunctionWrapper")}
    marks = [task.options and task.options.writes for task in tasks if lifted & {*task.deps}]
    assert marks == [True] * old_appends.PARTS
