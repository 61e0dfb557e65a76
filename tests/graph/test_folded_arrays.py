"""An array's folded layers give the tasks that its blocks would have had one by one."""

import copy
import pickle
import random
from collections import Counter

import dask
import dask.array as da
import numpy as np
import pytest
from dask.array.optimization import optimize
from dask.task_spec import Task

from slackwater.dask_compat.delayeds import optimise_delayed
from slackwater.dask_compat.expansion import culling, folded
from slackwater.dask_compat.expansion.takes import Take
from slackwater.graph import DASK_CONFIG
from slackwater.graph.topology import Topology


@pytest.fixture(autouse=True)
def settings(machine, monkeypatch):
    monkeypatch.setattr(folded, "LEAST_FOLDED", 2)
    monkeypatch.setattr(culling, "LEAST_BLOCKS", 1)
    with dask.config.set(
        DASK_CONFIG | {"scheduler": machine.get, "delayed_optimize": optimise_delayed}
    ):
        yield


def placed(block, block_info):
    return block + block_info[0]["chunk-location"][0]


def random_job(seed):
    rng = random.Random(seed)
    values = np.random.default_rng(seed).random((24, 10))
    x = rng.choice(
        [
            lambda: da.from_array(values, (5, 3)).map_blocks(np.sqrt),
            lambda: da.random.default_rng(seed).random((24, 10), chunks=(6, 4)),
            lambda: da.fromfunction(np.add, shape=(24, 10), chunks=(7, 2), dtype=float),
        ]
    )()
    steps = [
        lambda x: x * 2 + x[:1],
        lambda x: x - x.mean(axis=0, split_every=2),
        lambda x: x[[rng.randrange(len(x)) for _ in range(len(x))]] + x,
        lambda x: x[:, rng.sample(range(10), 10)],
        lambda x: x - x[:4].rechunk({0: 4})[np.arange(len(x)) % 4],
        lambda x: x[1:] - x[:-1],
        lambda x: x.map_overlap(np.cumsum, 1, boundary="none", axis=0),
        lambda x: x.map_blocks(placed, dtype=float),
        lambda x: x.rechunk((9, 5)),
        lambda x: x @ (x.T @ x),
        lambda x: x.map_blocks(np.add, dask.delayed(np.sum)(x * 3), dtype=float),
    ]
    for step in rng.choices(steps, k=3):
        x = step(x)
    return rng.choice([x, x[3:9, 4:], x.sum(axis=1)])


@pytest.mark.parametrize("seed", range(25))
def test_a_random_job_has_the_same_steps_and_bytes(seed, machine, monkeypatch):
    unfolded = copy.deepcopy(machine)
    answer = random_job(seed).compute()
    monkeypatch.setattr(folded, "LEAST_FOLDED", 1 << 30)
    monkeypatch.setattr(culling, "LEAST_BLOCKS", 1 << 30)
    expected = random_job(seed).compute(scheduler=unfolded.get)
    assert answer.shape == expected.shape and answer.tobytes() == expected.tobytes()
    assert Counter(t.steps for t in machine.tasks) == Counter(t.steps for t in unfolded.tasks)


@pytest.mark.parametrize("passed", [False, True], ids=["computed", "passed to a call"])
def test_a_climatology_has_no_object_for_a_block(passed, monkeypatch):
    sizes, usual = [], Topology.__init__

    def counting(self, graph, *others):
        sizes.append(sum(type(each) is Task for each in graph.values()))
        usual(self, graph, *others)

    monkeypatch.setattr(Topology, "__init__", counting)
    values = np.arange(24)[:, None] // 5 + np.ones((24, 40), int)
    x = da.ones((24, 40), chunks=(5, 1), dtype=int).map_blocks(placed, dtype=int)
    total = sum(x[np.arange(month, 24, 3)].sum(axis=0) * month for month in range(3))
    answer = (dask.delayed(np.array)(total) if passed else total).compute()
    assert answer.tolist() == (values * (np.arange(24) % 3)[:, None]).sum(axis=0).tolist()
    assert max(sizes) < 5


def test_a_take_runs_on_any_scheduler():
    values, index = np.arange(60).reshape(4, 5, 3), [4, 0, 3, 3, 1]
    taken = da.from_array(values, 2)[:, index]
    (tasks,) = (each.mapping for each in taken.dask.layers.values() if "getitem" in repr([*each]))
    assert type(tasks) is Take and len(tasks) == len(dict(tasks))
    for each in (taken, pickle.loads(pickle.dumps(taken))):
        assert each.compute(scheduler="sync").tolist() == values[:, index].tolist()


def test_a_users_own_optimiser_is_given_plain_tasks():
    seen = []

    def own(graph, keys):
        seen.extend(tasks := optimize(graph, keys))
        return tasks

    with dask.config.set(array_optimize=own):
        assert (da.ones(8, chunks=1) + 1).sum().compute() == 16
    assert len(seen) > 8 and not any(map(folded.is_folded, seen))
