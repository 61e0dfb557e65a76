"""A cluster that sizes itself."""

import os
import time

import pytest

from slackwater import Client, Event, LocalCluster, Queue, secede
from slackwater.config.limits import GIB, MIB
from slackwater.core.scheduler.base import events
from slackwater.protocol import workers
from slackwater.protocol.clients import Options
from tests.cluster.rig import eventually
from tests.core.desk import Desk


def test_it_grows_with_the_backlog_and_shrinks_without_losing_results():
    def slow_noise(_):
        time.sleep(0.3)
        return os.urandom(100_000)

    with LocalCluster(n_workers=0, memory_limit="256MiB") as cluster:
        with pytest.raises(ValueError, match="minimum <= maximum"):
            cluster.adapt(minimum=3, maximum=2)
        cluster.adapt(maximum=2, interval="100ms")
        with Client(cluster, set_as_default=False) as client:
            assert client.scatter(1).result() == 1
            futures = client.map(slow_noise, range(24))
            eventually(lambda: len(cluster.workers) == 2)
            seen = client.gather(futures)
            eventually(lambda: len(cluster.workers) == 1)
            assert client.gather(client.map(bytes, futures)) == seen
            assert client.ask("status")["totals"]["tasks_recomputed"] == 0
        eventually(lambda: not cluster.workers)


def test_kept_results_call_for_workers_and_a_chain_for_only_one():
    desk = Desk()
    desk.worker("w", health=workers.Health(room=GIB))
    client = desk.client(1)
    key = client.submit()
    for _ in range(200):
        key = client.submit([key])
    assert client.ask("status").value["wanted_workers"] == 1
    desk.wait(20)
    assert client.ask("status").value["wanted_workers"] == 1
    desk.cluster.in_memory += 2000 * MIB
    desk.cluster.workers["w"].in_memory += 2000 * MIB
    assert client.ask("status").value["wanted_workers"] == 3


def test_ranks_call_for_a_slot_each():
    desk = Desk()
    desk.worker("w", health=workers.Health(room=GIB))
    client = desk.client(1)
    client.batch(*(client.spec(options=Options(gang=(1, 3))) for _ in range(3)))
    assert client.ask("status").value["wanted_workers"] == 3


def wanted(client):
    return client.ask("status").value["wanted_workers"]


@pytest.mark.parametrize(
    "options", [Options(workers=["gone"]), Options(workers=["w"]), Options(resources={"GPU": 1})]
)
def test_tasks_that_no_further_worker_could_run_call_for_none(options):
    desk = Desk()
    desk.worker("w", health=workers.Health(room=GIB))
    client = desk.client(1)
    client.batch(*(client.spec(options=options) for _ in range(500)))
    for _ in range(3):
        assert wanted(client) == 1
        desk.wait(1)


def test_a_backlog_calls_for_as_many_once_its_workers_are_lost():
    desk = Desk()
    desk.worker("w", slots=4, health=workers.Health(room=GIB))
    client = desk.client(1)
    client.batch(*(client.spec() for _ in range(1_000)))
    desk.wait(2)
    assert 95 <= (before := wanted(client)) <= 110
    desk.handle(events.Closed("w"))
    desk.wait(30)
    assert not desk.cluster.workers and wanted(client) == before


def test_a_backlog_calls_for_its_resources_within_its_users_most():
    desk = Desk()
    desk.worker("w", slots=4, resources={"GPU": 1}, health=workers.Health(room=GIB))
    client = desk.client(1)
    client.batch(*(client.spec(options=Options(resources={"GPU": 1})) for _ in range(10)))
    desk.wait(6)
    assert wanted(client) == 10
    client.ask("set_user", name="ann", max_slots=3)
    assert wanted(client) == 3


def test_it_grows_beside_tasks_that_have_seceded():
    def coordinator():
        secede()
        Queue("seceded").put(True)
        Event("never").wait()

    with LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="256MiB") as cluster:
        client = Client(cluster, set_as_default=False)
        waiting = [client.submit(coordinator, pure=False, workers=[n]) for n in cluster.workers]
        assert Queue("seceded", client).get(60, batch=2) and len(waiting) == 2
        adaptive = cluster.adapt(minimum=1, maximum=3, interval="50ms", wait_count=5)
        eventually(lambda: list(adaptive._targets) == [1] * 5)
        backlog = client.map(time.sleep, [2] * 100, pure=False)
        eventually(lambda: [w["state"] for w in client.ask("workers")] == ["running"] * 3, 30)
        client.cancel(backlog)
