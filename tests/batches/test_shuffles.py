"""A source that is cut for its exchange a batch at a time gives what Dask gives, bit for bit."""

import random
from unittest.mock import Mock

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.batches import shuffles, sizes
from slackwater.dask_compat.batches import steps as batch_steps
from slackwater.exchange import blocks, steps, stored
from slackwater.exchange.declaring import Meeting
from slackwater.exchange.pieces import from_sections, runs_of_pieces
from slackwater.exchange.rows import Fixed, Rows
from tests.exchange.test_differential import parts

from .programs import PRICES, check, rows, seeds

KINDS = ["int", "float", "bool", "str", "Int32", "time", "Tokyo", "arrow int"]
BEFORE = [
    lambda f: f,
    lambda f: f[f.a > 30],
    lambda f: f.merge(PRICES, on="k"),
    lambda f: f.assign(u=f.u * f.a)[["x", "k", "u", "t", "a", "v"]],
    lambda f: f.assign(a=f.a * 0 + 3),
]
EXCHANGES = {
    "shuffle": lambda f: f.shuffle("a"),
    "to more": lambda f: f.shuffle(["a", "t"], npartitions=7),
    "no index": lambda f: f.shuffle("x", ignore_index=True),
    "one output": lambda f: f.shuffle("a", npartitions=5).partitions[[3, 1]],
    "stages": lambda f: f.shuffle("a", max_branch=2),
    "stages, no index": lambda f: f.shuffle("t", max_branch=2, ignore_index=True),
    "sort": lambda f: f.sort_values("a"),
    "descending": lambda f: f.sort_values(["v", "k"], ascending=False, na_position="first"),
    "index": lambda f: f.set_index("t"),
    "merge": lambda f: f.merge(dd.from_pandas(PRICES, 2), "left", on="k", broadcast=False),
    "split": lambda f: f.repartition(npartitions=3 * f.npartitions + 1),
    "distinct": lambda f: f.drop_duplicates(["a", "k"], split_out=f.npartitions),
    "series": lambda f: f.x.repartition(npartitions=2 * f.npartitions),
}


def files(folder, pick, count):
    kind, is_labelled = pick.choice(KINDS), pick.random() < 0.3
    for at in range(count):
        frame = rows(pick, pick.choice([100, 100, 1]) if at else 400, kind)
        frame = frame.set_axis(np.array(frame.a) * 7) if is_labelled else frame
        frame.to_parquet(folder / f"{at}.parquet")
    return dd.read_parquet(folder)


@seeds(2 * len(EXCHANGES))
def test_a_large_file_feeds_an_exchange(monkeypatch, tmp_path, seed):
    pick, name = random.Random(seed), list(EXCHANGES)[seed % len(EXCHANGES)]
    is_plain = seed < len(EXCHANGES)
    frame = files(tmp_path, pick, 5 if is_plain else pick.choice([2, 3, 5]))
    frame = frame if is_plain else pick.choice(BEFORE)(frame)
    monkeypatch.setattr(shuffles, "_divided", divided := Mock(wraps=shuffles._divided))
    check(monkeypatch, pick, lambda: EXCHANGES[name](frame), 10_000, hops=1 + seed % 5 % 2)
    assert divided.called or not is_plain


def test_divisions_that_are_out_of_order_are_searched_for_whole_partitions(monkeypatch, tmp_path):
    for at in range(4):
        table = rows(pick := random.Random(at), 300)
        codes = np.where(table.a < 20, -1, table.a % 3)
        table["x"] = pd.Categorical.from_codes(codes, ["one", "other", "third"], ordered=True)
        table.to_parquet(tmp_path / f"{at}.parquet")
    divisions = pd.Series(
        pd.Categorical(["one", "third", "third", None, None], dtype=table.x.dtype)
    )
    frame = dd.read_parquet(tmp_path)
    outputs = dd.dask_expr._shuffle._SetPartitionsPreSetIndex(frame.x.expr, divisions)
    assert batch_steps.labels_of(outputs) is None
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    check(monkeypatch, pick, lambda: frame.set_index("x"), 10_000)


@pytest.mark.parametrize("name", ["shuffle", "index", "merge"])
def test_a_source_whose_steps_are_fused_is_cut_too(monkeypatch, tmp_path, name):
    frame = BEFORE[1](files(tmp_path, pick := random.Random(1), 5))
    monkeypatch.setattr(shuffles, "_divided", divided := Mock(wraps=shuffles._divided))
    check(monkeypatch, pick, lambda: EXCHANGES[name](frame), 10_000, may_unfuse=False)
    assert divided.called


@pytest.mark.parametrize("name", ["shuffle", "sort", "stages", "split"])
def test_a_block_means_the_same_on_workers_of_any_size(monkeypatch, tmp_path, name):
    def meanings(graph, keys):
        (meeting,) = [each for each in graph.values() if type(each) is Meeting][:1]
        count, first, *_ = meeting.args
        return steps.divide(dask.get(graph, first.key), 0, count).meaning

    frame, found = files(tmp_path, random.Random(3), 3), set()
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    monkeypatch.setattr(shuffles, "LEAST_LARGE", 0)
    for cap in 10_000, 15_000, 1 << 30:
        monkeypatch.setattr(sizes, "memory_limit", lambda cap=cap: cap)
        found.add(parts(lambda: EXCHANGES[name](frame), 1, meanings))
    assert len(found) == 1 and 0 not in found
    assert parts(lambda: EXCHANGES[name](frame.assign(u=-frame.u)), 1, meanings) not in found


def test_a_long_section_on_disk_is_read_a_few_pieces_at_a_time(monkeypatch):
    def damaged():
        raise OSError("damaged")

    def runs():
        def read(at, into):
            into[:] = data[at : at + len(into)]

        return list(runs_of_pieces(stored.StoredSection(len(data), read, damaged)))

    monkeypatch.setattr(stored, "RUN_BYTES", 4_000)
    batches = np.random.default_rng(0).random((20, 100))
    cut = (Rows(100, [Fixed(each)], np.zeros(100, np.intp)) for each in batches)
    block = shuffles._divided(cut, int, 0, 1, 0).tobytes()
    data = bytearray(block[slice(*blocks.find(block, 0)[:2])])
    found = [run.columns[0].view(float) for each in runs() for run in each.runs()]
    assert len(found) > 2 and np.array_equal(np.concatenate(found), batches.ravel())
    assert [each.count for each in from_sections(data)] == [batches.size]
    for at in range(0, len(data), 97):
        data[at] ^= 64
        with pytest.raises(OSError, match="damaged"):
            runs()
        data[at] ^= 64
