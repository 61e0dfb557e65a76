"""A reader lends its slot while it waits for storage."""

import pytest

from slackwater.core.worker.effects import Tell
from slackwater.core.worker.events import Acted
from slackwater.protocol.slots import Away, Back, Granted, Result, Secede
from tests.core.node import CHECKSUM
from tests.core.test_admission import Busy


def index_of(node, key):
    return next(p.index for p in node.machine.slots.all if p.task and p.task.run.key == key)


def went_on(node):
    return any(each.slot == 0 and each.message == Granted() for each in node.orders)


def with_a_reader(first_took=0.1, size=20, once=False, **next_task):
    """Task 1 has ended, 2 waits for storage, and 3 has come."""
    node = Busy(slots=1)
    node.run(1)
    node.says(0, Away()), node.says(0, Back()), node.says(0, Result(1, CHECKSUM, first_took, b"x"))
    node.run(2, once=once)
    assert node.grows(0, size)
    node.says(0, Away())
    node.wait(0.5)
    node.run(3, **next_task)
    node.settle()
    node.orders.clear()
    return node


def test_the_next_reader_begins_first_so_that_it_waits_while_this_one_computes():
    node = with_a_reader()
    node.run(4), node.run(5)
    node.says(0, Back())
    node.finishes(index_of(node, 3))
    assert not went_on(node) and node.running == [2, 4]
    node.says(index_of(node, 4), Away())
    assert went_on(node) and node.running == [2, 4]


def test_it_goes_on_once_the_slot_is_free_and_before_any_queued_task_that_reads_late():
    node = with_a_reader()
    assert node.running == [2, 3] and node.health.lent == 1
    node.wait(0.1)
    node.says(index_of(node, 3), Away(), Back())
    node.orders.clear()
    node.run(4)
    node.says(0, Back())
    assert not went_on(node)
    node.finishes(index_of(node, 3))
    assert went_on(node) and node.running == [2]
    node.finishes(0)
    node.wait(3)
    assert node.health.lent == 0


@pytest.mark.parametrize("reason", [{"first_took": 60.0}, {"group": 7}, {"size": 400}], ids=str)
def test_no_loan_is_made_to_a_long_or_unknown_task_or_without_ample_memory(reason):
    node = with_a_reader(**reason)
    node.says(0, Back())
    assert node.running == [2] and went_on(node)


def test_it_starts_again_if_the_borrower_needs_its_memory():
    node = with_a_reader(size=200)
    node.says(0, Back())
    assert not node.grows(borrower := index_of(node, 3), 850)
    for _ in range(3):
        node.wait(0.5)
    node.take(Tell)
    node.settle()
    assert node.running == [3] and node.grows(borrower, 850)


@pytest.mark.parametrize("lock", ["a file's", "the cluster's"])
def test_it_starts_again_if_the_borrower_waits_for_a_lock_and_its_group_lends_no_more(lock):
    def running_after(ticks):
        for _ in range(ticks):
            node.wait(0.5)
        node.take(Tell)
        node.settle()
        return node.running

    node = with_a_reader()
    borrower = index_of(node, 3)
    node.says(0, Back())
    node.says(borrower, Secede(False, [], blocked=lock == "the cluster's"))
    assert not went_on(node) and running_after(8) == [2, 3]
    assert running_after(4) == [3]
    node.says(borrower, Secede(False, []), Away(), Back())
    node.finishes(borrower)
    assert running_after(0) == [2]
    node.finishes(index_of(node, 2))
    node.run(4), node.run(5)
    node.says(index_of(node, 4), Away())
    assert running_after(2) == [4]


def test_a_task_that_may_run_only_once_lends_nothing():
    node = with_a_reader(once=True)
    assert node.running == [2]


def test_a_writer_ends_with_no_slot_and_its_process_then_waits_for_one():
    node = with_a_reader()
    node.run(4)
    for _ in range(14):
        node.wait(0.5)
    node.finishes(0)
    assert node.running == [3] and not any(each.has_lent for each in node.machine.slots.all)


@pytest.mark.parametrize("for_good", [False, True])
def test_one_that_has_acted_lends_its_slot_only_if_it_will_not_need_it_again(for_good):
    node = with_a_reader()
    node.finishes(0)
    node.tell(Acted(writer := index_of(node, 3)))
    node.run(4)
    node.says(writer, Away(for_good))
    node.settle()
    assert sorted(node.running) == [3, 4][: 1 + for_good]


def test_one_that_has_had_an_effect_goes_on_at_once_and_so_is_never_started_again():
    node = with_a_reader()
    node.tell(Acted(0))
    node.says(0, Back())
    assert went_on(node)
