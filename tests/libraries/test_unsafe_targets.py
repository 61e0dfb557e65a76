"""Dask's writers give one machine's files, or fail before they harm what is there."""

import os
import resource
import shutil
import signal
import time
import zipfile
from functools import partial

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from slackwater.dask_compat.writing.drafts import on_disk, open_draft
from slackwater.graph.batch import GraphError
from slackwater.graph.compiler import compile_graph
from slackwater.graph.hazards import _partly_written
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3
from tests.libraries.test_appending import ROWS, frame, runs_once


@pytest.fixture
def s3():
    with S3() as store:
        yield store


def test_an_hdf_file_is_not_replaced_by_one_whose_writes_failed(default, tmp_path):
    frame().to_hdf(path := tmp_path / "a.h5", "/k")
    before = path.read_bytes()

    class NoRoom:
        def __enter__(self):
            self.limits = resource.getrlimit(resource.RLIMIT_FSIZE)
            resource.setrlimit(resource.RLIMIT_FSIZE, (len(before) + 100, self.limits[1]))

        def __exit__(self, *_):
            resource.setrlimit(resource.RLIMIT_FSIZE, self.limits)

    more = dd.from_pandas(pd.concat([ROWS] * 20), 1)
    with pytest.raises(OSError, match="File too large"):
        more.to_hdf(path, "/k", append=True, lock=NoRoom())
    assert path.read_bytes() == before


def test_a_draft_is_synced_before_it_gets_its_name(tmp_path, monkeypatch):
    path, seen = tmp_path / "rows", []
    monkeypatch.setattr(os, "fsync", lambda f: seen.append((os.fstat(f).st_ino, path.exists())))
    with on_disk(str(path)) as draft:
        draft.write(b"rows")
    assert (path.stat().st_ino, False) in seen and (tmp_path.stat().st_ino, True) in seen


def test_an_archive_that_is_open_for_writing_is_refused(default, tmp_path):
    store = zarr.storage.ZipStore(path := tmp_path / "a.zip", mode="a")
    with store:
        zarr.create_array(store, name="old", data=np.ones(4))
        with pytest.raises(GraphError, match="zip archive"):
            da.ones(4, chunks=2).to_zarr(store, component="new")
    with zarr.storage.ZipStore(path, mode="r") as store:
        assert da.from_zarr(zarr.open_array(store, path="old", mode="r")).sum().compute() == 4
    with pytest.raises(GraphError, match="zip archive"):
        frame().to_csv(f"zip://*.csv::{tmp_path}/b.zip", storage_options={"zip": {"mode": "w"}})
    assert zipfile.is_zipfile(path)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_a_single_csv_is_staged_behind_a_cache(default, s3, cache):
    options = {"single_file": True, "storage_options": {"s3": s3.options}}
    assert frame().to_csv(f"{cache}::s3://bucket/rows.csv", **options) == ["bucket/rows.csv"]
    assert [data.decode() for key, data in s3.commits if key == "rows.csv"] == [ROWS.to_csv()]


def test_appends_to_one_object_take_turns(default, s3):
    s3.before = lambda method, key: time.sleep(0.2 * ((method, key) == ("PUT", "rows.csv")))
    options = {"single_file": True, "mode": "a", "storage_options": s3.options, "compute": False}
    dask.compute([frame().to_csv("s3://bucket/rows.csv", **options) for _ in range(4)])
    assert s3.objects["rows.csv"].decode() == ROWS.to_csv() * 4


def test_a_read_finds_the_objects_that_were_just_written(default, s3):
    for days in (1, 2):
        frame().to_csv(f"s3://bucket/out/{days}-*.csv", storage_options=s3.options)
        found = dd.read_csv("s3://bucket/out/*.csv", storage_options=s3.options)
        assert len(found) == days * len(ROWS)


def test_a_failed_write_through_arrow_leaves_the_object_as_it_was(s3, tmp_path):
    from fsspec.implementations.arrow import ArrowFSWrapper
    from pyarrow.fs import LocalFileSystem, S3FileSystem, SubTreeFileSystem

    url, s3.objects["rows"] = s3.options["endpoint_url"], b"older"
    fs = S3FileSystem(access_key="a", secret_key="b", region="us-east-1", endpoint_override=url)
    with pytest.raises(ZeroDivisionError), open_draft(ArrowFSWrapper(fs), "bucket/rows") as draft:
        draft.write(b"half") / 0
    assert s3.objects["rows"] == b"older"
    folder = SubTreeFileSystem(str(tmp_path), LocalFileSystem())
    with open_draft(ArrowFSWrapper(folder), "rows") as draft:
        draft.write(b"whole")
    assert (tmp_path / "rows").read_bytes() == b"whole"


@pytest.mark.parametrize(("name", "mode"), [("{}/*.csv", "w+"), ("dir://*.csv::file://{}", "w")])
def test_a_file_is_drafted_however_it_is_opened(default, tmp_path, name, mode):
    class Unwritable:
        def __str__(self):
            raise ZeroDivisionError

    (path := tmp_path / "0.csv").write_text("older")
    with dask.config.set({"dataframe.convert-string": False}), pytest.raises(ZeroDivisionError):
        rows = dd.from_map(lambda _: pd.DataFrame({"a": [Unwritable()]}), [0], meta={"a": "O"})
        rows.to_csv(name.format(tmp_path), mode=mode)
    assert path.read_text() == "older"


@pytest.mark.parametrize("day", [5, -3, np.int64(5), [5]])
def test_a_write_to_one_index_of_a_chunk_takes_its_turn(tmp_path, day):
    stack = zarr.create_array(tmp_path, shape=(8, 2), chunks=(4, 2), dtype="f8")
    (chunk,) = _partly_written(stack, (slice(5, 6), slice(0, 2)), None)
    assert chunk in _partly_written(stack, (day,), None)


@pytest.mark.parametrize("reader", ["zarr", "inline", "xarray", "delayed", "optimized", "frame"])
def test_an_update_in_place_runs_once(default, tmp_path, reader):
    for name in "ab":
        xr.Dataset({"v": ("x", np.ones(8))}).to_zarr(tmp_path / name, consolidated=False)
    if reader == "xarray":
        source = xr.open_zarr(tmp_path / "a", consolidated=False).v.data.rechunk(2)
    else:
        source = da.from_zarr(tmp_path / "a/v", chunks=2, inline_array=reader == "inline")
    if reader == "delayed":
        source = da.concatenate([da.from_delayed(b, (2,), "f8") for b in (source * 1).to_delayed()])
    elif reader == "optimized":
        (source,) = dask.optimize(source * 1)
    elif reader == "frame":
        source = source.to_dask_dataframe().to_dask_array(lengths=[2] * 4)
    for name in "ab":
        write = da.store(source + 1, zarr.open_array(tmp_path / name / "v"), compute=False)
        assert runs_once(write) == (name == "a")
    da.store(source + 1, target := zarr.open_array(tmp_path / "a/v"))
    assert target[:].tolist() == [2] * 8


def runs_any_once(write):
    graph = dask.base.collections_to_expr(write).optimize()
    keys = list(dask.core.flatten(graph.__dask_keys__()))
    batches = compile_graph(graph, keys, lambda _: 1, None, {}).batches()
    return any(task.options and task.options.once for each in batches for task in each.tasks)


FORMATS = {
    "parquet": (dd.read_parquet, dd.to_parquet),
    "arrow": (partial(dd.read_parquet, filesystem="arrow"), dd.to_parquet),
    "hive": (dd.read_parquet, partial(dd.to_parquet, partition_on="k")),
    "named": (dd.read_parquet, partial(dd.to_parquet, name_function="{}.parquet".format)),
    "csv": (lambda path: dd.read_csv(f"{path}/*"), partial(dd.to_csv, index=False)),
    "json": (lambda path: dd.read_json(f"{path}/*"), dd.to_json),
    "orc": (dd.read_orc, dd.to_orc),
}


@pytest.mark.parametrize("kind", FORMATS)
def test_an_update_of_files_in_place_runs_once(default, tmp_path, kind):
    (read, write), path = FORMATS[kind], str(tmp_path / "a")
    write(dd.from_pandas(pd.DataFrame({"k": 0, "v": [1] * 40}), 40), path)
    rows = read(path)
    rows["v"] += 1
    assert not runs_any_once(write(rows, str(tmp_path / "b"), compute=False))
    assert runs_any_once(write(rows, path, compute=False))
    write(rows, path)
    assert 2 in set(read(path).v.compute())


def test_an_update_of_text_or_arrays_in_place_refuses_retries(default, tmp_path):
    db.from_sequence("ab", 2).to_textfiles(f"{tmp_path}/*.txt")
    da.to_npy_stack(tmp_path / "stack", da.ones(4, chunks=2))
    with dask.annotate(retries=1):
        with pytest.raises(GraphError, match="replaces a file that its job reads"):
            db.read_text(f"{tmp_path}/*.txt").map(str.upper).to_textfiles(f"{tmp_path}/*.txt")
        with pytest.raises(GraphError, match="replaces a file that its job reads"):
            da.to_npy_stack(tmp_path / "stack", da.from_npy_stack(tmp_path / "stack") + 1)


def test_new_files_beside_those_read_and_files_read_afterwards_are_no_update(default, tmp_path):
    frame().to_parquet(tmp_path, write_index=False)
    rows = dd.read_parquet(tmp_path)
    more = rows.to_parquet(tmp_path, append=True, write_index=False, compute=False)
    assert not runs_any_once(more)
    written = rows.to_csv(f"{tmp_path}/*.csv", name_function=str, compute=False)
    assert not runs_any_once(dask.delayed(print)(written, f"{tmp_path}/0.csv"))


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("is_single", [False, True])
def test_a_read_through_a_cache_finds_what_was_just_written(
    default, s3, tmp_path, cache, is_single
):
    url = f"{cache}::s3://bucket/{'rows' if is_single else '*'}.csv"
    options = {"s3": s3.options, cache: {"cache_storage": str(tmp_path)} if is_single else {}}
    for version in range(3):
        rows = dd.from_pandas(pd.DataFrame({f"v{version}": [version] * 8}), 4)
        rows.to_csv(url, index=False, single_file=is_single, storage_options=options)
        found = dd.read_csv(url, storage_options=options).compute()
        assert found.to_dict("list") == {f"v{version}": [version] * 8}


def test_no_task_that_writes_netcdf_is_started_again(default, tmp_path):
    def die_at_first(block):
        if not (tmp_path / "died").exists():
            (tmp_path / "died").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return block

    data = xr.Dataset(
        {"v": ("x", da.arange(8, chunks=2).map_blocks(die_at_first, meta=np.arange(0)))}
    )
    assert runs_once(data.to_netcdf(tmp_path / "lazy.nc", compute=False))
    data.to_netcdf(tmp_path / "a.nc")
    assert xr.load_dataset(tmp_path / "a.nc").v.values.tolist() == [*range(8)]


def test_a_frames_own_step_may_make_the_folder(default, tmp_path):
    def prepare(_):
        shutil.rmtree(tmp_path / "out", ignore_errors=True)
        os.mkdir(tmp_path / "out")
        return ROWS

    dd.from_map(prepare, [0], meta=ROWS[:0]).to_hdf(path := tmp_path / "out/a.h5", "/k")
    assert len(pd.read_hdf(path)) == len(ROWS)
    dd.from_map(prepare, [1], meta=ROWS[:0]).to_csv(path, single_file=True)
    assert path.read_text() == ROWS.to_csv()


def test_a_byte_order_mark_comes_though_the_first_partition_is_empty(default, tmp_path):
    rows = frame()[frame().a > 150]
    rows.to_csv(path := tmp_path / "a.csv", single_file=True, header=False, encoding="utf-16")
    assert path.read_bytes() == ROWS[151:].to_csv(header=False).encode("utf-16")


def test_a_wide_frame_is_not_written_to_the_workers_memory(default):
    rows = pd.DataFrame({f"column_{number}": [1] for number in range(300)})
    with pytest.raises(GraphError, match="memory://"):
        dd.from_pandas(rows, 1).to_parquet("memory://wide")


def test_a_failed_jobs_writer_does_not_write_later(default, tmp_path):
    def load(day):
        if not day:
            os.symlink(str(os.getpid()), tmp_path / "slow")
        while not os.path.lexists(tmp_path / ("slow" if day else "go")):
            time.sleep(0.02)
        return 1 / 0 if day else ROWS

    with pytest.raises(ZeroDivisionError):
        dd.from_map(load, [0, 1], meta=ROWS[:0]).to_parquet(tmp_path / "out")
    try:
        eventually(lambda: not os.path.exists(f"/proc/{os.readlink(tmp_path / 'slow')}"))
    finally:
        (tmp_path / "go").touch()
    assert not os.listdir(tmp_path / "out")
