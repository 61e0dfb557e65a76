"""Dask's writers leave each file whole or absent, if their run raises or is killed half way."""

import gc
import gzip
import os
import signal
import stat
import threading

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pyarrow.fs
import pytest

from slackwater import KilledWorker
from slackwater.dask_compat.writing.drafts import on_disk, whole
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(4_000), "b": [0, 1] * 2_000})
AVRO = {"name": "R", "type": "record", "fields": [{"name": "a", "type": "int"}]}


@pytest.fixture
def s3():
    with S3() as store:
        yield store


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


def frame():
    return dd.from_pandas(ROWS, 2)


def lines():
    return db.from_sequence(range(100), npartitions=2).map(str)


WRITERS = {
    "csv": lambda to, **k: frame().to_csv(f"{to}/*.csv", **k),
    "binary csv": lambda to, **k: frame().to_csv(f"{to}/*.csv", mode="wb", **k),
    "utf-16": lambda to, **k: frame().to_csv(f"{to}/*.csv", encoding="utf-16", **k),
    "json": lambda to, **k: frame().to_json(f"{to}/*.json", **k),
    "parquet": lambda to, **k: frame().to_parquet(to, write_metadata_file=True, **k),
    "hive": lambda to, **k: frame().to_parquet(to, partition_on="b", **k),
    "orc": lambda to, **k: frame().to_orc(to, **k),
    "text": lambda to, **k: lines().to_textfiles(f"{to}/*.txt", **k),
    "bz2": lambda to, **k: lines().to_textfiles(f"{to}/*.bz2", **k),
}
ON_DISK = {
    "arrow": lambda to: frame().to_parquet(to, filesystem=pyarrow.fs.LocalFileSystem()),
    "npy": lambda to: da.to_npy_stack(to, da.arange(8, chunks=4)),
}


@pytest.mark.parametrize("name", WRITERS | ON_DISK)
def test_a_file_is_what_dask_writes_and_replaces_the_older_one_whole(default, tmp_path, name):
    write, ours, theirs = (WRITERS | ON_DISK)[name], tmp_path / "ours", tmp_path / "theirs"
    with dask.config.set(scheduler="sync"):
        write(str(theirs))
    write(str(ours))
    for number, path in enumerate(contents(ours).keys() - {"info"}):
        (ours / path).write_text("older")
        os.link(ours / path, tmp_path / f"reader-{number}")
    write(str(ours))
    assert contents(ours) == contents(theirs)
    assert not list(ours.rglob(".*"))
    assert {path.read_text() for path in tmp_path.glob("reader-*")} == {"older"}


@pytest.mark.parametrize("name", WRITERS)
def test_an_object_is_what_dask_writes(default, s3, name):
    with dask.config.set(scheduler="sync"):
        WRITERS[name]("s3://bucket/out", storage_options=s3.options)
    theirs, s3.objects = s3.objects, {}
    WRITERS[name]("s3://bucket/out", storage_options=s3.options)
    assert s3.objects == theirs != {}


def failing(name, to, fail, **options):
    """A writer that calls `fail` after it has written much of its one file."""

    class Cell:
        def __str__(self):
            return fail()

    def items(_):
        yield from range(50_000)
        fail()

    if name == "csv":
        with dask.config.set({"dataframe.convert-string": False}):
            rows = dd.from_map(
                lambda _: pd.DataFrame({"a": ["x" * 200] * 50_000 + [Cell()]}),
                [0],
                meta={"a": object},
            )
            return rows.to_csv(f"{to}/*.csv", chunksize=1_000, **options)
    bag = db.from_sequence([0]).map_partitions(items)
    if name == "avro":
        return bag.map(lambda a: {"a": a}).to_avro(f"{to}/*.avro", AVRO, **options)
    return bag.map(str).to_textfiles(f"{to}/*.{name}", **options)


@pytest.mark.parametrize("name", ["csv", "txt", "gz", "avro"])
def test_a_run_that_raises_commits_nothing(default, tmp_path, s3, name):
    with pytest.raises(ZeroDivisionError):
        failing(name, tmp_path, lambda: 1 / 0)
    assert not os.listdir(tmp_path)
    options = s3.options | {"default_block_size": 5 << 20}  # so that some parts are sent
    with pytest.raises(ZeroDivisionError):
        failing(name, "s3://bucket/out", lambda: 1 / 0, storage_options=options)
    assert not s3.commits and not s3.uploads


def test_the_garbage_collector_commits_no_upload(s3):
    def write(file):
        file.open().write(b"half")
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        whole(write, fsspec.open("s3://bucket/file", "wb", **s3.options))
    gc.collect()
    assert not s3.commits


def test_what_a_killed_run_leaves_is_never_read_and_the_next_run_clears_it(default, tmp_path):
    with pytest.raises(KilledWorker):
        failing("txt", tmp_path, lambda: os.kill(os.getpid(), signal.SIGKILL))
    assert any(contents(tmp_path).values())
    (tmp_path / "other.txt").write_text("whole")
    assert db.read_text(f"{tmp_path}/*").compute() == ["whole"]
    db.from_sequence(["again"]).to_textfiles(f"{tmp_path}/*.txt")
    assert sorted(os.listdir(tmp_path)) == ["0.txt", "other.txt"]


@pytest.mark.parametrize("kind", ["parquet", "orc", "csv", "json"])
def test_no_reader_takes_a_draft(default, tmp_path, kind):
    WRITERS[kind](str(tmp_path))
    draft = on_disk(str(min(tmp_path.glob("[!_]*"))))
    draft.write(b"half a file")
    draft.file.close()
    read = getattr(dd, f"read_{kind}")
    frames = [read(f"{tmp_path}/[!_]*"), read(f"{tmp_path}/**/[!_]*")]
    if kind in ("parquet", "orc"):
        frames.append(read(str(tmp_path)))
    if kind == "parquet":
        for path in tmp_path.glob("_*"):
            path.unlink()
        frames.append(read(str(tmp_path), filesystem="arrow"))
    assert {len(each.compute()) for each in frames} == {len(ROWS)}


def test_an_older_run_never_overwrites_a_later_one(tmp_path):
    with on_disk(str(tmp_path / "file")) as older:
        older.write(b"older")
        with on_disk(str(tmp_path / "file")) as later:
            later.write(b"later")
    assert contents(tmp_path) == {"file": b"later"} and len(os.listdir(tmp_path)) == 1


def test_links_modes_and_names_are_kept(default, tmp_path):
    real, link = tmp_path / "real", tmp_path / "0.gz"
    real.touch(0o640)
    link.symlink_to(real)
    db.from_sequence(["a"]).to_textfiles([str(link)])
    assert link.is_symlink() and stat.S_IMODE(real.stat().st_mode) == 0o640
    assert gzip.decompress(real.read_bytes()) == b"a" and b"draft" not in real.read_bytes()


def test_a_pipe_is_written_in_place(default, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    read = []
    reader = threading.Thread(target=lambda: read.append(pipe.read_text()), daemon=True)
    reader.start()
    db.from_sequence(["a"]).to_textfiles([str(pipe)])
    reader.join(60)
    assert read == ["a"] and pipe.is_fifo()


def test_a_new_file_must_be_new(default, tmp_path):
    frame().to_csv(f"{tmp_path}/*.csv", mode="x")
    with pytest.raises(FileExistsError):
        frame().to_csv(f"{tmp_path}/*.csv", mode="x")
    assert np.array_equal(dd.read_csv(f"{tmp_path}/*.csv").a.compute(), ROWS.a)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("name", ["csv", "json", "parquet", "text"])
def test_a_caching_file_system_gets_what_dask_writes(default, tmp_path, name, cache):
    with dask.config.set(scheduler="sync"):
        WRITERS[name](f"{cache}::file://{tmp_path}/theirs")
    WRITERS[name](f"{cache}::file://{tmp_path}/ours")
    assert contents(tmp_path / "ours") == contents(tmp_path / "theirs") != {}


def test_a_caching_file_system_uploads_nothing_of_a_run_that_raises(s3):
    def write(file):
        with file as opened:
            opened.write(b"half")
            raise OSError("no more")

    with pytest.raises(OSError, match="no more"):
        whole(write, fsspec.open("simplecache::s3://bucket/file", "wb", s3=s3.options))
    assert not s3.commits
