"""A lost result may differ only if its user's program can't have seen it finish."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import ResultDiverged, as_completed, wait
from tests.deploy.processes import eventually


def by_callback(client, future):
    called = threading.Event()
    future.add_done_callback(lambda _: called.set())
    assert called.wait(60)


LOOKS = {
    "status": lambda _, future: eventually(future.done),
    "wait": lambda _, future: wait(future, timeout=60),
    "first": lambda _, future: wait(future, timeout=60, return_when="FIRST_COMPLETED"),
    "as_completed": lambda _, future: next(as_completed([future])),
    "callback": by_callback,
    "publish": lambda client, future: client.publish_dataset(sample=future),
    "follower": lambda client, future: client.submit(len, future).result(60),
}


class Job:
    """Of two samples, the first has finished and the second waits."""

    def __init__(self, fleet):
        self.fleet, self.client, folder = fleet, fleet.start(1, slots=2), fleet.folder

        def draw(number):
            while not (folder / f"gate-{number}").exists():
                time.sleep(0.02)
            return os.urandom(5_000)

        (folder / "gate-0").touch()
        self.first, self.second = self.futures = self.client.map(draw, range(2))
        eventually(lambda: self.first.lease.hold.status == "finished")

    def lose_the_first(self, until=lambda: True):
        (self.fleet.folder / "gate-0").unlink()
        self.fleet.restart("w0")
        eventually(until)
        self.client.has_what()  # so that the client's answer has arrived
        for number in range(2):
            (self.fleet.folder / f"gate-{number}").touch()


@pytest.mark.parametrize("waits", [False, True])
def test_unseeded_calls_outlive_a_worker(fleet, waits):
    job = Job(fleet)
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(wait if waits else job.client.gather, job.futures)
        job.lose_the_first(until=lambda: job.first.lease.hold.status == "pending")
        waiting.result(60)
    assert job.second.done()
    wait(job.first, timeout=60)
    assert list(map(len, job.client.gather(job.futures))) == [5_000] * 2


def test_a_replacement_stands_once_it_has_been_seen(fleet):
    job = Job(fleet)
    job.lose_the_first(until=lambda: job.first.lease.hold.status == "pending")
    wait(job.futures, timeout=60)
    fleet.restart("w0")
    with pytest.raises(ResultDiverged):
        job.first.result(60)


@pytest.mark.parametrize("look", LOOKS)
def test_a_result_that_may_have_been_seen_stands(fleet, look):
    job = Job(fleet)
    LOOKS[look](job.client, job.first)
    job.lose_the_first(until=lambda: fleet.status()["totals"]["workers_lost"])
    with pytest.raises(ResultDiverged, match="repeatable"):
        job.first.result(60)


def test_as_completed_holds_back_a_result_that_is_lost_before_its_turn(fleet):
    job = Job(fleet)
    completed = as_completed(job.futures, timeout=60)
    job.lose_the_first(until=lambda: job.first.lease.hold.status == "pending")
    found = [(future.status, len(future.result(60))) for future in completed]
    assert found == [("finished", 5_000)] * 2


def test_an_executors_result_may_differ_until_it_is_fetched(fleet):
    client, gate, fetch = fleet.start(1), fleet.folder / "gate", threading.Event()

    def draw():
        while not gate.exists():
            time.sleep(0.02)
        return os.urandom(5_000)

    gate.touch()
    with client.get_executor() as executor:
        executor._deliveries.submit(fetch.wait, 120)
        drawn = executor.submit(draw)
        (hold,) = (future.lease.hold for future in client.futures.values())
        try:
            eventually(lambda: hold.status == "finished")
            gate.unlink()
            fleet.restart("w0")
            eventually(lambda: hold.status == "pending")
            client.has_what()  # so that the client's answer has arrived
        finally:
            gate.touch(), fetch.set()
        assert len(drawn.result(60)) == 5_000
