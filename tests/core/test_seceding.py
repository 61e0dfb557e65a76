"""A worker whose tasks give up their slots, and what it does when they fill its memory."""

from unittest.mock import ANY

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.core.worker.effects import End
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options
from slackwater.protocol.memory import Holding, NeedMemory
from slackwater.protocol.pauses import FULL_OF_TASKS
from slackwater.protocol.slots import Secede
from slackwater.protocol.tasks import Erred, Returned, Run, Seceded
from slackwater.protocol.workers import Health
from tests.core.desk import Desk
from tests.core.test_admission import Busy


class Nesting(Busy):
    def secedes(self, slot, size=20):
        assert self.grows(slot, size)
        self.says(slot, Secede(True, []))

    def start(self, key, **more):
        """Gives it a task, and brings up any process that it starts. Returns the task's slot."""
        self.run(key, **more)
        self.settle()
        return next(
            (s.index for s in self.machine.slots.all if s.task and s.task.run.key == key), None
        )

    def pass_time(self, seconds):
        for _ in range(10 * seconds):
            self.wait(0.1)
            self.says(0)


def test_a_spare_process_stands_in_only_while_a_task_waits():
    node = Nesting(slots=1)
    node.start(1)
    node.secedes(0)
    spare = node.start(2, depth=1)
    assert node.running == [1, 2] and node.take(Seceded) == [Seceded(1)]
    node.finishes(spare)
    node.says(0, Secede(False, []))
    assert node.start(3) is None
    node.pass_time(3)
    assert node.take(End) == [End(spare)]
    node.finishes(0)
    assert node.running == [3]


def test_once_waiting_tasks_hold_much_only_deeper_ones_start():
    node = Nesting(slots=1)
    node.start(1)
    node.secedes(0, 300)
    assert node.start(2) is None
    assert node.start(3, depth=1) is not None


def test_the_younger_of_two_parents_gives_way_to_a_child():
    node = Nesting(slots=2)
    for slot in (node.start(1), node.start(2)):
        node.secedes(slot, 350)
    assert not node.grows(node.start(3, depth=1), 400)
    node.pass_time(4)
    assert [key for key in node.running if key != 3] == [1] and not node.take(Erred)


def test_a_lone_parent_starts_again_if_earlier_tasks_fill_its_process():
    node = Nesting(slots=1)
    node.start(1)
    assert node.grows(0, 500)
    node.finishes(0)
    node.says(0, Holding(500 * MIB, 0))
    node.start(2)
    node.secedes(0, 510)
    for refusals in (1, 0):  # other workers are tried first
        assert node.start(3, scratch=600, depth=1) is None
        node.pass_time(4)
        assert (len(node.take(Erred)), len(node.take(End))) == (refusals, 1 - refusals)


def test_what_can_t_fit_beside_a_lone_parent_is_left_to_other_workers():
    node = Nesting(slots=1)
    node.start(1)
    node.secedes(0, 600)
    assert node.start(2, scratch=500) is node.start(3, scratch=500, depth=1) is None
    node.pass_time(4)
    assert node.take(Returned) == [Returned([2], runs=ANY)]
    assert [(each.key, each.failure.cause) for each in node.take(Erred)] == [(3, Cause.NO_ROOM)]
    assert node.running == [1]


def test_children_that_have_had_effects_do_not_wait_for_memory_for_ever():
    node = Nesting(slots=2)
    node.secedes(node.start(1), 600)
    for slot in (node.start(2, depth=1), node.start(3, depth=1)):
        for _ in range(2):  # it is woken once, to give back its free heap
            node.says(slot, NeedMemory(500 * MIB, 500 * MIB, had_effect=True))
    for seconds, failed in (30, 0), (10, 2):  # the parent might have been waiting for others
        for _ in range(seconds):
            node.pass_time(1), node.settle()
            for each in node.machine.slots.working():
                node.says(each.index, NeedMemory(500 * MIB, 500 * MIB, had_effect=True))
        assert [each.failure.cause for each in node.take(Erred)] == [Cause.NO_ROOM] * failed
    assert node.running == [1]


def test_other_tasks_with_effects_outwait_a_parent_whose_children_are_elsewhere():
    node = Nesting(slots=3)
    node.machine.store.disk.takes_pages = True
    node.start(1), node.start(2), node.start(3)
    node.secedes(0, 600)
    for _ in range(45):
        for each in node.machine.slots.working():
            node.says(each.index, NeedMemory(500 * MIB, 500 * MIB, had_effect=True))
        node.pass_time(1), node.settle()
    assert not node.take(Erred)


def test_a_child_that_does_not_fit_even_beside_paged_parents_is_paged_too():
    node = Nesting(slots=1)
    node.machine.store.disk.takes_pages = True
    node.secedes(node.start(1, once=True), 30)
    child = node.start(2, depth=1)
    assert not node.grows(child, 975)
    node.pass_time(10), node.settle()
    assert node.machine.slots.at(child).pager and not node.take(Erred)


@pytest.mark.parametrize("stalls_first", [False, True])
def test_a_refused_child_does_not_wait_for_a_worker_that_waiting_tasks_fill(stalls_first):
    desk = Desk()
    desk.worker("a")
    parent = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [Seceded(parent), Health(paused="memory is nearly full")]))
    desk.worker("b", process=2)
    child = desk.client(2).submit(options=Options(depth=1, parent=parent))
    stall = WorkerSpoke("a", [Health(paused=FULL_OF_TASKS, stalled=True)])
    refusal = WorkerSpoke("b", [Erred(child, Failure(Cause.NO_ROOM, "full"))])
    for event in (stall, refusal) if stalls_first else (refusal, stall):
        desk.handle(event)
    desk.wait(1)
    assert [each.key for each in desk.heard("b", Run)] == [child, child]
