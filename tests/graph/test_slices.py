"""Slices run inside their users where that costs nothing, and change no byte."""

import random

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater.graph import compile_graph, slices

BLOCKS = [
    np.asarray,
    np.asfortranarray,
    lambda block: np.ma.masked_less(block, 0.1),
    lambda block: block.astype("f4") if block.sum() % 1 < 0.5 else block,
]


@pytest.fixture(autouse=True)
def scheduler(machine):
    with dask.config.set(scheduler=machine.get):
        yield


def random_job(seed):
    rng = random.Random(seed)

    def array(length, chunk):
        x = da.random.default_rng(rng.randrange(99)).random((length, 12), chunks=(chunk, 6))
        return x.map_blocks(rng.choice(BLOCKS), meta=x._meta)

    def spread(x):
        return array(4, 4)[[rng.randrange(4) for _ in range(len(x))]]

    x = array(48, rng.choice([6, 8, 12]))
    steps = [
        lambda x: x[1:] - x[:-1],
        lambda x: x * array(len(x), rng.choice([5, 7, 16])),
        lambda x: x - spread(x),
        lambda x: x * spread(x) + spread(x),
        lambda x: x + x[::-1],
        lambda x: x[:, [5, 4, 3, 2, 1, 0, *range(6, 12)]] + array(len(x), x.chunks[0]),
    ]
    for step in rng.sample(steps, 2):
        x = step(x)
    return rng.choice([x, x.sum(axis=0), x.sum(), dask.delayed(abs)(x.sum(axis=1))])


def test_random_jobs_have_the_same_bytes_without(machine, monkeypatch):
    def run(job):
        machine.tasks.clear()
        value = job.compute()
        return (type(value), value.dtype, value.shape, value.tobytes()), len(machine.tasks)

    jobs = list(map(random_job, range(30)))
    answers, counts = zip(*map(run, jobs), strict=True)
    monkeypatch.setattr(slices, "inlined", lambda *_: None)
    plain_answers, plain_counts = zip(*map(run, jobs), strict=True)
    assert answers == plain_answers
    assert sum(np.less(counts, plain_counts)) > 15


def stored(machine, prefix):
    return sum(chain[-1].startswith(f"('{prefix}") for chain in machine.chains())


@pytest.mark.parametrize("passed", [False, True], ids=["computed", "passed to a call"])
def test_no_copy_of_a_climatology_is_stored(machine, passed):
    normal = da.arange(12, chunks=12)[np.arange(120) % 12]
    total = (da.arange(120, chunks=12) - normal).sum()
    assert (dask.delayed(int)(total) if passed else total).compute() == 6480
    assert not stored(machine, "getitem")


@pytest.mark.parametrize(("workers", "takes"), [(2, 0), (1_000, 200)])
def test_small_takes_are_stored_if_many_workers_would_fetch_the_whole(machine, workers, takes):
    pieces = [da.arange(100, chunks=100)[at % 98 : at % 98 + 2 + at // 98] for at in range(200)]
    normal = da.concatenate(pieces)
    expr = dask.base.collections_to_expr(da.ones_like(normal).cumsum(0) - normal).optimize()
    keys = list(dask.core.flatten(expr.__dask_keys__()))
    machine.run(compile_graph(expr, keys, machine.reserve, survey=lambda: (workers, 1)).batches())
    assert stored(machine, "getitem") == takes


def test_an_edge_is_stored_so_that_its_block_need_not_move(machine):
    x = da.arange(100, chunks=10)
    assert x.rechunk(((1, *[10] * 9, 9),)).sum().compute() == 4950
    pieces = [machine.value(task.key) for task in machine.tasks if "rechunk-split" in task.name]
    assert list(map(len, pieces)) == [1] * 9


def test_a_task_that_changes_one_slice_does_not_change_another():
    def spoil(first, second):
        first[:] = 0
        return second

    x = da.arange(8, chunks=8) + 1
    pairs = [(x[at:], x[: 8 - at]) for at in range(1, 5)] + [(x[::-1], x[None][0])]
    got = dask.compute(*(da.map_blocks(spoil, *pair, meta=x._meta) for pair in pairs))
    assert [each.tolist() for each in got] == [[*range(1, 9 - at)] for at in (1, 2, 3, 4, 0)]


def test_an_annotated_slice_keeps_its_task(machine):
    with dask.annotate(retries=2):
        normal = da.arange(12, chunks=12)[np.arange(120) % 12]
    (da.arange(120, chunks=12) - normal).compute()
    assert sum(task.options is not None for task in machine.tasks if "getitem" in task.name) == 10
