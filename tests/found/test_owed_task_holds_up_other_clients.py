"""What one client has left to redo must not keep results from another."""

import os

from slackwater import wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually


def drawn_on(client, worker):
    drawn = client.submit(os.urandom, 5_000, pure=False, workers=[worker], allow_other_workers=True)
    wait(drawn, timeout=60)
    assert holders(client, drawn) == {worker}
    return drawn


def test_a_remade_result_is_delivered_while_a_stranger_has_a_task_to_redo(fleet):
    stranger, client = fleet.start(3), fleet.client()
    theirs = drawn_on(stranger, "w0")
    tied = stranger.submit(len, theirs, workers=["w0"])
    wait(tied, timeout=60)
    fleet.kill("w0")
    given_up(client, "w0")
    eventually(lambda: holders(stranger, theirs))
    stranger.close()

    ours = drawn_on(client, "w1")
    fleet.kill("w1")
    given_up(client, "w1")
    eventually(lambda: holders(client, ours))
    assert len(ours.result(15)) == 5_000
