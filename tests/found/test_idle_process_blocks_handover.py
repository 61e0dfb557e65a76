"""An idle worker must make room for a retiring one's result, as it would for a task's input."""

import os

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("has_worked", [True])
def test_a_result_is_handed_to_a_worker_whose_idle_process_has_grown(fleet, has_worked):
    client = fleet.start(2)

    def use_libraries():
        import dask.dataframe  # noqa: F401
        import scipy.stats  # noqa: F401

    if has_worked:
        client.submit(use_libraries, workers=["w1"]).result(120)
    model = client.submit(os.urandom, 150 << 20, workers=["w0"], allow_other_workers=True)
    wait(model)
    assert holders(client, model) == {"w0"}
    fleet.processes["w0"].terminate()
    eventually(lambda: "w1" in holders(client, model), seconds=20)
