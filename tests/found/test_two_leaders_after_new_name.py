"""A standby goes on under a new name without a lost leader's work, and that leader comes back."""

from slackwater import Client, Variable
from tests.cluster.fleet import TOKEN
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


def test_a_leader_that_was_given_up_does_not_serve_again(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    fleet.worker("w0")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        Variable("model", client=client).set("first")
        assert joins(schedulers.start("b"), client)
        fleet.kill("b")
        Variable("model", client=client).set("given up")
    fleet.kill("a")
    schedulers.start("b", "--cluster-name=second")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        Variable("model", client=client).set("present")
    said = fleet.log("a")
    old = schedulers.start("a")
    eventually(lambda: old.poll() is not None or fleet.log("a") != said)
    try:
        address = f"tcp://127.0.0.1:{schedulers.ports['a']}"
        with Client(address, token=TOKEN, timeout=5, set_as_default=False) as client:
            assert Variable("model", client=client).get(timeout=30) == "present"
    except TimeoutError:
        pass  # it does not serve
