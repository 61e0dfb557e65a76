"""A worker that is told to stop waits for somewhere to put its results, if it has any."""

import os
import time

import pytest

from slackwater import LocalCluster, wait
from slackwater.deploy.outcome import RESULTS_LEFT
from tests.deploy.processes import eventually

FOR_EVER = "--drain-timeout=600"


def test_a_whole_pool_waits_for_its_replacement(fleet):
    client = fleet.start(2, "--worker-timeout=2", flags=[FOR_EVER])
    futures = client.map(os.urandom, [500_000] * 4, pure=False)
    values = client.gather(futures)
    client.submit(time.sleep, 2.5).result()  # a new scheduler waits in any case
    for name in "w0", "w1":
        fleet.processes[name].terminate()

    def waits(name):
        return "for a worker to take" in fleet.log(name)

    # One may hand over to the other, before the scheduler has heard that both are stopping.
    eventually(lambda: all(waits(e) or fleet.processes[e].poll() == 0 for e in ("w0", "w1")))
    assert any(waits(name) and fleet.processes[name].poll() is None for name in ("w0", "w1"))
    fleet.worker("new", machine=2)
    assert [fleet.processes[name].wait(60) for name in ("w0", "w1")] == [0, 0]
    assert client.gather([client.submit(bytes, each) for each in futures]) == values


@pytest.mark.parametrize("command", ["worker", "nodes"])
def test_its_status_says_that_results_were_left(fleet, command):
    client = fleet.start(0)
    flags = ["--drain-timeout=2", "--memory-limit=256MiB", *["--nodes=1"] * (command == "nodes")]
    process = fleet.spawn("alone", command, fleet.address, *flags)
    wait(future := client.submit(os.urandom, 500_000))
    process.terminate()
    assert process.wait(60) == RESULTS_LEFT
    assert "1 results that no other worker took" in fleet.log("alone")
    del future


def test_it_does_not_wait_if_the_scheduler_has_all_that_it_holds(fleet):
    client = fleet.start(1, "--worker-timeout=2", flags=[FOR_EVER])
    wait(held := [client.scatter(os.urandom(500_000)), client.submit(abs, -1)])
    fleet.processes["w0"].terminate()
    assert fleet.processes["w0"].wait(60) == 0
    del held


def test_scaling_to_nothing_waits_for_no_replacement():
    with LocalCluster(n_workers=1, drain_timeout=600) as cluster, cluster.get_client() as client:
        wait(future := client.submit(os.urandom, 500_000))
        cluster.scale(0)
        assert not cluster.workers
        del future
