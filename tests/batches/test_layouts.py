"""Beside their values, results have one machine's chunks, blocks and bytes, and one version."""

import math
import os
import random

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.batches import parts as joining
from slackwater.dask_compat.batches import sizes, spool
from slackwater.dask_compat.batches.partitions import File
from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange import sharing
from slackwater.exchange.chunks import TAKE_KEEPS_CHUNKS
from slackwater.serialization import deserialize, serialize
from slackwater.task.data.disk import NoRoomError
from slackwater.task.data.unloaded import Unloaded
from tests.exchange.test_differential import check, parts

from .programs import rows


@pytest.fixture
def small_cap(monkeypatch):
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    monkeypatch.setattr(sizes, "BATCH", 1 / 4)
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)


def chunks(frame):
    return [len(each) for each in frame.x.array.__arrow_array__().chunks if len(each)]


def unloaded(part):
    return Unloaded(lambda: part, math.inf)


def floats(count):
    values = pd.array(np.arange(count) / 3, "double[pyarrow]")
    return pd.DataFrame({"k": np.arange(count) * 7 % 199, "x": values})


@pytest.mark.parametrize(
    "options", [{}, {"max_branch": 3}, {"max_branch": 3, "npartitions": 11}, {"npartitions": 2}]
)
@pytest.mark.parametrize("ignore_index", [False, True])
def test_shuffled_floats_have_dasks_chunks(options, ignore_index):
    frame = dd.from_pandas(floats(900), 9)
    check(lambda: frame.shuffle("k", ignore_index=ignore_index, **options), chunks)


@pytest.mark.xfail(
    TAKE_KEEPS_CHUNKS, strict=True, reason="journal/bugs/arrow-chunks-still-differ.md"
)
def test_floats_keep_their_chunks_through_a_stage_that_moves_no_row():
    check(lambda: dd.from_pandas(floats(300), 7).shuffle("k", max_branch=2), chunks)


@pytest.mark.xfail(strict=True, reason="journal/bugs/arrow-chunks-still-differ.md")
def test_shuffled_text_has_dasks_chunks():
    frame = dd.from_pandas(floats(90).astype({"x": "string[pyarrow]"}), 3)
    check(lambda: frame.shuffle("k"), chunks)


def test_stored_floats_keep_their_chunks():
    frame = pd.concat([floats(3), floats(5)])
    assert chunks(deserialize(memoryview(serialize(frame).tobytes()), copy=True)) == [3, 5]


@pytest.mark.usefixtures("small_cap")
@pytest.mark.parametrize("step", ["copy", "filter", "sort", "join"])
def test_a_parquet_file_has_the_same_bytes(monkeypatch, tmp_path, step):
    joined = joining._joined  # which spools only parts that it knows to be large
    monkeypatch.setattr(joining, "_joined", lambda some, _: joined([*map(unloaded, some)], 2))
    for at in range(3 if step == "join" else 1):
        table = rows(random.Random(at), 1_500)
        table.assign(t=table.t + table.u.astype(str)).to_parquet(tmp_path / f"{at}.parquet")
    frame = dd.read_parquet(f"{tmp_path}/*.parquet")
    frame = {
        "filter": lambda: frame[frame.u * frame.a > 0],
        "sort": lambda: frame.sort_values("a"),
        "join": lambda: frame.map_partitions(lambda each: each).repartition(npartitions=1),
    }.get(step, lambda: frame)()
    options = {"data_page_size": 999, "use_dictionary": False, "row_group_size": 1_100}
    frame.to_parquet(tmp_path / "whole", compute_kwargs={"scheduler": "sync"}, **options)
    with declaring(), dask.config.set(scheduler="sync"):
        frame.to_parquet(tmp_path / "cut", **options)
    cut, whole = ((tmp_path / each / "part.0.parquet").read_bytes() for each in ("cut", "whole"))
    assert cut == whole


def test_joined_floats_still_lie_row_by_row(monkeypatch):
    monkeypatch.setattr(joining, "LEAST_FREED", 0)
    frames = [pd.DataFrame(np.ones((9, 3)), copy=False) for _ in range(3)]
    assert sharing.by_rows(joining.concatenated(frames)) == {0, 1, 2}


@pytest.mark.usefixtures("small_cap")
def test_a_damaged_spool_is_a_failed_disk(monkeypatch):
    def damaged(descriptor, buffers, offset, read=os.preadv):
        count = read(descriptor, buffers, offset)
        buffers[0][5_000] ^= 1
        return count

    (values := spool.Spool()).add(np.arange(1_000.0))
    monkeypatch.setattr(os, "preadv", damaged)
    with pytest.raises(NoRoomError, match="damaged"):
        next(values.read([0]))


def prices(path, version):
    pd.DataFrame({"k": range(2_000), "version": version}).to_parquet(f"{path}.new")
    os.rename(f"{path}.new", path)


@pytest.mark.usefixtures("small_cap")
def test_every_merge_sees_one_version_of_a_large_table(tmp_path):
    def replace(part):
        prices(path, 2)
        return part

    prices(path := tmp_path / "prices.parquet", 1)
    orders = dd.from_pandas(pd.DataFrame({"k": range(0, 2_000, 100)}), 4)
    merged = orders.merge(dd.read_parquet(path), on="k")
    found = parts(lambda: merged.map_partitions(replace, meta=merged._meta), 1)
    assert list(pd.concat(found).version) == [1] * 20


@pytest.mark.usefixtures("small_cap")
def test_a_file_that_is_replaced_between_two_passes_raises(monkeypatch, tmp_path):
    def batches(file, own=File.batches):
        yield from own(file)
        prices(path, 2)
        yield from own(file)

    prices(path := tmp_path / "prices.parquet", 1)
    monkeypatch.setattr(File, "batches", batches)
    with pytest.raises(OSError, match="replaced as it was being read"):
        parts(lambda: dd.read_parquet(path) * 2, 1)


def test_a_stored_branch_has_no_key_of_dasks():
    totals = dd.from_pandas(floats(90), 4).groupby("k").k.sum(split_every=2, split_out=1)
    plain = set(totals.optimize().__dask_graph__())
    with declaring():
        graph = dict(totals.optimize().__dask_graph__())
    pipelines = {
        key: task.args[0]
        for key, task in graph.items()
        if getattr(task, "func", 0) is joining.in_turn
    }
    stored = {key for key, each in pipelines.items() if each.is_part}
    assert stored and not stored & plain
