"""Old copies of the state folder, uploaded files, a disk that fills, and whose things are whose."""

import copy

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.protocol import clients, stamps, workers
from slackwater.protocol.base import Rejected
from slackwater.protocol.clients import Literal, Publish, Release, Unpublish, UploadFile
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.tasks import File, ForgetFile, Run
from tests.core.desk import Desk


@pytest.fixture
def desk():
    desk = Desk()
    desk.worker("a", slots=4)
    return desk


def publish(client, name, description):
    return client.change(Publish, name, [client.literal()], description)


def rejoined(desk, journal):
    """A scheduler on that journal, with the worker that `desk` had."""
    remembered = Stamps()
    for news in desk.heard("a", Stamps):
        remembered.merge(news)
    later = desk.restarted(journal)
    later.worker("a", slots=4, stamps=remembered, met=[desk.instance])
    return later


def test_an_old_folder_serves_only_the_datasets_that_have_not_changed(desk):
    ann = desk.client(1)
    for name in ("replaced", "withdrawn", "same"):
        publish(ann, name, b"monday")
    backup = copy.deepcopy(desk.journal)
    publish(ann, "replaced", b"tuesday")
    ann.change(Unpublish, "withdrawn")

    old = rejoined(desk, backup)
    assert old.heard("a", workers.WorkerWelcome)[0].strangers == [desk.instance]
    old.wait(0.2)
    for bob in (old.client(2), old.restarted().client(3)):
        assert "older copy" in bob.ask("dataset", name="replaced").error
        assert "older copy" in bob.ask("dataset", name="withdrawn").error
        assert bob.ask("dataset", name="same").value[1] == b"monday"
    assert bob.ask("dataset", name="replaced", allow_older=True).value[1] == b"monday"
    publish(bob, "replaced", b"wednesday")
    assert bob.ask("dataset", name="replaced").value[1] == b"wednesday"

    right = rejoined(old, desk.journal)
    assert right.client(4).ask("dataset", name="replaced").value[1] == b"tuesday"


def test_a_folder_older_than_workers_remember_serves_no_dataset(desk, monkeypatch):
    monkeypatch.setattr(stamps, "REMEMBERED_NAMES", 3)
    ann = desk.client(1)
    publish(ann, "prices", b"monday")
    backup = copy.deepcopy(desk.journal)
    for name in ["prices", *"aabbccddee"]:
        publish(ann, name, b"tuesday")
    assert "older copy" in rejoined(desk, backup).client(2).ask("dataset", name="prices").error
    current = rejoined(desk, desk.journal)
    assert current.client(2).ask("dataset", name="prices").value[1] == b"tuesday"
    assert current.heard("a", workers.WorkerWelcome)[0].strangers == []


def test_a_change_that_a_crash_undoes_is_never_seen(desk):
    ann, bob = desk.client(1), desk.client(2)
    publish(ann, "prices", b"monday")
    desk.syncing = False
    publish(ann, "prices", b"tuesday")
    assert bob.answer(bob.pose("dataset", name="prices")) is None
    assert (
        rejoined(desk, desk.journal).client(3).ask("dataset", name="prices").value[1] == b"monday"
    )


def test_an_old_folder_brings_back_no_old_module_or_revoked_token(desk):
    ann = desk.client(1)
    ann.change(UploadFile, "model.py", b"old")
    ann.ask("set_user", name="bob", ticket=5)
    backup = copy.deepcopy(desk.journal)
    ann.change(UploadFile, "model.py", b"new")
    ann.ask("set_user", name="bob", ticket=0)
    old = rejoined(desk, backup)
    assert b"ImportError" in {each.name: each.content for each in old.heard("a", File)}["model.py"]
    assert old.client(2, ticket=5).heard(Rejected)


def test_a_task_keeps_the_file_that_it_was_submitted_with(desk):
    ann = desk.client(1)
    ann.change(UploadFile, "model.py", b"first")
    early = ann.submit()
    ann.change(UploadFile, "model.py", b"second")
    ann.change(UploadFile, "model.py", b"third")
    late = ann.submit()
    desk.wait(6)
    desk = rejoined(desk, desk.journal)
    ann = desk.client(1)
    desk.wait(1)
    contents = {file.version: file.content for file in desk.heard("a", File)}
    assert list(contents.values()) == [b"first", b"third"]
    seen = {run.key: contents[run.files] for run in desk.heard("a", Run)}
    assert seen == {early: b"first", late: b"third"}
    ann.change(clients.Cancel, [early])
    ann.change(Release, [early])
    desk.wait(6)
    forgotten = [each.version for each in desk.heard("a", ForgetFile) if each.version]
    assert [contents[each] for each in forgotten] == [b"first"]


def test_all_batches_of_one_graph_see_the_same_files(desk):
    ann = desk.client(1)
    ann.change(UploadFile, "model.py", b"first")
    ann.batch(ann.spec(), job=1, steps=2)
    ann.change(UploadFile, "model.py", b"second")
    ann.batch(ann.spec(), job=1, steps=2)
    assert [run.files for run in desk.heard("a", Run)] == [desk.heard("a", File)[0].version] * 2


def fill(desk, client, disk):
    """Submits until it is held back, and returns the keys."""
    keys = []
    while client.seq == client.heard(clients.Ack)[-1].seq:
        desk.handle(events.DiskState(disk - sum(u.stored for u in desk.cluster.users.values()), ""))
        keys.append(client.submit(payload=bytes(MIB)))
    return keys


def test_one_user_cannot_fill_the_disk_for_the_others(desk):
    hog, bob = desk.client(1, "hog"), desk.client(2, "bob")
    keys = fill(desk, hog, 100 * MIB)
    assert 65 < len(keys) < 80 and not hog.heard(clients.Refused)
    assert bob.ask("status").value["storage"]["full"]
    desk.wait(11)
    assert "hog has 7" in hog.heard(clients.Refused)[0].failure.text
    assert len(fill(desk, bob, 100 * MIB)) > 10
    hog.say(clients.Goodbye())
    desk.wait(0.5)
    assert desk.cluster.users["hog"].stored == 0
    desk.handle(events.DiskState(80 * MIB, ""))
    desk.wait(0.5)
    assert bob.heard(clients.Ack)[-1].seq == bob.seq and not bob.heard(clients.Refused)


def test_an_upload_past_a_quota_is_deleted(desk):
    ann = desk.client(1)
    ann.ask("set_user", name="ann", state_quota=3 * MIB)
    ann.submit(literal=Literal(2 * MIB, 7))
    refused = ann.submit(literal=Literal(2 * MIB, 7))
    desk.wait(11)
    assert "its quota is 3.0 MiB" in ann.heard(clients.Refused)[0].failure.text
    assert desk.dead_literals == [refused]


def test_a_failing_disk_is_shown_and_no_one_waits_for_ever(desk):
    ann, bob = desk.client(1), desk.client(2)
    desk.syncing = False
    publish(ann, "accepted", b"")
    request = ann.pose("datasets")
    desk.handle(events.DiskState(0, "can't write: the disk is full"))
    bob.change(Publish, "held back", [], b"")
    assert "disk is full" in desk.client(3).ask("status").value["storage"]["error"]
    desk.wait(11)
    assert ann.heard(clients.Stalled)[0].requests == [request]
    assert "disk is full" in bob.heard(clients.Refused)[0].failure.text


def test_a_user_changes_only_its_own_things(desk):
    operator = desk.client(9, "root")
    for ticket, name in enumerate(["ann", "bob"], 1):
        operator.ask("set_user", name=name, ticket=ticket)
    ann, bob = desk.client(1, ticket=1), desk.client(2, "ann", ticket=2)
    assert bob.heard(clients.ClientWelcome)[0].user == "bob"
    publish(ann, "prices", b"ann's")
    key = ann.submit()
    assert "is ann's" in publish(bob, "prices", b"bob's")
    assert "is ann's" in bob.change(Unpublish, "prices")
    assert "is ann's" in bob.ask("cancel_job", job="1-0").error
    assert "only an operator" in bob.ask("retire", workers=["a"]).error
    assert "only an operator" in bob.ask("set_user", name="bob", weight=9).error
    bob.change(clients.Cancel, [key])
    assert bob.ask("dataset", name="prices").value[1] == b"ann's" and not ann.heard(clients.Failed)

    assert not desk.client(3, ticket=1).ask("cancel_job", job="1-0").error
    assert ann.heard(clients.Failed)[0].keys == [key]
    assert operator.change(Unpublish, "prices") is None


def test_a_revoked_token_is_shut_out_at_once_and_after_a_restart(desk):
    operator = desk.client(9, "root")
    operator.ask("set_user", name="ann", ticket=1, weight=3)
    ann = desk.client(1, ticket=1)
    ann.submit()
    operator.ask("set_user", name="ann", ticket=0)
    desk.wait(0.5)
    assert ann.link in desk.closed and ann.heard(Rejected) and 1 not in desk.cluster.sessions
    desk = desk.restarted()
    assert desk.client(2, ticket=1).heard(Rejected) and desk.cluster.users["ann"].weight == 3


@pytest.mark.parametrize("seconds", [3, 0.5, 0])
def test_a_folder_is_known_to_lack_work_that_came_just_before_a_crash(desk, seconds):
    (ann := desk.client(1)).submit()
    desk.wait(0.2)
    backup = copy.deepcopy(desk.journal)
    ann.submit()
    desk.wait(seconds)
    welcome = rejoined(desk, backup).heard("a", workers.WorkerWelcome)[0]
    assert welcome.strangers == [desk.instance]


def test_a_worker_hears_of_new_work_with_its_first_mail_but_never_ahead_of_the_disk(desk):
    def newest(name):
        return max(news.newest for news in desk.heard(name, Stamps))

    desk.worker("b")
    (ann := desk.client(1)).submit(options=clients.Options(workers=["a"]))
    desk.wait(0.1)
    ann.submit(options=clients.Options(workers=["a"]))
    desk.wait(0.1)
    before, desk.syncing = newest("a"), False
    ann.submit(options=clients.Options(workers=["a"]))
    assert len(desk.heard("a", Run)) == 2 and newest("a") == before
    desk.syncing = True
    desk.wait(0.1)
    assert len(desk.heard("a", Run)) == 3
    assert newest("b") < before < newest("a"), "a worker without that work gets no frame for it"
    desk.wait(3)
    assert newest("b") == newest("a")
