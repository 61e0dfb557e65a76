"""A restarted scheduler's wait for the leases of workers that it can't see end."""

from tests.cluster.test_farewells import contained_worker, needs_namespaces  # noqa: F401
from tests.cluster.test_truces import Beats
from tests.deploy.processes import eventually

STUCK = "slackwater retire --gone"  # in the scheduler's log, after 10 s of such a wait


def test_a_task_starts_again_after_its_container_and_then_the_scheduler_have(fleet):
    client = fleet.start(0, "--worker-timeout=15")  # so that the first lease outlasts both
    contained_worker(fleet, "w0", machine=0)
    beats = Beats(fleet.folder).start(client)
    former = set(client.nthreads())
    fleet.kill("w0")
    contained_worker(fleet, "w0", machine=0)
    eventually(lambda: set(client.nthreads()) - former)
    client.submit(bytes, 2_000, pure=False).result(120)  # so the successor is on record
    fleet.restart("scheduler")
    last = len(beats.read())
    eventually(lambda: len(beats.read()) > last + 1)


def test_status_names_the_worker_whose_lease_a_restarted_scheduler_waits_for(fleet):
    client = fleet.start(0)
    contained_worker(fleet, "vanished", machine=0)
    beats = Beats(fleet.folder).start(client)
    fleet.kill("scheduler")
    fleet.kill("vanished")
    fleet.restart("scheduler")
    fleet.worker("new", machine=1)
    eventually(lambda: STUCK in fleet.log("scheduler"))
    assert beats.read() and "vanished" in fleet.command("status").stdout
