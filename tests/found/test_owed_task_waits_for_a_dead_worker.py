"""A result that has been made again must not wait for a task that nobody wants and nothing runs."""

import os

import pytest

from slackwater import wait
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_tied", [False, True])
def test_a_result_is_delivered_though_an_earlier_user_cannot_run(fleet, is_tied):
    client = fleet.start(2)
    sample = client.submit(os.urandom, 5_000, workers=["w0"], allow_other_workers=True)
    size = client.submit(len, sample, workers=["w0"], allow_other_workers=not is_tied)
    wait([sample, size], timeout=60)
    fleet.kill("w0")
    eventually(lambda: fleet.status()["totals"]["tasks_recomputed"] >= 2)
    size.release()
    assert len(sample.result(15 if is_tied else 60)) == 5_000
