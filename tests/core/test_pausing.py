"""A worker past `pause_at` takes no tasks or copies, whatever its disk is doing."""

from unittest.mock import ANY

import pytest

from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.protocol import workers as link
from slackwater.protocol.memory import Holding
from slackwater.protocol.slots import NeedOutput, Result
from slackwater.protocol.tasks import Returned, Run
from tests.core.node import CHECKSUM, Node
from tests.core.test_admission import Busy


def run(key):
    return Run(key, 0, b"", [], 1, 0, 0, False, 0)


def fill(node):
    """Sends it results until it stops taking them, while its disk finishes no write."""
    while node.acquire(4 * MIB):
        pass
    return node


def test_it_pauses_as_it_passes_the_threshold_though_its_disk_is_healthy():
    node = fill(Node())
    ledger = node.machine.ledger
    assert node.health.paused and not node.health.stalled
    assert 0.95 * ledger.usable < ledger.usable - ledger.available < 0.95 * ledger.usable + 5 * MIB
    node.tell(run(1000))
    assert node.take(Returned) == [Returned([1000], runs=ANY)]
    assert len(node.take(link.Declined)) == 1


def test_a_brief_pause_keeps_the_queue_and_ends_when_the_disk_catches_up():
    node = Node()
    node.tell(run(1000))  # its process has not started, so it stays queued
    fill(node).wait(0.5)
    node.finish_writes()
    assert not node.health.paused and not node.take(Returned)
    waited = sum(each.disk for spent in node.take(link.Spent) for each in spent.groups)
    assert node.health.paused_seconds == waited == pytest.approx(0.5)


def test_a_pause_that_lasts_hands_back_the_queue():
    node = Node()
    node.tell(run(1000))
    fill(node).wait(3)
    assert node.health.stalled and not node.health.out_of_room
    assert node.take(Returned) == [Returned([1000], runs=ANY)]


def test_a_wait_for_other_tasks_is_not_held_against_the_disk():
    node = Busy(slots=2)
    node.run(1)
    node.run(2)
    assert node.grows(0, 600) and not node.grows(1, 450)
    for _ in range(3):
        node.wait(1)
    assert node.machine.admission.blocked
    node.says(0, NeedOutput(100 * MIB))
    node.says(0, Holding(600 * MIB, 0), Result(100 * MIB, CHECKSUM, 3.0, None))
    assert node.take(effects.Write) and not node.health.stalled
    node.wait(3)
    assert "the disk is slow" in node.health.paused


def test_a_full_disk_stalls_it_at_once_and_it_tries_again_each_second():
    node = fill(Node())
    node.finish_writes(effects.DISK_FULL)
    assert node.health.out_of_room and effects.DISK_FULL in node.health.paused
    assert not node.take(effects.Write)
    node.wait(1.1)
    while node.finish_writes():
        pass
    node.wait(0.1)
    assert not node.health.paused


def test_an_empty_worker_is_never_paused():
    node = Node(spill_at=0.01, pause_at=0.02)
    node.tell(events.Signal.TICK)
    assert not node.health.paused
