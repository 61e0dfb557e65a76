"""A scheduler loses its last write, and a client is not back in time to send it again."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import basis_of

from .desk import Desk


def started():
    desk = Desk()
    desk.worker("a")
    return desk, desk.client(1)


def finish(desk, key, basis=0, **fields):
    desk.handle(WorkerSpoke("a", [workers.Done(key, key, MIB, key, basis, 0.1, **fields)]))


def told(client):
    return [key for each in client.heard(clients.Finished) for key in each.keys]


def freed(desk):
    return [key for each in desk.heard("a", workers.Free) for key, _ in each.copies]


def sync(desk):
    desk.syncing = True
    desk.wait(1)


@pytest.mark.parametrize("is_submit_stored", [False, True])
def test_no_client_hears_of_a_result_that_a_restart_would_not_know(is_submit_stored):
    desk, client = started()
    desk.syncing = is_submit_stored
    first, second = client.spec(), client.spec()
    client.batch(first, second, job=1)  # the second keeps the job running
    desk.syncing = False
    finish(desk, first.key, data=b"0.37")
    client.say(clients.Collect(1, [first.key]))
    desk.wait(1)
    assert not told(client) and not client.heard(clients.Collected)
    sync(desk)
    assert told(client) == [first.key] and client.heard(clients.Collected)[0].final


def test_a_large_result_is_fetched_while_its_checksum_is_written_but_not_handed_over():
    desk, client = started()
    first, second = client.spec(), client.spec()
    client.batch(first, second, job=1)
    desk.syncing = False
    finish(desk, first.key)
    client.say(clients.Collect(1, [first.key]))
    assert [each.final for each in client.heard(clients.Collected)] == [False]
    client.say(clients.Collect(2, [first.key], basis_of([first.key])))
    desk.wait(1)
    assert len(client.heard(clients.Collected)) == 1
    sync(desk)
    assert [each.final for each in client.heard(clients.Collected)] == [False, True]


def test_a_stuck_disk_lets_no_value_through():
    desk, client = started()
    stored = client.submit()
    desk.syncing = False
    unstored = client.submit()
    finish(desk, stored, data=b"0.37")
    finish(desk, unstored, data=b"0.73")
    client.say(clients.Collect(1, [stored]), clients.Collect(2, [unstored]))
    desk.wait(15)
    assert not client.heard(clients.Collected)
    sync(desk)
    assert sorted(each.request for each in client.heard(clients.Collected)) == [1, 2]


@pytest.mark.parametrize("change", [clients.Release, clients.Cancel])
def test_a_result_is_deleted_only_once_a_restart_would_not_want_it(change):
    desk, client = started()
    finish(desk, source := client.submit())
    desk.wait(1)
    desk.syncing = False
    finish(desk, client.submit([source]), basis=source)
    client.change(change, [source])
    desk.wait(1)
    assert not freed(desk)
    sync(desk)
    assert freed(desk) == [source]


def test_a_release_that_is_sent_again_must_be_stored_too():
    desk, client = started()
    finish(desk, source := client.submit())
    desk.wait(1)
    desk = desk.restarted()
    desk.wait(0.1)
    desk.syncing = False
    desk.worker("a", inventory=[workers.Held(source, source, MIB, source, 0, False)])
    desk.client(1).change(clients.Release, [source])
    desk.wait(3)
    assert not desk.cluster.recovering and not freed(desk)
    sync(desk)
    assert freed(desk) == [source] and not desk.cluster.tasks


def test_an_unpublished_result_is_deleted_only_once_that_is_stored():
    desk, client = started()
    finish(desk, key := client.submit())
    client.change(clients.Publish, "name", [key], b"")
    client.change(clients.Release, [key])
    desk.wait(1)
    desk.syncing = False
    client.change(clients.Unpublish, "name")
    desk.wait(1)
    assert not freed(desk)
    sync(desk)
    assert freed(desk) == [key]
