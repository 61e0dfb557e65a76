"""A second run that can never end must not keep its slot once its client has gone."""

import pytest

from slackwater import Queue, wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("ending", ["close", "restart"])
def test_a_clients_end_frees_the_slot_of_a_second_run(fleet, ending):
    client = fleet.start(2)
    runs = fleet.folder / "runs"
    Queue("sizes", client=client).put(1_000_000)

    def take():
        with runs.open("a") as file:
            file.write("x")
        return bytes(Queue("sizes").get())

    wait(taken := client.submit(take))
    (holder,) = holders(client, taken)
    fleet.kill(holder)
    eventually(lambda: runs.read_text() == "xx")
    getattr(client, ending)()
    assert fleet.client().submit(abs, -1).result(20) == 1
