"""The packed tier, and what else keeps a worker from writing."""

from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.core.worker.spilling import COMING_SECONDS
from slackwater.protocol import workers as link
from slackwater.protocol.exchanges import MeasureSections
from slackwater.protocol.tasks import Input
from tests.core.node import CHECKSUM, Node


def finish_packing(node):
    (write,) = node.take(effects.Write)
    node.tell(events.Shrinks(write.copy, write.copy.size // 4))
    (pack,) = node.take(effects.Pack)
    node.tell(events.Written(pack.copy, "", pack.copy.size // 4, is_kept=pack.room > 0))
    return pack.copy


def packed(node):
    node.store.push_out(node.acquire(8 * MIB))
    node.tell()
    return finish_packing(node)


def test_a_packed_copy_takes_only_its_packed_size_and_is_not_said_to_be_on_disk():
    copy = packed(node := Node())
    node.tell(events.Signal.HEARTBEAT)
    assert node.store.ledger.arena.used == 2 * MIB
    assert not node.take(effects.Catalogue) and not node.health.on_disk
    node.tell(link.Free([(copy.key, copy.number)]))
    assert node.store.ledger.arena.used == node.store.disk.used == 0


def test_plain_copies_are_packed_before_any_packed_one_is_written():
    packed(node := Node())
    plain = node.acquire(8 * MIB)
    node.store.evict(MIB)
    node.tell()
    assert finish_packing(node) is plain and not node.take(effects.Flush)
    node.store.evict(MIB)
    node.tell()
    (flush,) = node.take(effects.Flush)
    node.tell(events.Flushed(flush.copy, ""))
    assert node.store.ledger.arena.used == 2 * MIB and node.take(effects.Catalogue)


def test_flushed_bytes_stay_for_a_peer_that_is_reading_them():
    copy = packed(node := Node())
    node.tell(events.Requested("ticket", copy.key, CHECKSUM))
    node.store.flush(copy)
    node.tell(events.Flushed(copy, ""))
    assert node.store.ledger.arena.used == 2 * MIB
    node.tell(events.Sent(copy, damaged=False))
    assert node.store.ledger.arena.used == 0


def test_a_stopping_worker_writes_its_packed_copies_though_the_disk_first_refuses():
    copy = packed(node := Node())
    node.tell(link.Stop())
    assert node.take(effects.Flush)
    node.tell(events.Flushed(copy, effects.DISK_FULL))
    node.wait(2)
    assert node.take(effects.Flush) and not node.take(effects.Exit)
    node.tell(events.Flushed(copy, ""))
    assert node.take(effects.Catalogue) and node.take(effects.Exit) == [effects.Exit()]


def test_while_a_large_input_comes_no_other_does_and_nothing_is_written_idly():
    node = Node()
    spilled, _ = node.spill(node.acquire(16 * MIB)), node.acquire(8 * MIB)
    node.store.use(Input(key := spilled.key + 100, checksum=CHECKSUM, size=16 * MIB))
    node.tell(MeasureSections(1, 1, []))
    node.store.bring(key, 16 * MIB, CHECKSUM, hot=False)
    node.store.assemble(key)
    assert node.store.is_swamped and not node.store.evict(MIB, idly=True)
    node.wait(COMING_SECONDS)
    assert not node.store.is_swamped and node.store.evict(MIB, idly=True)
