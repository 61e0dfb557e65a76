"""The edges of the search for writers that replace what their graph reads."""

import shutil

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from slackwater.dask_compat.writing.arguments import Finder
from tests.libraries.s3 import S3
from tests.libraries.test_appending import ROWS, frame, runs_once
from tests.libraries.test_unsafe_targets import runs_any_once


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def test_a_table_that_tasks_share_is_searched_once():
    table, looked_at = {number: [str(number)] for number in range(100)}, []
    finder = Finder(lambda value: looked_at.append(value) or value == "7")
    assert [finder.within([{"table": table}]) for _ in range(3)] == [["7"]] * 3
    assert len(looked_at) == len(table)


def test_a_coordinate_named_array_is_not_taken_for_a_wrapped_array(default):
    panels = xr.DataArray(np.ones(4), coords={"array": range(4)})
    source = da.from_delayed(dask.delayed(np.asarray)(panels), (4,), "f8")
    assert not runs_once(da.store(source, dask.delayed(np.zeros)(4), compute=False))


@open_bug("unseen-update-applies-twice")
def test_an_update_whose_paths_a_function_builds_runs_once(default, tmp_path):
    frame().to_parquet(tmp_path)
    rows = dd.from_map(lambda n: pd.read_parquet(f"{tmp_path}/part.{n}.parquet"), [0], meta=ROWS)
    assert runs_any_once(rows.assign(a=rows.a + 1).to_parquet(tmp_path, compute=False))


@open_bug("unseen-update-applies-twice")
def test_an_update_of_a_persisted_frame_runs_once(default, tmp_path):
    frame().to_parquet(tmp_path)
    rows = (dd.read_parquet(tmp_path) + 1).persist()
    assert runs_any_once(rows.to_parquet(tmp_path, compute=False))


@open_bug("copy-between-stores-runs-once")
def test_a_copy_to_the_same_names_in_another_store_is_no_update(default):
    with S3() as source, S3() as target:
        source.objects["0.csv"] = b"a\n1\n"
        rows = dd.read_csv(url := "s3://bucket/*.csv", storage_options=source.options)
        assert not runs_any_once(rows.to_csv(url, storage_options=target.options, compute=False))


@open_bug("named-cache-misses-own-write")
def test_a_named_cache_on_another_disk_finds_what_was_just_written(default, tmp_path):
    url, cache, aside = "simplecache::s3://bucket/*.csv", tmp_path / "cache", tmp_path / "aside"
    with S3() as s3:
        options = {"s3": s3.options, "simplecache": {"cache_storage": str(cache)}}
        s3.objects["0.csv"] = b"v\n1\n"
        dd.read_csv(url, storage_options=options).compute()
        shutil.copytree(cache, aside)  # the disk of a machine that takes no part in the write
        dd.from_dict({"v": [2]}, 1).to_csv(url, index=False, storage_options=options)
        shutil.copytree(aside, cache, dirs_exist_ok=True)
        assert dd.read_csv(url, storage_options=options).v.compute().tolist() == [2]
