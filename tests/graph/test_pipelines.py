"""Random pipelines of frames, arrays, bags and delayed values give a single machine's answers.

Each step takes earlier values of any kind, so whatever one rewrite removes, another kind may need.
"""

import os
import random
import traceback
import warnings

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.graph import DASK_CONFIG

USUAL_SEEDS = 24
UNPLANNABLE = (1, 3)  # of the usual ones; about one in 25 of all
SEEDS = range(int(os.environ.get("SLACKWATER_TEST_PIPELINES", USUAL_SEEDS)))
STEPS = 12
ROWS = 24


def add_column(rows, number):
    return rows.assign(b=rows.b + number)


def total(value):
    return float(np.nansum(np.asarray(value, float)))


def through_delayed(frame, pick):
    parts = frame.to_delayed(optimize_graph=pick([True, False]))
    return dd.from_delayed(parts, meta=frame._meta)


# For each kind of result, ways to make it from earlier frames, arrays, bags and delayed numbers.
FRAMES = [
    lambda f, **_: (rows := f()).assign(b=rows.a * rows.b + 2),
    lambda f, **_: (rows := f())[rows.a % 5 > 0],
    lambda f, **_: (rows := f()).assign(b=rows.b.where(rows.a > 3, -rows.b) - rows.b.max()),
    lambda f, d, **_: (rows := f()).map_partitions(add_column, d(), meta=rows._meta),
    lambda f, **_: (rows := f())[(rows.a + 2).isin(dask.delayed(list)(rows.a * 2))],
    lambda f, pick, **_: through_delayed(f(), pick),
    lambda f, **_: dd.concat([f(), f()]).reset_index(drop=True),
    lambda f, pick, **_: f().shuffle("a", npartitions=pick([1, 2, 5]), ignore_index=True),
    lambda f, **_: f().merge(f()[["a"]].drop_duplicates(), on="a", broadcast=False),
    lambda f, **_: f().groupby("a").b.sum(split_out=2).reset_index(),
    lambda f, pick, **_: f().reset_index(drop=True).repartition(npartitions=pick([1, 2, 4])),
    lambda a, **_: dd.from_dask_array(a(), columns=["a", "b"]),
    lambda b, **_: b().map(lambda n: (float(n // 1 % 7), float(n))).to_dataframe(meta=META),
]
ARRAYS = [
    lambda a, **_: a() + a(),
    lambda a, **_: (x := a()) - x.max(axis=0),
    lambda a, pick, **_: a().rechunk((pick([1, 5, ROWS]), pick([1, 2]))).rechunk({1: 2}),
    lambda a, **_: da.tile(a(), 4).rechunk((1, 8)).rechunk((ROWS, 1))[:, 3:5].rechunk({1: 2}),
    lambda a, d, **_: a() + da.from_delayed(d(), (), float),
    lambda a, **_: a()[::-1].cumsum(axis=0) % 9,
    lambda a, **_: a()[np.arange(ROWS) * 7 % ROWS],
    lambda a, f, **_: a() + f().b.to_dask_array().sum(),
]
BAGS = [
    lambda b, d, **_: b().map(lambda n, m: n + m, d()),
    lambda b, **_: b().filter(lambda n: n % 3),
    lambda b, **_: b().groupby(lambda n: n // 1 % 4).map(lambda pair: pair[1]).flatten(),
    lambda b, pick, **_: db.concat([b(), b()]).repartition(pick([1, 3])),
    lambda f, **_: f().b.to_bag(),
    lambda a, **_: db.from_delayed([block[:, 0].tolist() for block in a().to_delayed()[:, 0]]),
]
DELAYED = [
    lambda f, **_: dask.delayed(total)(f()),
    lambda f, **_: dask.delayed(len)(f()) + 0.0,
    lambda f, **_: dask.delayed(total)(((rows := f()).a * rows.b).sum()),
    lambda a, **_: dask.delayed(total)(a()),
    lambda b, **_: dask.delayed(total)(b()),
    lambda d, **_: d() + d(),
]
META = pd.DataFrame({"a": [], "b": []}, dtype=float)
KINDS = {"f": FRAMES, "a": ARRAYS, "b": BAGS, "d": DELAYED}


def compute_alone(collections, sync):
    return dask.compute(*collections)


def pipeline(seed, scheduler):
    pick = random.Random(seed).choice
    numbers = np.arange(2.0 * ROWS).reshape(ROWS, 2) % 7
    made = {
        "f": [dd.from_pandas(pd.DataFrame(numbers, columns=["a", "b"]), npartitions=3)],
        "a": [da.from_array(numbers, chunks=(5, 2))],
        "b": [db.from_sequence(numbers[:, 0].tolist(), npartitions=3)],
        "d": [dask.delayed(float)(2)],
    }
    earlier = {kind: lambda values=values: pick(values[-2:]) for kind, values in made.items()}
    with dask.config.set(DASK_CONFIG, scheduler=scheduler), warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Dask dislikes mixing kinds
        for _ in range(STEPS):
            kind = pick("fffabd")
            value = pick(KINDS[kind])(pick=pick, **earlier)
            made[kind].append(dask.persist(value)[0] if pick(range(8)) == 0 else value)
        outputs = [each for values in made.values() for each in values[-2:]]
        together = getattr(getattr(scheduler, "__self__", None), "compute", compute_alone)
        return [
            *dask.compute(*outputs),
            *together(
                made["f"][-2:] * 2, sync=True
            ),  # optimised with other kinds, an index differs
            *together(
                [each for each in outputs if not isinstance(each, dd.DataFrame)] * 2, sync=True
            ),
            *(values[-1].compute() for values in made.values()),
        ]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_pipeline_matches_a_single_machine(client, seed):
    try:
        # Dask's optimiser can hand one lazy partition of a bag to two tasks, and so lose rows.
        with dask.config.set(bag_optimize=lambda graph, keys, **_: graph):
            alone = pipeline(seed, "sync")
    except (AssertionError, RuntimeError) as error:
        assert "_expr" in traceback.extract_tb(error.__traceback__)[-1].filename
        assert seed in UNPLANNABLE or seed >= USUAL_SEEDS
        pytest.skip("Dask can't plan this pipeline for any scheduler")
    for got, expected in zip(pipeline(seed, client.get), alone, strict=True):
        if isinstance(expected, pd.DataFrame):
            pd.testing.assert_frame_equal(got, expected, check_exact=True)
        else:
            assert type(got) is type(expected)
            np.testing.assert_array_equal(got, expected)
