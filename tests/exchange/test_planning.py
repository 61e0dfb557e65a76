import itertools
from collections import Counter

import dask
import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from slackwater.exchange.declaring import declare
from slackwater.exchange.rows import chunks, chunks_of
from slackwater.graph import compile_graph, grids


def cut(source, outputs):
    return chunks(range(outputs), [np.array([source, output]) for output in range(outputs)])


def join(runs):
    return [np.frombuffer(chunk, int).tolist() for chunk in chunks_of(runs)]


def exchange(name, sources, outputs):
    cuts = [Task(None, cut, source, outputs) for source in range(sources)]
    joins = {output: ((name, output), join) for output in range(outputs)}
    return declare(name, cuts, joins, outputs), [key for key, _ in joins.values()]


def specs(graph, keys, cluster=(1, 1)):
    counter = itertools.count(1 << 32, 1 << 20)
    compiled = compile_graph(graph, keys, lambda _: next(counter), survey=lambda: cluster)
    return [task for batch in compiled.batches() for task in batch.tasks]


def test_dask_runs_a_declared_exchange():
    graph, keys = exchange("x", 3, 2)
    assert dask.get(graph, keys) == ([[0, 0], [1, 0], [2, 0]], [[0, 1], [1, 1], [2, 1]])


def test_one_hop_is_a_task_for_each_source_and_output_and_one_more():
    tasks = specs(*exchange("x", 50, 40))
    (meeting,) = [task for task in tasks if task.sections]
    assert len(tasks) == 50 + 40 + 1
    assert sorted(meeting.sections) == list(range(40))
    assert sorted(task.deps[0] for task in tasks[51:]) == [meeting.key + at for at in range(40)]


def test_edges_grow_with_sources_plus_outputs():
    tasks = specs(*exchange("x", 3_000, 3_000), cluster=(1_000, 14))
    assert sum(len(task.deps) for task in tasks) < 2 * 6_000
    assert {task.options.team[1] for task in tasks if task.sections and task.options} == {42}


@pytest.mark.parametrize("surveyed", [False, True])
def test_both_sides_of_a_merge_are_joined_where_it_runs(surveyed):
    (left, _), (right, _) = exchange("left", 4, 3), exchange("right", 2, 3)
    if surveyed:
        joins = {at: (("left", at), max, TaskRef("survey")) for at in range(3)}
        cuts = [Task(None, cut, source, 3) for source in range(4)]
        left = declare("left", cuts, joins | {3: ("survey", len)}, 4)
    keys = [("pair", at) for at in range(3)]
    pairs = {
        key: Task(key, max, TaskRef(("left", key[1])), TaskRef(("right", key[1]))) for key in keys
    }
    assert len(specs(left | right | pairs, keys)) == 4 + 2 + 2 + 3 + surveyed


@pytest.mark.parametrize(
    ("sources", "outputs", "cluster", "is_placed", "kind", "teams"),
    [
        (2_000, 2_000, (28, 14), False, None, 0),
        (500, 500, (8, 1), False, None, 0),
        (10, 100_000, (999, 9), False, None, 0),
        (2_000, 400, (4, 1), True, grids.AtSenders, 4),
        (12_000, 12_000, (28, 14), False, grids.AtSenders, 77),
        (12_000, 12_000, (28, 14), True, grids.AtReaders, 84),
        (12_000, 12_000, (1_000, 14), False, grids.AtReaders, 84),
        (300_000, 300_000, (2000, 2000), False, grids.AtReaders, 2000),
    ],
)
def test_hops(sources, outputs, cluster, is_placed, kind, teams):
    grid = grids.grid_for(sources, outputs, lambda: cluster, is_placed)
    assert (type(grid), grid.teams) == (kind, teams) if kind else grid is None


def makers_by_regrouper(tasks):
    by_key = {task.key + at: task for task in tasks for at in range(len(task.sections) or 1)}
    asked = {}
    for task in tasks:
        if task.name.startswith("('regroup"):
            makers = {by_key[block].options.team for block in by_key[task.deps[0]].deps}
            asked.setdefault(task.options.team, set()).update(makers)
    return asked


@pytest.mark.parametrize(("count", "cluster", "sites"), [(700, (4, 1), 4), (4_000, (8, 2), 8)])
def test_a_group_is_regrouped_where_it_was_made(count, cluster, sites):
    tasks = specs(*exchange("x", count, count), cluster=cluster)
    for (place, places), makers in makers_by_regrouper(tasks).items():
        assert {part * sites // parts for part, parts in makers} == {place * sites // places}
    teams = (task.options.team for task in tasks if task.name.startswith("('divide"))
    made = Counter(part * sites // parts for part, parts in teams)
    assert len(made) == sites and max(made.values()) < 1.1 * min(made.values())


def test_a_reader_that_regroups_always_asks_the_same_makers():
    (large, keys), (small, more) = exchange("x", 6_000, 6_000), exchange("y", 700, 6_000)
    asked = makers_by_regrouper(specs(large | small, keys + more, cluster=(260, 65)))
    for makers in asked.values():
        assert sum(260 / parts for _, parts in makers) <= 1.5 * 65
    assert len(asked) >= 195
