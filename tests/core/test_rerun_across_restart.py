"""An original is not used while a second run has its files half written, even after a restart."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers

from .desk import Desk


@pytest.mark.parametrize(("is_restarted", "runs_on"), [(False, True), (True, True), (True, False)])
def test_an_original_waits_for_the_second_run_of_its_input(is_restarted, runs_on):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    writer = client.submit()
    manifest = client.submit([writer])
    for key, basis in (writer, 0), (manifest, writer):
        desk.handle(WorkerSpoke("a", [workers.Done(key, key, MIB, key, basis, 0.1)]))
    client.change(clients.Release, [writer])
    desk.worker("b", process=2)
    desk.wait(1)
    desk.handle(Closed("a"))
    desk.wait(1)
    if [run.key for run in desk.heard("b", workers.Run)] != [writer]:
        pytest.fail("the writer was not started again")
    if is_restarted:
        desk = desk.restarted()
        desk.worker("b", process=2 if runs_on else 3, running=[writer] if runs_on else [])
    desk.worker("a", inventory=[workers.Held(manifest, 1, MIB, manifest, writer, False)])
    desk.client(1)
    desk.wait(3)
    assert not desk.cluster.result(manifest).ready
    desk.handle(WorkerSpoke("b", [workers.Done(writer, 9, MIB, writer, 0, 0.1)]))
    desk.wait(3)
    assert desk.cluster.result(manifest).ready
    assert not desk.cluster.remaking


def test_a_result_that_was_never_lost_is_ready_after_a_restart():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    writer = client.submit()
    manifest = client.submit([writer])
    for key, basis in (writer, 0), (manifest, writer):
        desk.handle(WorkerSpoke("a", [workers.Done(key, key, MIB, key, basis, 0.1)]))
    desk.handle(WorkerSpoke("a", [workers.Damaged(writer, writer)]))
    desk.wait(1)
    assert desk.cluster.remaking.keys() == {writer}
    desk = desk.restarted()
    held = workers.Held(manifest, 1, MIB, manifest, writer, False)
    desk.worker("a", inventory=[held], running=[writer])
    desk.client(1)
    desk.wait(3)
    assert desk.cluster.result(manifest).ready
