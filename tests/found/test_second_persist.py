"""Working out one machine's name for a persisted frame changes nothing else for the program."""

import os
import time

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.deploy.processes import eventually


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
