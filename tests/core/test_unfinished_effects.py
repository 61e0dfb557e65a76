"""A lack of memory never starts a task again once it has had an effect."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.core.worker import events
from slackwater.core.worker.grants import MOST_WAIT_SECONDS
from slackwater.core.worker.restarts import Reason
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.clients import Failed, Options
from slackwater.protocol.memory import Holding, NeedMemory
from slackwater.protocol.slots import Result
from slackwater.protocol.tasks import ChildActed, Erred, Run
from tests.core.desk import Desk
from tests.core.test_admission import CHECKSUM, FRESH, Busy


def acts_and_grows(node, slot, size):
    node.now += 0.001
    node.says(slot, NeedMemory(size * MIB, size * MIB, had_effect=True))
    return node.has(slot, size)


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0)])
def test_of_two_only_the_first_to_grow_goes_far(first, second):
    node = Busy(slots=2)
    node.run(1), node.run(2)
    assert acts_and_grows(node, first, 300) and not acts_and_grows(node, second, 300)
    node.finishes(first)
    assert acts_and_grows(node, second, 300)


def test_room_is_left_for_the_first_of_a_kind_that_rests_between_two_steps():
    node = Busy(slots=2)
    node.run(1), node.run(2)
    assert acts_and_grows(node, 0, 300)
    node.now += 2
    assert not acts_and_grows(node, 1, 300)
    assert acts_and_grows(node, 0, 700)


def test_tasks_that_were_sent_together_learn_from_the_first_to_finish():
    node = Busy(slots=2)
    node.run(1), node.run(2), node.run(3)
    assert acts_and_grows(node, 0, 600)
    done = Result(1, CHECKSUM, 0.1, b"x", had_effect=True)
    node.says(0, Holding(FRESH * MIB, 600 * MIB), done)
    assert node.machine.slots.at(0).expected >= 600 * MIB
    assert acts_and_grows(node, 0, 400)
    node.now += 60
    assert not acts_and_grows(node, 1, 399)


def test_one_that_has_stopped_growing_is_waited_for_only_once():
    node = Busy(slots=2)
    node.run(1), node.run(2), node.run(3)
    assert acts_and_grows(node, 0, 700)
    done = Result(1, CHECKSUM, 0.1, b"x", had_effect=True)
    node.says(0, Holding(FRESH * MIB, 700 * MIB), done)
    assert acts_and_grows(node, 0, 500)
    assert not acts_and_grows(node, 1, 220)
    for _ in range(2):
        node.now += MOST_WAIT_SECONDS
        node.says(0)
    assert node.has(1, 220)
    assert acts_and_grows(node, 1, node.machine.slots.at(1).allowance // MIB + 2)


def test_a_small_task_does_not_make_it_forget_a_large_one():
    node, done = Busy(slots=2), Result(1, CHECKSUM, 0.1, b"x", had_effect=True)
    for key, size in (1, 700), (2, 100):
        node.run(key)
        (slot,) = (each.index for each in node.machine.slots.all if each.task)
        assert acts_and_grows(node, slot, size)
        node.says(slot, Holding(FRESH * MIB, size * MIB), done)
    node.run(3), node.run(4)
    assert acts_and_grows(node, 0, 300) and not acts_and_grows(node, 1, 299)


def test_tasks_that_must_take_turns_get_no_memory_unasked():
    node = Busy(slots=2)
    node.run(1)
    assert acts_and_grows(node, 0, 700)
    node.held[0] = FRESH, 0
    freed = Holding((FRESH + 300) * MIB, 700 * MIB, 300 * MIB)
    node.says(0, freed, Result(1, CHECKSUM, 0.1, b"x", had_effect=True))
    node.run(2, scratch=200), node.run(3, scratch=200)
    assert not node.machine.slots.queue
    assert not (node.has(0, 100) or node.has(1, 100))


def after_a_large_one(slots):
    node = Busy(slots)
    node.run(1)
    assert acts_and_grows(node, 0, 700)
    node.says(0, Holding(FRESH * MIB, 700 * MIB), Result(1, CHECKSUM, 0.1, b"x", had_effect=True))
    return node


def test_one_in_turn_may_have_all_that_is_free():
    node = after_a_large_one(slots=2)
    node.run(2), node.run(3)
    free = node.machine.slots.at(0).allowance + node.machine.store.ledger.available
    assert acts_and_grows(node, 0, free // MIB - 1)


def test_those_behind_one_that_rests_wait_only_once_in_all():
    node = after_a_large_one(slots=6)
    for key in range(2, 8):
        node.run(key)
    for slot in range(6):
        acts_and_grows(node, slot, 140)
    for _ in range(round(1.5 * MOST_WAIT_SECONDS)):
        node.now += 1
        node.says(0)
    assert all(node.has(slot, 140) for slot in range(6))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writers-that-meet-wait-in-turn.md"
)
@pytest.mark.parametrize("make", [Busy, after_a_large_one])
def test_tasks_that_fit_together_do_not_wait(make):
    node = make(slots=6)
    for key in range(2, 8):
        node.run(key)
    for slot in range(6):
        acts_and_grows(node, slot, 140)
    node.now += 1
    node.says(0)
    assert all(node.has(slot, 140) for slot in range(6))


def running_after(node, seconds):
    for _ in range(seconds):
        node.now += 1
        node.tell(events.Signal.TICK)
        node.says(0)
    return sorted(node.running)


def beside_a_held_back_task(size=250, **more):
    node = Busy(slots=2)
    node.run(1, scratch=750)
    node.grows(0, size)
    node.run(2, scratch=750, **more)
    return node


def test_a_guess_does_not_keep_a_task_from_one_that_waits_for_it():
    assert running_after(beside_a_held_back_task(), 120) == [1, 2]


def test_nor_from_one_of_another_kind():
    assert running_after(beside_a_held_back_task(group=7), 1000) == [1, 2]


def test_a_guess_stands_while_a_similar_task_bears_it_out():
    assert running_after(beside_a_held_back_task(size=400), 1000) == [1]


def test_but_not_for_ever():
    assert running_after(beside_a_held_back_task(size=400), 2100) == [1, 2]


def test_a_writer_that_bears_the_guess_out_is_paged_and_ousts_no_long_task():
    node = beside_a_held_back_task(size=400, group=7)
    node.store.disk.takes_pages = True
    assert running_after(node, 200) == [1, 2]
    for _ in range(40):
        if not node.machine.slots.at(1).pager:
            acts_and_grows(node, 1, 750)
        running_after(node, 1)
    assert sorted(node.running) == [1, 2] and node.machine.slots.at(1).pager


def test_it_stands_for_longer_if_the_large_tasks_were_slow():
    node = beside_a_held_back_task(longest=70)
    assert running_after(node, 690) == [1]
    assert running_after(node, 20) == [1, 2]


def test_also_if_only_this_worker_knew_that_when_they_were_sent():
    node = Busy(slots=2)
    for key in range(1, 5):
        node.run(key)
    assert acts_and_grows(node, 0, 700)
    node.now += 70
    node.says(0, Holding(FRESH * MIB, 700 * MIB), Result(1, CHECKSUM, 70, b"x", had_effect=True))
    assert acts_and_grows(node, 0, 300)
    node.held[0] = 300, 0
    node.finishes(1)
    assert running_after(node, 600) == [3]


def test_one_that_has_fitted_alone_starts_with_no_room_to_spill():
    node = Busy(slots=1)
    node.machine.store.disk.limit = MIB
    most = node.machine.store.ledger.usable // MIB - 30
    node.run(1), node.run(2)
    assert acts_and_grows(node, 0, most)
    node.says(0, Holding(FRESH * MIB, most * MIB), Result(1, CHECKSUM, 0.1, b"x", had_effect=True))
    assert node.machine.slots.at(0).task.run.key == 2


@pytest.mark.parametrize("may_start_again", [False, True])
def test_one_that_is_killed_for_its_growth_fails(may_start_again):
    node = Busy(slots=1)
    node.run(1, may_start_again=may_start_again)
    node.tell(events.SlotDied(0, -9, outgrew=MIB, had_effect=True))
    node.settle()
    errors = [(each.failure.cause, each.had_effect) for each in node.take(Erred)]
    assert (node.running, errors) == (
        ([1], []) if may_start_again else ([], [(Cause.MEMORY, True)])
    )


@pytest.mark.parametrize("had_effect", [False, True])
def test_a_full_worker_warns_of_a_begun_task_or_fails_it(had_effect):
    node = Busy(slots=1)
    node.run(1)
    node.store.disk.error = "its disk is full"
    for _ in range(2):
        node.says(0, NeedMemory(2000 * MIB, 2000 * MIB, had_effect=had_effect))
    (erred,) = node.take(Erred)
    assert (erred.failure.cause, erred.had_effect) == (Cause.NO_ROOM, had_effect)
    assert len(node.take(Output)) == (not had_effect)


def test_one_that_may_not_start_again_is_told_the_cap():
    node = Busy(slots=1)
    node.run(1)
    assert acts_and_grows(node, 0, 100)
    node.tell(events.SlotDied(0, -9, outgrew=True, had_effect=True))
    (erred,) = node.machine.unrecorded.erred
    assert "cap of 1000 MiB" in erred.failure.text


@pytest.mark.parametrize("had_effect", [False, True])
def test_the_scheduler_does_not_move_it(had_effect):
    desk = Desk()
    desk.worker("a")
    key = (client := desk.client(1)).submit()
    desk.worker("b", process=2)
    desk.handle(WorkerSpoke("a", [Erred(key, Failure(Cause.NO_ROOM, "full"), 0, had_effect)]))
    desk.wait(1)
    assert (len(client.heard(Failed)), len(desk.heard("b", Run))) == (had_effect, not had_effect)


def test_an_effect_that_comes_just_before_the_kill_bars_the_restart():
    node = Busy(slots=1)
    node.run(1)
    node.machine._tasks.endings.stop(node.machine.slots.at(0), Reason.OUSTED)
    node.tell(events.Acted(0))
    assert [each.had_effect for each in node.take(Erred)] == [True]
    assert not node.machine.assigned


@pytest.mark.parametrize("news", [events.Acted(0), ChildActed(1)], ids=["own", "child's"])
def test_an_effect_counts_though_its_task_has_asked_for_no_memory_since(news):
    node = Busy(slots=1)
    node.run(1)
    node.tell(news)
    assert node.machine.assigned[1].must_go_on


@pytest.mark.parametrize("repeatable", [False, True])
def test_only_its_user_can_excuse_a_writer_which_may_have_any_step_fused_into_it(repeatable):
    desk = Desk()
    desk.worker("w")
    desk.client(1).submit(options=Options(writes=True, repeatable=repeatable))
    assert [run.may_start_again for run in desk.heard("w", Run)] == [repeatable]
