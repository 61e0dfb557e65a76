"""A worker whose way to the scheduler is lost, while the scheduler's own address works."""

from tests.cluster.fleet import worker_names
from tests.deploy.processes import eventually


def test_a_worker_rejoins_a_restarted_scheduler_without_its_proxy(fleet):
    client = fleet.start(1, "--contact-address=127.0.0.1", wired=True)
    assert client.submit(abs, -1).result(60) == 1
    fleet.wires.pop("w0").close()
    fleet.restart("scheduler")
    eventually(lambda: worker_names(client) == {"w0"})
    assert client.submit(abs, -2).result(60) == 2
