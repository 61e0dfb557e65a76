"""What expanding an array's layers must keep of Dask's optimiser, besides the answers."""

import gc
import pickle

import dask
import dask.array as da
import numpy as np
import pytest
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph, Layer
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.expansion.reductions import Reduction
from slackwater.graph import compile_graph
from slackwater.system.collector import collector_paused

reads = []


class File:
    shape, dtype, ndim = (100, 100), np.dtype(float), 2

    def __getitem__(self, index):
        reads.append((block := np.ones(self.shape)[index]).size)
        return block


@pytest.fixture(autouse=True)
def scheduler(machine):
    with dask.config.set(scheduler=machine.get):
        yield


@pytest.mark.parametrize("inline", [False, True])
def test_a_slice_of_a_file_reads_only_that_slice(inline):
    x = da.from_array(File(), 50, inline_array=inline)
    reads.clear()
    assert x[48:53, :2].sum().compute() == 10
    assert sorted(reads) == [4, 6]


def test_a_block_that_two_slices_need_is_read_once():
    x = da.from_array(File(), 50)
    reads.clear()
    assert (x[:2, :2] + x[2:4, :2]).sum().compute() == 8
    assert reads == [2500]


def test_only_the_blocks_that_are_needed_are_made(machine):
    x = da.ones((10**5, 10**5), chunks=1) + 1
    y = da.overlap.overlap_internal(x, {0: 1, 1: 0})
    assert y[15:18, 7:8].compute().tolist() == [[2], [2], [2]]
    assert len(machine.tasks) < 10


def test_two_random_blocks_are_made_by_the_task_that_adds_them(machine):
    x, y = (da.random.default_rng(seed).random(8, chunks=2) for seed in (1, 2))
    (x + y).persist()
    assert len(machine.chains()) == 4


def test_an_unknown_layer_is_culled_by_its_own_code():
    class Endless(Layer):
        __getitem__ = __iter__ = __len__ = None
        has_legacy_tasks = False

        def is_materialized(self):
            return False

        def get_output_keys(self):
            return set()

        def cull(self, keys, all_hlg_keys):
            made = {key: np.full(1, key[1]) for key in keys if key[0] == "endless"}
            return made, dict.fromkeys(made, frozenset())

    graph = HighLevelGraph({"endless": Endless()}, {"endless": set()})
    x = da.Array(graph, "endless", ((1,) * 9,), int)
    assert (x[3:5] * 2).compute().tolist() == [6, 8]


def test_an_array_that_a_delayed_call_took_runs_on_any_scheduler():
    x = da.arange(12, chunks=3).map_overlap(np.cumsum, 1, boundary="none").reshape(4, 3) + 1
    with declaring():
        total = dask.delayed(np.ravel)(x.sum(axis=0))
    expected = x.sum(axis=0).compute(scheduler="sync").tolist()
    assert total.compute().tolist() == expected
    assert pickle.loads(pickle.dumps(total)).compute(scheduler="sync").tolist() == expected


def test_a_template_may_hold_a_future_and_a_large_constant(machine):
    def shifted(block, by, table):
        return block + by + table[-1]

    x = da.arange(6, chunks=2).map_blocks(
        shifted, machine.handle("by", 10), table=np.arange(5001), dtype=int
    )
    assert (x * 2).compute().tolist() == [2 * (n + 5010) for n in range(6)]


def test_blocks_may_take_a_list_of_delayed_values():
    """Dask's own culling loses these, in about half of its runs."""
    x = da.ones(4, chunks=2).map_blocks(np.add, [dask.delayed(1), 2], dtype=float)
    assert (x + 1).compute().tolist() == [3, 4, 3, 4]


@pytest.mark.parametrize("keepdims", [False, True])
@pytest.mark.parametrize("axis", [None, 1, (0, 2)])
def test_a_reduction_has_dasks_own_name_and_tasks(machine, axis, keepdims):
    x = da.arange(7 * 9 * 5).reshape(7, 9, 5).rechunk((1, 2, 2))
    ours = x.sum(axis, keepdims=keepdims, split_every=3)
    with dask.config.set(scheduler="sync"):
        theirs = x.sum(axis, keepdims=keepdims, split_every=3)
        expected = theirs.compute()
    assert isinstance(ours.dask.layers[ours.name], Reduction)
    assert (ours.name, ours.chunks, ours.dtype) == (theirs.name, theirs.chunks, theirs.dtype)
    np.testing.assert_array_equal(ours.compute(), expected, strict=True)
    assert len(ours.dask) == len(theirs.dask)
    assert tokenize(dict(ours.dask)) == tokenize(dict(theirs.dask))
    assert tokenize(dict(pickle.loads(pickle.dumps(ours)).dask)) == tokenize(dict(theirs.dask))


def test_a_graph_is_freed_without_the_collector(machine):
    """A large one is aged unseen, so a cycle through it would keep it for long."""

    def tasks():
        return sum(type(each) in (Task, TaskRef) for each in gc.get_objects())

    x = (
        da.random.default_rng(0)
        .random((600, 4), chunks=2)
        .map_overlap(np.negative, 1, boundary="none")
    )
    with collector_paused():
        before = tasks()
        (x @ x[:4] + da.from_delayed(dask.delayed(abs)(x.sum()), (), float)).max().compute()
        assert tasks() - before < 300


def test_a_view_is_summed_in_dasks_order_however_long_its_chain():
    for later_steps in range(12):
        for seed in range(4):
            x = da.random.default_rng(seed).random((500, 500), chunks=-1)[:, :401]
            x = x.sum(keepdims=True)
            for step in range(later_steps):
                x = x[::-1] if step % 2 else x + 0
            assert x.compute() == x.compute(scheduler="sync")


def test_made_tasks_can_be_freed_before_their_job_ends(machine):
    def tasks():
        return sum(type(each) is Task for each in gc.get_objects())

    def get(expr, keys, **_):
        before, compiled = tasks(), compile_graph(expr, list(flatten(keys)), machine.reserve)
        values = machine.run(compiled.batches())
        assert tasks() - before > 500
        compiled.drop_graph()
        assert tasks() - before < 50
        return list(values.values())

    with collector_paused():
        assert da.ones(600, chunks=1).cumsum(0)[-1].compute(scheduler=get) == 600
