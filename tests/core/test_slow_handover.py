"""A stopping worker waits for a result that is still on its way."""

from slackwater.config.limits import KIB, MIB
from slackwater.core.worker import effects, events
from tests.core.node import Node


def leaves_within(seconds, rate):
    node = Node()
    node.acquire(MIB)
    node.tell(events.Signal.TERMINATED)
    for elapsed in range(10, seconds, 10):
        node.wait(10)
        node.finish_writes()
        node.tell(events.Rates(0.0, 0.0, 1 << 40, served=rate * elapsed))
    return bool(node.take(effects.Exit))


def test_it_stays_while_bytes_leave_but_not_for_a_transfer_that_keeps_failing():
    assert not leaves_within(200, rate=5 * KIB)
    assert leaves_within(200, rate=0)
    assert leaves_within(200, rate=100 * KIB)
