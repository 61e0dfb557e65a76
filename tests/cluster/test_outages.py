"""What a task does while its scheduler is away counts as it would at any other time."""

import time

import pytest

from slackwater import get_client
from tests.cluster.runs import note_process
from tests.deploy.processes import eventually


def start_during_outage(fleet, then):
    """Returns the future of a task that calls `then` once the scheduler is gone."""
    client, folder = fleet.start(1), fleet.folder

    def task():
        with open(folder / "runs", "a") as runs:
            print("run", file=runs)
        while not (folder / "go").exists():
            time.sleep(0.01)
        return then()

    client.publish_dataset(task=(future := client.submit(task)))
    eventually((folder / "runs").exists)
    fleet.kill("scheduler")
    eventually(lambda: is_disconnected(fleet))
    (folder / "go").touch()
    return future


def is_disconnected(fleet):
    return "lost the scheduler" in fleet.log("w0")


@pytest.fixture(autouse=True)
def talkative(fleet):
    fleet.environment["SLACKWATER_LOG_LEVEL"] = "INFO"


def test_a_task_that_raises_is_not_run_again(fleet):
    ended = fleet.folder / "ended"

    def fail():
        note_process(ended)
        raise KeyError("its own")

    future = start_during_outage(fleet, fail)
    eventually(ended.exists)
    fleet.restart("scheduler")
    with pytest.raises(KeyError, match="its own"):
        future.result(60)
    assert (fleet.folder / "runs").read_text() == "run\n"


def test_a_tasks_first_client_waits_as_long_as_one_that_is_connected(fleet):
    def call():
        client = get_client()
        return client.link._timeout, client.link.patience, client.submit(abs, -1).result()

    future = start_during_outage(fleet, call)
    fleet.restart("scheduler")
    first, later, answer = future.result(60)
    assert (first, answer) == (later, 1)
