"""An exchange that loses blocks, as the scheduler and then a worker see it."""

from array import array
from itertools import accumulate
from random import Random

import pytest
from core.graph_rig import Rig, sent, state
from core.node import CHECKSUM, Node

from slackwater.config.limits import MIB
from slackwater.core.scheduler.tasks import exchanges
from slackwater.core.worker import effects, events
from slackwater.exchange.blocks import filled_sections
from slackwater.protocol import workers as link
from slackwater.protocol.exchanges import (
    NOWHERE,
    Assemble,
    Directory,
    MeasureSections,
    SectionSizes,
    Stalled,
)
from slackwater.protocol.slots import Idle
from slackwater.protocol.tasks import Input, Returned, Run


class Exchange(Rig):
    """Block 0 is on `a` and has all three sections. Block 1 is on `b`, and lacks the last."""

    def __init__(self, is_measured=True):
        super().__init__("a", "b", "c")
        self.waits = False
        self.blocks = [self.made(on=name, allow_other_workers=True) for name in "ab"]
        self.parts = self.submit(*self.blocks, sections=[0, 1, 2]).task.results
        self.release(*self.blocks)
        self.answer("a")
        if is_measured:
            self.answer("b")

    def answer(self, name):
        """Returns the keys that it was asked about."""
        worker, keys = self.cluster.workers[name], []
        for question in sent(worker, MeasureSections):
            worker.outbox.remove(question)
            keys += (asked := [key for key, _ in question.blocks])
            last = MIB * (self.blocks[0].key in asked)
            ends = array("Q", accumulate([MIB * len(asked), MIB * len(asked), last])).tobytes()
            self.say(worker, SectionSizes(question.exchange, question.round, ends))
        return keys

    def read(self, part, **options):
        reader = self.submit(part, on="c", **options)
        self.say(reader.task.worker, link.Locate(part.key, part.checksum))
        return reader

    def copy(self, block, name):
        self.say(self.cluster.workers[name], link.Fetched(block.key, 9, block.checksum, block.size))

    @property
    def directory(self):
        holders = []
        for each in sent(self.cluster.workers["c"], Directory):
            holders = each.after(holders)
        return {at: [key for key, _ in blocks] for at, blocks in holders}

    def lose_second_block(self):
        self.kill("b")
        self.pass_time(0.5)
        assert state(self.blocks[1]) == "running"


def test_only_the_outputs_that_need_a_lost_block_wait_for_it():
    rig = Exchange()
    first, second = (block.key for block in rig.blocks)
    rig.finish(rig.read(rig.parts[0]))
    rig.lose_second_block()
    assert rig.directory == {"a:1": [first], NOWHERE: [second]}
    held_up, free = rig.submit(rig.parts[1]), rig.submit(rig.parts[2])
    assert (state(held_up), state(free)) == ("waiting", "running")
    maker = rig.blocks[1].task.worker
    rig.finish(rig.blocks[1])
    rig.pass_time(0.5)
    assert state(held_up) == "running" and second in rig.directory[maker.address]
    assert not rig.answer("a") + rig.answer("c")


def test_sizes_that_were_measured_before_a_loss_stand():
    rig = Exchange(is_measured=False)
    rig.lose_second_block()
    rig.finish(rig.blocks[1])
    rig.pass_time(0.5)
    assert rig.answer("a") + rig.answer("c") == [rig.blocks[1].key]
    assert [part.size // MIB for part in rig.parts if part.ready] == [2, 2, 1]


def test_a_silent_holders_block_is_read_from_its_other_copy_long_before_it_is_given_up():
    rig = Exchange()
    rig.read(rig.parts[0])
    rig.copy(rig.blocks[1], "a")
    assert "b:1" in rig.directory
    rig.silent.add("b")
    rig.pass_time(1.25)
    assert rig.directory == {"a:1": [block.key for block in rig.blocks]}
    assert not rig.cluster.workers["b"].open


def flapping():
    """Both blocks are on `a` and `b`."""
    rig = Exchange()
    rig.read(rig.parts[0])
    rig.copy(rig.blocks[0], "b"), rig.copy(rig.blocks[1], "a")
    return rig


def fall_silent(rig, name):
    rig.silent = {name}
    rig.pass_time(1.25)
    assert rig.cluster.workers[name].silent


def test_readers_turn_from_each_silent_holder_and_hear_only_of_the_blocks_that_move():
    rig = Exchange()
    rig.read(rig.parts[0])
    first, second = (block.key for block in rig.blocks)
    rig.copy(rig.blocks[1], "c")
    reader, before = rig.cluster.workers["c"], len(sent(rig.cluster.workers["c"], Directory))
    for silent, other in ["bc", "cb"] * 10:
        fall_silent(rig, silent)
        assert rig.directory == {"a:1": [first], f"{other}:1": [second]}
    told = (blocks for each in sent(reader, Directory)[before:] for _, blocks in each.after([]))
    assert [key for blocks in told for key, _ in blocks] == [second] * 20


def test_a_later_reader_is_told_where_all_blocks_are_now():
    rig = Exchange()
    rig.read(rig.parts[0])
    rig.copy(rig.blocks[1], "c")
    fall_silent(rig, "b")
    rig.say(late := rig.cluster.workers["a"], link.Locate(rig.parts[1].key, rig.parts[1].checksum))
    (told,) = sent(late, Directory)
    assert not told.amends and [at for at, _ in told.after([])] == ["a:1", "c:1"]


def test_the_blocks_that_are_nowhere_stay_last_in_an_amended_directory():
    former = [("a:1", [(1, 1), (2, 2)]), (NOWHERE, [(3, 3), (4, 4)])]
    moved = Directory(50, [(NOWHERE, [(1, 1)]), ("b:1", [(2, 2), (3, 3)])], amends=True)
    assert moved.after(former) == [("b:1", [(2, 2), (3, 3)]), (NOWHERE, [(4, 4), (1, 1)])]


@pytest.mark.parametrize("fault", ["lasting silence", "crash", "failed read", "retirement"])
def test_a_reader_turns_back_from_a_failing_holder(fault):
    rig = flapping()
    fall_silent(rig, "b")
    rig.silent = set()
    rig.pass_time(0.5)
    assert list(rig.directory) == ["a:1"]
    if fault == "lasting silence":
        rig.silent = {"a"}
        rig.pass_time(rig.cluster.settings.worker_timeout - 1)
    elif fault == "crash":
        rig.kill("a")
    elif fault == "failed read":
        part = rig.parts[0]
        for block in rig.blocks:
            rig.cluster.strike(block, rig.cluster.workers["a"])
        rig.say(rig.cluster.workers["c"], link.Locate(part.key, part.checksum, "a:1"))
    else:
        rig.engine.membership.retire(rig.cluster.workers["a"], "it was asked to")
    rig.pass_time(0.25)
    assert rig.directory == {"b:1": [block.key for block in rig.blocks]}


def test_a_silent_holders_block_is_measured_at_its_other_copy():
    rig = Exchange(is_measured=False)
    rig.copy(rig.blocks[1], "c")
    rig.silent.add("b")
    rig.pass_time(1.25)
    assert rig.answer("c") == [rig.blocks[1].key]
    rig.answer("b")
    assert [part.size // MIB for part in rig.parts if part.ready] == [2, 2, 1]


@pytest.mark.parametrize("meaning", [0, 5], ids=["another value", "an equal value"])
def test_a_block_that_comes_back_as_other_bytes_is_never_listed_beside_the_first(meaning):
    rig = Exchange()
    rig.engine.generations.learn_meaning(rig.blocks[1], meaning)
    rig.read(rig.parts[0])
    before = rig.parts[0].checksum
    rig.lose_second_block()
    rig.finish(rig.blocks[1], checksum=12345, meaning=meaning)
    rig.pass_time(0.5)
    told = [each.after([]) for each in sent(rig.cluster.workers["c"], Directory)]
    assert not told[-1] and "12345" not in repr(told)
    rig.answer("a"), rig.answer("c")
    assert rig.parts[0].ready and rig.parts[0].checksum != before


def test_a_lost_block_that_cannot_be_made_again_fails_the_exchange():
    rig = Exchange()
    rig.lose_second_block()
    rig.raise_in(rig.blocks[1])
    rig.pass_time(2 * rig.cluster.settings.worker_timeout)
    assert state(rig.parts[0]) == "failed"


def test_stalled_readers_leave_their_window_to_the_lost_block():
    rig = Exchange()
    readers = [rig.submit(rig.parts[0], on="c") for _ in range(8)]
    worker = rig.cluster.workers["c"]
    rig.kill("a"), rig.kill("b")
    rig.pass_time(0.5)
    assert {state(block) for block in rig.blocks} == {"queued"}
    rig.say(worker, Stalled(list(worker.assigned)))
    assert {state(block) for block in rig.blocks} == {"running"}
    assert state(readers[0]) == "running"


HERE, LOST = ("a:1", [(1, 1)]), (NOWHERE, [(2, 2)])


def taking(key, taken, size):
    return Run(key, 0, b"", [Input(taken, size, CHECKSUM, False)], 1, 0, 0, False, 0, number=key)


def stalled_node(size=MIB):
    node = Node()
    node.tell(taking(1000, 50, size))
    node.tell(Directory(50, [HERE, LOST]), Assemble(50, 50, 0))
    (gather,) = node.take(effects.Gather)
    node.take(link.Locate)
    node.tell(events.Received(gather.copy, NOWHERE, intact=False))
    assert node.take(Stalled) == [Stalled([1000])] and not node.take(link.Locate | Returned)
    return node, gather.copy


def test_a_stalled_gather_goes_on_into_the_same_space_with_the_next_directory():
    node, copy = stalled_node()
    node.tell(Directory(50, holders := [HERE, ("b:1", LOST[1])]))
    (gather,) = node.take(effects.Gather)
    assert gather.copy is copy and gather.holders == holders


def test_a_gather_is_called_off_with_its_task():
    node = Node()
    node.tell(taking(1000, 50, MIB))
    node.tell(Directory(50, [HERE]), Assemble(50, 50, 0))
    (gather,) = node.take(effects.Gather)
    node.tell(link.Recall([1000]))
    assert node.take(effects.Redirect) == [effects.Redirect(gather.copy, [])]
    node.tell(events.Received(gather.copy, "", intact=False))
    assert not (node.store.has(gather.copy) or node.store.fetching)


def test_a_stalled_gather_does_not_outlast_its_exchange():
    node, _ = stalled_node()
    node.tell(Directory(50, []), Directory(50, [HERE, ("b:1", [(2, 3)])]))
    assert not node.take(effects.Gather) and node.take(link.Locate)


def test_a_stalled_gather_gives_its_memory_to_a_task_that_needs_it():
    node, copy = stalled_node(150 * MIB)
    node.tell(events.SlotSaid(0, Idle()), taking(2000, 60, 150 * MIB))
    assert not node.store.has(copy) and [each.key for each in node.take(link.Locate)] == [60]
    node.wait(0.1)
    assert [each.keys for each in node.take(Returned)] == [[1000]]


def test_a_worker_that_is_stopping_hands_a_stalled_task_back():
    node, _ = stalled_node()
    node.tell(events.Signal.TERMINATED)
    assert [each.keys for each in node.take(Returned)] == [[1000]]


def test_second_copies_come_only_as_fast_as_the_disk_makes_room():
    node = Node()
    node.tell(*(link.Acquire(key, 8 * MIB, CHECKSUM, False, True, paced=True) for key in range(60)))
    fetched = 0
    for _ in range(60):
        node.tell(*(link.Source(each.key, "peer:1") for each in node.take(link.Locate)))
        for fetch in node.take(effects.Fetch):
            fetch.copy.elsewhere, fetched = False, fetched + 1
            node.tell(events.Received(fetch.copy, "peer:1", intact=True))
            assert not node.health.paused
        node.finish_writes()
    assert fetched == 60


def test_exchanges_are_measured_a_few_at_a_time_but_none_waits_for_a_silent_holder(monkeypatch):
    monkeypatch.setattr(exchanges, "MEASURED_AT_ONCE", 3)
    rig = Exchange(is_measured=False)
    holder = rig.cluster.workers["a"]
    second, third = (rig.submit(rig.made(on="a"), sections=[0, 1, 2]) for _ in range(2))
    assert not sent(holder, MeasureSections)
    rig.pass_time(0.25)
    assert [each.exchange for each in sent(holder, MeasureSections)] == [second.key]
    rig.answer("a")
    assert second.ready and [each.exchange for each in sent(holder, MeasureSections)] == [third.key]


def test_no_more_are_measured_while_the_answers_queue(monkeypatch):
    monkeypatch.setattr(exchanges, "MEASURED_AT_ONCE", 3)
    rig = Exchange(is_measured=False)
    holder = rig.cluster.workers["a"]
    later = rig.submit(rig.made(on="a"), sections=[0, 1, 2])
    rig.cluster.unread = 1.0  # and one holder has answered in this cycle
    rig.pass_time(0.25)
    assert not sent(holder, MeasureSections)
    rig.pass_time(0.25)  # with no answer, so the rest may be silent
    assert [each.exchange for each in sent(holder, MeasureSections)] == [later.key]


@pytest.mark.parametrize("seed", range(20))
def test_the_filled_sections_are_those_with_any_size(seed):
    choices = [1, 256, 1 << 24, 1 << 56, *[0] * (seed % 2)]
    sizes = Random(seed).choices(choices, k=seed + 1)
    assert list(filled_sections(array("Q", accumulate(sizes)).tobytes())) == list(map(bool, sizes))
