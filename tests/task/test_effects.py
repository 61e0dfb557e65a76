"""Which runs are marked as having had an effect."""

import gzip
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import closing

import pandas as pd
import pytest
from task.fake_worker import Died, FakeWorker

from slackwater import get_worker
from slackwater.config.limits import MIB
from slackwater.protocol.base import Fence
from tests.libraries.s3 import S3

FRAME = {"a": [1, 2, 3]}
FILES_CLOCK = 5  # CLOCK_REALTIME_COARSE, which moves in ticks of some milliseconds


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    worker = FakeWorker(tmp_path_factory.mktemp("worker"), most=2_000 * MIB)
    yield worker
    worker.close()


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "old").write_text("old")
    pd.DataFrame(FRAME).to_parquet(tmp_path / "old.parquet")
    with closing(sqlite3.connect(tmp_path / "old.db")) as database:
        database.execute("create table t (a)")
    return aged(tmp_path)


def aged(folder):
    changed = max(each.stat().st_ctime_ns for each in folder.iterdir())
    while time.clock_gettime_ns(FILES_CLOCK) <= changed:  # or a task would seem to have done that
        os.sched_yield()
    return folder


def had_effect(worker, function, *arguments):
    def task():
        function(*arguments)

    assert worker.run(task) is None
    return worker.end.had_effect


def query(folder, sql):
    with closing(sqlite3.connect(folder / "old.db")) as database, database:
        database.execute(sql).fetchall()


def append(folder):
    with open(folder / "old", "a") as file:
        file.write("more")


def write_zarr(folder):
    import zarr

    zarr.open_array(folder / "new.zarr", mode="w", shape=(3,), dtype="i4")[:] = 1


def write_hdf5(folder):
    import h5py

    with h5py.File(folder / "new.h5", "w") as file:
        file["a"] = [1, 2, 3]


def use_temporary_files(_):
    with tempfile.NamedTemporaryFile() as named, tempfile.TemporaryFile() as nameless:
        named.write(b"x"), nameless.write(b"x")
    with tempfile.TemporaryDirectory() as scratch:
        os.mkdir(f"{scratch}/inner")
        with gzip.open(f"{scratch}/inner/file", "w") as file:
            file.write(b"x")


def use_passing_folders(folder):
    os.makedirs(folder / "new" / "inner")
    os.removedirs(folder / "new" / "inner")  # which also tries `folder`


def use_local_directory(_):
    with open(path := os.path.join(get_worker().local_directory, "file"), "w") as file:
        file.write("x")
    os.rename(path, f"{path}.kept")


def import_first(folder):
    sys.path.append(str(folder))
    sys.dont_write_bytecode = False
    __import__("module_of_effects")
    assert (folder / "__pycache__").exists()


WITH = {
    "append": append,
    "empty file": lambda folder: open(folder / "new", "w").close(),
    "remove": lambda folder: os.remove(folder / "old"),
    "rename": lambda folder: os.rename(folder / "old", folder / "new"),
    "hard link": lambda folder: os.link(folder / "old", folder / "new"),
    "truncate": lambda folder: os.truncate(folder / "old", 1),
    "clear": shutil.rmtree,
    "program": lambda _: subprocess.run(["true"], check=True),
    "pandas": lambda folder: pd.DataFrame(FRAME).to_csv(folder / "new.csv"),
    "arrow": lambda folder: pd.DataFrame(FRAME).to_parquet(str(folder / "new.parquet")),
    "sqlite": lambda folder: query(folder, "insert into t values (1)"),
    "zarr": write_zarr,
    "h5py": write_hdf5,
}
WITHOUT = {
    "nothing": lambda _: None,
    "print": lambda _: (print("x"), os.write(os.dup(2), b"\n")),
    "read": lambda folder: (folder / "old").read_text(),
    "arrow": lambda folder: pd.read_parquet(folder / "old.parquet"),
    "sqlite": lambda folder: query(folder, "select * from t"),
    "device": lambda _: open(os.devnull, "w").close(),
    "temporary": use_temporary_files,
    "passing folders": use_passing_folders,
    "existing folder": lambda folder: os.makedirs(folder, exist_ok=True),
    "local": use_local_directory,
    "import": import_first,
}


def test_one_that_removes_an_older_folder_is_marked(worker, tmp_path):
    (tmp_path / "empty").mkdir()
    assert had_effect(worker, os.rmdir, aged(tmp_path) / "empty")


@pytest.mark.xfail(strict=True, reason="journal/bugs/second-run-repeats-a-mkdir.md")
def test_one_that_makes_a_folder_is_marked(worker, folder):
    assert had_effect(worker, os.mkdir, folder / "new")


@pytest.mark.xfail(strict=True, reason="journal/bugs/second-run-repeats-a-mkdir.md")
def test_one_that_writes_to_a_named_pipe_has_sent_something(worker, tmp_path):
    def write(path):
        with open(path, "r+b", 0) as pipe:
            pipe.write(b"x")

    os.mkfifo(tmp_path / "pipe")
    assert had_effect(worker, write, aged(tmp_path) / "pipe") and worker.end.sent


@pytest.mark.parametrize("name", WITH)
def test_a_writer_is_marked_and_the_next_task_is_not(worker, folder, name):
    assert had_effect(worker, WITH[name], folder)
    assert not had_effect(worker, int)


@pytest.mark.parametrize("name", WITHOUT)
def test_a_harmless_task_is_not_marked(worker, folder, name):
    (folder / "module_of_effects.py").touch()
    assert not had_effect(worker, WITHOUT[name], folder)


def test_requests_to_an_object_store_are_told_apart(worker):
    s3fs = pytest.importorskip("s3fs")
    with S3() as store:
        options = store.options

        def call(verb, *arguments):
            getattr(s3fs.S3FileSystem(**options), verb)("bucket/key", *arguments)

        assert had_effect(worker, call, "pipe_file", b"x")
        assert not had_effect(worker, call, "cat_file")
        assert had_effect(worker, call, "rm_file")


def test_statements_to_a_database_are_told_apart(worker):
    sa = pytest.importorskip("sqlalchemy")

    def load():
        pd.DataFrame(FRAME).to_sql("t", sa.create_engine("sqlite://"))

    def read():
        pd.read_sql("select 1", sa.create_engine("sqlite://"))

    assert had_effect(worker, load)
    assert not had_effect(worker, read)


def test_a_fenced_run_is_killed_before_it_removes_an_older_file(tmp_path_factory, folder):
    def replace_own():
        (folder / "draft").write_text("new")
        os.replace(folder / "draft", folder / "new")
        os.remove(folder / "new")
        use_temporary_files(folder)

    def clear():
        try:
            shutil.rmtree(folder)
        finally:
            (folder / "unwound").touch()

    with closing(FakeWorker(tmp_path_factory.mktemp("fenced"))) as worker:
        before = set(folder.iterdir())
        assert worker.run(replace_own, fence=Fence.ON) is None
        worker.run(lambda: time.sleep(0.02))  # past a tick of the files' clock
        with pytest.raises(Died):
            worker.run(clear, fence=Fence.ON)
        assert worker.gate.overreached and set(folder.iterdir()) == before
