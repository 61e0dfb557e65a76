"""When a worker deletes a copy, when it vouches for one, and where small ones go."""

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker import effects, events
from slackwater.core.worker.enrolment import INVENTORY_PAGE
from slackwater.protocol import workers as link
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.tasks import Input
from tests.core.node import CHECKSUM, Node


def free(*copies):
    return link.Free([(copy.key, copy.number) for copy in copies])


def test_a_freed_copy_gives_back_all_its_space():
    node = Node()
    node.tell(free(node.acquire(MIB), node.acquire(100), node.spill(node.acquire(MIB))))
    ledger = node.machine.ledger
    assert (node.store.copies, ledger.arena.used, ledger.heap, node.store.disk.used) == (
        {},
        0,
        0,
        0,
    )


def test_a_late_free_does_not_delete_a_later_copy_of_the_same_key():
    node = Node()
    late = free(node.acquire(MIB, key=5))
    node.tell(late)
    second = node.acquire(MIB, key=5)
    node.tell(late)
    assert node.store.copies == {5: second}


def test_a_free_from_an_earlier_link_deletes_nothing():
    node = Node()
    copy = node.acquire(MIB)
    late = free(copy)
    node.connect(scheduler=1)
    node.tell(late)
    assert node.store.copies == {copy.key: copy}


def test_a_freed_copy_keeps_its_space_while_a_peer_reads_it():
    node = Node()
    copy = node.acquire(MIB)
    node.tell(events.Requested("ticket", copy.key, CHECKSUM), free(copy))
    assert node.machine.ledger.arena.used == MIB
    node.tell(events.Sent(copy, damaged=False))
    assert node.machine.ledger.arena.used == 0


def test_a_copy_vouches_only_after_its_bytes_are_checked():
    node = Node()
    copy = node.acquire(MIB)
    node.tell(link.Vouch(1, [copy.key]))
    assert node.take(effects.Check) == [effects.Check(copy, copy.offset, disk=-1)]
    assert not node.take(link.Vouched)
    node.tell(events.Checked(copy, in_memory=True, on_disk=True))
    assert node.take(link.Vouched) == [link.Vouched(1, [(copy.key, copy.number)])]


def test_a_damaged_spilled_copy_is_reported_and_does_not_vouch():
    node = Node()
    copy = node.spill(node.acquire(MIB))
    number = copy.number
    node.tell(link.Vouch(1, [copy.key, 999]))
    assert node.take(effects.Check) == [effects.Check(copy, offset=-1, disk=copy.disk)]
    node.tell(events.Checked(copy, in_memory=True, on_disk=False))
    assert node.take(link.Damaged) == [link.Damaged(copy.key, number)]
    assert node.take(link.Vouched) == [link.Vouched(1, [], [999]), link.Vouched(1, [], [copy.key])]


def test_good_bytes_in_memory_outlive_bad_ones_on_disk_and_are_written_again():
    node = Node()
    copy = node.spill(node.acquire(MIB))
    node.store.bring(copy.key, copy.size, CHECKSUM, hot=False)
    node.tell(events.Loaded(copy, intact=True), link.Vouch(1, [copy.key]))
    node.tell(events.Checked(copy, in_memory=True, on_disk=False))
    assert node.take(link.Vouched) == [link.Vouched(1, [(copy.key, copy.number)])]
    node.store.evict(MIB)
    node.tell()
    assert node.finish_writes() == [copy]


def test_a_question_is_not_answered_by_a_check_that_began_before_it():
    node = Node()
    copy = node.acquire(MIB)
    node.tell(link.Vouch(1, [copy.key]), link.Vouch(2, [copy.key]))
    node.tell(events.Checked(copy, in_memory=True, on_disk=True))
    node.tell(events.Checked(copy, in_memory=False, on_disk=True))
    assert [(each.round, each.refused) for each in node.take(link.Vouched)] == [
        (1, []),
        (2, [copy.key]),
    ]


def meet_a_stranger(node):
    """A scheduler with an empty state folder knows none of the copies, and frees them all."""
    node.tell(link.Free(list(node.connect(scheduler=2, strangers=[1]).items())))


def test_what_a_stranger_frees_is_offered_to_the_next_scheduler():
    node = Node()
    copy = node.acquire(MIB)
    meet_a_stranger(node)
    assert node.connect(scheduler=3, strangers=[2]) == {copy.key: copy.number}
    assert node.greeting[-1].met == [1, 2]
    node.tell(free(copy))  # this scheduler has the right folder, so its word is final
    assert not node.store.copies


def test_a_stranger_does_free_what_it_recorded_itself():
    node = Node()
    old = node.acquire(MIB)
    meet_a_stranger(node)
    node.tell(free(node.acquire(MIB)))
    assert node.store.copies == {old.key: old}


def test_unclaimed_copies_are_kept_however_long_the_mistake_lasts():
    node = Node()
    node.acquire(MIB)
    meet_a_stranger(node)
    node.wait(4_000)
    assert node.connect(scheduler=3, strangers=[2])


def test_unclaimed_copies_leave_memory_first_and_give_up_the_disk_only_when_told():
    node = Node(spill_limit=10 * MIB)
    old = node.acquire(8 * MIB)
    meet_a_stranger(node)
    new = node.acquire(8 * MIB)
    node.store.evict(MIB)
    node.tell()
    assert node.finish_writes() == [old]
    assert not node.store.evict(MIB) and node.store.has(old)
    node.tell(link.DeleteUnclaimed())
    assert not node.take(link.Health)[-1].unclaimed
    node.wait(2)
    node.spill(new)
    assert node.store.copies == {new.key: new} and new.disk >= 0


def test_an_inventory_of_2_million_results_comes_in_small_pages():
    found = [effects.Copy(key, 64, CHECKSUM, disk=64 * key) for key in range(2_100_000)]
    node = Node(memory_limit=16 << 30)
    node.store.copies.update((copy.key, copy) for copy in found)
    for copy in found:
        copy.number = 1
    node.connect(scheduler=2)
    *pages, register = node.greeting
    assert {len(page.held) for page in pages} == {INVENTORY_PAGE}
    assert len(pages) * INVENTORY_PAGE + len(register.inventory) == len(found)


def test_small_results_share_pages_in_memory_and_on_disk():
    node = Node()
    copies = [node.acquire(1_100) for _ in range(1_000)]
    assert node.machine.ledger.arena.used < 1.1 * 1_100_000
    while any(copy.ready for copy in copies):
        node.store.evict(PAGE)
        node.tell()
        node.finish_writes()
    assert node.machine.ledger.arena.used == 0
    assert node.store.disk.used < 1.15 * 1_100_000


def test_eviction_takes_from_the_user_who_keeps_most_however_many_clients_they_have():
    node = Node()
    for session in range(1, 6):
        node.store.eviction.owned(session << COUNTER_BITS, user=1, weight=1.0)
        node.acquire(2 * MIB, key=session << COUNTER_BITS)
    node.store.eviction.owned(9 << COUNTER_BITS, user=2, weight=1.0)
    modest = node.acquire(5 * MIB, key=9 << COUNTER_BITS)
    assert node.store.eviction.choose(node.now) is not modest
    node.store.eviction.owned(1 << COUNTER_BITS, user=1, weight=1.0)
    node.store.eviction.owned(9 << COUNTER_BITS, user=2, weight=0.25)
    assert node.store.eviction.choose(node.now) is modest


def test_inputs_of_queued_tasks_leave_last():
    node = Node()
    needed, unused = node.acquire(MIB), node.acquire(MIB)
    node.store.use(Input(needed.key, needed.size, CHECKSUM))
    assert not node.store.evict(2 * MIB)
    node.tell()
    assert node.finish_writes() == [unused]
    assert node.store.evict(MIB, wanted=())


def test_bytes_count_as_spilled_once_however_often_they_leave_memory():
    node = Node()
    copy = node.spill(node.acquire(300 * KIB))
    node.store.bring(copy.key, copy.size, CHECKSUM, hot=False)
    node.tell(events.Loaded(copy, intact=True))
    node.wait(1)
    node.spill(copy)
    node.wait(1)
    assert [key for each in node.take(link.Spilled) for key in each.written] == [copy.key]
    assert node.take(link.Health)[-1].spilled == copy.size


def test_a_shortage_of_memory_deletes_no_unclaimed_copy_from_the_disk():
    node = Node()
    old = node.spill(node.acquire(8 * MIB))
    meet_a_stranger(node)
    assert not node.store.evict(300 * MIB)
    assert node.store.copies == {old.key: old}


def test_a_wrong_folder_costs_no_result_even_if_the_disk_fills():
    node = Node(spill_limit=10 * MIB)
    old = node.acquire(8 * MIB)
    node.spill(old)
    meet_a_stranger(node)
    node.acquire(8 * MIB)
    node.store.evict(MIB)
    node.tell()
    assert old.key in node.connect(scheduler=3, strangers=[2])


def test_an_unclaimed_copy_that_the_disk_cannot_take_stays_in_memory():
    node = Node(spill_limit=4 * MIB)
    old = node.acquire(8 * MIB)
    meet_a_stranger(node)
    small = node.acquire(MIB)
    node.store.evict(MIB)
    node.tell()
    assert node.finish_writes() == [small]
    assert not node.store.evict(MIB)
    assert node.store.has(old) and node.store.disk.error
