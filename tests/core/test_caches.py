"""What tasks leave in a process is shared, if a copy for each slot would not fit."""

from unittest import mock

from tests.core.test_board import Going


def test_processes_that_have_cached_much_come_to_rest_so_that_one_can_hold_it():
    node = Going(2)
    slots = node.machine.slots
    node.run(1), node.run(2)
    for each in slots.all:
        with mock.patch.object(each, "held", each.base + node.machine.store.ledger.usable // 2):
            slots.sharing.caches.note_gain(each, each.task, [])
    node.run(3)
    assert node.running == [1, 2] and node.offered == []
    [cache] = slots.all[0].values
    cache.is_apart = True  # as once a process has said that it can't be forked
    node.run(4)
    assert node.offered == [3, 4]
