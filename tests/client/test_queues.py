"""Queues, when they are cleared or full, or their getter is stopped."""

import threading

import pytest

from slackwater import ClusterFull, Queue
from tests.cluster.runs import has_ended, note_process
from tests.deploy.processes import eventually


def test_the_value_stays_in_the_queue(fleet):
    """A task is cancelled while another of its threads waits for a queue."""
    client = fleet.start(workers=1)
    queue = Queue("jobs", client)
    began = fleet.folder / "began"

    def wait_for_getter():
        queue.qsize()  # which connects
        getter = threading.Thread(target=queue.get)
        getter.start()
        note_process(began)
        getter.join()

    task = client.submit(wait_for_getter)
    eventually(began.exists)
    task.cancel()
    eventually(lambda: has_ended(began))
    queue.put("job")
    client.submit(int).result(60)  # by when the task's only slot is free
    assert queue.get(timeout=30) == "job"


# Two names may differ only in their quotes.


def test_clear_takes_the_exact_name(fleet):
    client = fleet.start(workers=0)
    text, number = Queue("2027", client=client), Queue(2027, client=client)
    text.put("wanted")
    number.put("junk")
    fleet.command("shared", "--timeout=60", "--clear", "queue 2027")
    assert (text.qsize(), number.qsize()) == (1, 0)


def test_clear_refuses_a_name_that_could_be_either(fleet):
    client = fleet.start(workers=0)
    queues = [Queue(name, client=client) for name in ("its", "it's")]
    for queue in queues:
        queue.put("wanted")
    refusal = fleet.command("shared", "--timeout=60", "--clear", "queue its")
    assert "could be more than one thing" in refusal.stderr
    assert [queue.qsize() for queue in queues] == [1, 1]


def test_a_put_with_no_room_ends_in_cluster_full(fleet):
    """A change that the state folder has no room for waits, and then fails with ClusterFull."""
    fleet.scheduler()
    client = fleet.client(name="ann")
    queue = Queue("parts", client)
    queue.put(0)
    assert fleet.command("user", "set", "ann", "--state-quota=1MiB").returncode == 0
    with pytest.raises(ClusterFull):
        queue.put(bytes(4 << 20))
