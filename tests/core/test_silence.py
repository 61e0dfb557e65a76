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


def tick(desk, seconds, heard):
    for _ in range(round(seconds / TICK_SECONDS)):
        desk.now += TICK_SECONDS
        desk.handle(Tick(list(heard)))


def with_a_late_machine():
    desk = Desk()
    for number, (name, address) in enumerate({"a": "one:1", "b": "one:2", "c": "two:1"}.items()):
        desk.worker(name, process=number, address=address)
    ann = desk.client(1)
    key = ann.submit(literal=Literal(1 << 20, 7))
    tick(desk, 1.5, "ab")
    return desk, ann, key


def fetch(desk, name, key):
    assert desk.heard(name, workers.Acquire)
    desk.handle(WorkerSpoke(name, [workers.Fetched(key, 1, 7, 1 << 20)]))


def test_a_machine_that_was_late_and_has_spoken_again_gets_the_second_copy():
    desk, ann, key = with_a_late_machine()
    desk.handle(WorkerSpoke("c", [workers.Health()]))
    ann.pose("replicate", keys=[key], n=2)
    assert [len(desk.heard(name, workers.Acquire)) for name in "abc"] in ([1, 0, 1], [0, 1, 1])


@pytest.mark.parametrize("is_back", [True, False])
def test_replicate_waits_for_a_late_machine_until_it_has_a_copy_or_is_lost(is_back):
    desk, ann, key = with_a_late_machine()
    request = ann.pose("replicate", keys=[key], n=2)
    fetch(desk, "a", key)
    fetch(desk, "b", key)
    tick(desk, 0.5, "ab")
    assert ann.answer(request) is None
    if is_back:
        tick(desk, 0.5, "abc")
        assert ann.answer(request) is None
        fetch(desk, "c", key)
        tick(desk, 0.5, "abc")
    else:
        tick(desk, desk.cluster.settings.worker_timeout, "ab")
    assert not ann.answer(request).error
    assert len({each.host for each in desk.cluster.result(key).holders}) == 1 + is_back
