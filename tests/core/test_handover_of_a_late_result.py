"""A stopping worker waits for a result that came after it had begun to hand over."""

from slackwater.config.limits import KIB, MIB
from slackwater.core.worker import effects, events
from tests.core.node import Node


def test_it_stays_while_the_bytes_of_a_later_and_larger_result_leave():
    node = Node()
    node.acquire(2 * KIB)
    node.tell(events.Signal.TERMINATED)
    node.tell(events.Rates(0.0, 0.0, 1 << 40, served=2 * KIB))
    node.acquire(MIB)
    for elapsed in range(10, 200, 10):
        node.wait(10)
        node.finish_writes()
        node.tell(events.Rates(0.0, 0.0, 1 << 40, served=5 * KIB * elapsed))
    assert not node.take(effects.Exit)
