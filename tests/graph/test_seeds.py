"""Slackwater's names don't move the divisions that Dask samples, and so the order of ties."""

from operator import itemgetter

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.optimization import default_fused_keys_renamer

from slackwater import Client
from tests.graph import sorting_jobs as jobs
from tests.graph.plain_dask import answers_of

# One machine's seed depends on values that were unknown when a name was made.
UNLIKE = {"persisted again", "through an array"}
KNOWN_BUG = pytest.mark.xfail(strict=True, reason="ties after a second persist differ")


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    path = tmp_path_factory.mktemp("seeds") / "numbers.npy"
    np.save(path, jobs.numbers(-1).compute(scheduler="sync"))
    return str(path)


@pytest.fixture(scope="module")
def plain_dask(path):
    return answers_of(jobs, sorted(jobs.JOBS), path)


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=KNOWN_BUG if name in UNLIKE else ()) for name in jobs.JOBS]
)
def test_ties_come_in_one_machines_order(client, plain_dask, path, name):
    with client.as_current():
        assert jobs.run(name, path) == plain_dask[name]


@pytest.mark.parametrize("name", sorted(UNLIKE))
def test_ties_come_in_one_order_on_every_run(client, path, name):
    with client.as_current():
        assert jobs.run(name, path) == jobs.run(name, path)


def test_a_grouped_bag_is_sorted_as_on_one_machine(client):
    """Dask ends its long names with Python's `hash`, so only this process can be compared."""

    def run():
        groups = jobs.pairs().groupby(itemgetter(0), shuffle="tasks")
        return jobs.outcome(groups.pluck(1).flatten().to_dataframe(columns=["k", "v"]))

    with client.as_current():
        with dask.config.set(scheduler="sync"):
            expected = run()
        assert run() == expected


def test_futures_give_the_same_order_in_every_session(cluster):
    def run():
        with Client(cluster) as client:
            parts = client.scatter([jobs.TABLE[:12_000], jobs.TABLE[12_000:]])
            return jobs.outcome(dd.from_delayed(client.map(pd.DataFrame.copy, parts), jobs.TABLE))

    assert run() == run()


def test_a_published_frame_is_sorted_as_its_owners_is(client):
    with client.as_current():
        client.publish_dataset(sorted_later=(frame := jobs.table().persist()))
        assert jobs.outcome(client.get_dataset("sorted_later")) == jobs.outcome(frame)
        client.unpublish_dataset("sorted_later")


def test_two_runs_of_a_graph_stay_apart_under_long_names(client):
    draw = dask.delayed(lambda: np.random.default_rng().random(3), pure=True)
    noise = da.from_delayed(draw(), (3,), float)
    runs = [client.persist(noise).map_blocks(abs, token="long" * 40) for _ in range(2)]
    assert len({default_fused_keys_renamer(["a", run.name])[-16:] for run in runs}) == 2
    assert (runs[0] != runs[1]).all().compute(scheduler=client.get)


def test_futures_with_one_key_stay_apart(client):
    first, second = (client.scatter({"same": value})["same"] for value in (1, 2))
    assert client.gather([client.submit(abs, first), client.submit(abs, second)]) == [1, 2]
    assert (dask.delayed(first) - dask.delayed(second)).compute(scheduler=client.get) == -1
