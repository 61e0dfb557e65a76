"""Graphs are cut where few bytes cross, and each part's tasks name a team. Nothing is run."""

from collections import defaultdict
from itertools import count

import dask
import dask.array as da
import numpy as np
import pytest
from dask.base import collections_to_expr
from dask.core import flatten

from slackwater.config.limits import GIB, MIB
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.expansion.sizes import chunk_bytes
from slackwater.graph import compile_graph

TIMES, BAND = 24, 101


def compiled(build, workers=4, machines=2, memory=GIB):
    with declaring():
        expr = collections_to_expr(build()).optimize()
    keys = count(0, 1 << 20)
    job = compile_graph(
        expr,
        list(flatten(expr.__dask_keys__())),
        lambda _: next(keys),
        survey=lambda: (workers, machines),
        room=lambda: (2 * workers, memory // 2),
    )
    return [task for batch in job.batches() for task in batch.tasks]


def field(bands):
    """Blocks of 8 MiB, in bands of 190."""
    return da.random.default_rng(0).random((TIMES, bands * BAND, 10240), chunks=(1, BAND, -1))


def series(bands):
    smooth = field(bands).map_overlap(np.negative, depth={1: 1}, boundary="reflect")
    return smooth.rechunk((-1, 4, -1))


def readers(tasks):
    """For each exchange, the teams that take its sections."""
    found, exchange = defaultdict(set), {}
    for task in tasks:
        exchange |= dict.fromkeys(range(task.key, task.key + len(task.sections)), task.key)
        for dep in set(task.deps) & exchange.keys():
            found[exchange[dep]].add(task.options.team)
    return [found[key] for key in sorted(found)]


def root_teams(tasks):
    return [task.options and task.options.team for task in tasks if not task.deps]


def test_a_band_that_fits_one_worker_is_made_and_read_there():
    tasks = compiled(lambda: series(8).sum(axis=0))
    there_and_back = [{(worker, 4)} for worker in (0, 1, 2, 3, 3, 2, 1, 0)]
    assert readers(tasks) == there_and_back
    assert [root_teams(tasks).count((worker, 4)) for worker in range(4)] == [2 * TIMES] * 4


def test_a_larger_band_is_shared_by_one_machine_and_the_last_by_all():
    tasks = compiled(lambda: series(3).sum(axis=0), memory=256 * MIB)
    assert readers(tasks) == [{(0, 4), (1, 4)}, {(2, 4), (3, 4)}, {(n, 4) for n in range(4)}]
    assert [root_teams(tasks).count((worker, 4)) for worker in range(4)] == [TIMES * 3 // 4] * 4


def test_a_team_has_room_for_the_blocks_that_are_made_for_its_halos():
    plain = compiled(lambda: field(8).rechunk((-1, 4, -1)).sum(axis=0), memory=512 * MIB)
    smooth = compiled(lambda: series(8).sum(axis=0), memory=512 * MIB)
    assert ({*map(len, readers(plain))}, {*map(len, readers(smooth))}) == ({1}, {2})


def test_an_array_inside_a_delayed_call_is_cut_too():
    tasks = compiled(lambda: dask.delayed(len)(series(4).sum(axis=(0, 2))))
    assert sorted(readers(tasks), key=min) == [{(worker, 4)} for worker in range(4)]


def test_a_table_and_a_mean_over_everything_join_no_parts():
    def build():
        table = da.ones((TIMES, 4, 10240), chunks=-1)
        x = series(4).map_blocks(lambda block, _: block, table.to_delayed().item(), dtype=float)
        return (x - x.mean()).std(axis=0)

    assert readers(compiled(build)) == [{(worker, 4)} for worker in range(4)]


def test_a_large_block_is_split_where_it_is_made():
    files = da.random.default_rng(0).random((8 * 6400, 1024), chunks=(6400, -1))
    tasks = compiled(lambda: files.rechunk((100, -1)).map_blocks(np.sqrt).sum(), memory=16 * GIB)
    made = {task.key: task.options.team for task in tasks if not task.deps}
    pieces = [task for task in tasks if task.deps and task.deps[0] in made]
    assert len(pieces) == 8 * 64 and len(set(made.values())) == 4
    assert all(task.options.team == made[task.deps[0]] for task in pieces)


def test_a_merge_of_more_small_blocks_than_a_run_has_is_made_in_one_place():
    blocks = da.ones((32 * 1280, 1280), chunks=128).map_blocks(np.negative)
    tasks = compiled(lambda: blocks.rechunk(1280).sum())
    made = {task.key: task.options and task.options.team for task in tasks}
    merges = [{made[dep] for dep in task.deps} for task in tasks if len(task.deps) == 100]
    assert [merges.count({(worker, 4)}) for worker in range(4)] == [8] * 4


def test_an_exchanges_last_section_is_the_last_to_be_used():
    tasks = compiled(lambda: field(2).rechunk((-1, 4, -1), threshold=1).sum(), workers=1)
    user = {dep: task.key for task in tasks for dep in task.deps}
    for exchange in (task for task in tasks if task.sections):
        users = [user[exchange.key + at] for at in range(len(exchange.sections))]
        assert users == sorted(users)


def one_after_another():
    total = 0
    for step in range(12):
        block = da.full((TIMES, BAND, 10240), step, float, chunks=(1, -1, -1))
        total = (block + total).rechunk((-1, 4, -1)).sum()
    return total


def one_large_and_many_small():
    return (
        da.ones((TIMES, 16 * BAND, 10240), chunks=(1, BAND, -1)).rechunk((-1, -1, 128)).sum()
        + series(4).sum()
    )


@pytest.mark.filterwarnings("ignore:Increasing number of chunks")
@pytest.mark.parametrize(
    "build",
    [
        lambda: field(4).rechunk((-1, -1, 128)).sum(axis=0),  # every block meets every other
        lambda: (x := da.ones((20_480, 20_480), chunks=1024)) @ (x + 1),
        lambda: field(4).map_overlap(np.negative, depth=1, boundary="reflect").sum(),
        one_after_another,
        one_large_and_many_small,
        lambda: da.ones((TIMES, 8 * BAND), chunks=(1, BAND)).rechunk((-1, 4)),  # tiny
    ],
)
def test_other_graphs_are_left_to_the_scheduler(build):
    assert not any(task.options for task in compiled(build))


@pytest.mark.parametrize("workers", [0, 1])
def test_a_cluster_that_has_yet_to_grow_gets_no_teams(workers):
    assert not any(task.options for task in compiled(lambda: series(4), workers, workers))


def test_halos_and_partial_sums_are_known_to_be_small():
    with declaring():
        total = field(2).map_overlap(np.negative, depth={1: 1}, boundary="none").sum(axis=1)
    sizes = chunk_bytes(collections_to_expr(total))
    small = {size for name, size in sizes.items() if name.startswith(("getitem", "sum"))}
    assert small == {10240 * 8}
