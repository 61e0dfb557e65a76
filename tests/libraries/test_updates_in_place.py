"""The edges of the search for writers that replace what their graph reads."""

import errno
import io
import os
import shutil
import signal
import time
import uuid
from contextlib import nullcontext
from urllib.request import urlopen

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from slackwater import ResultDiverged
from slackwater.dask_compat.writing.arguments import Finder
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3
from tests.libraries.test_appending import runs_once
from tests.libraries.test_unsafe_targets import runs_any_once

HERE = {"scheduler": "sync"}


def test_a_table_that_tasks_share_is_searched_once():
    table, looked_at = {number: [str(number)] for number in range(100)}, []
    finder = Finder(lambda value: looked_at.append(value) or value == "7")
    assert [finder.within([{"table": table}]) for _ in range(3)] == [["7"]] * 3
    assert len(looked_at) == len(table)


def test_a_coordinate_named_array_is_not_taken_for_a_wrapped_array(default):
    panels = xr.DataArray(np.ones(4), coords={"array": range(4)})
    source = da.from_delayed(dask.delayed(np.asarray)(panels), (4,), "f8")
    assert not runs_once(da.store(source, dask.delayed(np.zeros)(4), compute=False))


def lost_once_written(rows, note, *others):
    """The first task that takes this frame or array dies once it has run, before it reports."""

    def doom(part):
        if not note.exists():
            note.touch()
            from slackwater.task.worker import task

            task.at_end.append(lambda: [os.kill(e, signal.SIGKILL) for e in (*others, os.getpid())])
        return part

    apply = rows.map_blocks if isinstance(rows, da.Array) else rows.map_partitions
    return apply(doom, meta=rows._meta)


def test_an_update_whose_paths_a_function_builds_applies_once(default, tmp_path):
    dd.from_pandas(old := pd.DataFrame({"a": [1]}), 1).to_parquet(folder := tmp_path / "rows")
    rows = dd.from_map(lambda n: pd.read_parquet(f"{folder}/part.{n}.parquet"), [0], meta=old)
    (rows + 1).to_parquet(folder)
    lost_once_written(rows + 1, tmp_path / "died").to_parquet(tmp_path / "copy")
    assert pd.read_parquet(tmp_path / "copy").a.tolist() == [3]
    with pytest.raises(RuntimeError, match="would update it twice"):
        lost_once_written(rows + 1, tmp_path / "died again").to_parquet(folder)
    assert pd.read_parquet(folder).a.tolist() == [3]


def test_a_zarr_update_that_a_function_reads_applies_once(default, tmp_path):
    def array(name):
        return zarr.create_array(tmp_path / name, shape=(4,), chunks=(2,), dtype="i8")

    (old := array("old"))[:] = 1
    read = dask.delayed(lambda: zarr.open_array(tmp_path / "old")[:])
    values = da.from_delayed(read(), (4,), "i8") + 1
    lost_once_written(values, tmp_path / "died").to_zarr(copy := array("copy"))
    with pytest.raises(RuntimeError, match="would update it twice"):
        lost_once_written(values, tmp_path / "died again").to_zarr(old)
    assert old[:].tolist() == copy[:].tolist() == [2] * 4


def test_a_zarr_update_of_a_persisted_array_applies_once(fleet):
    (old := zarr.create_array(fleet.folder / "old", shape=(50_000,), dtype="i8"))[:] = 1
    fleet.scheduler()
    fleet.worker("w0", cap="1GiB")
    client = fleet.client(set_as_default=True)
    values = (da.from_zarr(old, chunks=-1) + 1).persist()
    values = lost_once_written(values, fleet.folder / "died", fleet.processes["w0"].pid)
    written = client.compute(values.to_zarr(old, compute=False))
    fleet.processes["w0"].wait(120)
    fleet.worker("w0", cap="1GiB")
    with pytest.raises(ResultDiverged):
        written.result(120)
    assert set(old[:]) == {2}


def test_an_update_through_another_address_of_its_store_applies_once(default, tmp_path):
    with S3() as s3:
        s3.objects["0.csv"] = b"a\n1\n"
        alias = s3.options | {"endpoint_url": s3.options["endpoint_url"] + "/"}
        rows = dd.read_csv(url := "s3://bucket/*.csv", storage_options=alias)
        rows = lost_once_written(rows + 1, tmp_path / "died")
        with pytest.raises(RuntimeError, match="would update it twice"):
            rows.to_csv(url, index=False, storage_options=s3.options)
        assert s3.objects["0.csv"] == b"a\n2\n"


@pytest.mark.parametrize("changes_what_it_read", [False, True])
def test_an_update_of_a_persisted_frame_applies_once(fleet, changes_what_it_read):
    old = pd.DataFrame({"a": np.ones(5_000), "b": 0})
    dd.from_pandas(old, 1).to_parquet(folder := fleet.folder / "rows", compute_kwargs=HERE)
    fleet.scheduler()
    fleet.worker("w0", cap="1GiB")
    client = fleet.client(set_as_default=True)
    rows = (dd.read_parquet(folder, columns=["a"]) + changes_what_it_read).persist()
    rows = lost_once_written(rows, note := fleet.folder / "died", fleet.processes["w0"].pid)
    written = client.compute(rows.to_parquet(folder, compute=False))
    fleet.processes["w0"].wait(120)
    fleet.worker("w0", cap="1GiB")
    with pytest.raises(ResultDiverged) if changes_what_it_read else nullcontext():
        written.result(120)
    assert note.exists() and set(pd.read_parquet(folder).a) == {1 + changes_what_it_read}


def test_an_update_applies_once_on_a_file_system_that_keeps_no_attributes(default, tmp_path):
    dd.from_pandas(old := pd.DataFrame({"a": [1]}), 1).to_parquet(folder := tmp_path / "rows")

    def read(number):
        from unittest.mock import patch

        from slackwater.task.worker import task

        for name in ("getxattr", "setxattr"):
            (refusal := patch.object(os, name, side_effect=OSError(errno.ENOTSUP, ""))).start()
            task.at_end.append(refusal.stop)
        return pd.read_parquet(f"{folder}/part.{number}.parquet") + 1

    (rows := dd.from_map(read, [0], meta=old)).to_parquet(folder)
    with pytest.raises(RuntimeError, match="would update it twice"):
        lost_once_written(rows, tmp_path / "died").to_parquet(folder)
    assert pd.read_parquet(folder).a.tolist() == [3]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_an_update_applies_once_though_its_read_shows_no_signature(default, tmp_path, kind):
    def write(rows):
        if kind == "csv":
            return rows.to_csv("s3://bucket/rows/*", index=False, storage_options=s3.options)
        rows.to_parquet("s3://bucket/rows", name_function=str, storage_options=s3.options)

    with S3() as s3:
        url, old = f"{s3.options['endpoint_url']}/bucket/rows/0", pd.DataFrame({"a": [1]})

        def read(_=0):
            return getattr(pd, f"read_{kind}")(io.BytesIO(urlopen(url).read())) + 1

        write(dd.from_pandas(old, 1))
        write(rows := dd.from_map(read, [0], meta=old))
        with pytest.raises(RuntimeError, match="would update it twice"):
            write(lost_once_written(rows, tmp_path / "died"))
        assert read().a.tolist() == [4]


@pytest.mark.parametrize("kind", ["npy", "store"])
def test_an_arrays_update_applies_once_where_nothing_can_be_signed(default, tmp_path, kind):
    class Target:
        def __setitem__(self, index, block):
            np.save(path, block)

    def read():
        from unittest.mock import patch

        from slackwater.task.worker import task

        for name in ("getxattr", "setxattr", "utime"):
            (refusal := patch.object(os, name, side_effect=OSError(errno.ENOTSUP, ""))).start()
            task.at_end.append(refusal.stop)
        return np.load(path) + 1

    np.save(path := tmp_path / "0.npy", np.ones(4))
    values = lost_once_written(da.from_delayed(dask.delayed(read)(), (4,), "f8"), tmp_path / "died")
    with pytest.raises(RuntimeError, match="would update it twice"):
        da.to_npy_stack(tmp_path, values) if kind == "npy" else da.store(values, Target(), False)
    assert np.load(path).tolist() == [2] * 4


@pytest.mark.parametrize("case", ["the same rows", "other rows in a new file", "repeatable"])
def test_a_lost_writer_that_is_no_update_starts_again(default, tmp_path, case):
    def values(part):
        if case == "the same rows":  # under another second's header
            began = int(time.time())
            eventually(lambda: int(time.time()) > began)
            return part
        return part.assign(a=uuid.uuid4().hex)

    with S3() as s3, dask.annotate(repeatable=case == "repeatable"):
        if "new file" not in case:
            s3.objects["0.csv.gz"] = b"older"
        rows = dd.from_dict({"a": ["x"]}, 1)
        rows = lost_once_written(rows.map_partitions(values, meta=rows), tmp_path / "died")
        rows.to_csv("s3://bucket/*.csv.gz", compression="gzip", storage_options=s3.options)
        assert len({data for _, data in s3.commits}) == 2


def test_an_update_applies_once_though_the_scheduler_is_lost_with_its_worker(fleet):
    fleet.scheduler("--recovery-wait=0", "--worker-timeout=1")
    fleet.worker("w0", cap="1GiB")
    client = fleet.client(set_as_default=True)
    with S3() as s3:
        s3.objects["0"], url = b"a\n1\n", f"{s3.options['endpoint_url']}/bucket/0"
        rows = dd.from_map(lambda _: pd.read_csv(url) + 1, [0], meta={"a": int})
        pids = [fleet.processes[name].pid for name in ("scheduler", "w0")]
        rows = lost_once_written(rows, fleet.folder / "died", *pids)
        how = {"index": False, "storage_options": s3.options, "compute": False}
        (written,) = client.compute(rows.to_csv("s3://bucket/*", **how))
        fleet.processes["w0"].wait(120)
        fleet.restart("scheduler"), fleet.restart("w0")
        with pytest.raises(RuntimeError, match="would update it twice"):
            written.result(120)
        assert s3.objects["0"] == b"a\n2\n"


def test_a_copy_to_the_same_names_in_another_store_is_no_update(default):
    with S3() as source, S3() as target:
        source.objects["0.csv"] = b"a\n1\n"
        rows = dd.read_csv(url := "s3://bucket/*.csv", storage_options=source.options)
        assert not runs_any_once(rows.to_csv(url, storage_options=target.options, compute=False))


@pytest.mark.parametrize(
    ("name", "how", "rows"),
    [
        ("*.csv", {}, [2]),
        ("0.csv", {"single_file": True}, [2]),
        ("0.csv", {"single_file": True, "mode": "a", "header": False}, [1, 2]),
    ],
    ids=["partitions", "single", "appended"],
)
def test_a_named_cache_on_another_disk_finds_what_was_just_written(
    default, tmp_path, name, how, rows
):
    url, cache, aside = f"simplecache::s3://bucket/{name}", tmp_path / "cache", tmp_path / "aside"
    with S3() as s3:
        options = {"s3": s3.options, "simplecache": {"cache_storage": str(cache)}}
        s3.objects["0.csv"] = b"v\n1\n"
        dd.read_csv(url, storage_options=options).compute()
        shutil.copytree(cache, aside)  # the disk of a machine that takes no part in the write
        dd.from_dict({"v": [2]}, 1).to_csv(url, index=False, storage_options=options, **how)
        shutil.copytree(aside, cache, dirs_exist_ok=True)
        assert dd.read_csv(url, storage_options=options).v.compute().tolist() == rows


def test_a_named_cache_of_another_store_finds_what_was_just_written(default, tmp_path):
    url, cache, aside = (
        f"simplecache::file://{tmp_path}/*.csv",
        tmp_path / "cache",
        tmp_path / "aside",
    )
    options = {"simplecache": {"cache_storage": str(cache)}}
    (tmp_path / "0.csv").write_text("v\n1\n")
    dd.read_csv(url, storage_options=options).compute()
    shutil.copytree(cache, aside)
    dd.from_dict({"v": [2]}, 1).to_csv(url, index=False, storage_options=options)
    shutil.copytree(aside, cache, dirs_exist_ok=True)
    assert dd.read_csv(url, storage_options=options).v.compute().tolist() == [2]


def test_a_named_cache_of_zarr_chunks_finds_what_was_just_written(default, tmp_path):
    url = "s3://bucket/values"
    with S3() as s3:
        options = {"s3": s3.options, "simplecache": {"cache_storage": str(tmp_path)}}
        target = zarr.create_array(url, shape=2, dtype="i8", storage_options=s3.options)
        for value in (1, 2):
            da.full(2, value).to_zarr(target)
            found = da.from_zarr(f"simplecache::{url}", storage_options=options)
            assert found.compute().tolist() == [value] * 2


def test_a_cache_of_a_web_server_finds_what_has_changed(default, tmp_path):
    with S3() as s3:
        url = f"simplecache::{s3.options['endpoint_url']}/bucket/0"
        options = {"simplecache": {"cache_storage": str(tmp_path)}}
        for value in (1, 2):
            s3.objects["0"] = b"v\n%d\n" % value
            read = default.submit(pd.read_csv, url, storage_options=options, pure=False)
            assert read.result().v.tolist() == [value]


def test_a_block_cache_finds_what_was_written_or_is_refused_if_it_is_shared(default, tmp_path):
    def read(**options):
        with fsspec.open("blockcache::s3://bucket/0", s3=store, blockcache=options) as file:
            return file.read()

    with S3() as s3:
        store, worker = s3.options, next(iter(default.nthreads()))
        for text in (b"old", b"newer", b"newest"):
            s3.objects["0"] = text
            assert default.submit(read, workers=worker, pure=False).result() == text
        with pytest.raises(ValueError, match="can't share a blockcache"):
            default.submit(read, cache_storage=str(tmp_path)).result()
