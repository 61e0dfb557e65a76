"""An array that a delayed call takes is culled once, and then taken whole or not at all."""

import pickle
import random

import dask
import dask.array as da
import numpy as np
import pytest
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.expansion import culled
from slackwater.dask_compat.expansion.renaming import RenamedTasks


@pytest.fixture(autouse=True)
def renaming():
    with declaring():
        yield


def renamed_in(collection):
    mappings = (vars(layer).get("mapping") for layer in collection.dask.layers.values())
    return [each for each in mappings if type(each) is RenamedTasks]


def key_by_key(graph):
    """The same graph, in which the renamed tasks are as any others."""
    layers = {
        name: dict(layer) if type(vars(layer).get("mapping")) is RenamedTasks else layer
        for name, layer in graph.layers.items()
    }
    return HighLevelGraph(layers, graph.dependencies)


@pytest.mark.parametrize("seed", range(15))
def test_random_models_need_the_same_tasks_and_give_dasks_answer(machine, seed):
    rng = random.Random(seed)
    arrays = [da.arange(24, chunks=rng.choice([2, 5]))]
    for _ in range(4):
        x, y = rng.choice(arrays), rng.choice(arrays)
        edged = y.map_overlap(np.negative, 1, boundary="none")
        model = dask.delayed(np.sum)(rng.choice([y.max(), y[3:9], edged, y.rechunk(7)]))
        scored = x.map_blocks(np.add, model, dtype=int)
        arrays.append(rng.choice([scored, da.concatenate([scored[:10], x[10:]])]))
    last = rng.choice([arrays[-1], arrays[-1][12:]])
    last = pickle.loads(pickle.dumps(last)) if seed % 2 else last
    graph, keys = last.dask, last.__dask_keys__()
    assert renamed_in(last)
    assert culled(graph, keys).keys() == culled(key_by_key(graph), keys).keys()
    assert last.compute(scheduler=machine.get).tolist() == last.compute(scheduler="sync").tolist()


@pytest.mark.parametrize(
    "block",
    [
        Task(("x", 0), abs, TaskRef("elsewhere")),
        Task(("x", 0), abs, Task(None, abs, TaskRef("elsewhere"))),
        Task(("x", 0), np.asarray, a=TaskRef("elsewhere")),
        Alias(("x", 0), "elsewhere"),
    ],
)
def test_a_key_that_only_another_graph_has_is_kept(block):
    model = dask.delayed(len)(da.Array({("x", 0): block}, "x", ((1,),), dtype=int))
    graph = HighLevelGraph.merge(model.dask, {"elsewhere": np.ones(1)})
    assert renamed_in(model) and "elsewhere" in culled(graph, model.key)


def test_an_inner_task_can_be_asked_for():
    model = dask.delayed(len)(da.ones(4, chunks=2))
    inner = next(key for key in renamed_in(model)[0] if type(key) is tuple)
    assert Delayed(inner, culled(model.dask, inner)).compute(scheduler="sync").tolist() == [1, 1]


def test_an_output_that_a_later_layer_replaces_needs_none_of_them():
    model = dask.delayed(len)(da.ones(4, chunks=2))
    (output,) = renamed_in(model)[0].outputs
    graph = HighLevelGraph.merge(model.dask, {output: DataNode(output, [])})
    assert culled(graph, model.key).keys() == {model.key, output}
