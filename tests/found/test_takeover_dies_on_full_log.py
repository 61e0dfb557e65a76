"""A standby prints nothing until it leads, and by then its output's disk may be full."""

from slackwater import Client, Variable
from tests.cluster.fleet import TOKEN
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


def test_a_standby_takes_over_though_it_cannot_print(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client, open("/dev/full", "w") as full:
        Variable("model", client=client).set(1)
        assert joins(standby := schedulers.start("b", stdout=full), client)
    fleet.stop("a")

    def serves():
        assert standby.poll() is None
        try:
            with Client(fleet.address, token=TOKEN, timeout=1, set_as_default=False) as client:
                return Variable("model", client=client).get(timeout=30)
        except TimeoutError:
            return None

    assert eventually(serves) == 1
