"""Where graphs are cut into tiles, and that no answer depends on it."""

import random

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from dask.base import collections_to_expr
from dask.task_spec import Task, TaskRef

from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.config.limits import GIB, MOST_MEMBERS
from slackwater.graph import GraphError, compile_graph


def spoil(number, *inputs):
    """Changes its inputs, which no other user of them may see."""
    total = hash((number, *map(tuple, inputs)))
    for each in inputs:
        each.append(number)
    return [total]


def random_graph(seed, size=150):
    rng, graph = random.Random(seed), {}
    for at in range(size):
        near = range(max(at - rng.choice([2, 5, size]), 0), at)
        inputs = rng.sample(near, min(len(near), rng.choice([0, 1, 1, 2, 3])))
        graph["t", at] = Task(("t", at), spoil, at, *(TaskRef(("t", each)) for each in inputs))
    return graph, [*rng.sample(list(graph), 12), ("t", size - 1)]


def specs(graph, keys, slots, memory=GIB):
    compiled = compile_graph(graph, keys, lambda count: 1 << 32, room=lambda: (slots, memory))
    return [task for batch in compiled.batches() for task in batch.tasks]


@pytest.mark.parametrize("seed", range(20))
def test_answers_are_the_same_for_every_width(machine, tiled, seed):
    graph, keys = random_graph(seed)
    expected, machine.room = machine.get(graph, keys), (1, GIB)
    for width in (1, 2, 8, 64):
        tiled(width)
        assert machine.get(graph, keys) == expected
    assert max(machine.members.values()) > 1


@pytest.mark.parametrize("width", [2, 8])
def test_arrays_match_dask(machine, tiled, width):
    x = da.random.default_rng(width).random((24, 24), chunks=3)
    smooth = x.map_overlap(lambda block: block + np.roll(block, 1), depth=1, boundary=0)
    jobs = (smooth - x.mean()).std(axis=0), (x @ x.T).sum(), x.cumsum(axis=1)[::5].max(axis=0)
    machine.room = 1, GIB
    tiled(width)
    for got, expected in zip(dask.compute(*jobs, scheduler=machine.get), jobs, strict=True):
        np.testing.assert_array_equal(got, expected.compute(scheduler="sync"))
    assert max(machine.members.values()) > 1


def test_the_night_needs_few_tiles_and_what_is_kept_is_apart_from_its_summaries():
    graph, answer = Nightly(Size(nodes=4)).graph
    tasks = specs(graph, [answer], slots=4, memory=GIB // 4)
    assert len(tasks) < len(graph) / 15
    kept = [task for task in tasks if task.name.startswith("('features'")]
    assert {(task.members, task.steps) for task in kept} == {(8, 32)}


def test_few_tasks_for_each_slot_or_little_memory_make_no_tiles():
    graph, answer = Nightly(Size(nodes=4)).graph
    for room in ((40, GIB), (80, 64 * GIB), (4, GIB // 32), (0, 0)):
        assert not any(task.members for task in specs(graph, [answer], *room))


def test_a_medium_job_is_tiled_if_its_results_are_small_or_there_is_room_for_large_ones():
    for block_bytes, expected in ((8_000, True), (4 << 20, False)):
        x = da.ones(500 * block_bytes, chunks=block_bytes, dtype="u1").sum()
        tasks = specs(collections_to_expr([x]), x.__dask_keys__(), 16)
        assert any(task.members for task in tasks) == expected
    graph, answer = Nightly(Size(nodes=4)).graph
    assert any(task.members for task in specs(graph, [answer], 40, 2 * GIB))


def test_a_long_band_is_divided_and_a_cycle_is_still_named(tiled):
    tiled(8)
    graph = {0: Task(0, list), 1: Task(1, list)}
    for at in range(2, 600):
        graph[at] = Task(at, spoil, at, TaskRef(at - 1), TaskRef(at - 2))
    assert max(task.members for task in specs(graph, [599], 1)) == MOST_MEMBERS
    graph[0] = Task(0, list, TaskRef(5))
    with pytest.raises(GraphError, match="cycle"):
        specs(graph, [599], 1)


@pytest.mark.parametrize("days", [1, 30])
def test_kept_results_share_a_tile_only_if_they_are_wanted_together(days):
    """A climatology reads its parts day by day, and then again in the order of time."""
    day = "t", np.arange(1200) % days
    by_day = xr.DataArray(da.ones((1200, 2), chunks=(1, 2)), {"day": day}, ("t", "x")).groupby(
        "day"
    )
    spread = ((by_day - by_day.mean("t")) ** 2).mean("t").data
    tasks = specs(collections_to_expr(spread), spread.__dask_keys__(), slots=8)
    assert any(task.members > 1 for task in tasks) == (days == 1)
