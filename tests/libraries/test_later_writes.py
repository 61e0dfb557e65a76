"""A write begins once no earlier writer of its target can commit, and spares its own input."""

import os
import sqlite3
import threading
import time

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow.fs
import pytest
import xarray as xr

from slackwater import Client, wait
from slackwater.client.session.state import Session
from slackwater.dask_compat.writing import targets
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40)})


def frame(partitions=2):
    return dd.from_pandas(ROWS, partitions)


def dataset():
    return xr.Dataset({"a": ("t", da.ones(4, chunks=2))})


def repeatably():
    with dask.annotate(repeatable=True):
        db.from_sequence("ab", 1).to_textfiles("link/out/*.txt")


@pytest.fixture
def asked(monkeypatch):
    """The targets of each question, and whether they were there by then."""
    found, ask = [], Session.ask

    def note(session, verb, arguments, *rest):
        if verb == "writers_ended":
            found.append({each: os.path.exists(each) for each in arguments["targets"]})
        return ask(session, verb, arguments, *rest)

    monkeypatch.setattr(Session, "ask", note)
    return found


FOLDERS = {
    "parquet": lambda **k: frame().to_parquet("link/out", **k),
    "partitioned": lambda **k: frame().assign(b=1).to_parquet("link/out", partition_on="b", **k),
    "zarr": lambda **k: da.ones(4, chunks=2).to_zarr("link/out", **k),
    "xarray": lambda **k: dataset().to_zarr("link/out", consolidated=False, **k),
}
FILES = {
    "csv": lambda: frame().to_csv("link/out/*.csv"),
    "many files": lambda: frame(20).to_csv("link/out/*.csv"),
    "one csv": lambda: frame().to_csv("link/out/all.csv", single_file=True),
    "json": lambda: frame().to_json("link/out/*.json"),
    "orc": lambda: frame().to_orc("link/out"),
    "text": lambda: db.from_sequence("ab", 1).to_textfiles("link/out/*.txt"),
    "npy": lambda: da.to_npy_stack("link/out", da.ones(4, chunks=2)),
    "hdf": lambda: frame().to_hdf("link/out", key="a"),
    "repeatable": repeatably,
    "netcdf": lambda: dataset().to_netcdf("link/out", compute=False).compute(),
}


@pytest.fixture
def out(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.mkdir("real"), os.symlink("real", "link")
    return os.path.realpath("real/out")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", [*FOLDERS, *FILES])
def test_every_writer_names_its_target_as_it_is_submitted(default, out, asked, kind):
    (FOLDERS | FILES)[kind]()
    assert len(asked) == 1 + (kind in (*FOLDERS, "npy", "netcdf"))
    assert all(f"{each}/".startswith(f"{out}/") for each in asked[-1])


@pytest.mark.parametrize("options", [{}, {"isolation_level": "AUTOCOMMIT"}])
def test_a_table_is_a_target_too(default, out, asked, options):
    frame().to_sql("Rows", f"sqlite:///{out}", if_exists="replace", engine_kwargs=options)
    assert [*asked[-1]] == ["table:rows"]


def test_any_other_array_is_named_by_its_class(default, asked):
    class Sink:
        def __setitem__(self, index, values):
            pass

    da.store(da.ones(4, chunks=2), Sink(), lock=False)
    assert [*asked[-1]] == ["array:Sink"]


@pytest.mark.parametrize("kind", FOLDERS)
def test_one_that_creates_it_asks_first_and_again_when_it_is_computed(default, out, asked, kind):
    lazy = FOLDERS[kind](compute=False)
    assert asked == [{out: False}]
    wait(default.compute(lazy))
    assert len(asked) == 2


def test_a_stopped_writer_that_is_left_to_finish_cannot_follow_the_rerun(out, monkeypatch, caplog):
    """A live value spares its process. It goes on only once the rerun says that it waits."""

    def part(number, job):
        if job == 1:
            open(f"{out}.began", "w").close()
            while not os.path.exists(f"{out}.go"):
                time.sleep(0.01)
        return pd.DataFrame({"job": [job]})

    def write(job):
        rows = dd.from_map(part, [0], job=job, meta={"job": int})
        return rows.to_parquet(out, overwrite=True, compute=False)

    def let_go():
        eventually(lambda: "waits for a writer of job" in caplog.text)
        open(f"{out}.go", "w").close()

    monkeypatch.setattr(targets, "SILENT_SECONDS", 0.1)
    size = {"n_workers": 1, "threads_per_worker": 1, "memory_limit": "2GiB"}
    with Client(**size, dashboard_address=None) as client:
        wait(connection := client.submit(sqlite3.connect, ":memory:"))
        first = client.compute(write(1))
        eventually(lambda: os.path.exists(f"{out}.began"))
        first.cancel()
        (thread := threading.Thread(target=let_go)).start()
        second = write(2)
        assert os.path.exists(f"{out}.go") and not os.listdir(out) and connection.done()
        second.compute()
        thread.join()
        assert pd.read_parquet(out).job.tolist() == [2]


READS = {
    "relative": lambda: dd.read_parquet("real/out"),
    "by a link": lambda: dd.read_parquet("link/out"),
    "url": lambda: dd.read_parquet(f"file://{os.getcwd()}/real/out"),
    "files": lambda: dd.read_parquet(["real/out/part.0.parquet"]),
    "pattern": lambda: dd.read_parquet("re*/out/*.parquet"),
    "from above": lambda: dd.read_parquet("real"),
    "arrow": lambda: dd.read_parquet("real/out", filesystem=pyarrow.fs.LocalFileSystem()),
    "csv": lambda: dd.read_csv("real/out/*.csv"),
    "json": lambda: dd.read_json("real/out/*.json"),
    "delayed": lambda: dd.from_delayed(dd.read_parquet("real/out").to_delayed(), ROWS),
    "merged": lambda: frame().merge(dd.read_parquet("real/out")),
}


@pytest.mark.parametrize("kind", READS)
def test_a_jobs_own_input_is_not_cleared(default, out, kind):
    os.mkdir(out)
    ROWS.to_parquet(f"{out}/part.0.parquet")
    if kind in ("csv", "json"):
        ROWS.to_csv(f"{out}/0.csv", index=False)
        ROWS.to_json(f"{out}/0.json", orient="records", lines=True)
    before = os.listdir(out)
    with pytest.raises(ValueError, match="a path that you are reading"):
        READS[kind]().to_parquet("real/out", overwrite=True)
    assert os.listdir(out) == before
    os.mkdir("real/out2")
    READS[kind]().to_parquet("real/out2", overwrite=True, compute=False)


def test_nor_is_it_on_s3_unless_that_is_another_server(default):
    with S3() as one, S3() as other:
        one.objects["t/0.parquet"] = other.objects["t/0.parquet"] = ROWS.to_parquet()
        rows = dd.read_parquet("s3://bucket/t", storage_options=one.options)
        with pytest.raises(ValueError, match="a path that you are reading"):
            rows.to_parquet("s3://bucket/t/", overwrite=True, storage_options=one.options)
        rows.to_parquet("s3://bucket/t", overwrite=True, storage_options=other.options)
        assert ([*one.objects], [*other.objects]) == (["t/0.parquet"], ["t/part.0.parquet"])


@pytest.mark.parametrize("kind", ["dask", "xarray"])
def test_nor_is_a_zarr_array(default, out, kind):
    dataset().to_zarr(out, consolidated=False)
    with pytest.raises(ValueError, match="a path that you are reading"):
        if kind == "dask":
            (da.from_zarr(out, "a") + 1).to_zarr("link/out", "a", mode="w")
        else:
            (xr.open_zarr(out, consolidated=False) + 1).to_zarr("link/out", mode="w")
    (da.from_zarr(out, "a") + 1).to_zarr(out, "b", mode="w")
    assert np.array_equal(da.from_zarr(out, "b").compute(), [2] * 4)
