"""A call of an actor runs in order, or its client hears that it did not."""

import asyncio
import gc
import os
import subprocess
import sys
import weakref

import cloudpickle
import pytest

from slackwater import Client, ClusterError, Event, LocalCluster, wait
from slackwater.client import actor_calls
from tests.deploy.processes import eventually

cloudpickle.register_pickle_by_value(sys.modules[__name__])


class Log:
    def __init__(self):
        self.entries = []

    def add(self, entry, *_):
        self.entries.append(entry)

    def hold(self, name):
        Event(name).wait()

    async def fail(self, kind):
        raise kind

    def has(self, count):
        return len(self.entries) >= count


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(n_workers=1, threads_per_worker=2, memory_limit="1GiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster, set_as_default=False) as client:
        yield client


@pytest.fixture
def log(client):
    return client.submit(Log, actor=True).result(120)


@pytest.fixture
def failed(client):
    wait(future := client.submit(divmod, 1, 0), 120)
    return future


def test_a_call_waits_behind_those_before_a_failed_one(client, log, failed):
    log.hold("order")
    log.add(1)
    with pytest.raises(ZeroDivisionError):
        log.add(failed).result(120)
    last = log.add(2)
    with pytest.raises(TimeoutError):  # the held call has given up its slot
        last.result(0.2)
    Event("order", client=client).set()
    assert log.entries == [1, 2]


@pytest.mark.parametrize("kind", [asyncio.CancelledError, SystemExit])
def test_whatever_a_method_raises_later_calls_go_on(client, log, kind):
    log.hold(kind.__name__)
    raising, later = log.fail(kind), log.add(1)
    Event(kind.__name__, client=client).set()
    later.result(120)
    with pytest.raises(BaseException) as raised:
        raising.result(120)
    assert kind.__name__ in repr(raised.value)
    assert log.entries == [1]


@pytest.mark.parametrize("by", ["call", "close"])
def test_a_dropped_call_that_fails_is_heard_once(client, log, failed, by):
    wait(held := log.add(failed), 120)
    log.add(1).result(120)  # while it is held, its future can tell
    del held
    with pytest.raises(ClusterError, match=r"1 call of the actor .* ZeroDivisionError"):
        log.add(2) if by == "call" else client.close()
    assert log.entries == [1] if by == "call" else client.status == "closed"


def test_a_dropped_call_that_has_failed_keeps_no_task(client, log, failed):
    wait(held := log.add(failed), 120)
    task = weakref.ref(held._future)
    del held
    eventually(lambda: (gc.collect(), task() is None)[1])
    with pytest.raises(ClusterError, match="1 call of the actor"):
        log.add(1)


SENDS = """
import os, sys
from slackwater import Client
client = Client(sys.argv[1])
log = client.get_dataset("log")
for number in range(4):
    log.add(number, os.urandom(1 << 20))
"""


@pytest.mark.parametrize("ending", ["client.close()", ""])
def test_a_closing_client_hands_its_calls_over(cluster, client, log, ending):
    client.publish_dataset(log=log, override=True)
    command = [sys.executable, "-c", SENDS + ending, cluster.scheduler_address]
    environment = os.environ | {"SLACKWATER_TOKEN": cluster.token}
    subprocess.run(command, env=environment, check=True, timeout=120)
    for _ in range(2_000):
        if log.has(4).result(120):
            break
    assert log.entries == [0, 1, 2, 3]


def test_closing_warns_of_calls_that_its_cluster_could_cut_short(monkeypatch, cluster, client, log):
    monkeypatch.setattr(actor_calls, "ENDING_SECONDS", 0)
    log.hold("closing")
    with pytest.warns(UserWarning, match="1 call of the actor .* had not finished"):
        client.close()
    with Client(cluster, set_as_default=False) as other:
        Event("closing", client=other).set()
