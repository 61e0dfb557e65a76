"""A frame of which the user has fetched nothing is made again after a kill, even if it differs."""

import time

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import wait


@pytest.mark.parametrize("is_persisted_again", [False, True])
def test_an_unseeded_frame_outlives_a_worker(fleet, is_persisted_again):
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
