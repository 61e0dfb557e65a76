"""What becomes of a task that outgrows its worker: it moves, is paged, or fails."""

import errno
import re

import pytest

from slackwater.config.limits import GIB, MIB, MOST_CAPS, PAGE
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.core.worker.effects import End
from slackwater.core.worker.events import Signal
from slackwater.core.worker.paging import COARSE, LEAST_WINDOW, THRASHING_SECONDS
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options
from slackwater.protocol.memory import Holding, NeedMemory, Paged, Window
from slackwater.protocol.slots import InputsCopied, NeedDisk, Raised, Result, Secede
from slackwater.protocol.tasks import Done, Erred, Outgrown, Run
from tests.core.desk import Desk
from tests.core.test_admission import Busy


class Pages(Busy):
    def __init__(self, slots=1):
        super().__init__(slots)
        self.machine.store.disk.takes_pages = True
        self.paged = Paged()

    def pass_time(self, seconds):
        self.now += seconds
        self.tell(Signal.TICK)
        self.says(0)

    def outgrows(self, slot=0, had_effect=False):
        for _ in range(2):  # it is first told to make do
            self.says(slot, NeedMemory(3 * GIB, 3 * GIB, had_effect=had_effect))

    def window(self, slot=0):
        told = [each.message for each in self.orders if each.slot == slot]
        return next((each for each in reversed(told) if isinstance(each, Window)), None)

    def pages_in(self, faults, seconds_each, work_each, streams=100_000):
        self.now += faults * seconds_each
        read = self.paged.read + faults * (self.window().span or COARSE)
        self.paged = Paged(read, GIB, self.paged.worked + faults * work_each, 3 * GIB, 0, streams)
        self.says(0, self.paged)


def test_a_task_that_no_worker_can_hold_goes_on_with_nearly_all_of_this_one():
    node = Pages()
    node.run(1, room_elsewhere=1000 * MIB)
    node.outgrows()
    assert 850 * MIB < node.window().size <= node.machine.slots.at(0).allowance
    assert not node.take(Erred) and not node.take(End)
    node.pages_in(1000, 1e-3, 2e-4)
    node.finishes(0)
    (done,) = node.take(Done)
    assert (done.scratch, done.paged.written) == (3 * GIB, GIB)
    assert done.paged.seconds == pytest.approx(0.8, abs=0.01)


@pytest.mark.parametrize("had_effect", [False, True])
def test_it_goes_to_a_larger_worker_unless_it_has_had_an_effect(had_effect):
    node = Pages()
    node.run(1, room_elsewhere=4 * GIB)
    node.outgrows(had_effect=had_effect)
    assert [each.outgrown.size for each in node.take(Erred)] == [3 * GIB] * (not had_effect)
    assert bool(node.window()) == had_effect


def test_one_whose_like_has_needed_a_larger_worker_does_not_begin():
    node = Pages()
    node.run(1, scratch=3000, room_elsewhere=4 * GIB, once=True)
    (erred,) = node.take(Erred)
    assert erred.outgrown and not node.running


def test_paged_tasks_share_the_worker():
    node = Pages(slots=2)
    node.run(1), node.run(2)
    node.outgrows(0), node.outgrows(1)
    node.pass_time(1)
    first, second = node.window(0).size, node.window(1).size
    assert min(first, second) > 400 * MIB and first + second < 1000 * MIB


def test_the_window_takes_the_place_of_an_input_that_its_task_has_let_go_of():
    node = Pages()
    node.run(1, inputs=[node.acquire(400 * MIB, key=9)])
    node.outgrows(had_effect=True)
    assert node.window().size < 600 * MIB
    node.says(0, InputsCopied())
    for _ in range(3):
        node.pass_time(1)
        node.finish_writes()
    assert node.window().size > 850 * MIB


def test_faults_are_made_small_only_while_large_ones_are_wasted():
    node = Pages()
    node.run(1), node.outgrows()
    node.pages_in(1000, 1e-3, 1e-4)
    assert node.window().granule == COARSE
    node.pages_in(1000, 1e-3, 1e-6)
    assert node.window().granule == PAGE
    node.pages_in(10_000, 1e-4, 1e-6, streams=10_000)
    assert node.window().span == PAGE
    node.pages_in(10_000, 1e-4, 1e-6, streams=10_000)
    assert node.window().span == 64 * 1024
    node.pages_in(200_000, 1e-4, 2e-5, streams=10_000)
    assert node.window().span == 64 * 1024
    node.pages_in(200_000, 1e-4, 2e-5, streams=3)
    assert node.window().granule == COARSE and not node.take(Erred)


@pytest.mark.parametrize(("work_each", "fails"), [(1e-4, False), (1e-5, True)])
def test_sweeps_on_a_slow_disk_go_on_unless_they_use_little_of_what_they_read(work_each, fails):
    node = Pages()
    node.run(1), node.outgrows()
    while node.running and node.paged.read < 100 * GIB:
        node.pages_in(100, 0.02, work_each, streams=3)
    assert bool(node.take(Erred)) == fails


@pytest.mark.parametrize(("work_each", "fails"), [(4e-4, False), (7e-5, True)])
def test_a_hundred_sweeps_go_on_only_if_it_computes_for_a_twentieth_of_them(work_each, fails):
    node = Pages()
    node.run(1), node.outgrows()
    while node.running and node.paged.read < 400 * GIB:
        node.pages_in(1000, 2e-3, work_each, streams=3)
    assert bool(node.take(Erred)) == fails


def test_a_task_that_crawls_through_many_sweeps_fails_within_two_minutes():
    node = Pages()
    node.run(1), node.outgrows()
    began = node.now
    while node.running and node.now < began + 120:
        node.pages_in(500, 2e-3, 1.6e-4, streams=100)
    assert node.take(Erred)


@pytest.mark.parametrize("signal", [Signal.READS_HUNG, Signal.WRITES_HUNG])
@pytest.mark.parametrize("once", [False, True])
def test_a_paged_task_leaves_a_hung_disk_if_it_may_run_again(signal, once):
    node = Pages()
    node.run(1, once=once), node.outgrows()
    assert node.window() and not node.take(End)
    node.tell(signal)
    assert bool(node.take(End)) != once


def test_faults_stay_large_while_its_children_page_too():
    node = Pages()
    node.run(1), node.outgrows()
    node.says(0, Paged(read=3 * GIB, on_disk=3 * GIB, has_children=True))
    assert node.window().granule == COARSE


@pytest.mark.parametrize("worked", [0, 600])
def test_a_task_that_thrashes_fails_soon_unless_much_work_would_be_lost(worked):
    node = Pages()
    node.run(1)
    node.now += worked
    node.outgrows()
    began = node.now
    while not (erred := node.take(Erred)):
        node.pages_in(5000, 2e-4, 1e-6)
    assert node.now - began == pytest.approx(max(worked, THRASHING_SECONDS), abs=5)
    assert erred[0].failure.cause is Cause.MEMORY and "in no order" in erred[0].failure.text


@pytest.mark.parametrize("slowness", [1, 10, 100])
def test_a_short_spell_of_thrashing_passes_however_busy_the_machine_is(slowness):
    node = Pages()
    node.run(1), node.outgrows()
    node.pages_in(1000, 1e-3 * slowness, 1e-6)
    node.pages_in(30_000, 1e-4 * slowness, 1e-6)
    assert node.running and not node.take(Erred)


@pytest.mark.parametrize(
    ("paged", "words"),
    [
        (
            Paged(error=errno.ENOSPC, source="/in/day.gz"),
            "read /in/day.gz.*disk is full.*more disk",
        ),
        (Paged(error=errno.ENODEV), "a device may be using its memory"),
        (Paged(on_disk=MOST_CAPS * GIB), "32,768 MiB or more.*only with a spill limit"),
    ],
)
def test_the_failure_says_what_was_in_the_way(paged, words):
    node = Pages()
    node.run(1), node.outgrows()
    node.says(0, paged)
    (erred,) = node.take(Erred)
    assert re.search(words, erred.failure.text) and node.take(End)


@pytest.mark.parametrize("error", [errno.EIO, errno.EROFS])
def test_a_failing_disk_sends_a_paged_task_elsewhere(error):
    node = Pages()
    node.run(1)
    node.outgrows()
    node.says(0, Paged(error=error))
    (erred,) = node.take(Erred)
    assert erred.failure.cause is Cause.NO_ROOM and node.machine.store.disk.error


@pytest.mark.parametrize(("error", "cause"), [("", Cause.MEMORY), ("EIO", Cause.NO_ROOM)])
def test_so_it_does_one_that_was_refused_a_block_for_that(error, cause):
    node = Pages()
    node.run(1)
    node.machine.store.disk.error = error
    node.says(0, Raised(Failure(Cause.MEMORY, "MemoryError")))
    assert [each.failure.cause for each in node.take(Erred)] == [cause]


def test_a_paged_task_that_waits_for_others_leaves_them_the_worker():
    node = Pages(slots=2)
    node.run(1), node.run(2), node.outgrows(0)
    node.says(0, Secede(True, []))
    node.pass_time(1)
    assert node.window(0).size == LEAST_WINDOW and node.grows(1, 800)


def outgrown(desk, worker, key):
    (run,) = [each for each in desk.heard(worker, Run) if each.key == key][-1:]
    report = Erred(
        key, Failure(Cause.NO_ROOM, ""), run.number, outgrown=Outgrown(GIB, GIB, GIB - 1)
    )
    desk.handle(WorkerSpoke(worker, [report]))


def test_the_scheduler_moves_it_and_tells_later_ones_what_they_need():
    desk = Desk()
    desk.worker("small")
    key = (client := desk.client(1)).submit()
    desk.worker("large", process=2, memory_limit=4 * GIB)
    desk.wait(1)
    outgrown(desk, "small", key)
    assert [each.key for each in desk.heard("large", Run)] == [key]
    later = client.submit()
    (run,) = [e for name in ("small", "large") for e in desk.heard(name, Run) if e.key == later]
    assert run.scratch == GIB and run.room_elsewhere > 3 * GIB


def test_a_task_that_may_not_use_the_larger_worker_is_told_to_stay():
    desk = Desk()
    desk.worker("small")
    desk.worker("large", process=2, memory_limit=4 * GIB)
    desk.wait(1)
    key = desk.client(1).submit(options=Options(workers=["small"]))
    outgrown(desk, "small", key)
    assert [each.room_elsewhere > 0 for each in desk.heard("small", Run)] == [True, False]


def test_a_tasks_own_files_share_the_spill_limit_until_it_ends():
    node = Pages(slots=2)
    (disk := node.store.disk).limit = 100 * MIB
    node.run(1), node.run(2)
    node.says(0, NeedDisk(40 * MIB)), node.says(0, NeedDisk(80 * MIB))
    assert disk.room == 20 * MIB and disk.reserve(30 * MIB, packed=False) is None
    node.says(1, NeedDisk(30 * MIB))
    assert [(each.key, each.failure.cause) for each in node.take(Erred)] == [(2, Cause.NO_ROOM)]
    node.finishes(0)
    assert disk.room == 100 * MIB


@pytest.mark.parametrize("room_elsewhere", [0, 4 * GIB])
def test_one_whose_files_alone_pass_that_limit_moves_or_fails(room_elsewhere):
    node = Pages()
    node.store.disk.limit = 100 * MIB
    node.run(1, room_elsewhere=room_elsewhere)
    node.says(0, NeedDisk(200 * MIB))
    (erred,) = node.take(Erred)
    assert erred.outgrown if room_elsewhere else "more disk or memory" in erred.failure.text


def test_one_with_files_of_its_own_leaves_a_hung_disk():
    node = Pages()
    node.run(1), node.says(0, NeedDisk(MIB))
    node.tell(Signal.WRITES_HUNG)
    assert node.take(End)


def test_a_paged_task_is_not_stopped_for_one_that_could_be_paged_too():
    """The first is slow to page out, and asks for more meanwhile."""
    node = Pages(slots=2)
    node.run(1, once=True), node.run(2, once=True)
    assert node.grows(0, 450) and node.grows(1, 400)
    for _ in range(40):
        for slot in (0, 1):
            if not node.window(0):
                node.says(slot, NeedMemory(700 * MIB, 700 * MIB))
        node.now += 0.5
        node.tell(Signal.TICK)
    assert node.window(0) and node.window(1) and not node.take(Erred)


def test_a_worker_that_has_just_joined_counts_as_larger():
    desk = Desk()
    desk.worker("small")
    desk.wait(1)
    desk.worker("large", process=2, memory_limit=4 * GIB)
    desk.client(1).submit(options=Options(workers=["small"]))
    (run,) = desk.heard("small", Run)
    assert run.room_elsewhere > 3 * GIB


@pytest.mark.parametrize(("may_have_acted", "running"), [(False, [3, 4]), (True, [3])])
def test_large_tasks_take_turns_if_their_like_could_not_have_started_again(may_have_acted, running):
    """Its result has no mark, as when it has only used a plain socket."""
    node = Pages(slots=2)
    for key in range(1, 5):
        node.run(key)
    assert node.grows(0, 700)
    node.says(0, Holding(10 * MIB, 700 * MIB, 0, may_have_acted), Result(1, 1, 0.1, b"x"))
    node.finishes(1)
    assert node.running == running
