"""Which queued tasks are on offer to running processes, and when they are taken back."""

import random

import pytest

from simulator.board import Board
from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.core.worker.queueing import Queueing
from slackwater.core.worker.records import Task
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.slots import Result, Secede, WentOn
from slackwater.protocol.tasks import Done, Erred, Recall, Returned, Run
from tests.core.node import CHECKSUM
from tests.core.test_admission import FRESH, Busy


class Going(Busy):
    """Its processes go on unseen, until a withdrawal fails or they say something."""

    def __init__(self, slots=1):
        self.cards = Board()
        super().__init__(slots)
        self.machine.board.seconds = 0.001

    def tell(self, *happenings):
        if any(isinstance(each, events.SlotSaid | events.SlotDied) for each in happenings):
            self.cards.reveal()
            self.machine.collect(self.now)
        super().tell(*happenings)
        for offer in self.take(effects.Offer):
            self.cards.offer(offer)

    def goes_on(self, slot=0):
        card = self.cards.first(self.machine.slots.at(slot).suit)
        result = Result(1, CHECKSUM, 0.001, b"x")
        self.cards.take(WentOn(slot, card, (result, FRESH * MIB, 0, 0, 0.0)))

    @property
    def offered(self):
        return [task.run.key for task in self.machine.slots.queue if task.card]


def started(*keys, **more):
    node = Going()
    for key in keys:
        node.run(key, **more)
    assert node.offered == list(keys[1:])
    return node


@pytest.mark.parametrize("may_start_again", [False, True])
def test_a_task_that_could_not_move_later_is_dealt_if_the_disk_has_no_room(may_start_again):
    node = Going()
    node.store.disk.limit = MIB
    for key in 1, 2:
        node.run(key, scratch=100, may_start_again=may_start_again)
    assert node.offered == [2] * may_start_again


def test_a_recall_gives_back_only_what_no_process_has_taken():
    node = started(1, 2, 3, 4)
    node.goes_on()
    node.tell(Recall([2, 3]))
    assert [each.keys for each in node.take(Returned)] == [[3]]
    assert (node.running, node.offered) == ([2], [4])


@pytest.mark.parametrize("at_once", [False, True])
def test_stopping_a_task_that_has_just_ended_spares_its_successor(at_once):
    node = started(1, 2, 3)
    node.goes_on()
    node.tell(Recall([1], stop=True, at_once=at_once))
    assert not node.take(effects.End | effects.Cull) and node.running == [2]
    assert [each.key for each in node.take(Done)] == [1]


def test_a_death_is_blamed_on_the_task_that_had_begun():
    node = started(1, 2, 3, 4, once=True)
    node.goes_on()
    node.goes_on()
    node.tell(events.SlotDied(0, -11))
    node.settle()
    assert [each.key for each in node.take(Done)] == [1, 2]
    assert [each.key for each in node.take(Erred)] == [3] and node.running == [4]


def test_nothing_is_offered_past_a_task_whose_memory_must_be_planned():
    node = started(1, 2, 4, 5)
    node.run(3, scratch=600)
    assert node.offered == [2]


def test_a_process_that_has_given_up_its_slot_takes_no_offer():
    node = started(1, 2, 3)
    node.says(0, Secede(True, []))
    node.settle()
    assert node.offered == [3] and not node.cards.first(node.machine.slots.at(0).suit)


def test_offers_pin_little_and_give_way_to_a_task_that_grows():
    node = Going()
    copies = [node.acquire(10 * MIB, key=100 + at) for at in range(20)]
    node.run(1)
    for key, copy in enumerate(copies, 2):
        node.run(key, inputs=[copy])
    assert 0 < sum(copy.size for copy in copies if copy.pins) <= 1000 * MIB // 8
    node.grows(0, 995)
    assert not node.offered and {*node.finish_writes()} == {*copies}
    assert node.has(0, 995) and node.running == [1]


@pytest.mark.parametrize("seed", range(20))
def test_a_task_gets_the_place_that_a_look_at_each_queued_one_would_give_it(seed):
    draw, fast, plain = random.Random(seed), [], []
    queueing, model, whose = Queueing(fast), Queueing(plain), (1, False, 0)
    for counter in draw.sample(range(1, 400), 399):
        if draw.random() < 0.15:
            whose = draw.randint(1, 2), draw.random() < 0.2, draw.random() < 0.2
        key, priority = whose[0] << COUNTER_BITS | counter, draw.randrange(2)
        run = Run(key, priority, b"", [], 1, 0, 0, False, 0, urgent=whose[1], depth=whose[2])
        run.sets_up = draw.random() < 0.02
        task, twin = (Task(run, [], False, 0, False, False) for _ in range(2))
        if draw.random() < 0.03:
            queueing.put_first(task)
            plain.insert(0, twin)
        else:
            queueing.add(task)
            end = sum(each.run.sets_up for each in plain) if run.sets_up else len(plain)
            plain.insert(model._pass_others(twin, end), twin)
        if draw.random() < 0.8:
            del fast[at := draw.choice([0, draw.randrange(len(fast))])], plain[at]
        assert [each.run for each in fast] == [each.run for each in plain]
