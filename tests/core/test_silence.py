"""Silence that is the scheduler's own doing."""

import pytest

from slackwater.config.limits import GIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import Closed, Tick, WorkerSpoke
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.protocol import workers
from slackwater.protocol.clients import Literal
from tests.core.desk import Desk


def test_silence_counts_only_while_every_link_is_being_read():
    machine = SchedulerMachine(settings := SchedulerSettings(), 0.0, [], [])
    for n in (1, 2):
        hello = workers.Register(f"w{n}", f"host:{n}", n, 1, GIB, {}, [], [], [], workers.Health())
        machine.handle(WorkerSpoke(n, [hello]), 0.0)

    def wait(seconds, is_deaf):
        for _ in range(round(seconds / TICK_SECONDS)):
            machine.handle(Tick([1], is_deaf=is_deaf), machine.cluster.now + TICK_SECONDS)

    machine.handle(Closed(2, by_own_fault=True), 0.0)
    wait(settings.worker_timeout - 1, False)
    wait(10, True)
    assert list(machine.cluster.workers) == ["w1", "w2"]
    wait(1.5, False)
    assert list(machine.cluster.workers) == ["w1"]


def test_a_scheduler_that_hears_nobody_ends_no_session():
    desk = Desk(client_grace=3.0)
    desk.worker("a")
    ann = desk.client(1)
    key = ann.submit()
    desk.handle(Closed(ann.link))
    for _ in range(round(30 / TICK_SECONDS)):
        desk.now += TICK_SECONDS
        desk.handle(Tick([]))
    assert desk.cluster.result(key).holds
    desk.wait(4)  # the network is back, and the client is not
    assert not desk.cluster.sessions


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/late-worker-misses-a-second-copy.md"
)
def test_a_machine_that_was_late_and_has_spoken_again_gets_the_second_copy():
    desk = Desk()
    for number, (name, address) in enumerate({"a": "one:1", "b": "one:2", "c": "two:1"}.items()):
        desk.worker(name, process=number, address=address)
    ann = desk.client(1)
    key = ann.submit(literal=Literal(1 << 20, 7))
    for _ in range(round(1.5 / TICK_SECONDS)):
        desk.now += TICK_SECONDS
        desk.handle(Tick(["a", "b"]))
    desk.handle(WorkerSpoke("c", [workers.Health()]))
    ann.pose("replicate", keys=[key], n=2)
    assert [len(desk.heard(name, workers.Acquire)) for name in "abc"] in ([1, 0, 1], [0, 1, 1])
