"""Delayed calls link to the graphs beneath them, and still show Dask's graph to whoever looks."""

import pickle
import tracemalloc
from operator import add

import dask
import pytest
from dask import delayed
from dask.delayed import optimize
from dask.highlevelgraph import HighLevelGraph

from slackwater.dask_compat.delayeds import optimise_delayed


@pytest.fixture(autouse=True)
def scheduler(machine):
    with dask.config.set(scheduler=machine.get, delayed_optimize=optimise_delayed):
        yield


def chain(length):
    values = [delayed(0, name="zero")]
    for number in range(length):
        values.append(delayed(add, pure=True)(values[-1], number))
    return values


def test_a_long_chain_takes_memory_in_proportion_to_its_length():
    tracemalloc.start()
    try:
        values = chain(2000)
        total = delayed(sum)(values)
        assert tracemalloc.get_traced_memory()[1] < 2000 * 5000
    finally:
        tracemalloc.stop()
    assert (
        total.compute()
        == sum(dask.compute(*values))
        == sum(n * (1999 - n) + n for n in range(2000))
    )
    assert pickle.loads(pickle.dumps(values[-1])).compute() == sum(range(2000))


def test_the_graph_is_the_one_that_dask_builds():
    def build():
        first, *_, last = chain(3)
        return delayed(max, pure=True)([first, last.real], key=delayed(abs, pure=True))

    ours = build()
    with dask.config.set(delayed_optimize=optimize):
        theirs = build()
    assert isinstance(ours.dask, HighLevelGraph) and ours.key == theirs.key
    ours.dask.validate()
    assert dict(ours.dask).keys() == dict(theirs.dask).keys()
    assert ours.dask[ours.key] == theirs.dask[ours.key]


def test_the_items_of_a_list_keep_their_annotations(machine):
    with dask.annotate(retries=3):
        first = delayed(abs)(-1)
    assert delayed(sum)([first, delayed(abs)(-2)]).compute() == 3
    assert sorted(task.options.retries if task.options else 0 for task in machine.tasks) == [
        0,
        0,
        3,
    ]


def test_compute_keeps_the_shape_of_its_arguments():
    a, b = chain(2)[1:]
    assert dask.compute(a, b, a) == (0, 1, 0)
    assert dask.compute([a, b]) == ([0, 1],)
    assert dask.compute((b,), scheduler="sync") == ((1,),)
    assert dask.compute([a], traverse=False)[0][0] is a


def test_results_are_put_back_in_their_containers_in_linear_time(client, monkeypatch):
    one, two = dask.delayed(abs)(-1), dask.delayed(abs)(-2)
    given = {"a": [one, (two, 3)], "b": {"c": one}}, "text", iter([two])
    unneeded = []
    monkeypatch.setattr(
        "dask._task_spec.GraphNode._verify_values",
        lambda node, values: unneeded.extend(set(values) - node.dependencies if node.key else ()),
    )
    persisted = dask.persist(*given)
    assert not unneeded
    assert dask.compute(*persisted) == ({"a": [1, (2, 3)], "b": {"c": 1}}, "text", [2])
