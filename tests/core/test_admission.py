"""When a queued task starts, and who gets memory when running tasks want more than there is."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.worker import effects, events
from slackwater.core.worker.effects import End, Start, Tell
from slackwater.core.worker.restarts import Reason
from slackwater.protocol import slots as process
from slackwater.protocol.base import COUNTER_BITS, Cause, Failure, Output
from slackwater.protocol.libraries import Importing
from slackwater.protocol.memory import Allow, Holding, NeedMemory, Recount
from slackwater.protocol.tasks import Done, Erred, Input, Run
from tests.core.node import CHECKSUM, Node

FRESH = 10


class Busy(Node):
    """A worker of 1,000 MiB whose task processes the test plays too. Sizes are in MiB."""

    def __init__(self, slots):
        super().__init__(memory_limit=1000 * MIB, slots=slots)
        self.held, self.orders = {}, []
        self.settle()

    def says(self, slot, *messages):
        self.tell(*(events.SlotSaid(slot, message) for message in messages))
        while told := self.take(Tell):
            self.orders += told
            for each in told:
                if isinstance(each.message, Recount):
                    self._holds(each.slot, trims=each.message.keep is not None)
                elif isinstance(each.message, process.Shrink):
                    self.comes_up(each.slot, self.held[each.slot][0])

    @property
    def unsettled(self):
        return any(isinstance(each, End | Start) for each in self.effects)

    def settle(self):
        """Ends the processes that were killed, and brings up those that were started."""
        while changes := self.take(End | Start):
            for each in changes:
                if isinstance(each, End):
                    self.tell(events.Ended(each.slot))
                elif self.machine.slots.tree.by_index.get(each.slot) in self.machine.slots.everyone:
                    self.comes_up(each.slot, FRESH if each.parent is None else 2)

    def comes_up(self, slot, size=FRESH):
        self.held[slot] = size, 0
        self.says(slot, Holding(size * MIB, 0), process.Idle())

    def run(self, key, scratch=0, inputs=(), **more):
        self.now += 0.001
        inputs = [Input(copy.key, copy.size, CHECKSUM) for copy in inputs]
        self.tell(Run(key, 0, b"", inputs, 1, 0, scratch * MIB, False, 0, **more))
        self.says(0)

    def grows(self, slot, size):
        """Whether the task in a slot is let grow to this size now."""
        self.now += 0.001
        self.says(slot, NeedMemory(size * MIB, size * MIB))
        account = self.machine.slots.at(slot)
        while account.task and not (account.request or self.has(slot, size)):  # it was woken
            self.says(slot, NeedMemory(size * MIB, size * MIB))
        if granted := self.has(slot, size):
            self.held[slot] = size, 0
        return granted

    def has(self, slot, size):
        return self.machine.slots.at(slot).allowance >= size * MIB

    def finishes(self, slot, free_heap=0):
        peak, self.held[slot] = self.held[slot][0], (FRESH + free_heap, free_heap)
        holding = Holding((FRESH + free_heap) * MIB, peak * MIB, free_heap * MIB)
        self.says(slot, holding, process.Result(1, CHECKSUM, 0.1, b"x"))

    @property
    def running(self):
        return [slot.task.run.key for slot in self.machine.slots.all if slot.task]

    def _holds(self, slot, trims):
        size, free_heap = self.held[slot]
        self.held[slot] = size, free_heap = (size - free_heap, 0) if trims else (size, free_heap)
        self.tell(events.SlotSaid(slot, Holding(size * MIB, 0, free_heap * MIB)))


def test_tasks_start_together_only_if_their_expected_peaks_fit():
    node = Busy(slots=3)
    for key in (1, 2, 3):
        node.run(key, scratch=400)
    assert node.running == [1, 2]
    node.finishes(0)
    assert sorted(node.running) == [2, 3]


def test_a_small_task_passes_one_that_must_wait_for_an_older_task_anyway():
    node = Busy(slots=3)
    for key, scratch in (1, 600), (2, 600), (3, 0):
        node.run(key, scratch)
    assert node.running == [1, 3]


def test_a_task_starts_once_its_input_is_back_from_the_disk():
    node = Busy(slots=1)
    copy = node.spill(node.acquire(50 * MIB, key=9))
    node.run(1, inputs=[copy])
    assert not node.running and node.take(effects.Read)
    node.tell(events.Loaded(copy, intact=True))
    assert node.running == [1]


def test_a_growing_task_waits_while_results_are_spilled_and_then_goes_on():
    node = Busy(slots=1)
    copies = [node.acquire(100 * MIB, key) for key in range(11, 19)]
    node.run(1)
    assert not node.grows(0, 500)
    assert set(node.finish_writes()) < set(copies)
    assert node.has(0, 500) and not node.take(End)


def test_freed_heap_is_given_back_before_any_result_is_spilled():
    node = Busy(slots=2)
    node.acquire(200 * MIB, key=9)
    node.run(1)
    node.run(2)
    node.finishes(1, free_heap=500)
    assert node.grows(0, 600) and not node.take(effects.Write)


def test_what_a_task_needed_is_reported_without_the_heap_that_it_left():
    node = Busy(slots=1)
    node.run(1)
    node.grows(0, 310)
    node.finishes(0, free_heap=300)
    assert node.take(Done)[0].scratch == 300 * MIB


def test_a_younger_task_leaves_room_for_an_older_one_that_is_still_growing():
    node = Busy(slots=2)
    node.run(1)
    node.run(2)
    assert node.grows(0, 450) and not node.grows(1, 450)
    assert node.grows(0, 580)
    node.finishes(0)
    assert node.has(1, 450) and not node.take(End)


def test_but_not_for_one_that_has_stopped_growing():
    node = Busy(slots=2)
    node.run(1)
    node.run(2)
    assert node.grows(0, 450) and not node.grows(1, 450)
    node.wait(1)
    assert node.grows(1, 450)


def deadlock(**second):
    node = Busy(slots=2)
    node.run(1)
    node.run(2, **second)
    for slot in (0, 1):
        assert node.grows(slot, 450)
        node.now += 0.6
    for slot in (0, 1, 0, 1):
        if node.running == [1, 2]:
            node.grows(slot, 700)
    return node


def test_when_every_running_task_waits_the_youngest_starts_again():
    node = deadlock()
    assert node.running == [1] and node.machine.assigned[2].restarts == 1


def test_unless_it_cannot_start_again():
    assert deadlock(once=True).running == [2]


def test_a_task_that_can_fit_nowhere_fails_at_once_and_spills_nothing():
    node = Busy(slots=1)
    node.acquire(100 * MIB, key=9)
    node.run(1)
    node.grows(0, 1100)
    assert node.take(Erred)[0].failure.cause is Cause.MEMORY and not node.take(effects.Write)


@pytest.mark.parametrize("waits", [False, True])
def test_a_fork_is_not_held_up_by_a_full_node_or_by_tasks_that_wait_for_memory(waits):
    node = Busy(slots=3)
    for key in (1, 2, 3):
        node.run(key)
    node.says(1, Importing("pandas"))
    node.comes_up(3)
    node.comes_up(3, 100)
    node.comes_up(4, 2)
    assert node.grows(1, 100) and node.grows(2, 100) and node.grows(0, 680)
    node.says(1, Holding(100 * MIB, 0), process.Result(1, CHECKSUM, 0.1, b"x", tainted=True))
    node.tell(events.Ended(1))
    node.run(4)
    assert node.take(Start)[-1] == Start(5, parent=4)
    most = (node.machine.slots.at(0).allowance + node.machine.ledger.available) // MIB
    assert node.grows(0, most) and node.machine.ledger.available < MIB
    if waits:
        assert not node.grows(0, most + 30) and node.running == [1, 3]
    node.says(4, NeedMemory(3 * MIB, 3 * MIB))
    assert node.orders[-1] == Tell(4, Allow(3 * MIB))


def ask_for(node, seconds, size, *slots):
    """Lets time pass while tasks keep asking for this size."""
    for _ in range(10 * seconds):
        node.wait(0.1)
        node.says(0)
        for slot in slots:
            if node.machine.slots.at(slot).task and not node.take(End):
                node.grows(slot, size)
            if any(task.reasons for task in node.machine.assigned.values()):
                return


def test_tasks_that_wait_for_each_other_do_not_wait_for_a_small_long_one():
    node = Busy(slots=3)
    for key in (1, 2, 3):
        node.run(key)
    for slot in (0, 1):
        assert node.grows(slot, 450)
        node.now += 0.6
    ask_for(node, 2, 700, 0, 1)
    assert node.running == [1, 3] and len(node.take(Output)) == 1


@pytest.mark.parametrize("holder", [0, 1])
def test_a_task_does_not_wait_for_ever_for_one_that_may_want_its_lock(holder):
    node = Busy(slots=2)
    for slot in (0, 1):
        node.run(slot + 1)
        assert node.grows(slot, 450)
        node.now += 0.6
    ask_for(node, 4, 700, holder)
    assert node.running == [1, 2]
    ask_for(node, 4, 700, holder)
    assert node.running == [1]


def test_a_task_that_is_expected_to_need_everything_is_tried_beside_a_small_long_one():
    node = Busy(slots=2)
    node.run(1)
    node.run(2, scratch=1200)
    node.wait(3)
    assert node.running == [1, 2]


@pytest.mark.parametrize("reason", Reason)
def test_every_restart_is_announced_and_limited(reason):
    node = Busy(slots=1)
    node.run(1)
    node.run(2)
    tasks, task = node.machine._tasks, node.machine.assigned[2]
    tasks.board.clear()
    for _ in range(reason.limit + 1):
        node.machine.slots.queue.remove(task)
        tasks.endings.restart(task, reason)
    node.tell()
    expected = [reason.words] * reason.limit + ["elsewhere"] * (reason.cause is Cause.NO_ROOM)
    assert all(words in each.text for words, each in zip(expected, node.take(Output), strict=True))
    assert [each.failure.cause for each in node.take(Erred)] == [reason.cause]


def test_a_task_that_could_not_wait_starts_again_once_results_are_spilled():
    node = Busy(slots=1)
    for key in range(11, 15):
        node.acquire(100 * MIB, key)
    node.run(1)
    node.tell(events.SlotDied(0, -9, outgrew=600 * MIB))
    node.settle()
    assert not node.running and len(node.finish_writes()) == 4
    assert node.running == [1] and node.has(1, 900)
    node.tell(events.SlotDied(1, -9, outgrew=990 * MIB))
    assert node.take(Erred)[0].failure.cause is Cause.MEMORY


def test_a_waiting_task_that_holds_little_is_not_ousted_in_vain():
    node = Busy(slots=3)
    for key in (1, 2, 3):
        node.run(key)
    for slot in (0, 1):
        assert node.grows(slot, 480)
        node.now += 0.6
    for slot, size in [(2, 60), (0, 700), (1, 700)] * 2:
        if node.running == [1, 2, 3]:
            node.grows(slot, size)
    assert node.running == [1, 3]


def test_an_ousted_task_does_not_start_again_in_the_room_that_it_left():
    node = Busy(slots=4)
    for slot in range(4):
        node.run(slot + 1)
        assert node.grows(slot, 220)
        node.now += 0.6
    for _ in range(80):
        node.wait(0.1)
        node.grows(0, 700)
        node.settle()
    assert node.running == [1, 2] and node.has(0, 700) and len(node.take(Output)) == 2


def test_room_is_left_for_a_growing_task_to_reach_what_a_heavy_sibling_needed():
    node = Busy(slots=3)
    for key in (1, 2):
        node.run(key, scratch=10, most_scratch=700 * MIB)
    assert node.grows(0, 100) and node.grows(0, 200)
    assert node.grows(1, 100) and not node.grows(1, 200)
    node.wait(0.4)
    assert node.grows(0, 710)
    node.wait(0.4)
    node.run(3, scratch=10, most_scratch=700 * MIB)
    node.run(4)
    assert node.running == [1, 2, 4]


def test_two_tasks_reach_what_a_heavy_sibling_needed_together_if_that_fits():
    node = Busy(slots=2)
    for slot in (0, 1):
        node.run(slot + 1, scratch=10, most_scratch=450 * MIB)
        assert node.grows(slot, 460)


def leave(node, *gains):
    """Runs tasks that leave this much each in their process. Returns how often it was replaced."""
    for key, gain in enumerate(gains, 1):
        node.run(key)
        (slot,) = node.machine.slots.all
        size = node.held[slot.index][0] + gain
        assert node.grows(slot.index, size)
        node.says(slot.index, Holding(size * MIB, 0), process.Result(1, CHECKSUM, 0.1, b"x"))
        node.settle()
    return node.machine.slots.all[0].index


@pytest.mark.parametrize("gain", [1, 8, 90])
def test_a_process_that_leaks_is_replaced_between_tasks_before_anything_is_spilled(gain):
    node = Busy(slots=1)
    node.acquire(500 * MIB, key=9_000)
    assert leave(node, *[gain] * (600 // gain)) > 0
    assert not node.take(effects.Write | Output)


def test_but_not_one_that_has_only_cached_or_that_is_in_nobodys_way():
    node = Busy(slots=1)
    node.acquire(500 * MIB, key=9_000)
    assert leave(node, 100, 0, 250, *[0] * 20) == 0
    assert leave(Busy(slots=1), *[20] * 10) == 0


def test_a_leak_goes_before_results_when_another_task_grows():
    node = Busy(slots=2)
    node.acquire(300 * MIB, key=9)
    for size in range(20, 120, 10):
        node.run(size)
        node.says(0, Holding(size * MIB, 0), process.Result(1, CHECKSUM, 0.1, b"x"))
    node.held[0] = size, 0
    node.run(1)
    node.run(2)
    node.says(0, Holding(size * MIB, 0), process.Result(1, CHECKSUM, 0.1, b"x"))
    assert not node.grows(1, 640)
    node.settle()
    assert node.has(1, 640) and 0 not in node.machine.slots.tree.by_index


@pytest.mark.parametrize(("client", "left", "is_replaced"), [(1, 700, 0), (2, 700, 1), (2, 400, 0)])
def test_what_another_client_has_left_must_leave_room_to_spare(client, left, is_replaced):
    node = Busy(slots=1)
    node.run((1 << COUNTER_BITS) + 1)
    assert node.grows(0, left)
    node.says(0, Holding(left * MIB, left * MIB), process.Result(1, CHECKSUM, 0.1, b"x"))
    node.run(key := (client << COUNTER_BITS) + 2)
    assert len(node.take(End)) == is_replaced
    assert node.running == ([] if is_replaced else [key])


@pytest.mark.parametrize("free_heap", [100, 0])  # a trim that is under way has zeroed the count
def test_a_task_is_not_refused_for_heap_that_it_has_yet_to_give_back(free_heap):
    node = Busy(slots=1)
    node.run(1)
    node.held[0] = FRESH + 100, 100
    node.tell(events.SlotSaid(0, NeedMemory(1050 * MIB, 1050 * MIB, free_heap=100 * MIB)))
    node.says(0, NeedMemory(1050 * MIB, 1050 * MIB, free_heap=free_heap * MIB))
    assert not node.take(Erred) and node.grows(0, 950)


def test_an_exception_that_there_is_no_room_for_arrives_in_its_short_form():
    node, short = Busy(slots=1), Failure(Cause.RAISED, "KeyError", b"short")
    node.run(1)
    node.says(0, process.Raising(short))
    assert node.orders[-1] == Tell(0, process.Granted())
    assert not node.grows(0, 1050)
    assert node.take(Erred) == [Erred(1, short)] and node.take(End)


def test_many_threads_start_only_once_results_are_out_of_their_reach():
    node = Busy(slots=2)
    copies = [node.acquire(100 * MIB) for _ in range(6)]
    node.run(11)
    node.says(0, NeedMemory(20 * MIB, 20 * MIB, exposed=700 * MIB))
    ledger, slot = node.machine.ledger, node.machine.slots.at(0)
    while slot.request:
        assert not any(isinstance(each.message, Allow) for each in node.orders)
        assert node.finish_writes()
        node.says(0)
    assert node.orders[-1] == Tell(0, Allow(slot.allowance, cleared=700 * MIB))
    assert ledger.untouched >= 700 * MIB and all(map(node.store.has, copies))
    node.run(12)
    assert node.grows(1, 500)  # other tasks may still have that room
    node.finishes(0)
    assert not node.machine.slots.exposed


def test_room_that_is_kept_clear_for_threads_counts_as_free():
    node = Busy(slots=2)
    node.run(11)
    node.says(0, NeedMemory(20 * MIB, 20 * MIB, exposed=4000 * MIB))
    assert node.machine.slots.exposed == 4000 * MIB
    copy = node.acquire(100 * MIB)
    assert node.store.has(copy) and node.store.leaving
    assert node.machine._measure().room > 500 * MIB


@pytest.mark.parametrize("shrinks", [True, False])
def test_a_task_is_not_refused_for_what_the_worker_holds_for_a_moment(shrinks):
    node = Busy(slots=1)
    node.tell(events.Measured(50 * MIB), events.Measured(200 * MIB))
    node.run(1)
    assert not node.grows(0, 900)
    node.wait(1)
    assert node.running == [1]
    node.tell(events.Measured((50 if shrinks else 200) * MIB))
    node.wait(2)
    assert node.grows(0, 900) == shrinks != bool(node.take(Erred))


@pytest.mark.parametrize("late", [events.SlotSaid(0, process.Idle()), events.SlotDied(0, 1)])
def test_a_process_may_be_heard_of_between_the_decision_to_end_it_and_the_kill(late):
    node = Busy(slots=1)
    node.machine.slots.end(node.machine.slots.at(0))
    node.tell(late)
    node.settle()
    node.run(1)
    node.settle()
    assert node.running == [1]


@pytest.mark.parametrize(("over", "starts_again"), [(5, True), (25, False)])
def test_a_little_that_was_left_behind_does_not_keep_a_task_from_fitting(over, starts_again):
    node = Busy(slots=1)
    assert leave(node, 0, 20) == 0
    node.run(7_000)
    for _ in range(2):  # it is woken once, to give back its free heap
        if 0 in node.machine.slots.tree.by_index and not node.machine.slots.at(0).is_ending:
            node.grows(0, node.machine.ledger.usable // MIB + over)
    assert bool(node.take(Erred)) is not starts_again


@pytest.mark.parametrize("had_begun", [True, False])
def test_a_task_is_blamed_only_for_killed_processes_that_had_begun_it(had_begun):
    node = Busy(slots=4)
    node.run(1)
    for _ in range(3):
        (slot,) = (each for each in node.machine.slots.all if each.task)
        node.tell(events.SlotDied(slot.index, -9, had_begun=had_begun))
        node.settle()
    assert (len(node.take(Erred)), node.running) == ((1, []) if had_begun else (0, [1]))
