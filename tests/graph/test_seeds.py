"""Slackwater's names don't move the divisions that Dask samples, and so the order of ties."""

import gc
import inspect
import os
import subprocess
import sys
import weakref
from operator import itemgetter
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.optimization import default_fused_keys_renamer

from slackwater import Client, Event, futures_of
from tests.graph import sorting_jobs as jobs
from tests.graph.plain_dask import answers_of


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    path = tmp_path_factory.mktemp("seeds") / "numbers.npy"
    np.save(path, jobs.numbers(-1).compute(scheduler="sync"))
    return str(path)


@pytest.fixture(scope="module")
def plain_dask(path):
    return answers_of(jobs, sorted(jobs.JOBS), path)


@pytest.mark.parametrize("name", jobs.JOBS)
def test_ties_come_in_one_machines_order(client, plain_dask, path, name):
    with client.as_current():
        assert jobs.run(name, path) == plain_dask[name]


@pytest.mark.parametrize("name", ["persisted again", "through an array"])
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


def branching(frame):
    frame = frame.assign(k=(frame.k + frame.v % 3) * (frame.v % 2 + 1))
    return frame[(frame.v > 3) & (frame.k != 7)]


def in_both_ways(client, build):
    with client.as_current():
        with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
            expected = jobs.outcome(build())
        return expected, [jobs.outcome(build()) for _ in range(3)]


def test_steps_are_fused_in_one_machines_order(client):
    """That follows Python's `hash`, so only this process can be compared."""
    expected, runs = in_both_ways(client, lambda: branching(jobs.persisted_twice()))
    assert runs == [expected] * 3


def rows_of(outcome, frame):
    """The keys in the order that a sort gave, and its rows in any."""
    keys = frame.set_index("v").k
    return keys[outcome[1]].tolist(), sorted(outcome[1])


def printed_by_plain_dask(script, **variables):
    start = "import dask, dask.dataframe as dd, sorting_jobs as jobs\n"
    return subprocess.check_output(
        [sys.executable, "-c", start + script],
        cwd=Path(jobs.__file__).parent,
        env=os.environ | variables,
        text=True,
    )


def test_after_steps_between_two_persists_one_machine_has_no_one_order_of_ties(client):
    expected, runs = in_both_ways(client, lambda: branching(jobs.table().persist()).persist())
    assert runs == runs[:1] * 3
    assert rows_of(runs[0], branching(jobs.TABLE)) == rows_of(expected, branching(jobs.TABLE))
    script = inspect.getsource(branching) + (
        'dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"})\n'
        "print(jobs.outcome(branching(jobs.table().persist()).persist())[1])"
    )
    orders = (printed_by_plain_dask(script, PYTHONHASHSEED=str(seed)) for seed in range(20))
    first = next(orders)
    assert any(each != first for each in orders)


def test_with_persisted_text_one_machine_has_no_one_order_of_ties(client):
    table = jobs.TABLE.assign(text=jobs.TABLE.k.astype("string[pyarrow]"))
    expected, runs = in_both_ways(client, lambda: dd.from_pandas(table, 4).persist())
    assert runs == runs[:1] * 3
    assert rows_of(runs[0], table) == rows_of(expected, table)
    with_its_defaults = """
table = jobs.TABLE.assign(text=jobs.TABLE.k.astype("string[pyarrow]"))
dask.config.set(num_workers=4)
orders = (jobs.outcome(dd.from_pandas(table, 4).persist())[1] for _ in range(200))
first = next(orders)
print(any(each != first for each in orders))
"""
    assert printed_by_plain_dask(with_its_defaults) == "True\n"


@pytest.mark.parametrize("step", ["frame", "frame.map_partitions(lambda part: part.assign(n=1))"])
def test_one_threads_order_of_ties_depends_on_text_that_is_not_in_the_frame(step):
    script = f"def step(frame): return {step}"
    script += """
dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"})
def head(last):
    text = jobs.TABLE.k.astype("string[pyarrow]").where(jobs.TABLE.v < 20_000, last)
    return jobs.TABLE.assign(text=text)[:20_000]
one, other = (jobs.outcome(step(dd.from_pandas(head(last), 4)).persist()) for last in "ab")
print(head("a").equals(head("b")), one[1] == other[1])
"""
    assert printed_by_plain_dask(script) == "True False\n"


def test_futures_give_the_same_order_in_every_session(cluster):
    def run():
        with Client(cluster) as client:
            parts = client.scatter([jobs.TABLE[:12_000], jobs.TABLE[12_000:]])
            return jobs.outcome(dd.from_delayed(client.map(pd.DataFrame.copy, parts), jobs.TABLE))

    assert run() == run()


@pytest.mark.parametrize("name", ["persisted", "persisted again", "rechunked and persisted"])
def test_a_published_frame_is_sorted_as_on_one_machine(client, cluster, plain_dask, path, name):
    with client.as_current():
        client.publish_dataset(sorted_later=jobs.JOBS[name](path))
    with Client(cluster, set_as_default=False) as reader, reader.as_current():
        assert jobs.outcome(reader.get_dataset("sorted_later")) == plain_dask[name]
        reader.unpublish_dataset("sorted_later")


def test_a_second_persist_neither_waits_for_the_first_nor_keeps_it(client):
    def when_allowed(part):
        assert Event("allowed").wait(60)
        return part

    with client.as_current():
        first = dd.from_pandas(jobs.TABLE, 1).map_partitions(when_allowed, meta=jobs.TABLE)
        first = first.persist()
        second, (future,) = first.query("v > 9").persist(), futures_of(first)
        Event("allowed").set()
        assert len(second) == jobs.ROWS - 10
    kept = weakref.ref(future)
    del first, future
    gc.collect()
    assert kept() is None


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


def test_with_persisted_text_a_unique_key_gives_one_machines_order(client):
    table = jobs.TABLE.assign(text=jobs.TABLE.k.astype("string[pyarrow]"))
    with client.as_current():
        found = dd.from_pandas(table, 4).persist().sort_values(["k", "v"]).compute()
    assert found.v.tolist() == table.sort_values(["k", "v"]).v.tolist()
