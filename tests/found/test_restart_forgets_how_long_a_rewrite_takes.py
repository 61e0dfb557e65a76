"""A second run is left time to make its file whole, even by a scheduler that has restarted."""

import time

import pytest

from slackwater.core.scheduler.strays import DESERTED_SECONDS
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_restarted", [False, True])
def test_closing_a_client_leaves_a_slow_tasks_file_whole(fleet, is_restarted):
    client, path = fleet.start(1), fleet.folder / "output"

    def save():
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            time.sleep(DESERTED_SECONDS + 6)
            file.write("second half")
        return bytes(5_000)  # too large for the scheduler to keep

    future = client.submit(save)
    future.result(120)
    if is_restarted:
        fleet.restart("scheduler")
    client.submit(len, future).result(120)
    fleet.kill("w0")
    fleet.worker("w1")
    eventually(lambda: path.read_text() == "first half, ")
    client.close()
    fleet.client().submit(abs, -1).result(120)  # it gets the only slot once that run has ended
    assert path.read_text() == "first half, second half"
