"""A spill disk whose reads fail or hang."""

from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.protocol import workers as link
from slackwater.protocol.pauses import HUNG_DISK
from slackwater.protocol.tasks import Input
from tests.core.node import CHECKSUM, Node


def read_for_a_task(node, copy):
    node.store.use(Input(copy.key, copy.size, CHECKSUM))
    node.store.bring(copy.key, copy.size, CHECKSUM, hot=False)
    node.tell()


def fail_reads(node, seconds):
    for _ in range(seconds):
        node.tell(*(events.Loaded(each.copy, None) for each in node.take(effects.Read)))
        node.tell(*(events.Checked(each.copy, True, None) for each in node.take(effects.Check)))
        node.wait(1)


def pass_checks(node, intact=True):
    node.wait(10)
    while checks := node.take(effects.Check):
        node.tell(*(events.Checked(each.copy, True, intact) for each in checks))


def test_a_failed_read_is_tried_again_once_a_second():
    node = Node()
    read_for_a_task(node, copy := node.spill(node.acquire(MIB)))
    fail_reads(node, 10)
    assert len(node.take(effects.Read)) == 1
    node.tell(events.Loaded(copy, True))
    assert copy.ready and copy.number and not node.take(link.Damaged)


def test_an_unreadable_copy_vouches_for_nothing_and_is_kept():
    node = Node()
    copy = node.spill(node.acquire(MIB))
    node.tell(link.Vouch(1, [copy.key]), events.Checked(copy, True, None))
    assert node.take(link.Vouched) == [link.Vouched(1, [], [copy.key])]
    assert copy.number and not node.take(link.Damaged)


def test_a_copy_that_stays_unreadable_is_set_aside_until_it_can_be_read():
    node = Node()
    copy, other = node.spill(node.acquire(MIB)), node.spill(node.acquire(MIB))
    read_for_a_task(node, copy)
    node.take(link.Fetched)
    fail_reads(node, 25)
    assert [each.key for each in node.take(link.Damaged)] == [copy.key] and other.number
    assert not (
        node.take(effects.Uncatalogue) or node.store.reading or node.store.ledger.arena.used
    )
    pass_checks(node)
    assert [each.key for each in node.take(link.Fetched)] == [copy.key]
    assert node.store.find(copy.key, CHECKSUM) is copy and not copy.pins


def test_one_that_was_set_aside_goes_if_it_proves_damaged():
    node = Node()
    node.tell(events.Doubted(node.spill(node.acquire(MIB))))
    fail_reads(node, 25)
    pass_checks(node, intact=False)
    assert not (node.store.copies or node.store.disk.used)


def test_a_hung_disk_stalls_its_worker_and_loses_nothing():
    node = Node()
    copies = [node.spill(node.acquire(MIB)) for _ in range(100)]
    read_for_a_task(node, copies[0])
    node.tell(events.Signal.READS_HUNG)
    assert len(node.take(link.Damaged)) == 100
    assert node.health.paused == HUNG_DISK and node.health.stalled
    node.tell(events.Loaded(copies[0], True))
    pass_checks(node)
    assert all(node.store.has(copy) and copy.number for copy in copies)
    assert not (node.health.paused or node.store.in_flight)
