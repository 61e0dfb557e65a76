"""A scheduler's restart must not run finished tasks again for the sake of a cancelled one."""

import time

import pytest

from slackwater import wait
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_cancelled_tasks_other_input_does_not_run_again(fleet, is_restarted, is_released):
    client = fleet.start(1, slots=2)
    table = fleet.folder / "table"

    def append():
        with table.open("a") as file:
            file.write("row\n")

    appended, other = client.submit(append), client.submit(bytes, 5_000)
    wait([appended, other], timeout=60)
    first = client.submit(print, appended, other, workers=["absent"])
    last = client.submit(print, first)
    appended.release()
    other.cancel()
    eventually(lambda: first.cancelled() and last.cancelled())
    if is_released:
        other.release()
    eventually(lambda: not any(client.has_what().values()))
    if is_restarted:
        fleet.restart("scheduler")
    assert client.submit(time.sleep, 1).result(60) is None
    assert table.read_text() == "row\n"
