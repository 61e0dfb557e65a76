"""While the state disk takes no writes, a restart may repeat tasks that have finished since."""

import pytest

from slackwater.config.limits import GIB
from slackwater.core.scheduler.events import DiskState, WorkerSpoke
from slackwater.protocol import clients, workers

from .desk import Desk


def finish(desk, key, basis=0, **fields):
    done = workers.Done(key, key, 4, key, basis, 0.1, data=b"None", **fields)
    desk.handle(WorkerSpoke("a", [done]))


def heard(client):
    told = [key for each in client.heard(clients.Finished) for key in each.keys]
    return sorted(told), len(client.heard(clients.Collected))


@pytest.mark.parametrize("disk", ["has failed", "then fails", "is stuck"])
def test_a_client_whose_tasks_have_written_hears_nothing_until_that_is_on_record(disk):
    desk = Desk()
    desk.worker("a", slots=4)
    writer, reader = desk.client(1), desk.client(2)
    clear = writer.submit()
    writer.batch(count := writer.spec([clear]), job=1)
    read = reader.submit()
    desk.syncing = False
    desk.handle(DiskState(GIB, "disk is full" if disk == "has failed" else ""))
    finish(desk, clear, had_effect=True)
    finish(desk, count.key, basis=clear)
    writer.say(clients.Collect(1, [count.key]))
    finish(desk, read)
    reader.say(clients.Collect(1, [read]))
    desk.handle(DiskState(GIB, "" if disk == "is stuck" else "disk is full"))
    desk.wait(30)
    assert heard(writer) == ([], 0)
    assert heard(reader) == ([read], 1)

    desk.syncing = True
    desk.handle(DiskState(GIB, ""))
    desk.wait(1)
    assert heard(writer) == ([clear, count.key], 1)


def test_a_write_that_is_on_record_holds_up_no_later_result():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit()
    read = client.submit([clear])
    finish(desk, clear, had_effect=True)
    desk.wait(1)
    desk.syncing = False
    desk.handle(DiskState(0, "disk is full"))
    finish(desk, read, basis=clear)
    assert heard(client) == ([clear, read], 0)
