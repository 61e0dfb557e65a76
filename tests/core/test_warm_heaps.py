"""Heap that tasks keep filling stays with their processes, as far as that costs no write."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.worker import effects
from slackwater.core.worker.effects import End
from slackwater.protocol.memory import Holding, NeedMemory, Recount
from slackwater.protocol.slots import Result
from tests.core.node import CHECKSUM
from tests.core.test_admission import Busy
from tests.core.test_lending import index_of, with_a_reader


def keeps(node):
    orders = (each.message for each in node.orders if each.slot == 1)
    return [each.keep for each in orders if isinstance(each, Recount) and each.keep is not None]


def with_a_free_heap(is_written, rest=0.0):
    node = Busy(slots=2)
    copy = node.acquire(300 * MIB, key=9)
    if is_written:
        node.store.push_out(copy)
        node.store.ahead.add(copy.key)
        node.tell()
        node.finish_writes()
    node.run(1), node.run(2)
    assert node.grows(1, 400)
    node.finishes(1, free_heap=390)
    node.now += rest
    node.orders.clear()
    assert copy.ready and node.grows(0, 350) and not node.take(effects.Write)
    return node, copy


def test_a_result_that_is_on_disk_leaves_before_a_heap_that_is_in_use():
    node, copy = with_a_free_heap(is_written=True)
    assert not copy.ready and not keeps(node)


@pytest.mark.parametrize(("is_written", "rest"), [(False, 0), (True, 3)])
def test_otherwise_only_as_much_of_the_heap_goes_as_is_needed(is_written, rest):
    node, copy = with_a_free_heap(is_written, rest)
    assert copy.ready and 200 * MIB < min(keeps(node)) < 350 * MIB


def test_running_tasks_keep_their_heaps_if_the_largest_is_enough():
    node = Busy(slots=3)
    node.run(1), node.run(2), node.run(3)
    for slot, free_heap in (1, 100), (2, 300):
        node.says(slot, NeedMemory(400 * MIB, 400 * MIB, free_heap=free_heap * MIB))
        node.held[slot] = 400, free_heap
    node.orders.clear()
    assert node.grows(0, 250)
    trims = [e for e in node.orders if isinstance(e.message, Recount) and e.message.keep]
    assert [each.slot for each in trims] == [2]


@pytest.mark.parametrize("size", [10, 50])
def test_a_borrowers_process_outlasts_a_lull_if_it_is_small(size):
    node = with_a_reader()
    for slot in index_of(node, 3), 0:
        node.held[slot] = size, 0
        node.says(slot, Holding(size * MIB, size * MIB), Result(1, CHECKSUM, 0.1, b"x"))
    for ticks, ended in (8, size == 50), (16, size == 10):
        for _ in range(ticks):
            node.wait(0.5)
        assert len(node.take(End)) == ended
