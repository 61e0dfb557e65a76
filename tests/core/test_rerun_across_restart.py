"""An original is not used while a second run has its files half written, even after a restart."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure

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


def test_a_second_run_that_has_raised_is_not_made_good_after_a_restart():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, key, MIB, key, 0, 0.1)]))
    desk.worker("b", process=2)
    desk.wait(1)
    desk.handle(Closed("a"))
    desk.wait(1)
    desk.handle(WorkerSpoke("b", [workers.Erred(key, Failure(Cause.RAISED, "no such file"))]))
    desk.wait(1)
    desk = desk.restarted()
    desk.worker("b", process=2)
    desk.worker("a", inventory=[workers.Held(key, 1, MIB, key, 0, False)])
    desk.client(1)
    desk.wait(3)
    assert desk.cluster.result(key).ready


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


@pytest.mark.parametrize(
    ("has_finished", "place"),
    [(True, "b"), (False, "b"), (False, "a")],
)
def test_an_original_waits_if_its_second_run_was_cut_off_with_the_scheduler(has_finished, place):
    desk = Desk()
    desk.worker("a")
    options = clients.Options(workers=[place], allow_other_workers=True)
    writer = desk.client(1).submit(options=options)
    desk.handle(WorkerSpoke("a", [workers.Done(writer, writer, MIB, writer, 0, 0.1)]))
    desk.worker("b", process=2)
    desk.wait(1)
    desk.handle(Closed("a"))
    desk.wait(1)
    assert [run.key for run in desk.heard("b", workers.Run)] == [writer]
    desk = desk.restarted()
    copies = [workers.Held(writer, 1, MIB, writer, 0, False)]
    desk.worker("a", inventory=copies)
    desk.worker("b", process=2 if has_finished else 3, inventory=copies if has_finished else [])
    desk.client(1)
    desk.wait(3)
    assert desk.cluster.result(writer).ready == has_finished
    runs = [run.key for name in "ab" for run in desk.heard(name, workers.Run)]
    assert runs == ([] if has_finished else [writer])
