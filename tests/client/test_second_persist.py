"""Persisting what has been persisted."""

import os
import time

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import wait
from tests.deploy.processes import eventually

# Working out one machine's name for a persisted frame changes nothing else for the program.


def table(first):
    return pd.DataFrame({"k": np.arange(400) * 7 % 50, "row": first + np.arange(400)})


@pytest.mark.parametrize("is_twice", [False, True])
def test_cancelling_a_frame_stops_what_only_it_needs(fleet, is_twice):
    client, folder = fleet.start(1, cap="1GiB"), fleet.folder

    def load(at):
        (folder / f"began {at}").touch()
        while not (folder / "go").exists():
            time.sleep(0.05)
        return pd.DataFrame({"row": [at]})

    frame = dd.from_map(load, range(20), meta={"row": int})
    if is_twice:
        frame = client.persist(frame)
    frame = client.persist(frame[frame.row > 0])
    eventually(lambda: list(folder.glob("began *")), 120)
    client.cancel(frame)
    client.scheduler_info()
    (folder / "go").touch()
    client.submit(os.getpid, priority=-100).result(120)
    eventually(lambda: not any(client.processing().values()), 120)
    assert len(list(folder.glob("began *"))) < 10


@pytest.mark.parametrize("is_sorted", [False, True])
def test_a_frame_that_the_cluster_sorted_can_be_made_here_too(fleet, is_sorted):
    client, rows = fleet.start(1, cap="1GiB"), table(1000 * is_sorted)

    def persisted_twice():
        frame = dd.from_pandas(rows, 4).persist()
        return frame[frame.k > 3].persist()

    with client.as_current():
        there = persisted_twice()
        if is_sorted:
            there.set_index("k").compute()
    with dask.config.set(scheduler="sync"):
        assert persisted_twice().compute().equals(rows[rows.k > 3])


@pytest.mark.parametrize("is_persisted_again", [False, True])
def test_an_unseeded_frame_outlives_a_worker(fleet, is_persisted_again):
    """A frame of which the user has fetched nothing is made again after a kill, even if it
    differs."""
    client = fleet.start(2, cap="1GiB")

    def part(_):
        return pd.DataFrame({"v": np.random.default_rng().integers(0, 1_000, 2_000)})

    first = client.persist(dd.from_map(part, range(100), meta=part(0).iloc[:0]))
    second = client.persist(first + 0) if is_persisted_again else first + 0
    wait([first, second] if is_persisted_again else first, timeout=60)
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.kill("w0")
    totals = client.compute([first.v.sum(), second.v.sum()])
    wait(totals, timeout=120)
    one, other = client.gather(totals)
    assert one == other


def test_persisting_a_persisted_array_takes_no_more_room(fleet):
    """Libraries persist what they are given, whether or not it has been persisted already."""
    fleet.start(workers=1)
    with fleet.client(set_as_default=True) as client:
        first = da.random.default_rng(1).random(400_000, chunks=100_000).persist()
        second = first.persist()
        wait([first, second], timeout=60)
        assert sum(map(len, client.has_what().values())) == first.npartitions
