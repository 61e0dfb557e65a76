"""Reads are named as on one machine, since names seed the divisions of a sort."""

import io
import subprocess
import sys

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.tokenize import tokenize

import slackwater.graph  # noqa: F401
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.reading import planning

EACH = [f"s3://bucket/t/p{at}.csv" for at in range(3)]
READS = {
    "folder": lambda **k: dd.read_parquet("s3://bucket/t", **k),
    "columns": lambda **k: dd.read_parquet("s3://bucket/t/p*.parquet", **k)[["k"]].optimize(),
    "filters": lambda **k: dd.read_parquet("s3://bucket/t", filters=[("k", ">", 9)], **k),
    "groups": lambda **k: dd.read_parquet("s3://bucket/t", split_row_groups=2, **k),
    "csv": lambda **k: dd.read_csv("s3://bucket/t/*.csv", blocksize=5000, **k),
    "whole csv": lambda **k: dd.read_csv("s3://bucket/*/p*.csv", blocksize=None, **k),
    "text": lambda **k: db.read_text("s3://bucket/t/*.csv", blocksize=5000, **k),
    "text, prefix": lambda **k: db.read_text("s3://bucket/t/p*.csv", blocksize=5000, **k),
    "text, list": lambda **k: db.read_text(EACH, blocksize=5000, **k),
}


@pytest.fixture
def given(store):
    draw = np.random.default_rng(0)
    for at in range(3):
        rows = pd.DataFrame({"k": draw.integers(0, 900, 900), "x": draw.random(900)})
        rows.to_parquet(file := io.BytesIO(), row_group_size=200)
        store.objects[f"t/p{at}.parquet"] = file.getvalue()
        store.objects[f"t/p{at}.csv"] = rows.to_csv(index=False).encode()
    return {"storage_options": store.options}


@pytest.mark.parametrize("kind", READS)
def test_a_read_has_dasks_name(given, fs, kind):
    def name():
        fs.invalidate_cache()
        read = READS[kind](**given)
        if isinstance(read, db.Bag):  # whose other names are random
            return sorted(key for key in map(str, read.dask) if key.startswith("read-block"))
        return read._name

    with dask.config.set(scheduler="sync"):
        expected = name()
        with declaring():
            assert name() == expected != []


SORTS = {
    "at once": lambda rows: rows.set_index("k"),
    "of some columns": lambda rows: rows[["k"]].assign(twice=rows.k * 2).sort_values("k"),
    "persisted": lambda rows: rows[rows.x > 0.1].persist().set_index("k"),
    "beside a persisted table": lambda rows: (
        rows.merge(dd.from_pandas(pd.DataFrame({"k": range(800)}), 1).persist(), on="k")
        .persist()
        .set_index("k")
    ),
    "as an array": lambda rows: dd.from_dask_array(rows.to_dask_array(), ["k", "x"]).set_index("k"),
    "as delayed partitions": lambda rows: dd.from_delayed(rows.to_delayed(), rows).set_index("k"),
}


@pytest.mark.parametrize("sort", SORTS)
def test_a_read_of_too_many_files_to_hash_is_sorted_as_on_one_machine(
    client, given, monkeypatch, sort
):
    def sizes():
        return SORTS[sort](READS["folder"](**given)).map_partitions(len).compute().tolist()

    monkeypatch.setattr(planning, "MOST_HASHED", 2)
    with dask.config.set({"dataframe.shuffle.method": "tasks"}, scheduler="sync"):
        expected = sizes()
    with dask.config.set(scheduler=client):
        assert READS["folder"](**given).expr._dataset_info.is_abridged
        assert sizes() == expected


def test_a_process_with_a_client_may_meet_the_planner_before_dasks_dataframes():
    script = """
from slackwater.dask_compat import changes
from slackwater.system.imports import refuse_unknown_versions
changes.install()
from slackwater.dask_compat.reading import planning
refuse_unknown_versions()
assert planning.normalize_token.dispatch(planning._Info) is not planning.normalize_dict
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_no_key_of_a_users_dict_is_left_out_of_its_token():
    assert tokenize({"piece": "vase", "listed": 10}) != tokenize({"piece": "vase", "listed": 20})
