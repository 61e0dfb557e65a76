"""Two teams on real processes. One only says that it has another pandas: see test_two_pythons."""

import os

import dask.array as da
import numpy as np
import pandas as pd
import pytest

from slackwater import (
    Client,
    EnvironmentMismatch,
    LocalCluster,
    Queue,
    get_worker,
    wait,
    worker_client,
)


def as_other_team(fleet, monkeypatch):
    (site := fleet.folder / "site").mkdir()
    (site / "pandas-1.0.0.dist-info").mkdir()
    monkeypatch.syspath_prepend(site)
    return fleet.environment | {"PYTHONPATH": str(site), "TEAM": "other"}


def test_a_client_that_no_worker_matches_is_told_the_difference(fleet, monkeypatch):
    fleet.start(workers=1)
    as_other_team(fleet, monkeypatch)
    with pytest.warns(UserWarning, match=r"w0 has pandas .*, not 1\.0"):
        client = fleet.client()
    for call in (
        lambda: client.submit(abs, 1).result(),
        lambda: da.ones(9, chunks=1).sum().compute(scheduler=client),
        lambda: client.scatter(np.ones(100_000)).result(),
        lambda: client.run(os.getpid),
        lambda: client.register_worker_callbacks(os.getpid),
        lambda: client.run_on_scheduler(len, pd.Series([1])),
    ):
        with pytest.raises(EnvironmentMismatch, match=r"has pandas .*, not 1\.0"):
            call()
    with pytest.raises(TimeoutError, match="w0 does not count"):
        client.wait_for_workers(1, timeout=0)
    assert client.run_on_scheduler(lambda: 1) == 1 and not client.ask("status")["plugins"]
    assert fleet.client(ignore_versions=["pandas"]).submit(abs, -1).result() == 1


def test_each_team_keeps_to_its_own_workers(fleet, monkeypatch):
    def where(*_):
        return os.getenv("TEAM")

    def nested():
        with worker_client() as inner:
            return set(inner.gather(inner.map(where, range(10))))

    ours = fleet.start(workers=1)
    fleet.environment = as_other_team(fleet, monkeypatch)
    fleet.worker("x0", machine=1)
    while len(ours.ask("workers")) < 2:
        pass
    theirs = fleet.client()
    for client, team in ((ours, None), (theirs, "other")):
        assert set(client.gather(client.map(where, range(50)))) == {team}
        assert client.submit(nested).result() == {*client.run(where).values()} == {team}

    # Its bytes pass to the other team's worker, and its next task still waits for its own.
    wait(made := theirs.submit(lambda: [where(), bytes(1 << 20)]))
    theirs.publish_dataset(made, name="made")
    theirs.retire_workers(["x0"])
    used = theirs.submit(lambda _: get_worker().name, made)
    status = fleet.command("status").stdout
    assert "ENVIRONMENT" in status and "No worker has python=" in status
    with pytest.warns(UserWarning, match=r"made with pandas 1\.0"):
        assert ours.get_dataset("made").result()[0] == "other"
    fleet.worker("x1", machine=2)
    assert used.result() == "x1"
    with pytest.raises(EnvironmentMismatch, match=r"made with pandas 1\.0"):
        ours.get_dataset("made")
    assert ours.get_dataset("made", allow_unlike=True).result()[0] == "other"

    Queue("q", client=theirs).put({"plain": "pandas"})
    Queue("q", client=theirs).put(pd.Series([1]))
    assert Queue("q", client=ours).get() == {"plain": "pandas"}
    with pytest.raises(EnvironmentMismatch):
        Queue("q", client=ours).get()
    assert list(Queue("q", client=theirs).get()) == [1]


@pytest.mark.filterwarnings("ignore:no worker.s environment matches")
def test_another_teams_idle_worker_does_not_keep_a_cluster_from_growing(fleet):
    with LocalCluster(n_workers=0, memory_limit="256MiB") as cluster:
        fleet.environment["SLACKWATER_TOKEN"] = cluster.token
        flags = "--environment=ads", "--memory-limit=256MiB", f"--spill-dir={fleet.folder}/spill"
        with Client(cluster, set_as_default=False) as client:
            fleet.spawn("ads", "worker", cluster.scheduler_address, *flags)
            while not client.ask("workers"):
                pass
            cluster.adapt(maximum=1, interval=0.1, wait_count=1_000)
            client.wait_for_workers(1)
            assert client.submit(lambda: get_worker().name).result() in cluster.workers
