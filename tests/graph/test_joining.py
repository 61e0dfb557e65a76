"""Steps that run inside their users. test_against_dask.py has seeded jobs with them too."""

import gc
import random
import weakref

import dask
import dask.array as da
import numpy as np
import pytest
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat.expansion import joining
from slackwater.dask_compat.expansion.templates import make_task

REDUCTIONS = "sum prod min max any all nansum nanmin nanmax mean nanmean std var argmax"


@pytest.fixture(autouse=True)
def scheduler(machine, monkeypatch):
    monkeypatch.setattr(joining, "MANY_BLOCKS", 0)
    with dask.config.set(scheduler=machine.get):
        yield


def random_array(rng):
    shape = [rng.randint(2, most) for most in rng.choice([[90], [18, 18], [7, 7, 7]])]
    data = np.random.default_rng(0).random(shape).copy(order=rng.choice("CF"))
    x = da.from_array(data, [rng.randint(1, 3) for _ in shape])
    return rng.choice([x, x.T, x.astype("f4"), da.ma.masked_less(x, 0.2)])


def check(array):
    ours, theirs = array.compute(), array.compute(scheduler="sync")
    assert (type(ours), ours.dtype, ours.shape) == (type(theirs), theirs.dtype, theirs.shape)
    assert np.ma.filled(ours, 0).tobytes() == np.ma.filled(theirs, 0).tobytes()
    assert np.array_equal(np.ma.getmaskarray(ours), np.ma.getmaskarray(theirs))


@pytest.mark.parametrize("seed", range(60))
def test_joined_levels_give_dasks_bits(seed):
    x = random_array(rng := random.Random(seed))
    name = rng.choice(REDUCTIONS.split()[: 6 if np.ma.isMA(x._meta) else None])
    axes = tuple(rng.sample(range(x.ndim), rng.randint(1, x.ndim)))
    options = {"keepdims": rng.random() < 0.5, "split_every": rng.choice([2, 3, 4])}
    check(getattr(da, name)(x, axes[0] if name == "argmax" else axes, **options))


@pytest.mark.parametrize("seed", range(30))
def test_edges_that_their_users_cut_give_dasks_bits(seed):
    x = random_array(rng := random.Random(seed))
    boundary = rng.choice(["none", "none", "periodic", "reflect", 3])
    choices = [0, 1, (1, 0), (0, 2)] if boundary == "none" else [0, 1]
    check(da.overlap.overlap(x, {axis: rng.choice(choices) for axis in range(x.ndim)}, boundary))


@pytest.mark.parametrize(("length", "edges"), [(10, 0), (40_000, 6)])
def test_only_large_blocks_have_tasks_for_their_edges(machine, length, edges):
    da.overlap.overlap(da.ones(4 * length, chunks=length), 1, "none").compute()
    assert sum("getitem" in chain[-1] for chain in machine.chains()) == edges


@pytest.mark.parametrize(("side", "has_edges"), [(60, False), (70, True)])
def test_a_grids_blocks_must_be_smaller_still(machine, side, has_edges):
    da.overlap.overlap(da.ones((2 * side, 2 * side), chunks=side), 1, "none").compute()
    assert any("getitem" in chain[-1] for chain in machine.chains()) == has_edges


def own_sum(block, axis, keepdims):
    return block.sum(axis, keepdims=keepdims)


@pytest.mark.parametrize(
    ("length", "function", "inputs"), [(10, np.sum, 16), (40_000, np.sum, 4), (10, own_sum, 4)]
)
def test_only_known_levels_of_small_values_are_joined(machine, length, function, inputs):
    x = da.ones((64, length), chunks=(1, -1))
    da.reduction(x, function, function, axis=0, dtype=float, split_every=4).compute()
    assert max(len(task.deps) for task in machine.tasks) == inputs


def test_a_made_task_needs_what_dasks_own_would():
    arguments = TaskRef(("a", 1)), ("b", 1), Alias("c"), Task(None, abs, TaskRef("d")), [2]
    keywords = {"e": TaskRef("e"), "f": DataNode(None, "f")}
    ours, theirs = make_task("k", max, arguments, keywords), Task("k", max, *arguments, **keywords)
    assert ours == theirs and ours.dependencies == theirs.dependencies


def test_a_cycle_through_a_made_tasks_argument_is_collected():
    class Owner:
        pass

    owner = Owner()
    owner.task = make_task("k", max, (TaskRef("a"), (1, owner)))
    watcher = weakref.ref(owner)
    del owner
    gc.collect()
    assert watcher() is None
