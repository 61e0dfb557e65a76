"""A dataframe's column operations are fused, and no work is repeated or lost by it."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.graph import DASK_CONFIG
from slackwater.graph.expressions import materialise

PARTS = 20


@pytest.fixture(autouse=True)
def settings():
    with dask.config.set(DASK_CONFIG):
        yield


def part(number):
    rng = np.random.default_rng(number)
    return pd.DataFrame({"a": rng.random(9), "b": rng.integers(0, 9, 9)}, np.arange(9) + 9 * number)


def frame():
    return dd.from_map(part, range(PARTS))


def derive(rows):
    rows["c"] = rows.a * rows.b
    rows = rows[rows.c > 0.5]
    rows["d"] = rows.c.where(rows.b > 3, -rows.a)
    return rows


def same(machine, *collections):
    results = dask.compute(*collections, scheduler=machine.get)
    for result, expected in zip(results, dask.compute(*collections, scheduler="sync"), strict=True):
        assert result.equals(expected)


def test_each_partition_is_stored_once(machine):
    same(machine, derive(frame()))
    assert sum(not task.literal for task in machine.tasks) == PARTS + 1


def test_a_value_that_is_also_used_elsewhere_is_kept(machine):
    rows = frame()
    product = rows.a * rows.b
    rows["c"] = product + rows.a
    same(machine, rows, product, (product - product.mean()) * rows.b)


def test_a_one_partition_input_is_computed_once(machine):
    rows = frame()
    draw = rows.a.repartition(npartitions=1).map(lambda _: np.random.random(), meta=("a", float))
    rows["c"] = rows.b * 0 + (draw.max() * 2 + 1)
    assert rows.compute(scheduler=machine.get).c.nunique() == 1


def test_a_function_that_changes_its_partition_changes_only_its_own(machine):
    def spoil(rows):
        rows["a"] = 0.0
        return rows.a

    rows = frame().assign(c=1)
    total = rows.map_partitions(spoil, meta=("a", float)) + rows.a
    assert total.compute(scheduler=machine.get).equals(frame().a.compute(scheduler="sync"))


def test_a_value_that_only_a_delayed_call_uses_is_kept(machine):
    rows = frame()
    rows = rows.assign(b=rows.a * rows.b + 2)
    count = dask.delayed(len)(rows)
    counted = rows[rows.a > 0.5].map_partitions(
        lambda p, n: p.assign(n=n), count, meta=rows._meta.assign(n=0)
    )
    same(machine, counted)


def test_partitions_share_one_template():
    expr = derive(frame()).expr.optimize(fuse=False)
    graph, _, _ = materialise(expr, keys := expr.__dask_keys__())
    assert len({graph[key].func for key in keys}) == 1
