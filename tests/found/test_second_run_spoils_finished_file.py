"""A file that a task has finished must be whole when its result is delivered, and stay whole."""

import contextlib
import time

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

WHOLE = "first half, second half"
PATIENCE = 5  # seconds for which a faulty scheduler is given the chance to answer early


def saved(fleet, client):
    """A finished task, its worker, its file, and a gate that holds a second run in mid-write."""
    path, gate = fleet.folder / "output", fleet.folder / "gate"

    def save():
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            while not gate.exists():
                time.sleep(0.02)
            file.write("second half")
        return bytes(5_000)  # too large for the scheduler to keep

    gate.touch()
    future = client.submit(save)
    wait(future, timeout=60)
    gate.unlink()
    assert path.read_text() == WHOLE
    (holder,) = holders(client, future)
    return future, holder, path, gate


def test_a_result_is_not_delivered_while_its_file_is_rewritten(fleet):
    client = fleet.start(2)
    future, holder, path, gate = saved(fleet, client)
    fleet.freeze(holder)
    eventually(lambda: path.read_text() != WHOLE)
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    with contextlib.suppress(TimeoutError):
        future.result(PATIENCE)
        assert path.read_text() == WHOLE
    gate.touch()
    future.result(60)
    assert path.read_text() == WHOLE


def test_closing_a_client_leaves_its_finished_files_whole(fleet):
    client = fleet.start(2)
    future, holder, path, gate = saved(fleet, client)
    future.result(60)
    fleet.kill(holder)
    eventually(lambda: path.read_text() != WHOLE)
    client.close()
    later = fleet.client().submit(abs, -1)  # it gets the only slot once that run has ended
    with contextlib.suppress(TimeoutError):
        later.result(PATIENCE)
    gate.touch()
    later.result(60)
    assert path.read_text() == WHOLE
