"""Shuffles and rechunks: rewritten for the store, with the results and row order unchanged."""

import math
import operator
import subprocess
import sys
from itertools import pairwise

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import program
from slackwater.dask_compat.rechunking import BLOCK_BYTES, ENABLED
from slackwater.graph import DASK_CONFIG
from slackwater.serialization import Packed


@pytest.fixture(autouse=True)
def settings():
    with dask.config.set(DASK_CONFIG):
        yield


def frame(parts):
    keys = np.random.default_rng(parts).integers(0, 40, 300)
    rows = pd.DataFrame({"k": keys, "v": np.arange(300.0), "s": [f"s{k % 3}" for k in keys]})
    return dd.from_pandas(rows.astype({"s": "category"}), parts)


def bundles(machine):
    values = {task.key: machine.value(task.key) for task in machine.tasks}
    return [key for key, v in values.items() if type(v) is list and v and type(v[0]) is Packed]


def plan(old, new, **keywords):
    return sys.modules["dask.array.rechunk"].plan_rechunk(old, new, 8, **keywords)


SHUFFLES = {
    "one stage": lambda: frame(5).shuffle("k"),
    "stages": lambda: frame(7).shuffle("k", max_branch=3),
    "stages, then more partitions": lambda: frame(5).shuffle("k", npartitions=12, max_branch=3),
    "some partitions": lambda: frame(7).shuffle("k").partitions[[1, 4, 5, 6]],
    "from one partition": lambda: frame(1).shuffle("k", npartitions=4).assign(w=1),
    "merge": lambda: frame(4).merge(frame(5), on="k", broadcast=False),
    "set_index": lambda: frame(6).set_index("k"),
    "split_out": lambda: frame(6).groupby("k").v.sum(split_out=3).to_frame(),
    "repartition": lambda: frame(2).clear_divisions().repartition(npartitions=8).assign(w=1),
}


@pytest.mark.parametrize("name", SHUFFLES)
def test_a_shuffle_is_bundled_and_keeps_its_rows_in_order(machine, name):
    with dask.config.set(scheduler="sync"):
        shuffled = SHUFFLES[name]()
        expected = shuffled.compute()
    pd.testing.assert_frame_equal(shuffled.compute(scheduler=machine.get), expected)
    stored = set(bundles(machine))
    takers = [task for task in machine.tasks if stored.intersection(task.deps)]
    assert takers and all(program.load(task.payload)[0].only_reads for task in takers)


def test_a_bags_shuffle_is_bundled(machine):
    groups = db.range(90, npartitions=7).groupby(lambda n: n % 4, shuffle="tasks", max_branch=3)
    assert groups.compute(scheduler=machine.get) == groups.compute(scheduler="sync")
    assert bundles(machine) == [task.key for task in machine.tasks if task.divided] != []


@pytest.mark.parametrize(("prefix", "also"), [("split-x", ["whole"]), ("mine", [])])
def test_a_wanted_dict_and_a_users_own_look_ups_are_left_alone(machine, prefix, also):
    graph = {(prefix, n): (operator.getitem, "whole", n) for n in range(3)}
    keys = [*graph, *also]
    graph["whole"] = (dict.fromkeys, range(3), 1.5)
    assert machine.get(graph, keys) == dask.get(graph, keys)
    assert not bundles(machine)


def test_pieces_that_carry_real_work_may_be_spread(machine):
    SHUFFLES["repartition"]().compute(scheduler=machine.get)
    assert not any(task.divided for task in machine.tasks)


def test_cutting_and_joining_need_no_copy_of_their_inputs(machine):
    whole = da.random.default_rng(0).random((6, 6), chunks=(2, 6))
    result = whole.rechunk((6, 2)).map_blocks(np.sort)
    expected = result.compute(scheduler="sync")
    assert np.array_equal(result.compute(scheduler=machine.get, optimize_graph=False), expected)
    steps = [step for task in machine.tasks for step in program.load(task.payload)]
    assert all(step.only_reads == ("rechunk" in step.name) for step in steps)
    assert sum(task.divided for task in machine.tasks) == 3


def test_a_view_that_a_next_step_could_change_is_of_a_copy(machine):
    graph = {"a": (np.arange, 9), "cut": (operator.getitem, "a", slice(8)), "b": (np.sum, "cut")}
    machine.get(graph, ["a", "b"])
    assert [step.only_reads for step in program.load(machine.tasks[-1].payload)] == [False, False]


@pytest.mark.parametrize(
    ("shape", "old", "new"),
    [
        ((12_000, 12_000), (100, -1), (-1, 100)),
        ((1_024, 512, 512), (4, -1, -1), (-1, 32, 32)),
        ((3_650, 360, 720), (1, -1, -1), (-1, 20, 20)),
        ((9_973, 7, 5_003), (31, 3, -1), (-1, 2, 17)),
    ],
)
def test_a_rechunk_takes_few_stages_of_small_blocks(shape, old, new):
    old, new = (da.core.normalize_chunks(chunks, shape) for chunks in (old, new))
    stages = plan(old, new)
    assert stages[-1] == new and len(stages) <= 3
    for chunks in stages:
        assert tuple(map(sum, chunks)) == shape
        assert 8 * math.prod(map(max, chunks)) <= BLOCK_BYTES
    with dask.config.set({ENABLED: False}):
        assert 8 * math.prod(map(max, plan(old, new)[0])) > BLOCK_BYTES


@pytest.mark.parametrize("seed", range(12))
def test_any_plan_gives_the_same_array(monkeypatch, seed):
    monkeypatch.setattr("slackwater.dask_compat.rechunking.PIECE_BYTES", 64)
    rng = np.random.default_rng(seed)

    def widths(length, count):
        cuts = np.sort(rng.choice(np.arange(1, length), count - 1, replace=False)).tolist()
        return tuple(stop - start for start, stop in pairwise([0, *cuts, length]))

    data = rng.random((60, 5, 50))
    old, new = (tuple(map(widths, data.shape, n)) for n in ((25, 2, 1), (1 + seed % 2, 3, 20)))
    result = da.from_array(data, old).rechunk(new, block_size_limit=4_000)
    assert result.chunks == new
    assert np.array_equal(result.compute(scheduler="sync"), data)


def test_planning_is_taken_over_without_importing_dask_array():
    code = """
import sys, dask, slackwater.graph
assert "dask.array" not in sys.modules
import dask.array as da
dask.config.set(slackwater.graph.DASK_CONFIG)
layers = da.ones((12_000, 12_000), chunks=(100, -1)).rechunk((-1, 100)).dask.layers
assert len(layers) == 3, list(layers)
"""
    subprocess.run([sys.executable, "-c", code], check=True)
