import itertools
from collections import Counter

import dask
import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from slackwater.exchange.declaring import declare
from slackwater.exchange.rows import chunks, chunks_of
from slackwater.exchange.sites import sites_of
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
    assert {task.options.team[1] for task in tasks if task.sections and task.options} == {71}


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
    ("sources", "outputs", "cluster", "grid"),
    [
        (2_000, 2_000, (28, 14), None),
        (500, 500, (8, 1), None),
        (10, 100_000, (999, 9), None),
        (2_000, 400, (4, 1), (4, 4, 1)),
        (12_000, 12_000, (28, 14), (32, 28, 1)),
        (50_000, 50_000, (1_000, 14), (142, 14, 71)),
        (50_000, 70, (1_000, 14), (70, 14, 71)),
        (300_000, 300_000, (2_000, 2_000), (155, 64, 31)),
    ],
)
def test_hops(sources, outputs, cluster, grid):
    assert grids.grid_for(sources, outputs, lambda: cluster) == grid


@pytest.mark.parametrize(
    ("machines", "sizes"),
    [
        ([], []),
        ([4] * 16, [1] * 64),
        ([71] * 13 + [3], [71] * 13 + [3]),
        ([80], [10] * 8),
        ([2] * 256, [8] * 64),
    ],
)
def test_a_site_is_a_worker_or_part_of_a_machine_or_whole_machines(machines, sizes):
    workers = [[(machine, at) for at in range(count)] for machine, count in enumerate(machines)]
    sites = sites_of(workers)
    assert [len(site) for site in sites] == sizes
    assert list(itertools.chain(*sites)) == list(itertools.chain(*workers))


def named(tasks, name):
    return [task for task in tasks if task.name.startswith(f"('{name}")]


@pytest.mark.parametrize(("count", "cluster"), [(700, (4, 1)), (4_000, (8, 2)), (900, (130, 65))])
def test_a_group_is_regrouped_where_it_was_made(count, cluster):
    (large, keys), (small, more) = exchange("x", count, count), exchange("y", count - 9, count)
    tasks = specs(large | small, keys + more, cluster)
    by_key = {task.key + at: task for task in tasks for at in range(len(task.sections) or 1)}
    meetings = {}
    for task in named(tasks, "regroup"):
        meeting = by_key[task.deps[0]]
        assert task.options.regroups
        assert {by_key[block].options.source_group for block in meeting.deps} == {
            task.options.source_group
        }
        assert meetings.setdefault(task.options.source_group, meeting) is meeting
    assert sum(len(meeting.deps) for meeting in meetings.values()) == 2 * count - 9


def test_both_sides_of_a_wide_merge_have_the_same_teams():
    (large, keys), (small, more) = exchange("x", 6_000, 6_000), exchange("y", 700, 6_001)
    tasks = specs(large | small, keys + more, cluster=(66, 11))
    assert len({task.options.team[1] for task in named(tasks, "regroup")}) == 1


def test_an_output_that_is_the_next_source_keeps_its_team_at_its_groups_site():
    first, keys = exchange("x", 400, 400)
    cuts = [Task(None, cut, TaskRef(key), 400) for key in keys]
    second = declare("y", cuts, {at: (("y", at), join) for at in range(400)}, 400)
    tasks = specs(first | second, [("y", at) for at in range(400)], cluster=(80, 10))
    by_key = {task.key + at: task for task in tasks for at in range(len(task.sections) or 1)}
    sites = set()
    for meeting in (task for task in tasks if task.name.startswith("('exchange-y")):
        if "from" in meeting.name:
            sources = [by_key[key] for key in meeting.deps]
            places = [divmod(source.options.team[0], 8) for source in sources]
            assert [team for _, team in places] == [
                by_key[s.deps[0]].options.team[0] for s in sources
            ]
            (site,) = {site for site, _ in places}
            sites.add(site)
    assert sites == set(range(10))


@pytest.mark.parametrize(("count", "cluster"), [(900, (160, 20)), (6_000, (2_000, 250))])
def test_outputs_are_read_evenly_in_their_teams_and_where_a_later_exchange_groups_them(
    count, cluster
):
    grid = grids.grid_for(count, count, lambda: cluster)
    parts = [
        task.options.team for task in named(specs(*exchange("x", count, count), cluster), "x'")
    ]
    assert len(parts) == count and {total for _, total in parts} == {grid.sites * grid.teams}
    assert max(Counter(parts).values()) <= -(-count // (grid.sites * grid.teams))
    places = grid.readers(range(count))
    assert Counter(each.team for each in places) == Counter(parts)
    assert all(each.team[0] % grid.teams == at % grid.teams for at, each in enumerate(places))
    for members, _ in grid.groups(count, count, 0):
        assert len({places[at].team[0] // grid.teams for at in members}) == 1


@pytest.mark.parametrize(
    ("sources", "outputs", "size"), [(48_000, 6_000, 108), (48_000, 48_000, 58), (8_000, 99, 42)]
)
def test_very_many_sources_for_few_outputs_are_regrouped_in_larger_groups(sources, outputs, size):
    groups = grids.Grid(31, 64, 31).groups(sources, outputs, 0)
    assert max(len(members) for members, _ in groups) == size
