"""A worker, or a worker and the scheduler, die in the middle of a write. Each row is there once."""

import os
import signal
import zipfile
from contextlib import nullcontext, suppress

import dask.dataframe as dd
import pandas as pd
import pytest

from tests.deploy.processes import eventually
from tests.libraries.databases import execute, postgres, tables
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40_000)})


def halting(folder, target, after, is_generator=False):
    """For `client.run`: the first process to be `after` calls or items into `target` stops."""

    def install():
        import itertools
        import pydoc

        owner, name = target.rsplit(".", 1)
        function, count = getattr(pydoc.locate(owner), name), itertools.count(1)

        def passed(value):
            if next(count) == after:
                with suppress(FileExistsError):
                    (folder / "halted").touch(exist_ok=False)
                    (folder / "halted").write_text(os.environ["WORKER"])
                    os.kill(os.getpid(), signal.SIGSTOP)
            return value

        def instead(*args, **kwargs):
            value = function(*args, **kwargs)
            return map(passed, value) if is_generator else passed(value)

        setattr(pydoc.locate(owner), name, instead)

    return install


@pytest.fixture(params=["worker", "scheduler too"])
def killed_in(request, fleet):
    def run(write, *where):
        fleet.scheduler()
        for name in ("w0", "w1"):
            fleet.environment["WORKER"] = name
            fleet.worker(name, cap="1GiB")
        with fleet.client(set_as_default=True) as client:
            client.wait_for_workers(2, timeout=120)
            client.run(halting(fleet.folder, *where))
            future = client.compute(write(dd.from_pandas(ROWS, 4)))
            halted = fleet.folder / "halted"
            fleet.kill(eventually(lambda: halted.exists() and halted.read_text()))
            if request.param != "worker":
                fleet.restart("scheduler")
                fleet.restart(halted.read_text())  # or it is waited for
            client.gather(future)

    return run


COMMITTING = "slackwater.dask_compat.writing.stages.Stage.pieces", 3, True


@pytest.mark.parametrize(
    "where", ["pandas.DataFrame.to_sql", "slackwater.dask_compat.writing.sql._Entry.commit_with"]
)
@pytest.mark.parametrize("kind", ["sqlite", "postgresql"])
def test_a_table(killed_in, tmp_path, kind, where):
    """Just before a partition's commit, and just after."""
    with postgres() if kind == "postgresql" else nullcontext(f"sqlite:///{tmp_path}/db") as uri:
        uri = uri.format("owner")
        options = {"if_exists": "replace", "parallel": True, "compute": False}
        killed_in(lambda rows: rows.to_sql("t", uri, **options), where, 2)
        assert execute(uri, "select a from t order by a") == [(a,) for a in ROWS.a]
        assert tables(uri) == ["t"]


def test_a_csv_file(killed_in, tmp_path):
    (path := tmp_path / "out" / "rows.csv").parent.mkdir()
    path.write_text("older\n")
    killed_in(
        lambda rows: rows.to_csv(path, single_file=True, mode="a", compute=False), *COMMITTING
    )
    assert path.read_text() == "older\n" + ROWS.to_csv() and os.listdir(path.parent) == [path.name]


def test_a_zip_archive(killed_in, tmp_path):
    path = tmp_path / "out" / "rows.zip"
    options = {"single_file": True, "compression": "zip", "compute": False}
    killed_in(lambda rows: rows.to_csv(path, **options), *COMMITTING)
    with zipfile.ZipFile(path) as archive:
        assert archive.read("file").decode() == ROWS.to_csv()
    assert os.listdir(path.parent) == [path.name]


def test_an_object(killed_in):
    """Just after the commit."""
    with S3() as s3:
        s3.objects["rows.csv"] = b"older\n"
        options = {
            "single_file": True,
            "mode": "a",
            "storage_options": s3.options,
            "compute": False,
        }
        where = "slackwater.dask_compat.writing.stages.Stage._add_to_object", 1
        killed_in(lambda rows: rows.to_csv("s3://bucket/rows.csv", **options), *where)
        assert s3.objects == {"rows.csv": b"older\n" + ROWS.to_csv().encode()}


def test_an_hdf_file(killed_in, tmp_path):
    (path := tmp_path / "out" / "rows.h5").parent.mkdir()
    ROWS.to_hdf(path, key="k", format="table")
    where = "pandas.DataFrame.to_hdf", 2
    killed_in(lambda rows: rows.to_hdf(path, "k", append=True, compute=False), *where)
    assert pd.read_hdf(path, "k").a.tolist() == ROWS.a.tolist() * 2
    assert os.listdir(path.parent) == [path.name]
