"""An object that is too large to read at once is streamed from one version, or not at all."""

import dask
import dask.dataframe as dd
import pandas as pd
import pytest
from fsspec.core import OpenFile

from slackwater.dask_compat.batches import sizes, texts
from slackwater.dask_compat.batches.parquet import read_parquet
from tests.objects.test_readers import frame, planned, put


@pytest.fixture(autouse=True)
def small_cap(monkeypatch):
    monkeypatch.setattr(sizes, "memory_limit", lambda: 10_000)


def test_parts_of_a_parquet_file_are_from_the_version_that_was_listed(store, fs):
    put(store, "t/0.parquet", frame(0, 900), row_group_size=450)
    reader, parts = planned(store, columns=["at"], split_row_groups=True)
    first, second = (read_parquet(reader, [part], "at", False) for part in parts)
    assert pd.concat(first.batches()).tolist() == [*range(450)]
    put(store, "t/0.parquet", frame(1, 900), row_group_size=450)
    fs.invalidate_cache()
    with pytest.raises(OSError, match="was replaced"):
        list(second.batches())


def test_an_older_listing_in_the_tasks_process_does_not_count(store, fs):
    put(store, "t/0.parquet", frame(0, 900))
    reader, parts = planned(store, columns=["at"], split_row_groups=False)
    reader.fs.ls("bucket/t")
    put(store, "t/0.parquet", frame(1, 900))
    source = read_parquet(reader, parts, "at", False)
    assert pd.concat(source.batches()).tolist() == [*range(10_000, 10_900)]


def of_csv(store, fs):
    with dask.config.set({"dataframe.convert-string": False}):
        read = dd.read_csv("s3://bucket/a", blocksize=None, storage_options=store.options)
    task = read.expr._task("", 0)
    return texts.read_csv(task.func, OpenFile(fs, "bucket/a"), task.args[1], None, **task.kwargs)


def of_json(_, fs):
    options = "records", True, pd.read_json, None, None, None, {}
    return texts.read_json(lambda rows: rows, OpenFile(fs, "bucket/a", "rt"), *options)


@pytest.mark.parametrize(("source_of", "line"), [(of_csv, b"%d\n"), (of_json, b'{"a": %d}\n')])
def test_every_pass_over_text_is_over_one_version(store, fs, source_of, line):
    store.objects["a"] = line % 1 * 1200
    source = source_of(store, fs)
    assert (pd.concat(source.batches()).to_numpy() == 1).all()
    store.objects["a"] = line % 2 * 1200
    fs.invalidate_cache()
    with pytest.raises(OSError, match="was replaced"):
        list(source.batches())
