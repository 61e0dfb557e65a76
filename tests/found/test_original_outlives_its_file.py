"""A job's file and its result must come from the same run of an unseeded step."""

import os
import time

import dask
import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

BUG = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the second run's result is thrown away, and its file stays",
)


@pytest.mark.parametrize(
    "returns",
    ["never left", pytest.param("during", marks=BUG), pytest.param("after", marks=BUG)],
)
def test_a_saved_model_is_the_one_that_is_returned(fleet, returns):
    """Its worker is frozen, and returns during the second run or after it."""
    client = fleet.start(2)
    path, gate, runs = (fleet.folder / each for each in ("model", "gate", "runs"))

    def train():
        return os.urandom(5_000)  # too large for the scheduler to keep

    def save(model):
        path.write_bytes(model)
        with runs.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)
        return model

    gate.touch()
    future = client.compute(dask.delayed(save)(dask.delayed(train)()))
    wait(future, timeout=60)
    (holder,) = holders(client, future)
    if returns == "during":
        gate.unlink()
    else:
        assert future.result(60) == path.read_bytes()
    if returns != "never left":
        fleet.freeze(holder)
        eventually(lambda: runs.read_text() == "xx" or fleet.status()["awaited"])
        if returns == "after":
            eventually(lambda: fleet.status()["awaited"])
        fleet.thaw(holder)
        eventually(lambda: holder in holders(client, future))
        gate.touch()
    is_same = future.result(60) == path.read_bytes()
    assert is_same
